# A restore removed a reactivated user from all rooms

- **Found by** independent testing of the operator's tools.
- **How it showed.** The backup had the user as deactivated, and the server wrote a leave for each room that came back.
- **Cause.** Reactivations were not copied, and the sweep trusted any stored deactivation.
- **Fix.** A restore [copies accounts](restore-undoes-revocation.md). A deactivation that only the backup has is marked as unconfirmed, and ends no membership until it is repeated.
- **Elsewhere.** [A disk snapshot](snapshot-deactivates-active-user.md) had the same result.
- **Test.** `RestoreAccessTest.lostReactivationEndsNoMembership`.
- **Cost.** Such a user's later invites stay pending.
