# The baseline

The tag `baseline` is commit `1f4b779`. It is the first version in which the demo, the tests of that time and both real clients pass.
Each origin pushes its own events to every member, every event carries a signature that every receiver checks, and each server
pulls a gap for itself from a peer that announced it. It already has the columnar pack format and the generational ID index, so it
is a stronger baseline than a row-by-row protocol would be. It runs with the C2 compiler. The independent checker did not exist yet, so
these runs compared the servers' digests only.

| Scenario | Where | Heal | Bytes over the cut | CPU a server in the heal | Peak memory |
|---|---|---|---|---|---|
| `smoke` | One busy 32-core host | 2.4 s | | | |
| `heal-pair` | The same host at 87% CPU, servers not pinned | 29.0 s | 104 an event | 27 s at most | 325 MiB |
| `heal-150` | 19 virtual machines of 8 cores, one core a server | 51.5 s | 8,697 an event: 3.7 GB, 111 times the guard | 34.5 s median | 347 MiB |

Each is one run at full size. [docs/performance.md](../docs/performance.md) has the alternating comparisons.

Two costs dominate: a signature check on every event, and 75 copies of each side's gap over the healed link. At 10 Mbit/s those
3.7 GB would take 25 minutes each way, so the slow-link scenarios cannot finish within their timeout on this version.
