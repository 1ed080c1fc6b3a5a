# A state event that returned after its reissue undid later changes

- **Found by** the tester of the operator's tools, and the tester of the first fix.
- **How it showed.** A rebuild sent a topic, a ban, a kick and a join rule again. Users redacted the topic, lifted the ban and opened the room. The restore of an earlier backup then showed the topic again, banned the user and closed the room.
  It also undid later promotions, and canceled the actions of a moderator whose later demotion was sent again.
- **Cause.** A returned state event is concurrent with everything that followed its copy, and the stricter value wins. Likewise the copy is concurrent with the destroyed events before the original.
- **First fix.** It repeated the last change of each key that had an original. That missed power levels, other servers' changes, and everything that an original canceled under another key.
- **Fix.** `ReissueConflicts` resolves the two branches by themselves. Each register must have its value from the branch of the copies, or else from that of the originals. `SupersededState` writes each difference again.
  It does so only if the state without the duplicates has the same winner, so a real concurrent demotion still cancels. If the sender cannot, the sender of an original writes [changes of access](repair-revives-canceled-changes.md).
  A [replacement](../../docs/spec/replacements.md) that follows the originals marks the repair as done. Without that mark, a start months later could repeat a ban that had been canceled for another reason.
- **Test.** `ReissuedStateTest`, and `ReissueDifferentialTest`, which sends the same random requests to a damaged federation and to a control. `-Dweft.reissue.seeds` sets its number of seeds.
- **Cost.** One event for each undone change, possibly in the name of another local user. The merged state holds until the recovery ends. The comparison runs in one task, and reads all state events and redactions of the room.

## Open

No server can sign the join of another server's user (`laterJoinOfARemoteUserStays`).

| Option | Fault |
|---|---|
| Let the resolver ignore a replaced state event | It needs a new room version. An origin could also withdraw its own bans and leaves |
| Cancel the original by a concurrent event | Only a kick, ban or demotion of its sender does so. That cancels their other events too, and a creator has none |
| Never import an original | A late member's later events descend from it, so the room would never converge |
| Let a restore omit the originals | It would also omit other servers' events that follow them. The destroyed events would return without the originals that had replaced their values |

The user's own server could join again by itself. It has lost the right to read the repair, so it would need a stored, repeated join that another server's statement starts. No code was tried.

A name, a topic or a custom setting reverts if its sender cannot repeat it. `ReissueDifferentialTest` loses a topic with the seeds 5, 13, 25, 36, 37 and 54 of the first 60, so it fails with those.

| Sender | Why it stays open | Test |
|---|---|---|
| Has lost the right | A new event of that user follows a revocation or is concurrent with it, so it is rejected or canceled. Only a substitute or a false promotion avoids that, and [both are wrong answers](repair-revives-canceled-changes.md) | `topicOfASenderWhoWasBannedAfterItStays` |
| Is another server's user | That server would have to run the comparison whenever a peer states a replacement, with a limit on the work. No code was tried | `topicOfARemoteSenderStays` |
