# A second upgrade revived a login that a password reset had ended

- **Found by** the recovery tester.
- **How it showed.** A phone logged in after an upgrade. The operator returned to 0.3.0, reset the password, and upgraded again. The phone's token worked.
- **Cause.** Data format 6 has no login epoch, so both the account and the returned device had the empty one.
- **Fix.** A login to an account without an epoch stores a digest of its password hash, and ends with that.
- **Test.** `SecondUpgradeLoginTest`.
- **Cost.** 43 characters in such a device's row. Logins that 0.4.0 created have no digest, and a logout of all devices on 0.3.0 leaves no trace.
