# A second restore removed a once reactivated user from all rooms

Found by an independent review of the restore fixes, on real servers, with a restore of the wrong backup and then of the right one.

- **Cause.** The first restore recorded the joins in the account. The second read only the rooms, which did not hold them yet.
- **Fix.** [The merge of two records](restore-over-stale-data-revives-account.md) keeps both lists, unless one record has a later deactivation.
- **Test.** `ReactivationTest.secondRestoreKeepsTheJoinsThatTheFirstKept`.
- **Cost.** None.
