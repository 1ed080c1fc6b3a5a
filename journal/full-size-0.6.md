# Where the time goes at full size: release 0.6.0

[full-size-0.5](full-size-0.5.md) has the table from which this work started.

## Questions

| Question that one machine cannot answer | Smallest set of machines |
|---|---|
| In `federation`, why do some sites get their first pack 4 s late, what do the loops compute in the heal, and how much of the heal time is the runner's probe? 28 servers show none of this | 50 with 8 cores, and a coordinator |
| Do the 1,000 servers of `headroom` complete their set-up, and do they refuse each other? | The same, with 20 servers on each |
| What do the first fixes gain in `remote-federation` and `federation`? | The same, in five sites |
| What are the 74 MB that enter the returning site of `remote-federation`? A simulation of half the size has misled once | The same |
| What do trunks, and fewer duplicates and connections, gain there? | The same |

## Method

Fifty virtual machines with eight AMD EPYC threads, and a coordinator. The MTU is 1,500, and the load generator and a user-space tunnel share the threads. Each run has a new seed, and ran once:

```sh
scripts/profile-heal.py run DIRECTORY FILE --hosts LIST --host-index I --dedicated-coordinator --pin-cores \
  --concurrent-fills --max-wait 30 --no-checker --seed N    # and --external-links for remote-federation
```

Machines differ in speed by up to a factor of two, and runs did not alternate with 0.5.0, so small differences mean nothing. The runs for the next table had no profiler, and only `remote-federation` had debug logs and the checker.
In the earlier runs further below, a few machines ran a sampling profiler, and the heals of 400 servers had debug logs. Those ended with equal digests, without the checker.

## Where the time goes after the redesigns

These runs had no profiler and no checker. The 400 servers ended with equal digests.

| | `federation`, `5ad5633d`, seed 7312 | `remote-federation`, `44c06b39` without trunks, seed 7314 | `headroom` with a tenth of its gap, `5ad5633d`, seed 7313 |
|---|---|---|---|
| **Heal time**; at `d8bafc89` | **9.1 s**; 8.6 | **55.2 s**; 80.1 | **Over 130 s,** the timeout |
| The limit, counted as below | About 1 s | 27 s | About 2 s, beside live events that need half of the threads |
| Servers below | The 150 in the large room | The 27 that stored over 100,000 events | The 409 that did |
| Have stored a tenth: half; 90%; the last | 0.9; 1.5; 1.8 s | 19; 26; 28 s | 5; 8; 22 s |
| Half | 2.6; 3.2; 4.3 s | 33; 42; 45 s | 15; 23; 68 s |
| 95% | 4.3; 5.3; 7.6 s | 41; 55; 55 s | 26; 39; 136 s |
| Serve everything | 5.1; 6.2; 9.1 s. Tail 2.9 s | 43; 55; 55 s. No tail | 35; 45; five did not |
| Event loops until 90%: computing | 52% | 22% | 28% |
| In the kernel | 3% | 2% | 2% |
| On disk | 0%; the commit thread 2% | 0%; the commit thread 1% | 0%; the commit thread 1% |
| Stopped for a collection | 11% | 3% | 14% |
| Waiting for a core | 13% | 3% | 44% |
| Idle | 21% | 70% | 12% |
| Confirmation in the heal: median; p99 | 4 ms; 199 ms | 4 ms; 118 ms | 35 ms; 2.1 s |
| Delivery within a side in the heal | 157 ms; 4.0 s | 212 ms; 2.0 s | 445 ms; 65 s |
| Delivery before any fault | 151 ms; 359 ms | 344 ms; 2.1 s | 337 ms; 11 s |
| Set-up; peak memory | 41 s; 312 MiB | 207 s; 302 MiB | 136 s; 319 MiB |

**Field links: the last were the members of the large room, which waited for the links.** 46 MB entered the site instead of 74, which is 79% of its links, so they are no longer full.
In the traced runs the first 10 s carried little, the large room started last and used the two longest links poorly, and a tenth of the bytes were duplicates. [trunks](trunks.md#next) and [needless-bytes](needless-bytes.md) have the next steps.

| `remote-federation`, one run each | Seed | Heal, s | MB in | The gap; duplicates, MB |
|---|---|---|---|---|
| `ff100d11`; [what crossed](pack-overhead.md#problem) | 7311 | 87.6 | 78 | 28.5; 4.1 |
| With the first version of trunks | 7311 | 78.6 | 71 | 25.8; 8.4 |
| With larger, abbreviated packs instead | 7311 | 74.5 | 68 | 18.4; 6.9 |
| `71c2974e`: both, and fewer lazy links | 7311 | 63.9 | 49 | 18.2; 5.1 |
| A little later, with grants on circuits | 7311 | 76.0 | 49 | 18.5; 3.3 |
| `44c06b39` with trunks | 7314 | 61.9 | 47 | |
| The same without trunks, on the same machines | 7314 | **55.2** | 46 | |

The first five ran with a trace of the frames, and those with trunks also with debug logs.

**Fast links: nothing changed.** The last four servers were on one machine with 38% steal, and the others had ended at 6.4 s. The [common limit of the caches](idle-cache-entries.md) did not lower the time in collections.
Before the cut, the p99 of deliveries rose from 304 to 359 ms, and that of confirmations from 31 to 71. Whether the machines or a change caused that is not known.

**1,000 servers: the machines are saturated.** In the heal they were 1 to 19% idle. The last eight servers were on three machines with at most 2% idle time, where they waited for a core for half of the time,
and stopped for collections for two thirds as long as they ran. A server that falls behind at 10,000 messages a second has little time left to catch up. The full gap was not run.
In the set-up, 14 join requests failed instead of 707.

### A second seed

The same build without trunks, on the same machines, with seed 7315 and the checker, took **74.3 s**. The links were as full as before, at 75%, but 59 MB entered instead of 46. That run had no trace, so the cause is unknown.
The seeds differ by more than trunks did on one seed, so that comparison shows no gain, and does not prove a loss.

It also broke P4. After the load had stopped, one server lacked an event of a room of four for over 60 s. Two members had refused it within a second, for too many requests about that room.
The run had no debug log. A simulation gave a loop that fits: a server leaves a saturated link for a parent that is silent, returns because of that silence, and leaves again at the next update, with 53 subscriptions in 10 s.
The rule for saturated links was new, and is fixed (`TreeTest.silentParentAndAvoidedLinkDoNotAlternate`). The full size has not run since.

## Where the time goes at `d8bafc89`

| | `federation`, seed 7304 | `remote-federation`, seed 7306 |
|---|---|---|
| **Heal time**; 0.5.0 | **8.6 s**; 14.6 | **80.1 s**; 195, or 83 without two small rooms |
| With the former probe | 8.7 s | 80.3 s |
| The limit | About 1 s: reconnection, and 210,000 events at 2.3 µs | 27 s: 23.5 MB over four links, beside live events at a compressed body + 100 bytes |
| Servers below | The 150 in the large room | The 24 of the returning site that stored over 100,000 events |
| Have stored a tenth: half; 90%; the last | 1.1; 2.0; 3.3 s | 25; 29; 34 s |
| Half | 2.6; 4.3; 5.9 s | 44; 62; 62 s |
| 95% | 4.4; 5.6; 8.0 s | 57; 79; 79 s |
| Serve everything | 4.6; 6.1; 8.6 s. Tail 2.5 s | 57; 80; 80 s. No tail |
| The last client has read the gap | 14 s | 83 s |
| Event loops until 90%: computing | 52% | 22% |
| In the kernel, mostly sending and receiving | 3% | 2% |
| On disk | 0%; the commit thread 3% | 0%; the commit thread 1% |
| Stopped for a collection | 11% | 3% |
| Waiting for a core | 15% | 3% |
| Idle, which is waiting for a source or the link | 19% | 71% |
| Confirmation in the heal: median; p99 | 5 ms; 234 ms | 4 ms; 114 ms |
| Delivery within a side in the heal | 175 ms; 4.3 s | 282 ms; 3.1 s |
| Delivery before any fault | 148 ms; 304 ms. 0.5.0 had 30; 230 | 437 ms; 3.0 s |
| Handshakes in the heal, median server | 34 | 92; 3,700 for the site |
| Set-up; peak memory | 49 s; 317 MiB | 202 s; 337 MiB |
| Checks | Equal digests; no throttle or refusal | No violation in 89 million deliveries |

**Fast links: the last were on slow machines.** The last eight ran for 3.3 to 5.5 s where the median server ran for 2.4, stopped for collections twice to four times as long, and waited for a core for 1 to 3 s. They were idle for at most 2.4 s.
So each needs less work: full collections, which follow from exceeding the memory target, and the import. Before the cut a loop now uses 13% of its core instead of 31%. Batching pays for that with 120 ms in the typical delivery, and its p99 misses the guard of 250 ms.

**Field links: only the withheld rooms got faster.** The rest takes 80 s as it took 83. 74 MB entered the site, which is 87% of its links, for a gap of 23.5 MB, and 33 MB left it.
The net inflow of payload was about 5 of 8.5 Mbit/s, and at most 3.1 in the first 15 s, in which the site made 2,350 handshakes. The last were the members of the large room, which goes last on a link; all other rooms had ended at 58 s.
Between the two runs of this scenario, changes of parent fell from 15 to 3 a second, the false MTU limits went, and ranges were scheduled better, which took a simulation of half the size from 51–62 s to 35–43. **None of that moved the real heal time.**
So that simulation misses what limits this size. The payload alone, at that inflow, is about twice the gap; how much of it is live traffic, control frames and duplicates was not measured on real servers. Measure that first, and then build trunks.

## `federation` before the work on CPU time

At `4f6d1855`, seed 7301, the heal took **17.7 s**, and the median server 7.0 s.

- **The late sites wait for one relay each, not for handshakes,** which was the guess. The gap's first pack crossed at once, over a single edge. Two subtrees then ran 4 s late, with idle loops.
  One relay was on a machine whose hypervisor withheld 40% of the time. The other's edge was the only one whose round trip measured 5 ms instead of 2, so it counted as a wide-area link, started slowly and got the costly dense coding.
- **The very last server,** 5 s after the next, was a leaf on that starved machine. No protocol helps it; only less work does.
- **The probe.** Requesting every origin's last event ended at 18.6 s, so the shorter probe accounts for 0.9 s here. In `remote-federation` it accounts for 0.3 s. No server became faster by it.
- **No item dominates the CPU time** of a server in the heal's first 8 s: signatures 14%, TLS and sockets 8, link updates 8, commits 7, `/sync` and HTTP 9, decoding and authorization 6, appends 6,
  full collections 5, young ones 4, building packs 5, hashing 4, handshakes 3, `/metrics` 2. [removal-signatures](removal-signatures.md) addresses the first and half of the pack building.

## `remote-federation` after the first fixes

At `1d66670a`, seed 7303, the heal took **80.3 s**. No small room was late: they ended at 45 s, the busy rooms at 41 to 64 s, and the large room last.

- **The links are full, so only fewer bytes help.** 76 MB entered the site in 80 s, which is 90% of its links, and 36 MB left it. The gap is 23.5 MB. The net inflow of payload was 5.3 of 8.5 Mbit/s, and under 2.6 in the first 15 s.
- The site made 2,200 handshakes in the first 10 s, 4,600 in all, and still 20 a second after a minute. Its servers changed a parent at another site about 15 times a second throughout.
- Before the cut, delivery p99 was 7.4 s: live traffic and its overhead alone fill the thinnest links.
- A new rule for MTU black holes took cuts and slow peers for one 2,215 times, because it counted stalls for each IP address. No simulation had shown that. It was fixed after this run.

## 1,000 servers

`headroom` with a tenth of its gap, at `1d66670a`, seed 7302, with 20 unpinned servers on each machine. **The set-up completed, in 204 s,** and no server refused or throttled another.
From 75 to 135 s the machines were 50 to 77% idle, waiting for the last joins of a phase. The median server then had 260 connections.

The run's own timeout ended it 80 s into the heal, which had not converged. With 2.5 servers on a thread, loops waited for a core twice as long as they ran. Link updates took 19% of the samples in the heal, and 16% in the set-up.

At `d8bafc89`, seed 7305, the set-up alone took **182 s**. Half of the servers had their first joins at 60 s, 90% at 86 s, and the last at 126 s; the other joins took until 169 s. No server refused or throttled another.
707 join requests failed and were repeated: the servers logged "not connected" for the named server, and gave up after about 25 s. [Paced handshakes](set-up-at-1000-servers.md#one-busy-server-paced-its-whole-site) were the cause. The earlier run did not count such failures.

## Smaller scenarios against 0.5.0

`99288277` and `d8bafc89` alternated on an otherwise idle machine with 32 AMD EPYC threads, with equal new seeds, `--concurrent-fills --max-wait 8 --no-checker`, and the three scenarios side by side on disjoint threads. That sharing slows `heal-pair`.

| Scenario, threads | Figure | 0.5.0 | `d8bafc89` |
|---|---|---|---|
| `remote-site`, 18 | Heal, s | 43.7, 50.4, 37.3 | 42.7, 39.2, 38.3 |
| | CPU, s | 1,490, 1,514, 1,367 | 1,069, 1,072, 1,033 |
| | Confirm p99 in the heal, ms | 41, 40, 55 | 26, 23, 26 |
| | Delivery p99 before the cut, s | 1.5, 2.0, 2.9 | 1.6, 1.7, 5.3 |
| `heal-pair`, 6 | Heal, s | 2.2, 1.5, 1.6, 1.9, 1.1, 1.2 | 2.4, 1.4, 1.4, 1.6, 1.6, 1.6 |
| | Peak MiB, median | 238 | 246, and higher for each seed |
| `ci/hostile`, 8 | Heal, s | 0.6, 0.4, 0.6, 26, 34, 7.5, 18 | 0.6, 36, 16, 5.5, 6.4, 29, 34 |
| | Delivery p99 before the cut, s | 0.5, 0.7, 1.6, 3.0, 5.6, 4.4, 3.9 | 7.2, 1.5, 3.8, 11.1, 0.7, 7.4, 3.5 |

No heal time differs by more than its range. Beside hostile servers both versions often need 30 s, and the new one may have a worse tail of deliveries.
