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
C2 healed in 7.2 s and C1 in 5.7 s. The price is that C1's code stays slower for good, so the warm target of 1.5 s is out of reach
with these options.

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

## What remains

The server at the cut imports one gap and builds the packs of the other. Building is about 30% of its CPU, and collection 12–25%.
Packs built during the split, when the core is idle, would remove the first. That is the next thing to try.
