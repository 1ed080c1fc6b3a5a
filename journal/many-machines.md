# Release 0.4.0 on many machines

## Questions

Nothing since `1b6777a5` had run on more than 48 real servers. On 32 cores, 150 servers share a fifth of a core each, so their heal time measures the host.

| Question that one machine cannot answer | Smallest set of machines |
|---|---|
| With a core for each server, does `heal-150` heal in 2.5 s? If not, does detection, relaying or the import take the time? | 22 with 8 cores, and a coordinator |
| Do the 400 servers of `federation` heal on 32 cores? The development machine is never idle for the ten minutes that this takes | One with 32 cores |
| Those 400 servers need over 64 GiB. Where does the CPU go at half the size, with the same load on each server and the same share of a core (`federation-200`)? | One with 16 cores |
| With a core for each server, does `federation` heal in 4 s, and how do heal time and cost grow from 50 to 400 servers? | 58 with 8 cores; the three smaller sizes then share them |
| Why do several copies cross the cut already in `federation-50`, and what do they cost? The same run without site labels is the control | 16 with 8 cores |
| Does `federation-50` heal sooner if a near link is added only while the import waits? Two versions swap machines after each run | 16 with 8 cores |
| Does `remote-federation` heal in 60 s? A simulation of it had not ended after 45 minutes | 50 with 8 cores, in five sites |
| Does `headroom` converge at all, and lose nothing, if a tenth of its servers lose power in the heal? | 72 with 8 cores |
| A seed ran out of heap in that set-up. Does a total limit on queued messages let `headroom` run, with and without the power loss? | 72 with 8 cores |

Machines are virtual, with eight AMD EPYC threads. Hypervisors withheld 11 to 56% of the worst machine's time during a heal, so equal runs differ by a factor of two.

## Figures

Each side has 200,000 new events in one room. Waits lasted 15 to 25 s. *CPU* is that of the median server during the heal, live traffic included.

| Scenario | Commit | Heal, s | Target | Steal | CPU, s | Bytes | Peak MiB | Confirm p99, ms | Delivery p99, s |
|---|---|---|---|---|---|---|---|---|---|
| `heal-150`; again with debug logs and a profiler | `d202f780` | **5.2; 9.7** | 2.5 | 21%; 37% | 3.5; 4.1 | 0.87 | 247; 254 | **86; 73** | **4.7; 5.9** |
| `federation-50` | `1e153857` | 7.2 | | 17% | 4.0 | **1.9** | **271** | **175** | **4.3** |
| `federation-100` | `1e153857` | 9.3 | | 21% | 5.7 | **3.5** | **284** | **248** | **5.0** |
| `federation-200` | `1e153857` | 14.0 | | 24% | 7.8 | **2.8** | **321** | **281** | **6.6** |
| `federation`, 400 servers | `1e153857` | **13.6** | 4 | 46% | 5.6 | **2.6** | **332** | **222** | **5.8** |
| `remote-federation`, 400 servers | `ec8dcce7`* | **82.8** | 60 | 15% | 23.1 | 1.0 | **360** | **63** | 2.4 |

\* Built from the branch that became this commit.

- `remote-federation` has its own gap, four hostile servers, and eight servers on each machine. The network shaped its links, with an MTU of 1,500 and the installer's initial window (`--external-links`, `--fill-rate 4000`).
  Its flow floor is 27 s, and P4's bound 90 s. Small rooms took **41 s**, and the set-up 229 s. Before the cut, delivery p99 was **5.9 s**.
- The checker found no violation in the first `heal-150`, `federation` and `remote-federation`. The other runs compared every room's digests on all servers.
- **These heals are slower than those of release 0.1.0**, which took 3.6 to 3.9 s for `heal-150`, and 2.9, 4.1, 6.6 and 6.5 s for the four federations, with less steal. The runs did not alternate.
- Without a fault, `federation` has a confirm p99 of **73 ms** and a delivery p99 of **241 ms**, for targets of 20 and 50 ms. In the cut's first 5 s they are **370 ms** and **1.2 s**.
- The four federations precede a change that [halved the bytes](#ranges-on-fast-links) of `federation-50`. In four more runs of each version, on busier hosts, that took 12 to 21 s before the change and 9 to 22 s with it.
- The federation overview of 400 servers takes 0.16 s at its first request during the cut, for a target of 1 s.

**`headroom` does not get through its set-up** on 72 machines, at `13165a36`: a join through a seed got no response in 120 s. So neither its heal nor a power loss in it was measured.
Release 0.1.0 set it up in 84 s, and had not healed after 303 s, for a target of 60. `federation` needs 13.6 s for a tenth of that gap with twice the CPU for each server.

## What broke

| Where | Symptom | Cause | Change, and its gain by itself |
|---|---|---|---|
| 400 servers on 32 threads | The joins had not ended after 200 s | `IndirectPresence` looked up 16 distances of each absent member in each neighbor's report, once for each neighbor. About half of the samples | `DistanceVector` reads each report once. 2.8% of the samples with 200 servers on 16 threads. **A join there still times out** |
| 50 to 400 servers in eight sites | 1.9 to 3.5 times the permitted bytes | A round trip of 5 ms counts as a WAN. The first server of a site added up to seven sources while its CPU limited the import | A near link is added only after the import has waited for two periods: [below](#ranges-on-fast-links) |
| 1,000 servers start at once | A seed ran out of its 512 MiB heap, and a second attempt reached 512 MiB resident in 10 s | Each of 708 connections could queue 1 MiB. The heap held 110,000 messages of directory records | All connections share 32 MiB for messages other than packs. That seed then peaked at 309 MiB, in one run. **The set-up still fails**: it throttled 145 honest peers, and a join through another seed got no response in 120 s |
| The runner | Hours of retries if servers refuse each other | Each of a server's hundreds of joins retried for 90 s | The first failure ends the set-up |

The seed probably causes those messages itself. It answers each stale digest in its queue with a summary, and each peer then sends all that the seed lacked. The limit bounds the memory, not those copies.

## Ranges on fast links

`federation-50` with debug logs, fills of 10,000 events a second and waits of 6 s. Both versions ran at once, and swapped machines after each run.

| Version | Links added | Share of permitted bytes | Heal, s | Steal, % |
|---|---|---|---|---|
| `1e153857` | 52, 40, 61, 33 | 3.0, 3.4, 2.1, 4.9 | 12.3, 20.5, 11.9, 20.8 | 48, 36, 50, 42 |
| With the rule | 1, 11, 18, 14 | 1.1, 1.6, 1.8, 2.8 | 8.9, 12.7, 21.6, 16.2 | 11, 50, 30, 53 |

The bytes fell in each pair. **No gain in time is shown.** A server behind a starved relay still adds links, because its import does wait.

| Option | Verdict |
|---|---|
| No further link below a round trip of 20 ms | Not built: a short radio link can be thin |
| None above a rate of 1 MB/s | Not built: a starved server imports less, and a wide link could still help |
| Only while the import waits, at any round trip | Not built: a satellite link needs seconds of slow start, so it must be added early |
| Only while the import waits, below 20 ms (**chosen**) | In `SeveralLinksTest`, 45 range requests become none on wide links, and thin ones still share the gap |

**A wrong guess:** that site labels cause the copies. The same scenario without labels took 24.4 s and 5.3 times its bytes, against 21.6 s and 1.8 with them, both under a profiler.
Its servers made 35 fetches for stalled or slow sources, and changed parents. That was not changed.

## What remains

- **One relay sets everybody's pace.** In the second `heal-150`, one edge crossed the cut, and all 150 servers finished between 8.7 and 9.7 s, with idle CPUs elsewhere.
  One of its ends was probably on the machine with 37% steal. A relay passes on a pack only after its own import, and no rule goes around a source that needs under 30 s.
- **The import exceeds the targets by itself.** The median server of `heal-150` uses 3.5 CPU-seconds in the heal, clients and live traffic included, for a target of 2.5 s on one thread.
- **Joins on a twelfth of a thread** have no single cause: link updates take 27% of the samples, imports 10%, TLS handshakes, collections and the compiler 8% each.
- **Replicas of the server log.** In the set-up of `federation`, servers logged 254 refusals for lack of space, the first ones by seeds.
- A simulation of `remote-federation` needs over 17 GB and over an hour, so the simulator does not cover this size.

## Faults of the measurement

- The comparison with `1b6777a5` on one machine ran four scenarios side by side, with process timeouts taken from lighter runs. Set-up and fills took longer, so the timeouts ended all runs of `unequal-links`, two of the three new `camps`, and most of the old version's.
- The profiler's start in the two diagnostic runs of `federation-50` took CPU time from the heal.
- Not measured: the delay of a ban in `heal-radio`, and the cost of idle client features.
