# A restore locked an account that was marked after its join

Found by the tester of the account fixes, on real servers. A user registered and created a room on a wiped server without seeds, before a peer showed the wipe. A later restore of a backup from between the two locked the account.

- **Cause.** The [marking at a suspected loss](bug-wiped-server-registers-lost-user.md) also covers accounts that have written member events without `registration_ts`. The restore copied the mark from the replaced data, but not those events, which then returned as another holder's.
- **Fix.** Such a mark has the value `late`, and the copy of the accounts drops it. A mark from the registration stays.
- **Tests.** `RegistrationTest.returnedJoinThatPrecedesASuspectedLossLocksNothing`, `restoreOverAContinuationKeepsTheMarkOfARegistration`.
- **Cost.** After a restore, the timestamps decide for such an account.
