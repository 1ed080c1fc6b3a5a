# The ranked replay, and why it is a room version

> **Superseded for new rooms** by [registers](registers.md). Rooms of version `org.dunmore.weft.1` still use it.

[Repairs](../docs/spec/resolution.md#repairs) restore a lost ban, but not what its target did meanwhile, and they need the ban's server. The [ranked replay](../docs/spec/resolution.md#ranked-replay) removes the cause in new rooms.

## Attempts

| Attempt | Result |
|---|---|
| Seven rules added to the causal replay: decide the revocations among all ancestors first | Closed the honest splits, but took 5 s for 2,000 kicks and rejoins, and scanned the whole past in each resolution. A banned user's forks still changed the state in 5% of the seeds |
| Two more rules, by which other servers' later state events decide between an own leave and a concurrent invite | Canceled honest users' changes for lack of such an event, and needed a scan for each event |
| A new algorithm that stores a set of canceled events with each state | Kept |

A power event of the causal replay pulls its auth events forward, which is how a higher user's event shelters a banned user's. The ranked replay pulls nothing. It starts with every event live,
applies restrictions by descending rank, and cancels forward. What it needed beyond that, and what showed it:

- **The region.** Replaying the whole past is quadratic over a room's life. The region is closed under conflicts with canceled events, so a fork cannot separate a ban from what it cancels. Closing it also under events that merely lost their key
  made a room with continuous concurrent edits quadratic. Winners take the inputs' lineages instead.
- **Replacements.** A canceled auth event first fell back along its lineage. The attack test won 24 of 20,000 runs: a banned moderator's fork had displaced a live ban from that lineage.
- **The join rule list.** A moderator's later join rule hid the creator's closing of the room until the moderator's round, in which a higher user's join is spared.
- **Standing.** Without it a moderator removes an administrator with a backdated ban of the inviter. A removed user's rank does not count, or a kicked administrator could enter a closed room on a fork.
- **An own leave cancels nothing.** A leave on a restored server and a departed server's backdated invite give the same graph. The honest case wins.

## Why existing rooms keep version 12

An earlier release rejects a root with an unknown `room_version`, so it never stores such a room and cannot diverge. No stored verdict changes, packs stay as they are, and an event's format cannot select weaker rules.
An event format that switches a room in place has three faults for which no remedy was found:

- No server knows in a split that every member has upgraded, and an older one may be joining on the other side. It would refuse all later packs. Any hostile member could cause that with one event.
- The first ranked resolution would decide old merges again. A kick that a profile change undid months ago would cancel all that its target has done since, with the invitees.
- Declaring the earlier results final instead lets whoever switches the room shelter changes against a concurrent ban.

So the repairs stay. That of bans and kicks also serves ranked rooms: without it, 1 of 150 seeds of `RevocationRepairPropertyTest` lost a canceled ban whose sender could write it again.

## Counts

Seeds that violate `RevocationProperty`, of 100,000 random splits (from seed 1,000,000; the rules were developed on the first 50,000), without repairs:

| Violation | Version 12 | Ranked |
|---|---|---|
| Lost ban; kick | 3,467; 17,152 | 2; 3 |
| A change of the target stays; a dependent one | 19,086; 637 | 8; 5 |
| Lost demotion; seal, which servers repair | 7,095; 2,188 | 4,374; 1,712 |

Ten of the 16 ranked seeds in the first two rows were read. In five the revocation needed a level or join that was rightly canceled. In two the change depended on a kick that was canceled for another cause.
In three the target acted at a level of at least the revocation's, by a promotion that lost its key or before lowering their own level.

| Attack with random parents and timestamps | Runs | Version 12 | Ranked |
|---|---|---|---|
| A removed moderator changes the state (`CausalResolutionTest`) | 200,000 | 0 | 0 |
| After a split, a banned user's 12 forks change any key | 50,000 | 5,939 | 16 |
| A user's 12 forks remove a higher user; an equal one | 50,000 | 737; 575 | 118; 249 |

The 16 were not read. In earlier such seeds a fork made the replay decide an old conflict again, and no event of the banned user stayed. The higher users are mostly those who had been kicked and had joined again.

The checker's implementation was written from the document alone. It agreed on 10,800 random graphs at the first run.

## The property's exemptions

They cover under a fifth of the revocations, which a test requires. Each is for a revocation that may itself be canceled: its sender's authority is revoked, a higher user's levels forbid it, or concurrent levels give its sender less.
A dependent change of a user above the revocation's rank may stay. Three were added with the ranked replay. Without them it had 330 lost bans, 154 lost kicks and 192 kept changes in 50,000 splits.

- The sender had joined while a higher user closed the room, and that join is canceled. So is the ban.
- The target acts at the level that they had before lowering it themselves, which the guarantee has always excluded. The revocation must still hold.
- A ban does not count as lost if a live unban follows it and a concurrent kick then wins the key.

Independent testing of the replay found all three wider than their reasons. They were narrowed as above after the counts of this file were taken.
A fourth came with the fix of [lost promotions](bugs/lost-promotion-keeps-power-on-forks.md): the revocation needs power levels that lost their key, and the winning ones forbid it. Version 12 has none of the four.

| Exemption | Why it stays |
|---|---|
| Excluded sender | Otherwise a user of a lower level could join a closed room on a fork, and remove its members |
| Self-lowered target | If an own demotion canceled concurrent changes, a backdated one would undo any of its user's bans and invites |
| Unban and kick | The ban was lifted, and either winner gives the membership `leave` |
| Lost levels | A hostile fork gives the same graph |

## Rare failures

Independent testing found 22 failing seeds among the first 60,000.

| Seeds | Cause | Now |
|---|---|---|
| 37533, 40642, 44277, 50291, 57191 | The change or the revocation needed power levels that lost their key | Fixed |
| 15620 | A moderator kicked an administrator under that user's lost self-demotion | The kick is canceled |
| 8294, 46093 | The property took a join for dependent on an unban, although the ban was canceled too | The property is corrected |
| 10333, 48293 | An equal user concurrently promoted the target to the demoter's level, and that promotion won. A demotion binds only lower users | Open by design |
| Nine with a banned user's forks | Not read singly. They pass with the fixes of the [stepwise heal](bugs/stepwise-heal-drops-live-ban.md) and of lost levels | Fixed |
| 33065, 40816, 43615 | The fork makes the replay decide an old conflict again: a change that all inputs held is no longer protected, or a rank is lowered only inside the region | Open. No event of the banned user stays |

On 100,000 seeds that were not used for the rules (from 2,000,000), 9 lose a ban, 2 a kick, 7 keep a change of the target and 4 a dependent one. A banned user's forks change the state in 6, against 33 before.
Six of the lost bans and kicks were read. In each, the target's promotion lost its key, its later lowering was canceled with it, and the removal then read the promotion. A repair is due for such a removal.

## Cost

CPU ms with the C1 compiler on a shared 32-core machine at load 20. `StateBenchmark`, three runs:

| Case | Ingest, version 12 | Ranked | Resolve the sides, version 12 | Ranked |
|---|---|---|---|---|
| `5,16,1` | 1,092–1,361 | 1,075–1,630 | 80–139 | 317–449 |
| `15,1000,50` | 8,340–15,000 | 16,732–16,882 | 187–349 | 658–1,023 |

One resolution of the histories of `RankedReplayCostTest` (`-Dweft.state.events`):

| History | 8,000 events | 32,000 | 128,000 |
|---|---|---|---|
| Kicks and rejoins against profile changes | 26 | 149 | 820 |
| Restrictions of thousands of ranks | 94 | 588 | 1,488 |
| Kicks and joins from random parents, the slowest | 90 | 655 | 3,608 |

Each sweep compares the tables of the active power levels events. With 250 and 1,000 events that change 3,500 entries each, a fork from before them took 1.8 and 5.5 s in a heap of 256 MiB, against 0.03 s in version 12.
That is linear in their bytes, and about half of it counts as resolution work.

A merge that cancels events stores a few bytes for each. A server of an earlier release cannot join a new room.
Of two concurrent edits of the power levels the higher user's now stays, where version 12 keeps the lower user's.
