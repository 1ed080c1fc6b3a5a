# Room upgrades

This is the design up to 0.5.0. Since then, [a replacement is a separate room](separate-replacements.md).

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
| How is a change copied only once? | A local record; a mark in the copy | The mark, which survives a wipe and is seen by the other copier |
| Whose right counts? | That in the old room; that in the new room | The new room's. A fork of the old room can always claim to precede a demotion |
| How is the old room closed? | Raise `events_default` and `invite`, as the specification suggests; only `events_default` | Only that, with the level for redactions kept. A raised threshold cancels the concurrent invites and redactions that the upgrade must keep |
| Which of two new rooms remains? | The winner of the tombstone's resolution; the lower room ID | The ID. A third side can reverse a resolution, and two servers would then point the rooms at each other |
| Are concurrent messages copied? | Yes; no | No. Members stay in the old room, where the messages arrive with their IDs, relations and redactions. Clients that hide an old room show them only on request |

## Copies follow the resolved state

The first design copied each late event once, and kept a local record of it. Independent tests found six faults, most with one cause: a copy was irreversible while its original could still be canceled.

| Option | Verdict |
|---|---|
| Copy only when the original is final | Needs a proof that no unseen event exists |
| Let the new room's resolution read the old room | A verdict would depend on a room that a later member does not hold |
| Undo a copy on a cancellation event | Misses restores, and the earlier versions, which have no cancellations |
| Compute each entry from the stored rooms, and write the difference | Built |

The value of an entry is the merge of the old room's resolved write with the last write of a user in the new room. The one that knew the other wins, and otherwise the more restrictive.
Letting a user's write always win would be simpler, but would lose a concurrent ban of a user who was invited in the new room. Four details follow:

- **Knowledge is in the room.** A late level or kick gets a marked event even if it changes nothing. So a later promotion follows it, also for a restored server.
- **A copy names its basis,** the newest state events of the old rooms. A server that lacks one does not revise it. Otherwise a server that has the cancellation and one that lacks it would alternate.
- **A refusal needs no record.** It reads the lowest level and any removal that users ever gave the sender in the new room, so a later promotion revives nothing.
- **Levels merge by entry in every version.** In the earlier ones, the event that closes the room can displace a concurrent promotion from the resolved document.

A member once stayed invited for 30 s. A move was recorded as finished with its join, which a concurrent join rule can cancel; a copied invite now repeats the move. That reproduces the symptom, but the one observed run left no trace that proves this cause.

A room whose creators have left can never accept an `m.room.tombstone`, because verdicts are frozen. Lowering the level when the last creator leaves would not help existing rooms, and a default of 100 would let an administrator displace a present creator. So such a room gets another event type.

## Filter, then merge

The second design took each room's resolved winner, and walked to older values if the new room refused it. It so missed the concurrent ones, and seven bugs had that cause. Levels already filtered first. Now `EntryMerger` does so for every entry, over all rooms of a chain at once.

| Question | Options | Choice |
|---|---|---|
| Which changes flow? | Only restrictions, never lifted; all | All. A ban by a concurrently banned moderator would otherwise stay for good, and users who were admitted in a split would be stranded |
| When does a change in the new room follow one of the old? | If a copy names it; if a copy's basis has it, and the copy is as restrictive | The basis. A copy names one event, so the loser of two concurrent bans would override a later unban. A forged basis gains nothing, because its copy must restrict as much |
| Which registers has a membership? | Those of the specification; without a join that lifts a ban | The second. Rooms do not cancel each other's events, so a join can follow a refused unban |
| What if the basis names a room outside the chain? | Revise the copy; treat it as a user's change | The second. Otherwise withdrawing the first of two upgrades would remove every member from the last room |
| How is a redacted copy recognized after its erasure? | By the redaction's content; by a later copy | A later copy, which is written first. Any moderator could forge the redaction |
| How do two releases stop alternating? | Defer to 0.4.0; a basis that it can never hold | The basis, on a repeated copy only, so that 0.4.0 can still undo a first one |
| Where are the writes of a level? | In an index for each upgrade; in the room's own registers | The room's. The index took one object for each write, and exhausted the heap |

`UpgradeEquivalenceTest` applies each random history also to a room that is never upgraded. It found faults of the new rules: a move overrode a leave from a concurrent replacement, a refused return, and a kick; and a join outlasted its refused invite.

Two differences are deliberate. Only within one room can a ban that is later lifted cancel a concurrent invite. And leaving a replacement declines concurrent invites to earlier rooms.
No copy can record such an invite while its user is joined, so it would otherwise bring back whoever leaves.

## A lost right binds in both directions

The merge filtered only the old room's changes, by the new room's decisions. Testers then found four ways to use a right in one room after it was lost in the other.

| Direction | Options | Choice |
|---|---|---|
| Lost in the old room, used in the new one | Write the copy on a fork, so that the room's resolution cancels the use; authorize each change again by the merged registers | The second (`SenderRights`). A fork is irreversible while its original can be canceled, and a server cannot fork behind its own events |
| Which changes of the old room bind without a copy? | All; those that do not follow the tombstone | The second. Nothing orders a later one against the new room, so a ban would undo all that its target ever did there |
| Lost in the new room, used in the old one | Ignore that user's withdrawal; repeat the demotion in the old room | The second (`BackwardLevels`), as for bans. With the first, a demotion years later would revive a withdrawn upgrade, and servers that lack the new room would disagree |

With both, the moderator of `UpgradeEquivalenceTest` acts in every room. Only the second was built in each row.

## No automatic upgrade

Rooms of the versions 12 and org.dunmore.weft.1 keep their faults until they are upgraded, so servers were to upgrade them by themselves, once a tester had found no loss, disclosure or regained right in upgrades.
That has not happened. The last testers found the four regained rights above, and a claimed predecessor with which an outsider closed a foreign room. An automatic upgrade would expose every old room to such bugs, without anybody's decision, so it is not built.
The testers of the release's last fixes found over a dozen further regained rights and disclosures in upgrades. Most are fixed, but two fixes had to be undone, and each new tester found more.

## Mistakes

- The second design at first accepted every change that had a copy, so that a later demotion would not undo it. A forged mark then raised a level, and a copy survived a concurrent ban of its original's sender. Now a copy exempts a change only from the decisions that follow it.
- A client on the previous release stored a copy's mark again with its own edit, which was then undone. A mark now names the event that it replaces.
- The first rule refused a sender only after a kick or a ban that was written in the new room. A moderator who had left it, or whose ban was a copy from a concurrent upgrade's room, could still ban through the old room.
- The first levels of a room that was upgraded twice in a split counted as changes of every entry, which could undo a demotion on the other side. Comparing them with the concurrent upgrade's levels still lost a demotion in 1 of 60 random runs. Now each room of the losing chain is copied, oldest first.
- I blamed two lost promotions in `RandomUpgradesTest` on the old version's merge. One had another cause: it followed an automatic tombstone that its sender had not seen. Users' levels are now copied after a tombstone too.
- The old versions do drop one of two concurrent promotions by themselves. The test exempts a promotion only if the upgrading server held it and the old room had already dropped it.

## Cost of the first design

Three servers on loopback, a private room, single runs on a shared machine with a load of about 20 on 32 cores. Two clients sent to another room meanwhile, and one polled the member list.

| Members | Response | All moved | Confirm p50, p99, maximum |
|---|---|---|---|
| 30 | 0.33 s | 0.59 s | 7, 70, 70 ms |
| 500 | 0.39 s | 0.59 s | 7, 54, 54 ms |
| 5,000 | 3.7 s | 4.3 s | 15, 138, 522 ms |

The cause of the longest wait was not profiled. A server of 1b6777a5 moved its user 0.3 s after it had restarted with this release.
