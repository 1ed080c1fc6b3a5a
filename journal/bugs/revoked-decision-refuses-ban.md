# A revoked decision in a replacement kept a ban of the old room refused

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** the tester of rights.
- **How it showed.** A moderator raised `ban` in the replacement, promoted a spammer, or removed or demoted another moderator, and was concurrently demoted in the old room. The heal undid that change, but the other moderator's ban of the spammer stayed refused.
- **Cause.** `CopySource` counted revoked decisions. For a threshold or a rank, the reversal had hidden that until [receipts](later-decision-changes-verdict.md) fixed the state in which it is read.
- **Fix.** A refused change is judged again without the revoked decisions, and no canceled level counts. A second merger, in which all decisions refuse, finds the revoked ones.
  With one merger, a change could revoke the decision that refuses it, and the verdict would depend on the order of the checks.
- **Test.** `UpgradeVerdictTest.revokedDecisionRefusesNoBan` and `earlierDecisionBindsInPlaceOfAnUndoneOne`.
- **Cost.** The rights of the decisions that refuse a change are checked twice. A decision still refuses if only a change that another revoked decision had refused revokes it.
