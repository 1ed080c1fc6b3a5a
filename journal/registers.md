# Permissions as registers

## Problem

In the ranked replay all levels are one document. Of two concurrent edits one is lost, which led to repairs, witnesses and lapses, and to 29 known
merge bugs. The replay also ran again for each frontier, so `moderated-gap` took 88 to 178 s to heal, and `moderated-stages` did not heal in 70 s.

A prototype with one register for each entry fixed most of the bugs. But it kept two bit sets for each event, resolved everything at each merge, and had two regressions.
[docs/spec/registers.md](../docs/spec/registers.md) has the rules that replaced it.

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

Real servers without the checker, on 32 shared cores with a load average of 17 to 60. The runs did not alternate, and the load moves them more than the changes below:

| Scenario | Before those changes | After | Target |
|---|---|---|---|
| `moderated-gap`, with a profiler | 8.3, 7.3 s | **6.8 s**; 6.0 s with only the first two | 5 s |
| Its clients | 17.6, 16.0 s | 12.5 s; 11.4 s | |
| `moderated-stages`, first stage | 3.8 s, with a profiler | **4.6, 2.3 s** | 2 s |
| Second stage | 3.8 s | **2.7, 2.6 s** | 2 s |
| `floods-and-restarts`, confirm p99 | 83, 45 ms | Not run | 50 ms |

| Change | Samples of the slower server of `moderated-gap`, of 1,919 before and 1,331 after |
|---|---|
| The notice of a lost level reads the event's operations, not the states around it | From 233 to under 54 |
| An old state that follows a cached one without a merge is derived without checks | Rendering power levels: from 266 to 84 |
| A check remembers the base of a `ban` register. Testing the first valid write first had gained nothing | Checks: from 214 to 130 |

What remains is spread out: the resolution after each pack (211), authorization (216), rendering for clients (287) and the sealer (132). The runs preceded claims.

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
| Lost demotion or raised threshold | 8,334 | 160 | 10,455 | 175 |
| Lost promotion | 7,091 | 87 | 9,381 | 71 |
| Lost ban or kick | 429 | 371 | 494 | 381 |
| Lost seal | 525 | 129 | 536 | 152 |
| A revoked change stays | 763 | 1 | 810 | 51 |
| A change lacks valid grants | 4,702 | 113 | 7,801 | 176 |
| A join lacks valid grants | 609 | 451 | 938 | 615 |
| A cancellation lacks a valid cause | 7,340 | 132 | 9,159 | 574 |
| A forbidden fork acts | | | 2,660 | 2,587 |
| A forbidden join acts | | | 426 | 172 |
| Forks act after a creator's ban | | | 4 | 0 |
| Forks act after the lowest user's ban | | | 125 | **286** |
| Forks demote an equal or higher user | | | 296 | 32 |
| Forks remove such a user | | | 378 | 142 |

In the first 1,000 honest histories registers lose more bans and kicks, 13 against 11. That sample cannot resolve the difference, so `RegisterPropertyTest` compares every row on 10,000.
The incremental resolution equals `ReferenceRegisters` in any order of arrival. The checker, which was written from the page alone, agreed on 3,000 of 3,000 graphs at its first run.

The shortest examples show these causes. Not every violation was read.

| Violation | Cause |
|---|---|
| Lost changes | The target was concurrently promoted, also by `users_default`, and then demoted again; or the sender's join was canceled and they joined again |
| A change lacks grants | It uses an overridden promotion, as intended |
| A join lacks grants, or a forbidden one acts | The joiner has at least the level of the user who closed the room or canceled the invite |
| A cancellation lacks a cause | Its cause is an overridden promotion, which the property does not count as valid; or the write that it cites was canceled although a concurrent one grants the same |
| A revoked change stays | A join beside a kick that a third side restores after its target was promoted. With forks also a self-demoted user's join or promotion. Such a join loses `presence` to the removal, so it has no effect |
| A forbidden fork acts | Its sender had left, or demoted themself |
| Forks act after a ban | In every case the banned user had demoted themself. The ranked replay has fewer of these, and in exchange lets forks demote nine times as many equals |

## Undecided and overridden writes

The first rules kept a revoked change in 6 of 30,000 honest histories, and had 519 cancellations without a cause. Each example was shrunk by deleting events while the violation remained.
The guess had been one fault around `users_default`. There were seven. `RegisterUndecidedWriteTest` has the graphs.

| Fault | Rule |
|---|---|
| A rejoin after a canceled kick lost to a closing, and its changes with it (about 390 of the 519) | The sender is *still joined*. An undecided kick must count as canceled, or a later promotion would confirm the rejoin early and cancel it |
| A kick trusted an undecided demotion of its target, which a concurrent default then canceled (3 of the 6) | The inherited *T*. It is read only at the final level: earlier, the undecided write can be a higher user's |
| The same, if a higher user had revoked the demotion's sender (1 in 100,000) | The default counts if no write of the entry stands |
| A kick ignored an overridden promotion under which its target acted (1 of the 6) | Overridden writes are rivals for *T* |
| A promotion waited in the queue below its own value, and its target acted on it meanwhile | The check uses the level at which the operation would be queued |
| A demoted user's fork was overridden, and so authorized others, before the ban of that user was decided | An operation is overridden only at its final level |
| An overridden promotion authorized although the lower level before it won the register | The third condition of *overridable* |

The other 2 of the 6 were errors of the property: the sender reached the raised threshold on both sides. The counts above exempt exactly that. The test has no such exemption, because its seeds need none.

Skipping every undecided write that does not stand was simpler to state. But each revocation then requeued all operations on the users whose levels its target had set:
`RegisterBenchmark 20000 GAP` counted 605 ms, against 275 without those notices and 213 under the first rules. Now they are sent only if a default reaches the level of the write.
Canceling every removal whose target has a valid concurrent operation was not built: any fork could then cancel a removal, and no message could be accepted without a resolution.

A user who was promoted concurrently with their join, or by the default, kept a change although a lower user's closing canceled that join. Canceling the change would let a lower user undo it.
So the change *claims* the join. A demoted user's claim falls to their new level, unlike a confirmation by a concurrent promotion. `ReferenceRegisters` asserts that no operation holds without its join.
Claims cost 5% more counted work in `LIVE`, and none in `GAP`.

## What no rule can fix

Each row is one graph with two histories. A server sees only the graph, because a hostile one chooses its parents and timestamps. `RegisterLimitTest` and `RegisterMergeTest` fix the chosen result, which is that of the second history.

| Graph | First history | Second history |
|---|---|---|
| A leave, concurrent with its sender's invite | The departed user backdated the invite. The invitee must stay out | The leave is backdated, or from a restored server. The invitee must stay |
| A closing, concurrent with a join | A moderator backdated the closing. The member must stay | An outsider backdated the join. It must fail, or no room could be closed |
| A self-demotion from 100 and then a ban by a user of at most 100, concurrent with the banned user's promotion of *X* to 100 | The promotion is backdated. *X* must not get 100 | The promotion is a year old, and the other two are backdated, with an accomplice whom the user can promote on the same fork. *X* must keep 100, because nobody may demote an equal |
| A kick, concurrent with a ban, an unban and a rejoin of its target | The kick came first. Without a split the user is joined | The kick came last. Without a split the user is out |
| A moderator sets *X* to 0, the default rises to 75, and a user of 75 kicks *X*. Concurrently a user of 60 kicks the moderator, and *X*, who has seen that and the default, acts with 75 | The kick of *X* is backdated. The change of *X*, an equal, must hold | The kick of the moderator is backdated. The higher user's kick must hold. So both hold, although a kick should cancel its target's changes |
| A user of 50 kicks *X*, who is then promoted to 100. On a second side *M* promotes *X* to 50, which cancels the kick, and *X* acts after both sides. On a third a user of 75 bans *M*, which restores the kick | The ban is backdated, after a year of changes by *X*. They must hold, because its sender is below *X* | The kick and the ban are a year old. The promotion by *M* and the changes are forks of a banned and a kicked user. The kick must hold. So both hold, although *X* acted after the kick |

In the third row *X* can do all that the former level could. So the other forks of a self-demoted user, such as a second self-demotion that cancels their own changes, add no power, and a rule against them would only improve the count.
Their backdated join never makes them a member. In the fourth row the stricter result costs the user one more join. The other would lose a confirmed kick, which the moderator cannot repeat for the changes that it should have canceled.

In the last row a consistent result needs a rule that cancels either the changes or the kick. The first lets a user of 75 undo every ban and promotion by a user of 100, and the second lets two removed users enter a closed room.
What remains can be repaired: *X* joins again in the first history, and in the second a demotion cancels all further forks. It needs a valid promotion of *X* that follows the kick and reaches its sender's level.

## Why the first stage takes over 2 s

A profile of the 23 servers during the first stage of `moderated-stages` (`110fd0fc`, a busy machine, 2.57 s, 9,112 samples) has signatures at 21%, resolution at 14%, rendering for clients at 14% and young collections at 9%.
Most rendering follows the heal. Signatures were the surprise: a pack keeps each chain's signature at every power event, so that a removed server can be served that event's past.
Keeping them only while some server has no unmoderated user would remove most. It was not built: a concurrent leave of that user would then leave the removal unprovable while its origin is down.
