# The room version org.dunmore.weft.3

## Problem

In `org.dunmore.weft.2` honest merges canceled bans: [a demotion that lost](bugs/losing-demotion-cancels-ban.md) counted as a promotion, and [a default](bugs/default-level-cancels-unrelated-ban.md) counted for users who had an entry.
That version is released, so the [corrections](../docs/spec/registers.md#corrections) need a new one. To need no further version, they were preceded by an enumeration.

## Enumeration

`HistoryEnumeration` builds every history of a few events from an alphabet. An event follows its sender's previous one and any set of the others, which covers two to four sides and all partial heals.
The four alphabets have 16 to 19 events each: levels, defaults, thresholds with seals, and memberships with join rules. Two users also try a redaction after each event.
`ModerationOracle` explains each change by [moderation.md](../docs/reference/moderation.md), from the values that the other valid changes give. It takes the statuses from the resolver, so it finds results without a cause, and not every other consistent result.
Its rarer classes were added after their examples had been read, and some are wider than those examples.

| Outcome of a change or a redaction | All of 3 events, all alphabets at once | All of 4 events, each alphabet | Sample of 6 events |
|---|---|---|---|
| Histories, with their prefixes | 1,085,946 | 1,065,125 | 1,200,000 |
| Holds | 6,558,695 | 6,712,978 | 6,866,708 |
| Lost: its sender was concurrently kicked or banned, or its invitee banned | 209,850 | 463,906 | 605,474 |
| Lost: its sender was demoted, a threshold raised or the room closed | 530,343 | 618,134 | 647,103 |
| Lost: its target was promoted, or has its sender's level after the heal | 38,368 | 89,038 | 109,791 |
| Lost: it needed a canceled change | 1,840 | 18,584 | 23,823 |
| Lost: its target was promoted, but that promotion was overridden or lost to another write than its base | 19 | 473 | 515 |
| Lost: an entry was removed beside a change of it or of the default, so the user can follow either side's default | 26 | 598 | 1,978 |
| Lost: its sender acted under a canceled demotion, or two concurrent levels preceded its target's canceled one | 16 | 3 | 24 |
| Holds: a join or an invite that only a user of at most its level opposed | 1,685 | 13,515 | 15,308 |
| Holds: it relied on an overridden level | 305 | 5,734 | 5,033 |
| Holds: a third side later restored what forbids it | 0 | 0 | 7 |
| Holds: only the merge of a removed entry gives a level that forbids it | 0 | 0 | 18 |
| Without a class | 0 | 0 | 2 |

The last two were read. In one, a canceled entry had kept the target of a ban below a raised default. In the other, a seal cited a canceled demotion, and a concurrent demotion had lost only to the target's own.
For `org.dunmore.weft.2` the first column has 28,784 losses without a class, 8 such survivals and 351 wrong states.

Run `HistoryEnumeration WEFT_3 4 LEVELS:PUBLIC`, or `WEFT_3 6 ALL:PUBLIC:25000` for a sample. Each column takes 5 to 10 minutes of CPU. `HistoryEnumerationTest` runs a small part.

## Further faults that it corrects

`RegisterCorrectionTest` has each graph, with the result of both versions.

| Fault of `org.dunmore.weft.2` | Correction |
|---|---|
| An event that raised the default and removed an entry of that value demoted its user to the old default, and beat a concurrent demotion | *Before the removal*; a `null` has the default after its event |
| Two sides made the same promotion or demotion. If a third canceled the cited one, what followed both was canceled | *Replaced* |
| The same for an invite, an unban or an opening | Any latest grant admits |
| An undecided entry of `events` hid a raised `state_default`, so a locked-out user could still promote. An undecided demotion hid a raised default from a seal or an unban | The base must stand |
| A removal that promoted to its sender's level lost to an equal's kick | Phase 0 |
| The inherited *T* could cancel an event that follows all others, so the state depended on whether a server appended or resolved it (`RegisterAppendTest`) | The base must stand, and nothing is inherited |

## What failed

- Omitting a write only for a *valid* reason made checks less strict as decisions were added. A join that ended as valid then did not stand at an earlier rank, and the incremental resolution differed from the reference at the eighth seed.
  So an undecided reason counts in ordinary checks, and only the final check demands a decided one.
- Keeping the inherited *T* broke the same property in 1 of 4,000 histories, and reading that example revealed the last fault above.
- A base whose sender's join had to stand walked over all earlier joins: `RegisterBenchmark 20000 OLD_PARENTS` counted 40 s in place of 0.6 s.
- If any lower write of the reader's past could make a rival lose, a demotion held against a target who ended at the moderator's level. Only the base counts.

## Not changed

- The limits of [registers.md](registers.md#what-no-rule-can-fix), such as a kick beside a rejoin. Each is one graph with two histories. Concurrent seals need no new version: each is in force.
- How events are written for `org.dunmore.weft.2`. Its readings use the entries in the past of the *canceled* event, and the server that changes a default cannot add to that past.
  Closing an upgraded room by event types in place of `events_default` would spare redactions, but leave all other types open, and 0.4.0 would raise the default anyway.

## Properties and cost

| `RegisterProperties 30000`, violating histories | Honest: 2 | Honest: 3 | Forks: 2 | Forks: 3 |
|---|---|---|---|---|
| Lost demotion or raised threshold | 160 | 138 | 175 | 154 |
| Lost ban or kick | 371 | 307 | 381 | 316 |
| Lost seal | 129 | 97 | 152 | 125 |
| A revoked change stays | 3 | 3 | 51 | 8 |
| A cancellation lacks a valid cause | 132 | 93 | 574 | 483 |
| A forbidden fork acts |  |  | 2,587 | 2,587 |
| Forks act after a creator's ban |  |  | 0 | 0 |
| Forks act after the lowest user's ban |  |  | 286 | 282 |
| Forks demote an equal or higher user |  |  | 32 | 26 |
| Forks remove such a user |  |  | 142 | 146 |

Two exemptions apply to the new version only: a default revokes nothing of a user who had an entry, and a join may stay valid beside a removal if it is not in the state. Without them "a revoked change stays" had 16 honest histories.
The incremental resolution equals `ReferenceRegisters` on 7,999 of 8,000 hostile histories. In the other, the reference's own assertion failed: a change held without its join, because its claim was queued by an undecided default that was then canceled. That rule is the same in both versions.

`RegisterBenchmark 20000` counts 353 ms for `GAP` against 264 ms, and 866 ms for `OLD_PARENTS` against 623 ms. A server of 0.4.0 cannot join a room of the new version, and its own 403 names no version: the protocol carries no text.
