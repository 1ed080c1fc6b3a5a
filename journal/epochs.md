# State first, messages in epochs

**The format is left out of `org.dunmore.weft.2`.** Only its display rules were modeled, and [the model](#the-model-and-the-decision) found two faults. Sizes are estimates unless they name a source.

A server holds every event for ever: about 230 bytes each, if a 32 GB card lasts four days at 400 a second. A join of 1,000,000 events took 225 s over 1 Mbit/s. A ban arrives only with the messages before it.

## What needs a format

| Goal | Needs a format | Reason |
|---|---|---|
| A join in 10 s | **Yes** | A state event cites messages, its verdict is computed through them, and its signature is on a later message. The IDs alone are larger than the texts |
| Retention that deletes | **Yes** | The next joiner needs every ancestor. An erasure proof takes 97 bytes, and a text about 30 |
| Retention that hides | No | It is local, by arrival |
| Bans before the backlog | For the state, yes | Without one, a source can send a signed ban ahead, and the receiver can enforce it like a `PendingRestrictions`. It cannot verify a ban by a moderator whom the other side promoted, and `/state` lags. Build that only if the format is dropped |
| Eviction to an archive, and a disk budget | **No** | An archive is no member of private rooms, so it must store ciphertext anyway. Then the unit can be a local range of positions, in every room version |

Only [the rules](#the-format) are final at a release. A server that follows them and still fetches everything is correct, so partial joins and retention can follow later without another version.

## The format

Event format 3 is the only format of `org.dunmore.weft.2`. It adds two fields to the hashed encoding:

| Field | Type | Meaning |
|---|---|---|
| lane | `varint` | 0 for the state lane, otherwise the number of an epoch |
| links | `list` of at most 64 of `varint` lane and `id` | Events of other epochs that the origin had stored. **Links never affect well-formedness, a verdict or the state** |

1. **A chain belongs to an origin and a lane.** `sequence` starts at 1 in each, and `previous` stays in it.
2. **Lane 0 cites only lane 0.** It has state events, declines, redactions and erasure events whose targets are in lane 0, and merge events. A joiner would otherwise show a redacted name.
3. **An epoch cites itself and lane 0.** An author cites the epoch's tips, and each tip of lane 0 that those do not follow. So `mergeParentFrontiers` and all verdicts stay as they are, and a typical message grows by nothing in a pack.
4. **The state selects the epoch.** An *opener* is an accepted state event of the type `org.dunmore.weft.epoch`, which any joined user may send. A frontier's epoch is 1 plus the most openers on one path into it, canceled ones included. An event outside lane 0 is well-formed only in the epoch of its frontier.
5. **Links name no later epoch.** An author links the tips of other epochs that its own earlier events do not reach. Only a chain's first event, a state event and the first event after a heal usually have any. Above 64 it writes merge events.
6. A redaction or a proof has no effect on a target in a later epoch, or on one in lane 0 from another lane. A proof needs no ancestry to its target.

An honest server writes an opener before a message once it holds 4,096 events or 256 KiB of content in the epoch, plus an offset by its rank, so that few write one at once. That is policy, and can change.
Both sides of a split count up from the same number, so equal numbers merge and there are no concurrent epochs.

| Option, not chosen | Fault |
|---|---|
| No epochs: a joiner accepts missing parents below a `ChainVector` | The smallest change by far. But a hostile source invents a floor, the joiner cites it, and no full replica can ever store the joiner's chain |
| The author chooses the number, and no opener exists | A joiner cannot verify the current number. A hostile source sends it to epoch 1,000,000, and its messages sort last for ever |
| An epoch is named by its opener's ID | Each split multiplies the current epochs |
| Links block the import | A joiner cites a message with an invented link into an epoch that it lacks. Full replicas then refuse its chain |
| Chains continue across epochs | A held set is no longer a prefix, and a backfill must prepend to a `Branch` |
| A `Room` for each epoch | Positions become pairs, at 387 calls of `getEvent` in 168 files |
| A rate limit on openers as a rule | It needs a clock, or a count of messages that a joiner lacks |

So **no rule stops a member from flooding openers**. One costs as much as a change of a profile, and one more branch for each honest message. Admission must charge those that close an epoch of under 1,024 events, as it charges forks.

### What clients are shown

These rules are part of P6, so they are final too. They are the risk: model them in `checker/` first, with invented links and withheld epochs.

| Subject | Rule |
|---|---|
| Order | By epoch, then as today over citations. An event of lane 0 has the epoch of its frontier. Links do not enter, so a late one moves nothing. An honest state event's timestamp exceeds those of its links, by at most the present 300 s |
| Past of an event, for seals, ban labels, departures and redactions | Its ancestors through citations and through the links that name stored events |
| Causal display | A message is *held* while a link of its own chain, up to it, names a missing event in an epoch that the server replicates. It appears later as a lifted event does. An invented link holds only its origin's messages |
| A seal with missing links | It voids at once. Events appear as its past arrives |
| A ban label, an automatic seal, a confirmation of an erasure | None while a link of the revocation is missing and a peer reports a backlog |
| A redaction of another user's event | `RightCheck` takes "follows the redaction" from that past. A missing link makes a revocation concurrent, which would show the text again. So the target is held while a peer reports a backlog |

Three things get weaker, and the promises must say so:

- A state event depends only on lane 0. A client sees a ban, a topic or a leave before the messages that preceded it. That is the goal.
- A joiner's reply can be shown before its question, if a relay withholds an older epoch that the joiner never held. The graph is the same as that of an invented link.
- After a long split, the order interleaves the sides by epoch and not by time. A quiet side's messages sort near the split's start.

## The model and the decision

`checker/test/epoch-model.js` at 8d15f1b7 generates histories of five servers with 150 steps, about three changes of the sides, uneven traffic and epochs of 8 events.
It compares a full replica with one that has a random floor. The figures are the histories of 2,000 with at least one such case.

| Case | Honest | Clocks differ by up to 10 steps | One server invents links |
|---|---|---|---|
| The replicas differ in the order, in a seal's past or in a revocation's past | 0 | 0 | 0 |
| An event sorts before one that its server had stored | 0 | 0 | 0 |
| **The replicas differ in which messages they hold back** | 0 | 0 | **877** |
| **A message sorts before one that was written over 20 steps earlier** | **1,492** | 1,493 | 1,506 |
| The same in the present order | 0 | 4 | 0 |

- **Different stories.** A joiner cannot tell an invented link below its floor from a real one. So it shows a message that every full replica, a moderator's included, holds back for ever.
  Holding nothing back gives up P2 between epochs. A timeout gives it up after that timeout.
- **The quiet side's messages are buried.** A busy side opens many epochs in a split, and a quiet camp none. After the heal, that camp's latest message sorts at the split's start. That is Weft's usual split.
  Ordering by timestamp across epochs avoids it, but then a joiner's newest page depends on epochs that it lacks. That variant was not modeled.
- A wrong guess: we expected the faults in seals and redactions. Links name no later epoch, so no path leaves a replica's epochs and returns.

The model has no verdicts, forks or withheld epochs. The format was not built: it changes chains, packs and announcements, which the new catch-up was replacing at the same time, and it could not have been tested before the version became final.
So a join still fetches the whole history, and a ban is verified only after the messages before it. The rest of this page describes the unbuilt design.

## Against the code

| Part | Change |
|---|---|
| `Room`, `EventLog` | One log and one position space, by arrival. It stays topological when an old epoch is appended late. A row gains its lane and links; links stay IDs, so `ParentCodec` is unchanged. A new table lists each lane's ranges of positions, with a flag for a backfill, which `/sync`, unread counts and notices skip |
| `Chains`, `Origin` | One `Chains` for each lane, loaded on demand, with one table of certificates for the room. With one for all, 150 origins and 10,000,000 events make 366,000 branches. `getCurrentFrontier` reads only the tips of lane 0 |
| `EventSet`, `Ancestry` | A map from a lane to today's array of prefixes, and a number below which all epochs are whole. `computeCausalPast` follows links. Sources use it within a lane only |
| `RoomRegistry` | `selectParents`, `findOwnBranch` and `mergeTips` take a lane. `authorEvent` writes openers and links |
| Packs | A pack has one lane, which is in its header with the links. `PackBuilder` ends one at an epoch's end, or each chain would need two signatures for one. A state event no longer sits among messages, so `PackStore` keys packs by lane and skips other rows. `LivePackCodec` needs no change: a first event goes in columns |
| `catchup` | `ChainVector` names a chain by the prefix of a hash of its key and lane, and `Cuts`, `RangeRequest` and `Subscribe` cover one lane's positions. `RangeScheduler` runs lane 0 first, then the epochs upward. Each range is still a difference of two prefixes, and epochs are disjoint, so sources share them without overlap |
| `Announce`, `Heads`, room digests | The tips of lane 0 and of the two latest epochs, the sender's lowest epoch, and a hash of the other epochs' tips for each aligned power of two. A late message in an old epoch changes one hash. A new `EpochDigests` narrows it down |
| `RoomLister`, `OwnEventDelivery`, `RoomTombstone`, `ReadRights` | "The latest own event" becomes the head in lane 0 and the latest message. A removed server may read the past of its removal through links |

### A join

A server replicates the epochs from its *floor* upward. A join fetches lane 0, sets the floor so that at least 50 messages lie above it, and fetches those epochs in the same stream. It can send as soon as it has lane 0.
Paging or a search below the floor lowers it by one epoch, and gets 503 while no holder is reachable. So does an epoch that grows at a peer after the join, which P4 requires; one origin may cause that once in 10 minutes.

| Part, for 1,000 members on 150 servers | 1,000,000 events | Ten times as many |
|---|---|---|
| Joins with links, at 110 bytes; certificates and signatures, at 450 | 180 kB | 180 kB |
| Openers with links, at 80 bytes | 20 kB | 200 kB |
| One or two epochs, at 34 bytes a message | 140 to 280 kB | The same |
| Time at 1 Mbit/s, with 7 round trips of 600 ms | 7 to 8 s | 8.5 to 9.5 s |

**Lane 0 grows with every change of state**: at the scenarios' 0.2% it adds 2 s, and 18 s at ten times the history. The target holds only for a fixed membership.
Only seals and revocations need links. Omitting them from other state events is policy, and saves about half of these bytes.

### Retention and eviction

Both were built without epochs: see [retention](retention.md) and [eviction](eviction.md).

## Work for two people

Each step ends with the checker in the simulator's random runs. Older versions use lane 0 for everything, so steps 1 and 2 of A change nothing for them.

| Step | A: the format | B: the model, then storage |
|---|---|---|
| 1 | `Chains`, `EventSet` and `ChainVector` by lane | The rules in docs/spec/protocol.md and docs/spec/history.md. `checker/` from that text, with a generator of invented links, old frontiers and withheld epochs |
| 2 | Format 3 in the codecs, rows and `PackImport`; openers and links. Give the simulator epochs of 8 events | Order, held messages and the past through links, in `core/view` |
| 3 | Digests and ranges by lane, state first. Time `heal-pair`, and a ban in `heal-radio` | Recovery, read rights, bundles and salvage by lane; a hostile server that floods openers |
| | **Decide here.** The checker is clean, `heal-pair` is no slower, and independent testing is finished. Otherwise the version is released without lanes | |
| 4 | Floors: the join, paging and search | Eviction, the budget and the archive |
| 5 | Retention that deletes | Retention that hides |

Steps 1 to 3 touch the event path, every view rule and the new catch-up at once. If there is time for only half, build B4 and B5: they alone keep a disk from filling, for existing rooms too, and they bind no later release.
