# Permissions as registers

## Problem

In the ranked replay all levels are one document. Of two concurrent edits one is lost, which led to repairs, witnesses and lapses, and to 29 known
merge bugs. The replay also ran again for each frontier, so `moderated-gap` took 88 to 178 s to heal, and `moderated-stages` did not heal in 70 s.

A prototype with one register for each entry fixed most of the bugs. But it kept two bit sets for each event, resolved everything at each merge, and had two regressions.
[docs/registers.md](../docs/registers.md) has the rules that replaced it.

## Cost

| Option | Outcome |
|---|---|
| Events cite their grants, so that acceptance needs no resolution | Not built. Messages would grow, or else a message that follows its sender's ban would be accepted. History visibility, sync and the search for a removal need the states of old frontiers anyway |
| Checkpoints before a split | Not built. A fork from before the checkpoint defeats them |
| Derive each resolution from the nearest known one | **Built.** Citations are computed from the state before, so the event format is unchanged |

Each decision has a rank, and reads only decisions of earlier ranks. So an update queues the added operations, and queues an old one again only if a decision that it reads
appears or disappears. Removing events works in the same way, so the base need not be an ancestor, and one stored resolution serves a restart.
Ancestry comes from version vectors over a greedy partition into chains. In a chain the operations that are concurrent with an event are one range, and a bit for each lets a scan skip 32 canceled ones at once.

`RegisterBenchmark`, CPU time with `-XX:TieredStopAtLevel=1`, single runs on a shared machine:

| Workload | First version | Now | Longest slice now |
|---|---|---|---|
| Import 42,500 changes beside as many concurrent ones, and resolve after each 1,500 | 2.2 s | 2.8 s | 11 ms |
| Then 1,000 changes on 24 servers | 0.23 s | 0.26 s | Under 1 ms |
| Or a restart | 0.23 s | 0.27 s | 36 ms |
| 100 forks from random parents among 85,000 events | 6.4 s | 2.2 s, with checkpoints | 10 ms |
| 10,000 forks of one leave | 4.0 s | 0.73 s | 34 ms |

Wrong guesses, in the order in which they showed:

- A walk over a subject's chains seemed as cheap as the merge of a wide frontier. With 10,000 forks of one profile, `ForkFloodTest` counted 34 s of work against its limit of 3 s.
  Lists are now found by a search tree, and a winner is derived from the old one. Neither helped until the case of a register without an old winner was covered too.
- Cheap updates seemed enough for messages. But in a heal in stages most messages have a frontier of their own, and the import, the sealer and the renderer each resolved them: 44% of a server's samples.
  On an overloaded machine the first stage then took 7.2 s. Now a message of a user whom nobody has moderated, and the sealer's search for an ignored ban, need no resolution.
  Long resolutions also delay local state events, as those of the replays do. These changes were measured only together.
- A run that timed out looked like that overload again. Its servers had converged in 4.4 s: the scenario runner had failed on a room of server notices in `/sync`.

Real servers, single runs without the checker, on 32 cores with a load average of 37 to 49:

| Scenario | Result | Target |
|---|---|---|
| `moderated-gap` | **6.1 s**, with 6.6 s of a server's CPU until its client had caught up | 5 s |
| `moderated-stages`, first stage, servers only | **4.4 s** | 2 s |
| `floods-and-restarts`, confirm p99 | 21 ms after the restarts; **83 ms** over the whole run | 50 ms |

Open: only imports resolve in slices. A client's read of an old state, and a single step over a long chain of invites or thousands of forks, run to their end.
After a restart there are no checkpoints until old states are read again.

## Rules that differ from the prototype

| Rule | Reason |
|---|---|
| A check reads the lineage of a cited write, not the heads among the ancestors | An event that follows all others is then valid by construction, and needs no check |
| A promotion that fails only on its target's level is *overridden*, and still authorizes | The prototype canceled a new moderator's bans if the other side had promoted them further |
| A return after a kick is *late* | In the prototype, a kicked moderator could backdate a join into a room that an equal had closed |
| Only a promotion that cites a join confirms it | With concurrent promotions, a demoted user could backdate a join to their former level |
| A removed entry follows the default | Clients demote by removing the entry. The prototype stored the default of that time |
| A self-demotion ignores its sender's other self-demotions | A backdated one canceled a later one, and the ban that followed it |

## Properties

`RegisterProperties 30000` counts violating histories, of about 40 events each. The ranked replay ran without repairs. *Lost* also counts correct cancellations whose cause was later undone.

| Property | Honest: ranked | Honest: registers | Forks: ranked | Forks: registers |
|---|---|---|---|---|
| Lost demotion or raised threshold | 8,334 | 163 | 10,455 | 178 |
| Lost promotion | 7,091 | 94 | 9,381 | 76 |
| Lost ban or kick | 429 | 368 | 494 | 378 |
| Lost seal | 525 | 131 | 536 | 154 |
| A revoked change stays | 763 | 6 | 810 | 55 |
| A change lacks valid grants | 4,702 | 152 | 7,801 | 216 |
| A join lacks valid grants | 609 | 447 | 938 | 610 |
| A cancellation lacks a valid cause | 7,340 | 519 | 9,159 | 992 |
| A forbidden fork acts | | | 2,660 | 2,582 |
| A forbidden join acts | | | 426 | 174 |
| Forks act after a creator's ban | | | 4 | 0 |
| Forks act after the lowest user's ban | | | 125 | **286** |
| Forks demote an equal or higher user | | | 296 | 35 |
| Forks remove such a user | | | 378 | 153 |

In the first 1,000 honest histories registers lose more bans and kicks, 13 against 11. That sample cannot resolve the difference, so `RegisterPropertyTest` omits this row and that of the joins.
The incremental resolution equals `ReferenceRegisters` in any order of arrival. The checker, which was written from the page alone, agreed on 3,000 of 3,000 graphs at its first run.

The shortest examples show these causes. Not every violation was read.

| Violation | Cause |
|---|---|
| Lost changes | The target was concurrently promoted, also by `users_default`, and then demoted again; or the sender's join was canceled and they joined again |
| A change lacks grants | It uses an overridden promotion, as intended |
| A join lacks grants, or a forbidden one acts | The joiner has at least the level of the user who closed the room or canceled the invite |
| A cancellation lacks a cause | A rejoin after a canceled kick is concurrent with a closing. The user stays joined, but the changes under the rejoin are canceled. This is a fault |
| A revoked change stays | The samples involve a concurrent change of `users_default`. This is a fault, in one honest history of 5,000 |
| A forbidden fork acts | Its sender had left, or demoted themself |
| Forks act after a ban | The banned user had demoted themself. That binds neither their joins nor their promotions to the former level. **This is worse than the ranked replay.** Deciding self-demotions first would let a backdated one demote every equal whom the user had promoted; it was not measured |

## What no rule can fix

- **A departed user admits somebody on a fork.** A leave that is concurrent with an invite is one graph, whichever was backdated. If the leave won, a restored server's leave would remove every invitee. A kick of the departed user does cancel the invite.
- **A backdated closing removes later members of lower levels.** A join that is concurrent with a closing is one graph too. If the join won, no room could be closed.
- **A rejoin after a ban and an unban loses to a kick from a third side.** No repair causes that any more. But the kick is valid and concurrent with the rejoin, so keeping the rejoin contradicts the guarantee that a kick cancels its target's concurrent changes. This is a choice, not a proof.
