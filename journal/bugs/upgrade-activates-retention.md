# An upgrade activated a retention policy that did not count

- **Found by** the rooms tester, and a study of public bug reports.
- **How it showed.** A user without the redact level set a lifetime, which was ignored. After an upgrade, the new room's messages vanished.
- **Cause.** The copy had the upgrader as its sender, and the policy is judged by its sender.
- **Fix.** The copy has no lifetime unless the original counts on the copying server. Copies of 0.4.0 are corrected at the first start. Pins, which name events of the old room, are omitted too.
- **Test.** `UpgradeCopyTest.retentionPolicyIsCopiedOnlyIfItCounts`, `retentionPolicyThatThisServerIgnoresIsNotCopied`, `retentionPolicyThatAnEarlierReleaseActivatedEnds` and `pinsAreNotCopied`.
- **Cost.** Messages that such a policy has erased stay lost.
