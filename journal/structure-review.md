# Review of the structure

**Problem.** Only its authors had read most of the code. This review is by a model that wrote none of it. It followed one message
from a client to a remote client, and looked for repeated logic, dead code, files with several jobs, vague names and stale
documents. It changed no behavior, with one exception below.

**Method.** Nearly all product code at aa3e0a4 was read, and then the lines added to it until e86720f. The checker, the scripts, the documents and
most of the lab were read too. The Java tests and the web client were only searched. Three mechanical checks supported that:

| Check | Result |
|---|---|
| Repeated runs of six lines, at aa3e0a4 | 201 pairs. 195 matched by shape alone, mostly field lists and constructors. The other 6 were parameter lists, delegates and short loops. None was worth merging |
| Members without a caller, or with callers only in tests, from the class files | The dead code below |
| Tests without an assertion | 4 candidates, all of which assert in a method that they call |

I expected the first check to find the repeated logic. It found none of it: every real copy was shorter than six lines, or was
written differently each time.

## Changed

| Kind | Finding | Change |
|---|---|---|
| Repeated | Five backward scans for the last entry of a key range | `KeyValueStore.findLast` |
| Repeated | Three methods that throw for a broken rule | `MalformedDataException.requireRule` |
| Repeated | The HTTP server had its own copy of binding a socket | `Sockets.listen`. The accept backlog is now the kernel's limit instead of 4,096 |
| Repeated | A second Zipf sampler, search for a user's first join, and reader of a state event's content | One of each |
| Repeated | The limits of clients were in two documents | Only in docs/reference/limits.md |
| Dead | A map of invites that each room maintained and nothing read; `HttpServer.close`; two fields in the lab | Removed |
| Names | About 150 methods that were a bare verb or noun; `_MS` beside `_MILLIS`; two spellings; a few metaphors | Renamed |
| Names | The demo, the web tests and the operations page had personal names | Roles, such as `logistics` |
| Documents | The path of a message lacked three of its classes | docs/internals/architecture.md has nine steps, each with its module and class |

Most of the renaming is one commit after 9548437, made from the compiler's symbol tables. The opcodes and loaded constants of the
compiled classes are the same before and after it (two renamed nested types were not compared), so measurements of that commit
still apply. Earlier entries of this journal use the former names, such as `RoomReplica.update` for `updateLinks`.

## Reported, and changed by the code's authors

| Finding | Change |
|---|---|
| A new row flag changed the stored format, but not its version, so an earlier release would have misread the data | Format 2 |
| The checker accepted a form of automatic seal that no server wrote any more, which could have hidden an invented event | It accepts only the present form |
| `RoomReplica` also held the cache of packs, and `PackImport` had grown to 510 lines | `PackStore`, `PackCertificates` |
| Redactions and automatic seals each searched for a demotion | `Demotions` |
| Unused methods in `Connection`, `Peer` and `TimelineApi`; two HTTP clients and two cluster fixtures in `interop/` | Removed or shared |

## Left as it is

| Item | Why |
|---|---|
| `RoomReplica` both imports packs and schedules its links, in just under 500 lines | The two share the state of the pack in progress. `RoomLink` was split later, into itself and `Subscription`, with the same steps in 601 simulator seeds |
| `SyncUser`, `SyncRoom` and `StreamTable` have fields that other classes of their package write | Accessors would add lines and hide nothing |
| `ResponseEncoder` writes HTTP heads, `ZstdWriter` and `GzipWriter` join compressed parts, and `ManifestCheck` reads RocksDB's log format, all by hand | The first is for speed; the libraries have no call for the others. Each has tests |
| `Sha256` calls a private method of its provider | For speed. A provider without it fails at the first hash, so in every test |
| Every call of `RoomGateway` passes through a reflective proxy that schedules a poll | The alternative is one delegate for each method |
| The interface `Dissemination` has one implementation | It breaks a cycle between two packages |
| `Pack.fromEvents`, one overload of `PackBuilder.buildPack`, one constructor of `EventId` and `MemoryStore.copy` serve only the lab and tests | They are short, and the hostile servers and the simulator need them |
| `read`, `write`, `encode`, `decode`, `parse` and the collection verbs on value types | The type is the noun, as in the JDK |
| `alice` and `bob` in tests | They are the usual placeholders |

## Second pass

All changes from fd25c4d to d1e4872 were read, with their tests and documents, by a model that wrote none of them. Of 25 pairs of repeated
runs of six lines, 23 matched by shape alone; the one exact pair that I opened is a parameter list. Every new test asserts, or waits with a timeout. No new
member of the product lacked a caller by name. Seeds 0 to 200 take 1,688,602 steps before and after these changes.

| Kind | Finding | Change |
|---|---|---|
| Dead | `Pack.Entry.body` looked like an accessor, copied the content, and served one test. The search by name missed it | Removed |
| Repeated | `IngestBenchmark` had its own way to stop an event loop | `Sockets.stopEventLoop` |
| Test | `PollIntervalTest` would never have ended on a kernel without scheduling statistics, since its wait ignored the timeout's interrupt | It is skipped there, and the wait can be interrupted |
| Names | `readDescending`, `openRow`, `probedLength`, `guardsGap`, `cheap`; a few metaphors in comments | Renamed or reworded |
| Documents | docs/reference/limits.md lacked the idle timeout of 40 s | Added |

In a fresh clone, a user without root ran the demo (60 s with the build), the three servers of the operations page, `backup`, `verify` and
`restore` without a fault. That user had a copy of the Maven cache, and the backup held an account but no room.

| Left as it is | Why |
|---|---|
| `scripts/measure-heal.sh` and `scenarios/capacity/compare.sh` both run a scenario on other versions | They report different things, and recorded figures name them |
| `PackImport`, `PackEvents` and `PackVerifier` share arrays as fields | They are the import's hot path, in one package |
| `SeedDialer` dials a seed through the first peer whose descriptor lists that address, so a hostile server that lists it can receive the dial instead | By reading. A connection to that server already counted as one to the seed, an empty directory still dials the address, and rooms dial their members themselves |
