# State resolution that respects causality

> **Superseded for new rooms** by [registers](registers.md). Rooms of the earlier versions still use it.

## Problem

On real servers a heal undid a ban whose author was later demoted, a join of a room that was later closed, and any change with an early
timestamp. The other side had only changed a display name. v2.1 replays power events first and the rest by timestamp, so an event is
checked against its own descendants and overwritten by its own ancestors.

## Options

The first two are in the commit "Add the two candidate amendments of state resolution" (`-Dweft.replay=skip-descendants|past-first`).
The *attack* is `CausalResolutionTest`'s: a banned or demoted moderator writes 20 events with random parents, timestamps and formats,
and wins if the state changes at all. Every rule passes the seven public vectors.

| Rule | The three faults | Attack wins, of 600 | A concurrent ban beats acts that a creator cites | A change survives its cancelled replacement |
|---|---|---|---|---|
| v2.1 | Present | 600 | Yes | No |
| Read the last accepted non-descendant, and overwrite no descendant | Fixed | 491 | Yes | No |
| Replay each power event's causal past first, and overwrite no descendant | Fixed | 182 | No | No |
| Chosen (docs/spec/resolution.md) | Fixed | 0 | Yes | Yes |

The chosen rule takes its reads from the first and part of its order from the second:

- In v2.1's topological sort a ban waits for its lowest-ranked auth event, and its target can backdate past that. So a power event pulls
  its auth chain forward, but not its whole past. Events that no power event reads go last, so that they pull nothing ahead of a ban.
- A read follows the lineage of the current value, not the list of accepted values. A lineage is a causal chain, so the search is logarithmic.
- A rejected event falls back to the one it replaced. v2.1 reads rejected auth events, which admits a join on a cancelled invite.

Wrong guess: that 600 seeds were enough. Of 100,000, the attack won 22. A demotion that every input state shared was outside the
conflicted set, so an older event kept its rank. The replay now starts from the latest shared power levels. It then won 0 of 200,000.

## Old events

Verdicts must not change, so the event's format selects the rule. That alone lets a hostile server write a format 1 event that cites
a ban and a fork for which v2.1 drops it; that event is then the whole frontier. Nothing distinguishes it from honest old history.
So a frontier with a legacy event is resolved from its whole past. The price is that an upgrade also restores what old heals undid.
Rejected on paper: a checkpoint event from each server at its upgrade, which makes a frontier of 400 elements.

## Faults that more seeds found

`StateGraphPropertyTest` ran 150 seeds. Seed 2318 failed, and 40 more up to 40,000. Deleting events and parents while the failure
remained reduced them to about ten events. There were two causes, and reading the rule with them in mind gave a third.

| Case | Cause | Change |
|---|---|---|
| A user leaves, v2.1 undoes it, and the user leaves again or sets the topic. The full replay restores the first leave and cancels the later event (38 seeds) | The property was wrong. With a ban instead of the leave, it required that a banned user's change survives. No merge is involved: the upgrade of a single tip does the same | The property exempts an event only if one combination of its ancestors forbids it, and asserts that this starts at a legacy event. It now also covers upgrades of a single tip |
| A user joins, v2.1 undoes it, and the user joins again while the room is closed concurrently. The full replay keeps both. A later merge replays only the second join, rejects it, and finds nothing in its lineage (seeds 2332, 6067, 9539) | The rule was wrong: a legacy event's lineage and auth events omit what the full replay restored | A replay that rejects a legacy event is repeated with the whole past |
| A user who is lowered from 100 to 50 concurrently bans a user of level 75, and then sends power levels equal to the demotion. The ban stays | The rule was wrong: the copy is valid and replayed last, and the ban reads its lineage, which lacks the demotion. The attack test had only demotions to 0 | The sender of power levels must be allowed to revert what they remove from the lineage |

Rejected on paper for the third case:

- Reading the last written non-descendant instead of the lineage. Once the copy is unconflicted, the demotion is in no replay, and the ban can be offered again.
- Rejecting power levels whose sender was demoted. A second user of the same server can send the copy.

Both corrections change states, and so verdicts that are stored with format 2. A third event format that selects them was built, and dropped:
no release has written format 2, and its faulty rule would have stayed for good. Data of a development build keeps the verdicts that it stored.
The attack test, now with partial demotions too, then won 0 of 200,000.

## Cost

CPU ms on a shared 32-core machine at load 9 to 16; differences under 30% are noise. `StateBenchmark`, three runs:

| Version | Resolve sides, `5,16,1` | Resolve sides, `15,1000,50` |
|---|---|---|
| v2.1 | 20–29 | 28–53 |
| Ancestry from cached pasts, filtered by index and logical time | 84–91 | 1,579–1,727 |
| Search a lineage from its old end | 82–98 | 539–959 |
| Try a landmark ancestor's past first (blocks of 256: 254–347; of 4,096: 171–296) | 41–72 | 149–260 |

Ingest took 260–290 against 255–266 at 5% state changes, and 1,479–2,180 against 1,026–1,366 at 15%.

Floods of 10,000 forks with 20 resolutions, the last four of five runs, before the landmarks:

| Forks | v2.1 | Causal |
|---|---|---|
| One base, random timestamps | 93–99 | 71–102 |
| Random bases | 927–1,190 | 629–1,089 |
| By a banned user | 84–144 | 105–143 |
| Of power levels | 130–154 | 102–168 |
| Of 3,000 keys, random bases | 727–762 | 813–954 |

## Skipping searches

At 15% state changes the rule took five times as long as v2.1. Over half of that was the search for the power levels that each event reads, and the pasts that it rebuilt.

- `ConflictedLevels` summarizes which users' levels differ among the conflicted power levels. If an event's sender and target are not among them, every candidate gives the same verdict, and it reads its own auth event.
- An event that reads only its own auth events is accepted without the rules.
- Within one lineage, ancestry needs no past.
- Queue entries hold their timestamp, and two capturing lambdas are gone, which C1 allocates through a native call.

I did not measure these apart. Rejected on paper: vector clocks (36 MB for this history) and a window of each event's past (7 MB). Resolving the sides of `15,1000,50`, in ms,
six runs with all versions at once on a busy host:

| Version | C1, as in a server | C2 |
|---|---|---|
| v2.1 (`9055715`) | 53–104, median 68 | 33–73, median 53 |
| Before (`d435927`) | 288–463, median 308 | 165–255, median 173 |
| After | 64–162, median 109 | 57–127, median 81 |

The rest is mostly cache misses on events. The digests are unchanged, and 20,000 seeds of `StateGraphPropertyTest` matched the reference of that time.
