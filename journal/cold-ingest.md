# Importing a gap in a cold JVM

**Problem.** A server chats quietly for hours and then imports 200,000 events in a few seconds, on code that has hardly run. With one
core, the compiler competes with the import.

## Compilers

Two servers, each pinned to one core, healing 200,000 events a side. CPU seconds of one server, as ranges over a few runs on a busy
32-core host.

| Version | CPU, s |
|---|---|
| C2, the JVM's default | 5.2–5.5, of which 2.1–2.5 in the compiler |
| C2 with less inlining | 4.9–5.1 |
| C2, its thread at low priority | 4.4–5.4 |
| C1 only | 3.7–4.3 |
| C1 only, with SHA-256 from the native provider (**chosen**) | 2.9–3.1 |

C1 has no SHA intrinsic, which is why the provider matters only there. With 150 servers and 60,000 events a side on separate cores,
C2 healed in 7.2 s and C1 in 5.7 s. I thought that this put the warm target of 1.5 s out of reach. It did not: see below.

## Parents cost more than events

I expected hashing and the store to dominate. With 75 origins writing at once an event has about 27 parents, and the profile was mostly
work done for each parent. Making that cheaper took a warm import from 10.5 to 8–9 µs an event in `IngestBenchmark`.

## Steps on 150 servers

One run each on separate cores, with fills at 4,000 events a second, except the first and the last at the scenario's 2,000. Steps in one row were not
measured apart, and the machines' speeds differ by up to a factor of two.

| Version | Heal, s |
|---|---|
| Baseline | 51.5 |
| Tree, covering signatures, C1 | 21.6 |
| Bulk `/sync` pauses during an import; cheaper parents | 11.3 |
| Caches of relayed packs and causal pasts | 11.5, with a slow machine at the cut |
| Row cache and a write window | 6.9–8.3 |

## Halving the CPU of a heal

### Method

A rig ran two real servers, each pinned to one core. Behind a firewall rule each imported 200,000 events from 75 origins in packs of
four, as live traffic, with 20 parents an event and 0.2% state changes. Each also took 25 sends a second, and no client synced. The figure is
the CPU of a server from the heal until both had the gap.

The host's load was 30–100 on 32 cores, and equal runs differed by up to 50%. So each version ran at the same time as its predecessor,
three times, on alternating cores. Compare within a row only. Builds also include the commits of others in between.

### What each step gains

| Step | CPU before, s | After | Mean | Confirm p99 before; after, ms | Full collections after |
|---|---|---|---|---|---|
| [Stored packs](stored-packs.md) (`5ab5e83`) | 5.87, 5.42, 4.83 | 4.29, 4.25, 4.41 | −20% | 393–437; 311–327 | 2, from 3–4 |
| One-shot SHA-256, counting sort of parents, checks on arrays, hashing in slices (`ac7c943`) | 3.79, 3.58, 3.98 | 3.50, 3.12, 3.71 | −9% | 284–337; 154–199 | 1–2 |
| A small cache for written segments, compression in place (`c993b43`) | 3.06, 3.05, 3.12 | 3.24, 2.29, 2.81 | −10% | 93–189; 85–114 | 1 |
| Larger survivor spaces, no class unloading (`c993b43`) | 2.70, 3.52, 3.22 | 2.92, 3.38, 3.62 | +5% | 93–200; 98–191 | 0–1 |
| ID tables in the heap, fewer branch samples, earlier loop compilation (`4ef213a`) | 3.62, 3.53, 3.28 | 2.96, 3.12, 3.32 | −10% | 88–236; 112–132 | 0 |
| All of them | 4.97, 4.43, 5.19 | 3.19, 2.81, 2.27 | −43% | 352–552; 75–95 | 0 |

The survivor spaces gain no CPU. I kept them for the pauses and for memory, which fell from 234 to 187 MiB.
With a syncing client the heap still fills up to its soft limit, and the peak is 231–237 MiB.

`heal-pair` on an idle 32-core machine, in alternating runs with fills at 8,000 events a second:

| Version | Heal, s | CPU of the busier server, s |
|---|---|---|
| `aa3e0a4` | 2.84, 2.78, 2.84 | 2.81, 2.76, 2.62 |
| `839c819` | 1.84, 1.50, 1.53 | 1.70, 1.42, 1.46 |
| `839c819`, a second cut and heal in the same processes | 1.47, 1.23, 1.28 | 1.43, 1.16, 1.28 |

### Findings

- **The provider's `MessageDigest` cost more than the hash.** It copies input of up to 1,024 bytes to a buffer and clears that with
  `Arrays.fill`, which C1 compiles to a loop: 3.3% of a heal, against 1.6% for hashing the same bytes. `Sha256` now calls the provider's private
  one-shot function through a method handle. A version of the provider without it fails at the first hash, and so in every test.
- **The sort of parents gained little.** Its share went from 2.5% to 1.9%.
- **Slices matter more to latency than speed does.** Hashing in three slices took confirm p50 from 113–126 to 28–31 ms.
- **The rig missed a cost that 400 servers showed.** There, scans of the stored ID index took up to 21% of a heal, against 2% in the rig.
  I had assumed that live events cite only signed events, and cached those positions. The likely cause of the misses is that servers get
  the same events with different pack boundaries, and so with different signatures. The hash tables of the last 390,000 events now stay in 3 MiB of heap.

### What did not help

| Attempt | Result |
|---|---|
| C2 only for the import's classes, by compiler directives | 4.92 s against 5.25, one run each, which is within the noise. The profile kept its shape. |
| C2 for everything, after 105 s of 320–440 sends a second in all and with a syncing client | Live traffic used 4–9% less of the event loop after the first 45 s. The heal that followed took 5.24 CPU-seconds against 4.02, and 247 MiB against 231. |
| Transparent huge pages | No difference beyond the noise in two runs of `IngestBenchmark`. |

### What remains

A profile of `c993b43` in the rig, in percent of 2.8 CPU-seconds on the busy host:

| Work | Share |
|---|---|
| RocksDB: log, memtable, flush and compaction | 14 |
| Event IDs: sort, encode and two hashes | 13 |
| Rows: encode and compress | 9 |
| Young collections | 8 |
| Sockets, TLS and the rig's requests | 8 |
| C1 compiler | 7 |
| Authorization | 6 |
| Signatures, 75 a pack | 6 |
| Decoding | 4 |
| Serving the other side | 4 |
| Everything else, such as indexes, look-ups and the other checks | 21 |

No single item is large. Warm, `heal-pair` takes 5.8–7.2 µs an event, against 2–5 for the prototype, which neither authorizes nor serves
nor has sockets. An import still allocates about 2 KB an event. Flat arrays in place of a pack's eight objects an event are the next step.

## A leaner import

**Problem.** `heal-150` took 5.8–6.1 s against a target of 5, and every server's core was busy importing.

### Method

`IngestBenchmark` now imports onto a real database, and its gap has 0.2% state changes and 21 parents an event. The host's load was
30–100 on 32 cores, and equal runs differed by up to 50%. So all versions ran at once under a profiler, three times, on rotating cores. A figure is
µs of CPU an event over one cold and two warm rounds, without class loading and the compiler. *Scaled* divides by the time in the SHA-256
instructions, which no step changed, and takes that as 0.75 µs. That removes part of the noise.

### What each step gains

| Step, cumulative | CPU, µs an event | Scaled, mean | Where, scaled |
|---|---|---|---|
| Before (`6ebcf47`) | 13.4, 13.8, 12.3 | 12.4 | |
| Entries point into the pack's columns, and no `Event` is created for a message (`71cfb07`) | 11.7, 10.5, 11.3 | 11.3 | Collector 1.77 to 1.28 |
| [Texts stay in their compressed block](stored-packs.md#texts-in-blocks) (`d0830a3`) | 11.2, 10.0, 10.8 | 10.5 | Database and compression 2.34 to 1.36 |
| A quarter as many values in the ID index (`34dae4d`) | 10.1, 9.0, 8.4 | 9.0 | Database 1.36 to 1.14, append 1.32 to 1.08. Code that it did not touch also fell, by a tenth, so about 0.5 is real |
| Write batches, memtable blocks and file buffers are reused (`58d1028`) | 7.9, 7.7, 9.7 | 8.7 | Database 1.14 to 0.95 |
| Sender as an index, parents as a bitmap (`391e25b`), in another series of six runs each | 8.6–10.2, against 8.3–10.5 | 8.5, against 8.6 | Nothing beyond the noise. Kept because a row shrinks by about a third |

All steps, with the servers' options and the ahead-of-time cache, alternating on one core, five times:

| Version | Cold, µs an event | Warm | Building packs |
|---|---|---|---|
| `6ebcf47` | 14.5, 14.2, 15.0, 17.0, 12.5 | 9.3–12.9, mean 10.6 | 3.5–5.4, mean 4.3 |
| As `1bdc74c` | 10.4, 12.1, 12.2, 9.9, 10.9 | 5.2–8.2, mean 6.8 | 2.5–4.7, mean 3.6 |

With 1,000,000 events, three runs of each at once: cold 7.1–8.3 µs against 9.5–10.4, warm 5.2–7.3 against 7.9–10.9, and about 128 MiB of disk against 170.
A cold round here also pays for the JVM's start, which a server has behind it.

`heal-pair` with fills at 10,000 events a second, both versions at the same time on swapped cores. The later version also has the commits of others in between.

| Version | Heal, s | CPU of the busier server, s | Peak MiB | Full collections of both servers in a whole run |
|---|---|---|---|---|
| `6ebcf47` | 2.14, 2.62, 2.43 | 1.95, 2.42, 2.38 | 233–236 | 4, 6, 5 |
| As `1bdc74c` | 1.68, 1.79, 1.75 | 1.41, 1.68, 1.71 | 189–199 | 2, 2, 2 |

### Findings

- **I expected flat arrays to matter most.** The first step gained 9%. The rest of an event's five objects cost little: copying them is about a
  tenth of a young collection by my estimate, so I did not flatten them.
- **Every byte that reached RocksDB faulted pages in.** The launcher makes the allocator map each block from 256 KiB anew, and batches and
  memtable blocks were larger than that.
- **A look-up of an absent ID scanned the store although the heap's tables covered the room.** Announced tips cause such look-ups throughout a heal.
  The benchmark has none, so this gain is not measured.

### What did not help

| Attempt | Result |
|---|---|
| C2 for everything, on the leaner code | 28–34 µs an event cold and 14–17 warm, against 13–14 and 7–11, without the cache |
| More inlining in C1 (`C1MaxInlineSize=80`) | 17–18 µs cold against 13–14. `C1InlineStackLimit=15` alone gave 3%, which is within the noise |
| Transparent huge pages | 12.7 µs cold against 13.2, and 7.7 warm against 7.5, as means of 12 runs |
| A warm-up import, or a larger training run | Not built. A log of a real heal had about 220 compilations, nearly all of small methods outside the import |
| Fewer bytes in a pack | Not changed. Of 44.3 bytes, texts are 34.8, links 4.3, and keys, IDs and signatures 2.5. Level 19 saves 4.7 and takes 60 times as long |

### What remains

The import in the benchmark, at `58d1028`, in percent:

| Work | Share |
|---|---|
| Event IDs: two hashes 13, sort and encoding 11 | 24 |
| Authorization, half of it for the 1,500 concurrent joins that start this gap | 17 |
| Young collections | 13 |
| Signatures and other checks | 13 |
| Rows, chains and the ID index | 13 |
| Commits to RocksDB, whose portable build seems to compute its checksums without the processor's instruction | 8 |
| Decoding | 5 |

In `heal-pair` the import is now a fifth of a server's CPU, from the heal until its client has the gap. Rendering for that client is a quarter. One
compaction of the keys that the fill's 200,000 sends left is up to a tenth. A higher trigger would make that rarer, but every scan would then open more files.
