# Starting and joining 1,000 servers

**Problem.** The set-up of `headroom` failed on 1,000 real servers with idle CPUs: one join had no response in 60 s. Honest servers refused each other 68 times for "too many requests about room",
seeds held 999 connections, and one `/metrics` request a second took 14% of a host's samples.

Figures are from `weft scenario simulate-setup`, one run each, unless they say otherwise. `--cpu-cost 8` is an assumption for new JVMs on shared cores.

## The start

With 1,000 servers that start within 15 s, a seed's pass over its sockets took 300 to 700 ms, after which `InboundScheduler` gave input 10 ms. Cancellations waited in that queue, the seed sent records
that its peers had, and charged those copies to them.

| 1,000 servers | Directories complete, s | Summaries, MB | Connections of a seed 60 s later | Throttled pairs |
|---|---|---|---|---|
| 0.5.0 | Not within 241 | | | 443 |
| Pushed descriptors and paced gossip alone | Not within 121 | | | |
| A turn as long as the last wait, up to 500 ms | 42; 47 with server logs and reports | 42 | 596 | 0 |
| Also buckets, pushed descriptors, paced gossip and no lasting links to seeds | 43 | 27 | 18 | 0 |

With all changes below, `scenarios/scale/start-1000.json` takes 46 s, and its seeds end with 17 connections. The rest is one copy of 375 kB for each server from three seeds. Reports cost another 290 kB for each server, which is one copy too.

**Summaries.** A difference of one record cost 8 kB in each direction, on every connection. With 64 bucket digests it costs about 400 bytes, and one more round trip.

| Rejected | Why |
|---|---|
| Buckets in every digest | 256 bytes on each connection, also when nothing differs |
| A history of own digests, which finds a peer's former state | It fails when both ends have changed |
| An invertible Bloom table | It fails abruptly above its size, and still needs the summary |

**Overloaded seeds.** If handshakes took a seed 20 s, each server timed out, and its next handshake added to the backlog. The earlier guess was that a seed must admit fewer at a time.
It was enough that a server without the directory waits 45 s for its seeds. It has no room that a dead connection could delay.

**A mistake.** Every new server was told of the same [neighbors](#joins-over-a-thin-link), which then timed out as the seeds had: 100 servers with 1/200 of a core took 64 to 75 s (4 seeds). With other neighbors for each they take 37 to 38 s (6 seeds).

**Single descriptors.** The slowest joins of 500 new servers waited for the directory. Asking a seed for the one descriptor shortened all 7,700 joins from 28 and 37 s to 23 and 24 s, and their p99 from 20 to 13 s (two seeds, `--cpu-cost 24`).
The last directories then complete at 30 and 33 s.

## Refusals

**Wrong guess: a loop of `Link` and `UnknownRoom`, or tree churn.** Simulations of 160 to 400 servers showed no refusal. A shadow limit that applied a WAN's weights to every connection was exceeded 59 times among 200 servers, always by two
announcements of about 200 tips within seconds, from a sender that saw a LAN.

Concurrent joins leave one tip for each server. A sender paced long lists only if *its* round trip was a WAN's, and the receiver counted by *its own*. The simulator had given both ends the same measurement. On real hosts one end samples the SYN and the other the end of TLS.
A refusal lasts five minutes in a large site, and the refused connection stays open and silent, which explains the join.

| 200 servers, one room, up to 30 ms of measurement error | Refusals | Announcements until equal, MB |
|---|---|---|
| Before | 21 | 17.2 |
| The sender always paces | 0, and none by the shadow limit | 13.8 |

A higher threshold at the receiver was rejected: any threshold has two sides. The cost is that a withheld tip in the middle of 256 can take 42 s to show on a LAN too.

Two further charges could throttle an honest peer, although no run showed it. The tips of a server whose join had not arrived were charged again at every append, and new descriptors counted as overhead, which 7,000 of them exceed.

## Paced handshakes

With the changes above, 1,000 real servers on 50 hosts completed the set-up in 204 s, without a refusal or a throttle. But from 75 to 135 s the median host was 47 to 77% idle, and made 1 to 3 handshakes a second for each server.
The profile had 1.5% of its samples in `DialPolicy.createLinkCost`, all on the path of *paced* handshakes, and none in a retry. A join's history had counted as a heal, slow pings as a full link, and slow handshakes as no evidence of a rate.
A server of a site of 125 then gets one urgent handshake in 21 s. Pacing now takes a recovery in the last 20 s, and a site with no round trip under 20 ms.

The simulator does not confirm the gain, because its handshakes wait for no CPU. With the rate evidence removed, the joins of 500 servers took 60 s before and 71 s after, both limited by single late descriptors.
On field links at a quarter of their rates, 100 servers took 62 s before and 64 s after.

### One busy server paced its whole site

At `d8bafc89` the set-up still took 182 s, and 707 joins failed. The servers' logs had 4,137 joins that waited over 10 s for a connection:

| Observation | Conclusion |
|---|---|
| 4,129 named a server of another site | A rule for shared paths |
| 4,092 waited the full 8 s of a peer that is not marked unreachable, and the failures took 8 + 15 s | No dial had failed or been answered, so none had started |
| On the slowest servers, several joins ended together about 120 s after the start | The limit of an *overload*, which counts from the first recovery. A seed that is still starting causes one |

The change above had exempted near sites from one of the two rules that pace handshakes. The other takes a queue of 1.5 s, or a batch interval of 3 s, on any one connection as an overload of the link to that site.
A server without CPU time causes both, and a batch interval decays by only 1% a second during a heal. Near sites are now exempt from that rule too. A join also waits 50 s instead of 15 for a source whose dial has not failed.

| Simulated | Before | After |
|---|---|---|
| `BusyPeerJoinTest`'s first version: six joins at a near site of 40, after one pause of a peer | 12.1 s | Under 2 s |
| 375 servers in three sites, 7,588 joins, `--cpu-cost 40 --round-trip-error 12`: the last join (one run) | 75 s | 42 s |
| Failed requests in that run | 118 | 72 |

The earlier simulations missed it because `--cpu-cost 8` to 24 delays no ping by 1.5 s. The logged failures that remain all lack the named server's descriptor, because the seeds are starved. The real run had no such failure.
Using TCP's own round trip for near sites was rejected: it needs a system call for each connection and sample, and a user-space tunnel inflates it too. So a thin link under 20 ms is no longer protected from handshakes.

## What limits a set-up on field links

In that run of 100 servers, headers and acknowledgements were 52% of the fullest link, and packs with their duplicates 13%. Each of the 5,576 joins caused 47 announcements, 35 presence reports, 11 changes of a link's mode and 7 subscriptions,
because every new member changes the room's tree. A real server's profile is flat too: compilation 19 to 25%, link updates up to 17%, and nothing else above 14%.

## Joins over a thin link

40 new servers without labels start and join across 256 kbit/s ([earlier attempts](bugs/joins-wait-on-congested-link.md)). Those attempts assumed that new servers cannot find each other without the directory. But their source knows who is at the same distance, and four descriptors suffice.

| Variant | Last response, s | Failed joins |
|---|---|---|
| Before (3 seeds) | 118 to 124 | 4 to 9 in each |
| Buckets, and a long timeout for seeds (1 seed) | 84 | 2 |
| Also, the source names neighbors first (6 seeds) | 46 to 63 | 1 in all |
| Also, no descriptors back to far seeds, and retries of a source that has responded (12 seeds) | 41 to 56; once 92 | 0 |
| The same seeds after the change of pacing, and other changes | 46 to 56; once 61 | 1 in all, with a retryable error |
| Single descriptors, and other neighbors for each (20 seeds) | 38 to 55; once 69 | 0 |

What remains is 40 copies of the history, because the joins begin before a neighbor has it.

## Scans

| Scan of all servers | Now |
|---|---|
| Each ranking counted the sites, and each descriptor woke every room | The directory keeps the sizes. Rooms wake if a member's descriptor or a site's class changes |
| `/metrics` built the overview | Those gauges are cached for 10 ms a server |
| `ContactGraph` searched after every report | At most once in 5 ms a server |
| `PeerChangeDetector` | The connected peers, and 128 others in rotation |
| `SiteMap`, every 2 s | While nothing changes, 2 s later for each 256 servers |
| `ReportStore` rehashed all names for each new one | An index in the directory |
