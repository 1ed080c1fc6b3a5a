# A restore undid password resets and logouts

- **Found by** independent testing of earlier suspicions.
- **How it showed.** The old password and two ended logins worked again, without a warning.
- **Cause, fix and cost.** See [restore-undoes-revocation.md](restore-undoes-revocation.md).
- **Test.** `RestoreAccessTest.keepsPasswordsLoginsAndReactivationsThroughRepeatedRestores`.
