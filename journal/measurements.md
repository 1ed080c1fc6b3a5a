# Measurements up to `9055715`

> **Superseded** by [the current figures](../docs/performance.md).

These figures come from several commits. Each keeps its method and the target of its time. [performance.md](../docs/performance.md) has the current ones.

*Heal time* runs from the removal of the firewall rules until the slowest honest server serves every event confirmed before that
moment. It includes detection and reconnection. Figures are from real server processes at commit `d1e4872`, unless they name another commit or
the simulator. `baseline` is the tag of the first working version. Times are in seconds, in the order of the runs. **Bold** times miss their target.

## Heal time with one core a server

```sh
./weft scenario run scenarios/heal-150.json --pin-cores --concurrent-fills --report report.json \
  --hosts LIST --host-index I --dedicated-coordinator     # on each host; slow links also need --external-links
```

Each side has 200,000 new events, and one client syncs on each server. *Host CPU* is the busiest machine's during the heal. It includes *steal*, the time that
a hypervisor withheld.

| Scenario | Target | Heal | Clients have the gap | Host CPU | Steal | `baseline` | Its host CPU |
|---|---|---|---|---|---|---|---|
| `heal-pair` | 4 | 1.7, 1.5, 1.6 | 3.1–3.5 | 18–21% | 0% | 30.8, 26.2, 30.5 | 24–26% |
| `heal-150` | 5 | 3.6, 3.9, 3.9 | 7.3–7.4 | 83–84% | 3–6% | 52.7 | 81% |
| `heal-150-no-sites` | 5 | 4.2, 3.5, 3.8 | 5.3–6.0 | 84–89% | 3–24% | 49.9 | 77% |
| `heal-satellite` | 18 | 16.6, 15.2, 15.6 | 15.5–16.9 | 37–54% | 2–10% | No server in 40 s, three times | 38–62% |
| `heal-satellite-no-sites` | 18 | 14.5 | 14.7 | 42% | 2% | | |
| `heal-radio`, at `84a018f`, 12 servers on 8 cores | 55 | 51.3, 54.6, **56.5** | 51.6–56.7 | 40–57% | 5–16% | | |

- Servers ran on virtual machines with 8 AMD EPYC cores, [driven from several hosts](../docs/internals/lab.md#several-hosts), at most seven a machine. The load generator and a user-space network
  tunnel share those cores, and take one or two. The round trip is 2 ms. Machines differ in speed by up to a factor of two, and the slowest sets the heal time and the p99 latencies.
- Both sides fill at once, at 4,000 events a second (8,000 in `heal-pair`; 2,000 for `baseline` with 150 servers). In both `heal-150` scenarios the load lasts 15 s before the cut and 20 s before the heal.
- The satellite is a shaper between two groups of machines, with an MTU of 1,500. So the unlabelled sides of `heal-satellite-no-sites` were servers 0–74 and 75–149, which the file interleaves.
- The baseline's satellite runs alternated with the present version's, with waits of 10 s and without the shaper in their set-up. Its other runs were on an earlier set of such machines.
- The [checker](../docs/internals/checker.md) ran on the first run of each scenario with 150 servers and on `federation`, and found no violation. Other runs that healed compared every room's digests on all servers.

```mermaid
xychart-beta
  title "Slowest runs, from left to right at the top: heal-150, heal-150-no-sites, federation"
  x-axis "Seconds after the heal" 0 --> 7
  y-axis "Servers converged, %" 0 --> 100
  line [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 4, 42, 66, 97, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100]
  line [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 8, 38, 52, 82, 88, 93, 93, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100]
  line [0, 0, 0, 0, 0, 0, 0, 0, 4, 22, 40, 53, 57, 59, 60, 61, 62, 62, 67, 73, 80, 83, 88, 91, 97, 98, 100, 100, 100]
```

In `federation`, the 250 servers outside the large room finish first.

```mermaid
xychart-beta
  title "Slowest runs, from left to right at the top: heal-satellite, baseline in heal-150, heal-radio at 84a018f"
  x-axis "Seconds after the heal" 0 --> 58
  y-axis "Servers converged, %" 0 --> 100
  line [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 48, 50, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100, 100]
  line [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 5, 7, 9, 11, 13, 18, 26, 34, 39, 43, 49, 55, 59, 66, 70, 73, 75, 79, 81, 81, 83, 83, 83, 83, 87, 91, 95, 96, 96, 98, 99, 100, 100, 100, 100, 100, 100]
  line [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 46, 50, 100, 100]
```

## Heal time on one machine

```sh
scripts/compare-versions.sh scenarios/heal-radio.json OLD_CHECKOUT . -- --fill-rate 2500 --max-wait 15 --max-timeout 110
```

All servers share an otherwise idle 32-core AMD EPYC machine, with the lab's link emulator and no checker. Where both versions ran, their runs alternated.
Over the satellite and the radio, the baseline's set-up bypasses the link, because its joins time out on the radio.

| Scenario | Commit | Target | Heal | Clients have the gap | Host CPU | `baseline` | Its host CPU |
|---|---|---|---|---|---|---|---|
| `heal-pair`, pinned | `d1e4872` | 4 | 1.1, 1.2, 1.1 | 1.8–2.0 | 6% | 28.4, 28.9, 31.1 | 4% |
| `heal-150` | `d1e4872` | 20 | 11.7, 11.8, 10.8 | 17.6–24.5 | 95–96% | 124, 110 and 135 servers in 240 s | 100% |
| `heal-150-no-sites` | `31491c7` | 20 | **21.5**, 13.7, 14.9 | 24.3–35.5 | 97–98% | 9 servers in 200 s, one run | 100% |
| `heal-satellite` | `72f2e9a` | 18 | **26.1** | 33.0 | 90–94% | Not run | |
| `heal-satellite-no-sites` | `298ffcc` | 18 | **18.2**, 17.2, 17.3 | 21.0–26.4 | 83–84% | No server in 75 s, three times | 80–84% |
| `heal-radio` | `706dcaa` | 55 | 47.0, 46.6, 48.7 | 46.8–48.8 | 49–57% | No server in 110 s, twice; one run was cut short | 41–45% |
| `lone-camp`, from the last contact | `706dcaa` | 1.5 × one copy + 10 | 28.0, 28.7, 25.1 | 25.3–29.1 | | No server in 130 s, twice; one run wrote no report | |

In `heal-150-no-sites`, other work shared the machine during the baseline's set-up and fill. The present version's three runs followed it; in their heals, confirm p99 was 1.2–2.8 s and delivery p99 18–28 s.
`lone-camp` has gaps of 20,000 and 3,000 events, and ran on two cores of a busy machine.
In `heal-pair` the busier server used 0.95–1.13 CPU-seconds from a cold start, against a target of 1.5 once warm.
In the heals of `heal-150`, confirm p99 was 0.7–1.0 s and delivery p99 13–19 s.

## Guards

Each cell has the worst value of a scenario's runs: on the virtual machines, and in the last three rows on one machine.
Latencies are p99 in milliseconds: normally, in the split, in its first 5 s, and in the heal. Delivery is within a side.

| Scenario | Share of permitted bytes | Small rooms, s | Peak MiB | Confirm | Delivery |
|---|---|---|---|---|---|
| *Limit* | 1 | 3 + 8 round trips | 256 | 20 / 20 / 20 / 100 | 50 / 50 / 50 / 2,000 |
| `heal-pair` | 0.58 | | 202 | | |
| `heal-150` | 0.72 | 1.0 | 240 | 14 / 21 / 8 / 135 | 46 / 44 / 29 / 4,932 |
| `heal-150-no-sites` | 0.74 | 1.2 | 236 | 22 / 19 / 12 / 78 | 51 / 58 / 3,262 / 3,254 |
| `heal-satellite` | 0.76 | 6.7 | 240 | 15 / 16 / 14 / 64 | 647 / 59 / 36 / 1,300 |
| `heal-satellite-no-sites` | 0.75 | 3.5 | 239 | 12 / 16 / 10 / 39 | 812 / 47 / 28 / 1,041 |
| `federation` | 0.94 | 5.0 | 261 | 90 / 24 / 82 / 130 | 279 / 135 / 2,681 / 4,719 |
| `headroom` | 3.62 | 10.2 | 371 | 549 / 1,014 / 2,044 / 480 | 3,037 / 5,292 / 5,194 / 115,081 |
| `heal-satellite-no-sites`, at `298ffcc` | 0.73 | 4.2 | 236 | 17 / 8 / 7 / 644 | 779 / 22 / 17 / 12,698 |
| `heal-radio`, at `706dcaa` | 0.73 | 4.8 | 238 | 12 / 31 / 6 / 274 | 334 / 49 / 23 / 954 |
| `lone-camp`, at `706dcaa` | 1.08 | 10.3 | 166 | – / 107 / 97 / 149 | – / 195 / 223 / 486 |

**Delivery in a heal misses its limit** wherever CPU bounds the heal, because a live message waits behind its room's gap. After a cut, messages whose path crossed it wait for a timeout, and the split's
figure includes those first seconds. *Normally* includes the JVM's warm-up, and a slow link's 300 ms.

## The whole federation

400 servers, 60,000 users, 3,000 rooms and 2,000 messages a second, on the virtual machines. [scenarios.md](../docs/internals/scenarios.md#scale) describes the variants. Each ran once.
In `federation` both sides filled at once at 4,000 events a second, and the first wait lasted 30 s.

| Scenario | Commit | Target | Heal | Clients have the gap | Share of permitted bytes | Peak MiB | Set-up (limit 300) |
|---|---|---|---|---|---|---|---|
| `federation` | `d1e4872` | 10 | 6.5 | 16.1 | 0.94 | 261; median 234 | 29 |
| `backlog`: 3,600,000 a side | `84a018f` | 30 | **55.6**; median 24.6 | 91.7 | 1.13 | 275 | 24 |
| `eight-sites` | `839c819` | 60 a stage | 20.1, 18.6, 18.6 | | 0.77 in the last stage | 263 | 65 |
| `power-loss`: 40 servers, 2 s into the heal | `2c7143c` | | 12.7 | | 1.28 | 262 | 29 |
| `headroom`: 1,000 servers, 2,000,000 a side | `d1e4872` | 60 | **Over 303** | | 3.62 | 371; median 237 | 84 |

In `power-loss`, which [discards unsynced writes](../docs/internals/lab.md#power-loss), none of 661,519 confirmed events was lost, and the 40 servers caught up in 9.4 s, or 16.3 s in the heal.
The others missed the latency limits: p99 of confirm and delivery was 26 and 300 ms before the first loss, 33 and 2,382 ms in the 5 s after it, and 164 and 4,903 ms in the heal.

**`headroom` breaks the promise of convergence within 60 s.** It has 14 servers on 8 cores and 10,000 messages a second; its fills ran at 8,000 a second and its waits lasted 20 s.
The median machine was 91% busy, mostly with live traffic, and the large room's 400 servers imported about 7,000 events a second. At the timeout 269 of them had converged.

```mermaid
xychart-beta
  title "headroom: the 600 servers outside the large room finish within 10 s"
  x-axis "Seconds after the heal" 0 --> 300
  y-axis "Servers converged, %" 0 --> 100
  line [0, 60, 60, 60, 60, 60, 60, 60, 60, 60, 60, 60, 60, 60, 60, 60, 61, 61, 62, 63, 64, 66, 68, 69, 70, 72, 74, 75, 77, 80, 86]
```

## From 50 to 1,000 servers

`federation-50`, `-100` and `-200` with 30 s of load before the heal, then `federation` and `headroom`, one run each. Up to 400 servers the large room has 200,000 events a side and at most 150 servers.
*CPU an event* is the CPU time of all servers during the heal, live traffic and clients included, divided by the growth of their `weft_events` metrics. It rises with the share of live events.

| Servers | 50 | 100 | 200 | 400 | 1,000 |
|---|---|---|---|---|---|
| Heal | 2.9 | 4.1 | 6.6 | 6.5 | **Over 303** |
| CPU an event, µs | 12 | 14 | 25 | 32 | 117 |
| Share of permitted bytes | 0.72 | 0.81 | 0.91 | 0.94 | 3.62 |
| Host CPU; steal | 81%; 2% | 89%; 7% | 87%; 4% | 87%; 11% | 98%; 14% |

```mermaid
xychart-beta
  title "Heal time in seconds (bars; at 1,000 a lower bound) and CPU an event in µs (line)"
  x-axis "Servers" ["50", "100", "200", "400", "1,000"]
  y-axis 0 --> 320
  bar [2.9, 4.1, 6.6, 6.5, 303]
  line [12, 14, 25, 32, 117]
```

## Size of the gap and state changes

`heal-pair` with one field changed, on the virtual machines at `84a018f`, whose import was slower. The runs with more state changes fill at 4,000 events a second.

| Events a side | State changes | Heal | CPU of the busier server, µs an event | Peak MiB |
|---|---|---|---|---|
| 20,000 | 0.2% | 0.47, 0.61 | 15, 21 | 169 |
| 200,000 | 0.2% | 2.4, 2.7, 2.3 | 12, 13, 11 | 242 |
| 2,000,000 | 0.2% | 27.8 | 14 | 254 |
| 200,000 | 5% | 2.9 | 14 | 236 |
| 200,000 | 15% | 6.2 | 31 | 235 |

## The roofline

| Scenario | Floor | Best run | The rest |
|---|---|---|---|
| `heal-pair` | 0.4–1.0: a warm prototype that only decodes, hashes, verifies and stores | 1.5 | Authorization, indexes, garbage collection and serving the other side, in code from the C1 compiler. The busier server uses 1.4–1.6 CPU-seconds |
| `heal-150` | About 2: the cold import below | 3.6 | Detection, and the hops of the tree. The median server also relays and serves live traffic, and uses 2.4–2.5 CPU-seconds |
| `heal-satellite` | 11.3–12.6: plain TCP with BBR through the same shaper, 8.5 MB each way, after the connection opens | 15.2 | Detection and handshakes take about 2 s, and a direction carries 10.5 MB with headers and live traffic |
| `heal-radio` | About 45 for one copy, with detection | 46.6 | The link is full: a direction carries 10 MB |
| `federation` | As `heal-150` | 6.5 | Live traffic takes 30 to 40% of each core, and 3,000 rooms heal at once |
| `headroom` | About 30: 2,000,000 events at 7–8 µs, on half a core | Over 303 | Live traffic takes a third of a core on each server, and there are 14 servers on 8 cores |

```sh
cd "$(./weft build)"   # "java" must be the JDK 25
benchmark() { java @jvm.options -Xms400m -Xmx1g -Djava.library.path=native -cp 'lib/*:lib/lab/*' org.dunmore.weft.lab.benchmark.IngestBenchmark "$@"; }
benchmark write /tmp/gap.bin 200000 75 30 covering   # or "every", for a signature on each event
benchmark read /tmp/gap.bin /tmp/gap-database
```

This imports a gap of 75 origins onto a database, without sockets. At `1bdc74c`, on the 32-core machine under a load of 30 to 60, an event takes 44.3 bytes, 9.9–12.2 µs in a cold JVM and 5.2–8.2 µs
in a warm one. In a gap of 1,000,000 it takes 7.1–8.3 µs cold. Building its pack, which happens before the heal, takes 2.5–4.7 µs. With a signature on every event, an earlier version took 107 bytes and about 45 µs more.

## Faults and other limits

The first five rows are [simulated](../docs/internals/simulator.md). They and the sixth are from commits shortly before `d1e4872`, the power losses from `d6c2fd8`, and the rest from `84a018f` or earlier.

| Case | Result | Target |
|---|---|---|
| An end of a satellite transfer among 40 servers is killed; the fetcher is paused; the source is paused | Costs 3.8–3.9 s; 4.3 s; **6.0 s** | 5 s |
| Idle traffic, median and maximum (`idle-lone-camp`) | 2.6 and 3.0 kbit/s; 196 bit/s if metered | 8 kbit/s; 300 bit/s |
| The same during a split (`idle-split`) | 3.8 and 6.8 kbit/s | 8 kbit/s |
| 150 servers on 200 kbit/s, 8,000 events a side (`crowded-radio`) | 44.5 s | 60 s |
| 12 servers on 32 kbit/s (`narrowband-12`), six seeds | 90–100 s | 107 s |
| An end of a satellite transfer is paused, among six real servers on four busy cores | **19.3 and 21.4 s**, against 13.2 and 16.8 s without | 5 s more |
| `hostile` on the 32-core machine, with waits of at most 20 s | 6.2 and 3.1 s, 232 MiB. Without the attacks 2.3 and 2.0 s, 226 MiB | 9.1 s; twice the memory |
| `narrowband-12` on 16 kbit/s, simulated | **154 and 205 s** | 129 s |
| 19 power losses of whole machines under load (`interop/durability.py`) | Over 245,000 messages, none lost or repeated | None lost |
| Restart after SIGKILL with 4,000,000 events, page cache warm | 1.3–1.7 s | 3 s |
| Joining a room of 400,000 events over loopback (`JoinBenchmark`) | 2.5, 2.5, 3.2 s; 229 MiB | 5 s |

## Capacity

Two servers, each pinned to one core of the idle 32-core machine, at `2c7143c`: ranges of three runs of the [capacity scenarios](../docs/internals/scenarios.md#capacity).
The limits are a confirm p99 of 20 ms and a delivery p99 of 50 ms.

| Load on each server | Confirm p99, ms | Delivery p99, ms |
|---|---|---|
| 5,000 syncing clients, who receive 5,000 events a second | 13–16 | 23–31 |
| 1,000 sends a second, and as many events from the other server | 11–12 | 24–25 |
| 2,000 | **34–39** | **62–72** |
| 3,000 | **100–151** | **195–380** |
| 5,000, the target | Not sustained | |

## Sizing

- Give a server one whole core. With two servers on a core, live traffic leaves too little for a large gap.
- Allow 256 MiB up to 200 servers, 320 MiB for 400, and 400 MiB for 1,000.
- Allow about 200 bytes of disk for each event in the server's rooms.
- On these virtual machines a live event costs about 900 µs: 400 a second from a hundred rooms take 40% of the core. A server takes 1,000 sends a second, or 5,000 clients.
- A heal needs about 12 µs of the remaining CPU and 52 bytes of the link for each missing event. A satellite link adds 6 to 8 s of detection and slow start.
