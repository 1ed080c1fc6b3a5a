# Reconnecting after a heal, and replacing a silent neighbor

Real figures are from four cores of a shared, busy 32-core machine. *Satellite* is 10 Mbit/s, 600 ms and 0.1% loss.

## Where the time before the gap goes

I sampled `ss -ti` five times a second during real satellite heals.

| Step | Time | Outcome |
|---|---|---|
| The wait for the next probe | Up to 0.2 s | Up to 0.05 s over a short round trip while a large gap grows. Slow links keep their rate |
| TCP, TLS, `Subscribe` | 1.5 s to the first pack in one direction, 1.8 s in the other | Nothing to remove: the probe's socket is the connection, and the JDK has no early data |
| A dial of the seed replaced the first connection | 0.7 s in one real run, 3 s simulated | A known seed is dialed like any peer, and a new connection ends the other dials |
| A dial had repeated its SYN twice or more, so Linux started with a window of one packet | That direction ended 3.3 s after the other | Such a dial only counts as a probe |
| BBR's start-up | 5 to 6 s to the link's rate, where doubling each round trip would take 3.6 | **Open** |
| BBR's measurement of the delay, 10 s after its start: four packets in flight for two round trips | 1.2 s in every 10 | BBR is restarted every 9 s |

On loopback, with 16 servers on the four cores, the first connections opened within 0.05 s of the heal, and 30 handshakes took 0.5 s. The rest of a
fast link's delay is therefore CPU time, not waiting.

## TCP options

Plain sockets over an emulated link sent 10.5 MB each way. Times are from the first SYN until both directions had arrived. Rows of one block ran at the same time.

| Link | Option | Transfers | Seconds |
|---|---|---|---|
| Satellite | BBR | 32 | Mean 20.2, worst 25.6 |
| | **Restart every 9 s** | 32 | Mean 18.0, worst 22.1 |
| | The same, with the receive buffer enlarged through `SO_RCVLOWAT` | 32 | Mean 17.9, worst 20.0 |
| | The same, with Reno for the first 300 kB instead | 32 | Mean 19.0, worst 28.2 |
| Satellite | BBR; restart | 12 each | Medians 19.6; 18.2 |
| | Restart, with pacing limited to 1.25 times; twice the measured rate | 12 each | Medians 21.9; 18.9 |
| 2 Mbit/s | BBR; **restart** | 10 each | Medians 54.2; 50.4 |
| Satellite, 7.3 MB | Restart, without; with the larger receive buffer | 80 each | Means 14.3; 14.2 |

- A restart costs loss: on 2 Mbit/s the retransmissions doubled, from 544 to 1,224 packets. They are dropped before the link, so the transfer still gains, but other
  connections meet a full queue more often. A pacing limit avoids that on the satellite, and holds a connection down when its first estimate was low.
- The restart in [congestion.md](congestion.md) had another purpose, ran only after a poor start-up, and gained nothing.
- In one real heal of 16.8 s, a loss and a receive window of 204 KB ended start-up at a quarter of the rate. I expected a larger buffer to remove such runs. It did not.

## A standby instead of a shorter timeout

A paused end of a transfer was noticed after 2.5 s nearby, if any request was outstanding, and after 5 s or more from the far side. A shorter timeout would close the
connections of servers that are only short of CPU. So a response is *overdue* after 1 s + 1 round trip, and the child then follows a second neighbor as well, until
the parent responds or times out.

The cost of the pause, in four simulated heals of 16 servers over 10 Mbit/s and 600 ms (`FailoverTest`). Each row adds to the one above.

| Change | Seconds |
|---|---|
| None | 9.7–10.8 |
| A standby | 6.4–9.3 |
| A site's second server pings its parent during a gap | 4.8–6.8 |
| The standby's connection opens in advance | 4.1–5.2 |

With 40 servers a pause costs 4.3 s where a neighbor on the same side takes over, and 6.0 s where the far child must notice; a kill costs 3.8 to 3.9 s.
A far child cannot wait less than a round trip, since every lost packet stalls the stream for that long. Six real servers took the standby 0.8 and 1.1 s after the pause. The others then healed in
19.3 and 21.4 s, against 13.2 and 16.8 s without a pause. **The limit of 5 s is not met in every case**: most of the rest is the standby's slow start, which is about 2 s longer than simulated.
Only a connection that already carries data would avoid it.

After a cut that ignores sites, the p99 of delivery within a side in the first 5 s fell from 3.7 to 2.0 s with 150 simulated servers, and from 2.5 to 1.7 s with 16 real ones (one run each).
After those 5 s it is 5 ms in the simulator, as before: the high p99 of a whole split comes from its first seconds. The limit of 50 ms would need a second copy of every event.

**Failure.** At first a nearby standby was allowed until the server itself received a gap. At the start of a heal it has not yet, and `busy-relays` sent 1.24, 1.28 and 1.66 copies on three of ten seeds.
It now also waits for 20 s after any peer's return. One seed still sends 1.24 copies.

## Upkeep

All simulated. *Federation* is 240 servers in 8 sites with 411 rooms, 10 s after a heal without a large gap. Unrelated commits lie between some pairs of runs.

| Change | Effect by itself |
|---|---|
| Each server audits in its own order. All had started with the same names | `idle-split`: the busiest server 12.0 to 6.8 kbit/s |
| Local probes pause for 3 s after a success | Federation: 5.25 to 4.45 MB across the cut, and 5,422 to 2,553 dials |
| Unused local connections close after 40 s | Not measured alone. With the audit's order and the last row, the most connections of a server in `crowded-radio` fell from 79 to 52 |
| Cached distances and congestion, and leases in an array | The dialer's CPU time in `cut-under-load` fell by half, to 12% of the simulated waits. The tree's fell by a fifth |
| Rooms prefer open connections to other sites (`803263f`, removed) | Federation: a median of 51 connections instead of 54, and 1% more bytes |

Most connections are the three neighbors of small rooms, which have no choice of neighbor. Fewer would need an overlay that rooms share.

A pause after every local success saved more (4.24 MB), but a peer that fails and returns on purpose could then stop all probes. The older pause of probes over a long round trip still has that weakness.
