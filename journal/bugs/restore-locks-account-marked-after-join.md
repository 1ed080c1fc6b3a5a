# A restore locked an account that was marked after its join

Found by independent testing of the account fixes, on real servers. A user registered and created a room on a wiped server without seeds, before a peer showed the wipe. A later restore of a backup from between the two locked the account.

- **Cause.** The [marking at a suspected loss](wiped-server-registers-lost-user.md) also covers accounts that have written member events without `registration_ts`. The restore copied the mark from the replaced data, but not those events, which then returned as another holder's.
- **Fix.** The marking stores the IDs of the account's own member events, and their return locks nothing. Dropping such a mark at a restore [leaked a room](restore-drops-late-mark.md).
- **Tests.** `RegistrationTest.returnedJoinThatPrecedesASuspectedLossLocksNothing`, `restoreOverAContinuationKeepsTheMarkOfARegistration`.
- **Cost.** An optional field of up to 1,024 event IDs in such an account. A further event locks it, until the operator resets its password.
