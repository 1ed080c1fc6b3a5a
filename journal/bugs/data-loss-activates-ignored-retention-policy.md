# A rebuild or a restore activated a retention policy of 0.3.0

- **Found by** the tester of the operator's tools.
- **How it showed.** A server ignored a policy that it had stored under 0.3.0. After a rebuild, or the restore of a backup from before the policy, it hid the room's messages, and would have erased its own.
- **Cause.** Only the absence of a local row said that the policy was ignored, and any import of the event wrote that row.
- **Fix.** The first start records the ID of each ignored policy in the server log. Such a policy has no lifetime, and a room upgrade does not copy it.
- **Test.** `RetentionTest.policyThatAnEarlierReleaseStoredStaysIgnoredAfterADiskLoss`.
- **Cost.** One row for each such policy. After a disk loss, messages can be hidden until the row returns.
- **Behind a final gap** the policy was sent again with a new ID, which every server enforced. It is now abandoned (`FinalGapTest.retentionPolicyThatAnEarlierReleaseStoredIsNotSentAgain`).
- **Open.** Without its disk and its server log, a server has the same data as one that joins for the first time, and that one must enforce the policy. No rule can tell them apart.
