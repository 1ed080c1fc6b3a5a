# A display name change undid a concurrent kick (partly open in room version 12)

Found by independent testing of merges. A moderator changed their name and the topic in a split, and the creator kicked them. After the heal they were joined, and the topic stayed.

**Cause.** A profile change is a `join`. It is replayed after the kick, and passes as a rejoin of a public room.

**Fixed:** the kick is written again ([concurrent-kick-lifts-ban.md](concurrent-kick-lifts-ban.md); `RevocationRepairTest.repeatsAKickThatAProfileChangeOverrode`), and the moderator's redactions stay canceled.

The repeated kick follows the topic, which therefore stays. So do the bans of a moderator whose own ban a kick lifted.

**Fix.** In new rooms, a removal cancels all of its target's concurrent events (the [ranked replay](../revocation-replay.md), which also has the costs). The test is `RevocationMerges.kickCancelsTheChangesOfAUserWhoChangesTheirProfile`.
Rooms of version 12 keep the fault, because their verdicts are stored (`UnrepairedMergeTest`).
