# A clock step expired a fresh upload

- **Found by** a reading of the code.
- **How it showed.** An upload made while the clock was over seven days behind was deleted at the first sweep after the correction, unless cited by then.
- **Cause.** Its age was a difference of wall clock readings.
- **Fix.** The ledger counts the hourly sweeps that found no citation, in a trailing field.
- **Test.** `UploadExpiryTest`.
- **Cost.** Expiry takes seven days of running time, and starts anew at the upgrade. A server that never runs for an hour expires nothing.
