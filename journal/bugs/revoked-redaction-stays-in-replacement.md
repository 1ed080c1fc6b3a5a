# A redaction in a replacement held although the old room had revoked its right

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** the author of the revocations, as their remainder.
- **How it showed.** The message stayed hidden, and was erased after its quarantine.
- **Cause.** A copy follows the redaction, so it cancels nothing, and no event could undo a redaction.
- **Fix.** A state event cancels the redactions of one target. A verdict that each server keeps for itself was rejected, because a server that lacks the old room would show another history, and could erase the text.
- **Test.** `UpgradeRevocationTest.revocationInTheOldRoomCancelsAConcurrentRedactionInTheReplacement`, `redactionIsCanceledUntilAThirdSideCancelsTheRevocation` and `UpgradeEquivalenceTest.changesOfRightsInTheOldRoomBindTheReplacementAsInOneRoom`.
- **Cost.** One state event for each restored message, which 0.4.0 ignores. A hostile server can undo a lower user's redaction in a replacement with it, as it already could by a backdated demotion.
