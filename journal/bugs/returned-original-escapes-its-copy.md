# A returned original was shown again, and its redaction or edit missed the copy

- **Found by** the tester of the fix for returned state events.
- **How it showed.** After a restore onto a new disk, other servers' clients got the originals of reissued messages as new ones, also one whose copy was redacted. A redaction or an edit that a second gap had destroyed returned with the backup, and left the copy as it was.
- **Cause.** Only the origin knew which event replaces which, and only once its server log had returned.
- **Fix.** The origin states each pair in the room, directly after the copies ([replacements](../../docs/spec/replacements.md)). Every server then hides the original on arrival, and applies its redactions to the copy.
  The origin sends the last edit again, and compares edits by the timestamps of their originals. The differential test found that the copy of an earlier edit otherwise counted as later.
- **Test.** `ReissuedEventRecoveryTest`, `ReissueDifferentialTest`.
- **Rejected.** A restored server could withhold its rooms until its server log returns, but that stops deliveries in a split. The origin could erase the copy of a redacted original at once, but that skips the quarantine.
  It could publish proofs in advance, but an erasure during an import would have to reach the pack that is being stored and relayed.
- **Cost.** About 86 bytes in the room for each reissued event, and three index rows on each member. A member can store the text of a hidden original until its origin erases it.
- **Open.** Replies and reactions go on naming the removed original. Clients match them by ID, so a fix must rewrite their content. An edit waits while its author is not joined.
