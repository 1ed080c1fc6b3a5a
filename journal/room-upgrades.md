# Room upgrades

## Problem

The register rules need a new room version, and a stored verdict must never change, so existing rooms have to be replaced. Matrix's upgrade is one step on one server:
it copies some state, writes a tombstone, and leaves the move to each user. In a split that loses every ban on the other side, strands the members of private rooms, and lets two upgrades part a room for good.

## Design

The work that remains is a function of the stored rooms. `MigrationScheduler` runs a `RoomMigration` for each tombstone at every start and after every state change, and each step is idempotent.
So a restart, a restore, a heal, a bundle and the upgrade of an outdated server are one case, and there is no new message. Only the chosen options were built.

| Question | Options | Choice |
|---|---|---|
| What admits a member? | An authorization rule that reads the old room; invites only in private rooms; invites always | Always. A verdict must not depend on another room, and a bundle carries even a public room only to an invitee. It costs two events a member |
| Who copies a concurrent ban? | The upgrader's server; the sender's | Both, because either can be gone or outdated. If both copy at once, the timeline has the ban twice |
| How is a change copied only once? | A local record; a mark in the copy | The mark, which survives a wipe and is seen by the other copier. A local record also keeps a refusal final, so that a later promotion does not revive an old attempt |
| Whose right counts? | That in the old room; that in the new room | The new room's. A fork of the old room can always claim to precede a demotion |
| How is the old room closed? | Raise `events_default` and `invite`, as the specification suggests; only `events_default` | Only that, with the level for redactions kept. A raised threshold cancels the concurrent invites and redactions that the upgrade must keep |
| Which of two new rooms remains? | The winner of the tombstone's resolution; the lower room ID | The ID. A third side can reverse a resolution, and two servers would then point the rooms at each other |
| Are concurrent messages copied? | Yes; no | No. Members stay in the old room, where the messages arrive with their IDs, relations and redactions. Clients that hide an old room show them only on request |

Level changes are copied event by event, not from the merged state: in the old versions, the event that closes the room can itself drop a concurrent promotion.

## Mistakes

- The first rule refused a sender only after a kick or a ban that was written in the new room. A moderator who had left it, or whose ban was a copy from a concurrent upgrade's room, could still ban through the old room.
- The first levels of a room that was upgraded twice in a split counted as changes of every entry, which could undo a demotion on the other side. Comparing them with the concurrent upgrade's levels still lost a demotion in 1 of 60 random runs. Now each room of the losing chain is copied, oldest first.
- I blamed two lost promotions in `RandomUpgradesTest` on the old version's merge. One had another cause: it followed an automatic tombstone that its sender had not seen. Users' levels are now copied after a tombstone too.
- The old versions do drop one of two concurrent promotions by themselves. The test exempts a promotion only if the upgrading server held it and the old room had already dropped it.

## Cost

Three servers on loopback, a private room, single runs on a shared machine with a load of about 20 on 32 cores. Two clients sent to another room meanwhile, and one polled the member list.

| Members | Response | All moved | Confirm p50, p99, maximum |
|---|---|---|---|
| 30 | 0.33 s | 0.59 s | 7, 70, 70 ms |
| 500 | 0.39 s | 0.59 s | 7, 54, 54 ms |
| 5,000 | 3.7 s | 4.3 s | 15, 138, 522 ms |

The cause of the longest wait was not profiled. A server of 1b6777a5 moved its user 0.3 s after it had restarted with this release.
