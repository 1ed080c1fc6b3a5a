# The retry of a confirmed redaction got 403 after a restore

- **Found by** the record check.
- **How it showed.** Its sender had since left or been demoted.
- **Cause.** The right to redact, and the free disk space, were checked before the recovered tag was looked up.
- **Fix.** Both checks run only for a new event.
- **Test.** `CatchUpTest.recoveredRedactionIsConfirmedAfterALeaveAndOnAFullDisk`.
- **Cost.** None.
