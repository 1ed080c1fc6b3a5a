# A restore after a join showed the expired messages again

- **Found by** the operations tester.
- **How it showed.** A server joined a room whose policy had changed, and was restored or rebuilt within one lifetime. It then served 20,000 expired messages.
- **Cause.** The [expiry of a join](../retention.md#what-expired-in-another-log) listed no earlier policy. Between two packs of the import, the first policy was current and counted as a successor, which ended the expiry.
- **Fix.** Each time an expiry is confirmed, it records the room's other policies. That also covers a join by bundle, a row that is already stored, and an expiry that has moved to a later policy.
- **Test.** `ExpiryPositionTest.rebuildAfterAJoinUnderASecondPolicyShowsNoExpiredMessage`.
- **Cost.** 32 bytes for each policy in the existing row.
