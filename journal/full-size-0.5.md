# Where the time goes at full size: release 0.5.0

One run of each file at `99288277`, with a new seed, on 50 virtual machines with eight AMD EPYC threads and eight pinned servers each, an MTU of 1,500, and no installer window.
The load generator and a user-space tunnel share those threads. Waits were cut to 30 s.

| | `federation`: 400 servers, fast links | `remote-federation`: a site of 40 returns over 8.5 Mbit/s |
|---|---|---|
| **Heal time** | **14.6 s** | **195 s**; 83 s without two small rooms |
| The limit | About 1 s: 0.5 s to reconnect (estimate), and 210,000 events at 2.3 µs (SHA-256, signatures, zstd, two synced writes and TLS for 75 origins) | 27 s: 23.5 MB over four links, beside live events at a compressed body + 100 bytes |
| Servers below | The 150 in the large room | The 40 of the returning site |
| Have stored a tenth: half; 90%; the last | 2.9; 5.9; 6.1 s | 23; 28; 32 s |
| Half | 5.8; 9.4; 10.8 s | 45; 64; 67 s |
| 95% | 8.9; 12.1; 12.9 s | 64; 82; 82 s |
| Serve everything | 9.2; 12.0; 14.6 s. Tail 2.6 s | 65; 82; 83 s. Tail 1 s, and 112 s for a server of another site |
| The last client has read the gap | 25 s | 199 s |
| Event loops until 90%: computing | 49% | 29% |
| In the kernel, mostly sending and receiving | 3% | 3% |
| On disk | 0%; the commit thread 3% | 0%; the commit thread 2% |
| Stopped for a collection | 9% | 3% |
| Waiting for a core | 13% | 6% |
| Idle, which is waiting for a source or the link | 26% | 59% |
| Confirmation in the heal: median; p99 | 4 ms; 215 ms | 3 ms; 116 ms |
| Delivery within a side in the heal | 46 ms; 5.5 s | 152 ms; 3.8 s |
| Delivery before any fault | 30 ms; 230 ms | 371 ms; 3.7 s |
| Connections of the median server | 206 | 178 |
| Handshakes in the heal, median server | 45 | 78; about 3,200 for the site |
| Set-up; peak memory | 69 s; 326 MiB | 240 s; 372 MiB |
| Checks | The checker found no violation | Digests were equal at the end; the checker did not run |

## Fast links: busy, and late to start

- **Live traffic takes as much as the gap.** The median loop ran for 4.9 s of its 9.2. At its rate before the heal, 2.4 s of that are live traffic, which leaves about 12 µs for each missing event.
  Before the cut a loop used 31% of its core for 411 events a second. On one profiled machine, `updateLinks` took 10% of the samples in the heal.
- **The last were last because they waited.** Three of the eight sites got their first tenth after about 5.6 s, and others after 1.9 s. Those three finished between 11 and 13 s. Why they started late is not traced.
  The very last server was on a machine whose hypervisor withheld 49% of the time; the median was 2%.
- 142 MB crossed the cut for a gap of 16 MB of compressed bodies, which is 2.45 times the permitted bytes.
- **Size causes this, not the gap.** With 28 servers and a core each, the same gap heals in 2.1 to 2.7 s. Release 0.1.0 takes 1.9 to 2.4 s, with a sixth less CPU (three alternating runs).

## Field links: full of overhead

- The site stored almost nothing in the first 10 s, while it made 2,200 handshakes. From then on its net inflow of payload was about 60% of the links' rate.
- In 195 s, **128 MB entered the site, for a floor of about 62, and 62 MB left it, for a floor of about 7.** Three thin links that carried no gap were 48 to 71% full.
  In a simulation of 120 servers, a live event cost about 500 bytes for each crossing, of which its pack was about 130.
- **Two small rooms broke P4,** at 101 and 195 s. Both contain the withholding server 171. One has only two other members, 217 and 306, at two sites that were never cut from each other. The other has 75, 206 and 358.
  The seed was 6103. Simulations of 48 and 120 servers with withholding members did not repeat it.
- 1,249 of 525,000 sends got no answer within 10 s. The cause is not traced.

## 1,000 servers: the set-up fails with idle CPUs

`headroom`, with 20 servers on each machine. Nearly all joins had ended after 90 s, and the median loop then used under 7% of a core. One join got no response in 60 s, which ends the run.

- Seeds had 999 connections, and the median server 260.
- **Honest servers refused each other 68 times** for "too many requests about room", which probably left that join waiting. A server throttled up to 15 peers.
- Servers logged 715 times that a replica has no space for their server log.
- A request of `/metrics` builds the whole federation overview. One a second from the sampler took 14% of a profiled machine's samples here, and 3% with 400 servers. All figures on this page include that.
