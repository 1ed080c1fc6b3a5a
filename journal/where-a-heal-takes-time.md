# Where the time of a heal goes

**The job** is the heal of the brief's largest room: 150 servers, and 200,000 new events on each side, beside 200 live messages a second.

**The size.** The room and the gap have their full size. The federation has 150 servers in place of 400, and a tenth of its peak load, because only one machine was available: 32 AMD EPYC cores and 125 GiB, otherwise idle.
Each server thus has a fifth of a core, where [the sizing](../docs/performance.md#sizing) asks for one. Links are not shaped. This is one run, at the code of 0.5.0, without the checker.

```sh
scripts/profile-heal.py scenarios/heal-150.json report.json --no-checker --concurrent-fills --max-wait 15 --seed 5101
```

## The table

| Whole heal | Seconds | How it is counted |
|---|---|---|
| Measured | **25.3** | From the removal of the cut until the last server serves the gap |
| The limit | 1.9 to 4.7 | 150 imports on 32 cores, at the 0.4 to 1.0 s of [the prototype](../docs/performance.md#floors) that only decodes, hashes, verifies and stores. That figure is from earlier runs |
| Today's code, warm | 8 to 12 | The same with `IngestBenchmark` on this machine: 6.1 to 8.6 µs to import an event, and 2.4 to 4.2 µs to serve it |
| Today's code, cold | 13 to 19 | The same with its first pass: 10.2 to 15.4 µs, and 3.2 to 4.4 µs |

| Phase, in seconds since the cut's removal | Half of the servers | 90% | The last | Tail |
|---|---|---|---|---|
| The gap begins to arrive (5% of its bytes) | 2.0 | 3.4 | 4.0 | 0.6 |
| It has arrived (95%) | 18.4 | 19.7 | 20.0 | 0.3 |
| The server serves it | 25.2 | 25.3 | 25.3 | 0.1 |
| A client has read it (95% of the bytes) | 42.4 | 47.7 | 50.3 | 2.5 |

| Single requests | Typical | Slowest 1% |
|---|---|---|
| A send is confirmed, before the cut | 39 ms | 565 ms |
| The same, in the heal | 88 ms | 3.2 s |
| A message is delivered within a side, before the cut | 95 ms | 440 ms |
| The same, in the heal | 13.3 s | 33.5 s |

| The servers' event loops, until 90% had finished | Share |
|---|---|
| Computing | 15.4% |
| In the kernel, mostly sending and receiving | 0.6% |
| Blocked on the disk | 0.0% |
| Stopped for a collection, including the collector's wait for a core | 7.1% |
| **Waiting for a core** | **50.4%** |
| Idle before the gap arrives | 2.2% |
| Idle after that, waiting for a source or for the commit thread | 24.3% |

The commit threads were blocked on the disk for 12.3% of that time. The machine's cores were 98% busy, and steal was 0.7%.
The servers used 767 CPU-seconds: 606 in event loops, 57 in collections, 40 in commits and 22 in the compiler. The load generator used 20.

The script samples the kernel's counters of each thread and socket, with pauses of 0.25 s, and interpolates. Disk waits are samples of a thread's state. The idle shares are what remains, and were not divided further.

## Why the last were last

**There is no tail among the servers.** The last five finished within 0.15 s of the median one. They received the same 9.8 MB, computed for 3.6 to 4.2 s against its 3.5 s, and waited 11 to 14 s for a core against its 12 s.
No fault occurred, and no server had a slower machine. Only a tenth had finished by 23.8 s. A relay passes on a pack only after its own import, which probably keeps the servers in step.

## What stands in the way

- **The machine is busy, so each server needs less to do.** The heal takes 5 to 13 times the limit, and 767 CPU-seconds on 32 cores are 24 of its 25.3 s. Better coordination cannot help on this machine.
- **A server spends 25 µs on each missing event,** where the warm benchmark needs about 10 and the prototype 2 to 5. The rest is cold code, collections, live traffic and clients, in shares that were not measured.
- **Clients take as long again as the servers.** Live messages wait behind the gap in `/sync`, so delivery within a side takes 13 s (HEAL-4, COST-4).
- **Five seconds pass between the arrival of 95% of the bytes and the end.** The cause is not traced.

## Past the limit

A trial of the script confined the same 150 servers to 12 cores that other work also used. With a tenth of the gap, the heal took 49.6 s and 536 CPU-seconds, and delivery already took 1.7 s before the cut.
So live traffic, not the gap, took most of that time: each message has about 50 recipients. The 400 servers at peak load have more recipients for each of ten times as many messages, and were not tried here.
[On separate machines](many-machines.md), one relay set the pace instead.
