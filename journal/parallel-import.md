# Importing on several cores, and keeping other work out of a heal

> **Partly superseded** by [a later import](import-redesign.md#sha-256), which hashes with the JDK's digest.

**Problem.** A heal of 200,000 events a side took 1.5 s of one core, and further cores stayed idle. The targets are 1.0 s on one core,
0.6 s on four, a confirm p99 of 50 ms, and 10 s for 150 servers on one machine. None of them is met; see [Results](#results).

## Profile and floor

async-profiler on one pinned server of `heal-pair` at `a1a73b5`, on a busy host. The window holds about four fifths of the import.

| Work | ms | Needs the event loop |
|---|---|---|
| Decoding and IDs, of which SHA-256 135 | 270 | No |
| Checks, authorization and rows | 200 | Yes |
| Resolving the current state after packs | 90 | Yes |
| TLS, sockets and serving | 140 | Yes |
| The loop's other work, such as `/sync` | 210 | Yes |
| C1, partly caused by the profiler; 130 in a whole heal without it | 210 | No |
| RocksDB's log and flushes, a third of it apparently checksums | 150 | No |
| Young collections | 60 | They stop it |
| Compaction, which took 360 more before the client had the gap | 50 | No |

So without compaction and compilation this design needs about 1.1 s of one such core. With unlimited cores the loop and the collector
still need 0.7 s there. Both targets need a cheaper loop, or a faster core.

## Workers

`HashedPack` holds what needs only the room's ID. `HashJobs` emits `Effect.Compute` for queued packs of 256 events or more, and the driver
runs it on up to two threads. The simulator runs it after a seeded delay, so the protocol has no threads.

- There is one job more than there are workers, because each holds a decoded pack. A pack without a job is hashed on the loop as before, so a peer that holds all jobs blocks nobody.
- A worker cannot skip duplicates. It verifies at most 512 signatures and stops at an invalid one, which the loop then judges. Verdicts do not depend on the path.
- The import charges a job's cost to its sender. A discarded job is charged as overhead.
- Credit returns when a job starts, because the window holds only two or three packs.
- A loop that waits for a core over 35% of the time starts no jobs. This rule is not measured by itself.

I considered blocking the loop on a future, which needs no effect. A descheduled worker would then stall every client.

## What else ran in a heal

| Work | Cost | Change |
|---|---|---|
| `GET /event` waited for the history order of the whole gap, once relations existed | 0.7–1.1 s a server. `heal-150` on one machine took 31 s, in a run with faster fills and more steal than those below | A row records whether its content has a nested object. Before, any further property, such as the load generator's timestamp, counted as a possible relation |
| The periodic indexing of that order | The same work, every 60 s | It skips a room that grew by 30,000 events in its period |
| Compaction | 0.3–0.4 s | The level-0 trigger rises from 8 to 19 until 20 s after a catch-up |
| Full collections | 70–115 ms, on all of six servers | The soft limit fell by 16 MiB, which a catch-up may use. Early collections no longer need a quiet server |

**Wrong guess.** I first deferred compaction after any batch of 256 KiB. Compactions still ran in 9 of 15 heals, probably because the fill's
own batches had used up the deferral. It now follows the protocol's catch-up state.

In a room with reactions or replies, the first `GET /event` after a heal still waits for the index.

**The run of 20.6 s.** I did not reproduce it. At `9055715` the periodic indexing started on all servers within the same 10–20 s of each minute. At 1.1 s
a server that is 5 s of a 32-core machine, and a heal that overlaps it is that much slower. This is a hypothesis.

## Results

A 32-core AMD EPYC virtual machine ran all variants of a table at once on rotating cores, three times, at a load of about 20. *New* is the change
"Let a catch-up grow the heap" with the longer training below and the deferral by batch size.

```sh
./weft scenario run scenarios/heal-pair.json --pin-cores --no-checker --concurrent-fills --fill-rate 10000 --report report.json
```

| `heal-pair` | Heal, s | Clients, s | Peak MiB in the run |
|---|---|---|---|
| `9055715`, one core | 1.71, 1.55, 1.58 | 2.4–2.6 | 184–188 |
| New, one core | 1.64, 1.84, 1.18 | 2.7–3.2 | 208–220 |
| New with the former training | 1.84, 1.76, 1.62 | 3.0–3.2 | 208–219 |
| New with `-XX:+AOTCompileEagerly` | 2.02, 1.83, 1.05 | 2.7–3.1 | 219–228 |
| New, four cores (by `taskset`) | 1.15, 0.97, 0.81 | 1.9–2.3 | 211–239 |
| The same with C2 and `-XX:-AOTReplayTraining` | 1.18, 1.23, 1.19 | 2.1–2.5 | 276–281 |

With the final deferral and the former training, in another series at a load of 8. Every heal of `9055715` ran a compaction on the observed server, and no new one did.

| `heal-pair` | Heal, s | Clients, s | CPU, s | Peak MiB in the run |
|---|---|---|---|---|
| `9055715`, one core | 1.34, 1.24, 1.34 | 2.0–2.1 | 1.03–1.25 | 192–194 |
| Final, one core | 1.21, 1.19, 1.09 | 2.1–2.4 | 0.97–1.08 | 206–212 |
| Final, four cores | 0.68, 0.81, 0.77 | 1.7 | 1.07–1.18 | 210–213 |

`heal-150` cut to six pinned servers, 70 messages a second and 6 s between fill and heal:

| Version | Heal, s | Confirm p99, ms | Full collections in the heal, all servers | Peak MiB |
|---|---|---|---|---|
| `9055715` | 1.84, 1.55, 1.44 | 75, 54, 66 | 2, 2, 0 | 227–234 |
| New | 1.77, 1.75, 1.64 | 68, 83, 91 | 0, 2, 0 | 223–238 |
| New with a poll interval of 8 ms instead of 20 | 1.79, 1.66, 1.77 | 67, 56, 86 | 0, 1, 0 | 224–235 |

Collections are counted from the heal step's start, up to a second before the rules are removed. The p99 is of about 200 sends. It exceeds 50 ms without any full collection, so moving caches off the heap would not meet the target, and I did not build that.

`heal-150` on that machine alone, with `--fill-rate 2500 --max-wait 15`, one run each:

| Version | Heal, s | Clients, s | Median CPU, s | Full collections | Peak MiB | Fill, s |
|---|---|---|---|---|---|---|
| `9055715` | 11.3 | 20.7 | 2.2 | 71 | 235 | 93 |
| New | **13.6** | 25.4 | 2.6 | 55 | 241 | 121 |

**The new version needs a fifth more CPU there.** [Later profiles](heal-cpu-by-cause.md) explain a part. The version includes event format 2, erasure, causal resolution, recovery and the new dissemination.
Its fill was 30% slower too, which points at the live path; a slower fill can also give events more parents.

## What did not help

| Attempt | Result |
|---|---|
| C2 on four cores | Slower and over the memory limit, as above. It compiled for 2 s from the heal's start. So the launcher keeps C1 on any machine, and the server picks only its workers |
| Training the cache on a heal, with low thresholds (commit "Train the ahead-of-time cache on a heal") | C1 took 115–166 ms against 156–162. The log showed trained methods still being compiled only after many calls |
| `-XX:+AOTCompileEagerly` | C1 takes 58–73 ms, but a start takes 0.5 s longer, and the option is experimental. After live traffic C1 takes only 40–60 ms anyway |
| The shorter poll interval | Within the noise |

## A public SHA-256

The JDK's digest has [since replaced](import-redesign.md#sha-256) the private function.

Nanoseconds a hash, the best of 15 rounds of 10,000 on a busy host, for 115, 200 and 850 bytes:

| Call | C1 | C2 |
|---|---|---|
| The provider's private one-shot function (**kept**) | 275, 403, 1,011 | 241, 354, 903 |
| The provider's `MessageDigest` | 491, 732, 2,000 | 266, 393, 955 |
| The JDK's `MessageDigest` | 902, 3,394, 11,123 | 175, 288, 815 |
| The system's OpenSSL, by critical downcalls | 278, 404, 992 | 139, 260, 771 |

Under C1 the public digest would add 0.5 to 1.2 µs to each event. OpenSSL is public and as fast, but a release would then need `libcrypto.so.3`
and not only a JDK; the provider's library exports no hash function. The provider's version is pinned, and every test fails if the function goes.
