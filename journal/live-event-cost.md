# The cost of a live event, and a heal on a saturated machine

## The problem

A live event cost 580 to 670 µs in release 0.3.0, for a target of 300, and 170 on a saturated core. With many servers on a core, a heal never ended.
**Both CPU targets are still missed.**

Unless stated otherwise, runs shared a 32-core Xeon virtual machine without hardware counters, at a load average of 15 to 100.
CPU is the sum of `schedstat` over 10 s of `capacity/live.json`, after 20 s of load. Variants ran as different servers of one run, once. Equal servers differ by 5 to 10%.

## The profile at `3d96131b`

| Cause | Share |
|---|---|
| Import, without the signature | 13% |
| Ed25519 | 7.5% |
| `epoll`, `recv` and `write` | 16% |
| TLS records | 5.6% |
| HTTP, sends and `/sync` | 21% |
| Commits, with the hand-over between threads. The mirror has 1.0 | 11% |
| `RoomReplica.updateLinks` | 6.2% |
| Building and sending packs | 1.8% |

An event allocated 35 KB, over half of it for clients. The server log, receipts and direct delivery did not show; the load has no receipts.

A trace of system calls showed what the profile did not: **the loop woke up twice for each event**, often for one small frame or a timer of 1 ms.

- Each room had its own `SilenceProbe`, although a probe counts its peer's events of all rooms. So every room with a busy parent was updated every 300 ms, silent rooms too.
- Each link announced at its own time, in its own packet.
- Each announcement scheduled an update, even if its tips were stored.

## Normal load

| Change | µs before; after | Verdict |
|---|---|---|
| Transparent huge pages | 736; 700 | **Kept**, for 1 MiB |
| C2 for the allocation of lambdas | Not measured apart. Its share of the profile did not visibly fall; an earlier experiment found 3% | **Kept** |
| One probe for each connection, a shared tick, no update for stored tips, and one update a second after appends | 592; 536. `updateLinks` fell to 1.5%, and wake-ups from 1.97 to 1.6 although half of the peers were old | **Kept** |
| `-Xms40m -Xmn8m` | Private memory fell from 118 to 106 MiB, and collections rose from 13 to 25 µs | No: a heal needs the survivor spaces |
| No C2 at all | 111 MiB | No: a heal needs its SHA-256 |

My first version rounded each announcement's time down. Both ends of a link then announced in the same tick, so neither omitted its tips, and `BusyServerTest` counted 3,778 for a limit of 2,700.
Rounding up gave up to 2,868. One end now waits a tick longer. Rounding the deadlines of a room in a catch-up made `FailoverTest` miss its limit by 0.1 to 0.5 s, so those are exact.

Not built, with the most that each could save according to the profile:

| Design | Bound | Reason |
|---|---|---|
| An import of single events without the pack machinery | About 3% | Decoding and set-up take 1.7%. The rest is checks and the append, which stay |
| Relaying frames as received | 0.8% | Small packs are already relayed from the cache |
| A preallocated write-ahead log | About 4% | `fdatasync` spends 1.8% on the inode, and the memtable takes 1.9%. The mirror and the purge assume append-only files |
| One frame for each peer and tick | | Frames already share a record. With a spare core, a connection carries about one event in the time that the delivery limit allows |

## Saturation

Ten servers on one core took 250 µs an event, with batches of seconds. So batching alone cannot reach 170.

`capacity/saturated-heal.json` has 25 servers, which are confined to two cores from the second load on. That is the density of `federation` on 32 cores:

```sh
CONFINE_STEP=6 CONFINE_CORES=0,1 scripts/compare-versions.sh scenarios/capacity/saturated-heal.json OLD NEW -- --fill-rate 5000
```

Late events made rooms poll for announced tips and recompute their trees: `updateLinks` took 17%, as much as all imports.

| Version, one run each | Heal, s | Small rooms, s | `updateLinks`; imports |
|---|---|---|---|
| With the changes above | Over 60 | 37 | 17%; 17% |
| and a send interval of up to 500 ms, with repair timeouts and a pause between updates that grow with it | 44 | 18 | 5%; 30% |

A gap also had only one peer's share of the import. It now has a queue and budget of its own.
