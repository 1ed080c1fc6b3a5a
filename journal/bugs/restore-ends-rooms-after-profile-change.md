# A returned change of a display name ended a room that a restore had kept

Found by independent testing of the operator's tools, on real servers. The restore over diverged data promised the rooms of both, and the user then left one.

- **Cause.** The restore keeps member events by their IDs. A later profile change, which neither store held, returned from a peer and replaced the kept join.
- **Fix.** A join is also kept if only joins lie between it and a kept one, and the account records none of them as ended.
- **Test.** `ReactivationTest.restoreKeepsARoomOfTheBackupAfterALostProfileChange`.
- **Cost.** For an account with kept events, a walk through the consecutive joins before an otherwise ended one.
