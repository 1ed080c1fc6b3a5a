# Trunks between large sites

[trunks.md](../docs/internals/trunks.md) describes the result. Figures are from real servers or kernel TCP, one run each, unless they say otherwise.

## Why they are off by default

They had to gain 15% on real servers. At `44c06b39`, on the same machines and seed, one run each:

| `remote-federation` | With trunks | Without |
|---|---|---|
| Heal; small rooms, s | 61.9; 36 | **55.2; 24** |
| Into the site, MB | 47 | 46 |
| The median server's CPU time in the heal, s | 13.2 | 11.9 |
| Delivery before the cut: median; p99, s | 0.44; 2.8 | 0.34; 2.1 |

Another seed took 74.3 s without trunks, so this shows no gain, and does not prove a loss. With trunks the links were 71% full, and without them 79%. The direct connections have the link scheduler, which orders the rooms of a whole link, and the trunks lose that.
The gain of the earlier runs below came from [larger packs](pack-overhead.md) and [fewer duplicates and connections](needless-bytes.md), which arrived at the same time. The 36 servers on one link predate those too, so that gain needs a new measurement.
If it does not hold, trunks should leave the tree.

## Problem

In `remote-federation` at `ff100d11`, 78 MB entered the returning site in 87.6 s, over 3,800 connections. TCP's headers took 6.8 MB, its acknowledgements 3.8, and its opening packets and resets 1.9.
Most packets held one event, so [batching for each connection](full-links.md#what-failed) could not help. Earlier gains of the simulator had not carried over, so each choice below was made on real TCP.

## How many connections a link needs

Plain sockets through the link emulator: 2.5 Mbit/s, 1,250 ms and 1% loss, from 15 s to 50 s, two runs. The live load is 640 kbit/s, written every 80 ms, and its least delay is 0.63 s.

| Connections | CUBIC, kbit/s | BBR, kbit/s | Live delay under BBR, s: median | p90 | p99 |
|---|---|---|---|---|---|
| 1 | 440, 288 | 1,986, 1,917 | 0.94, 1.33 | 1.89, 2.57 | 2.8, 3.2 |
| 2 | | 2,003, 2,001 | 0.77, 0.68 | 1.89, 1.90 | 3.5, 2.9 |
| 4 | 1,472, 1,276 | 1,851, 1,943 | 0.64, 0.64 | 1.97, 1.89 | 2.9, 2.8 |
| 8 | | | 0.63, 0.63 | 1.62, 1.71 | 2.3, 2.3 |
| 16 | 2,330, 2,398 | | | | |

BBR needs one connection, and CUBIC sixteen, so a server without BBR takes no part. The second trunk halves the median's extra delay and gives a pair somewhere to go. Further ones barely shorten the tail, and share fewer packets.
These sockets lack the server's restarts of BBR, whose pauses cost them a part of the missing fifth.

## Whether gaps go inside

The plan was to keep large gaps direct, under the link scheduler. That was wrong.

| Heal, s | 36 servers, one link as above; floor 29 | 128 simulated servers, four links, three seeds; floor 20 | `remote-federation`; floor 27 |
|---|---|---|---|
| No trunks | 53.0 | 29.4, 29.3, 30.4 | 74.5, with longer packs |
| Dials for large rooms and gaps stay direct, and circuits wait for grants | 41.7 | | |
| Everything in circuits, with grants | | 31.0, 28.1, 31.1 | 76.0 |
| **Everything in circuits, without grants** | **34.8**, 39.2 | 41.9, 29.2, 38.5 | **63.9** |

The first two columns ran with a lower limit on the size of a site. The full-size run with grants also had the present window on a trunk, and the one without had 128 KiB.

**The simulator ranks grants wrongly** (`a9b65890`, tag `experiment/trunk-grants`). There they halved the duplicates at no cost. On real TCP they also cut the duplicates, from 5.1 to 3.3 MB, but left the links 40% idle, and the longest one 65%.
The probable cause: a lost packet delays every grant behind it, and a circuit has no TCP round trip by which to tell that from a queue. Do not tune trunks in the simulator.

## Where the bytes went

Into the returning site, MB. The second run also has [abbreviated packs](../docs/spec/protocol.md#abbreviated-packs) and fewer lazy links, so only the rows of TCP are the trunks' own gain.

| | Without trunks, 87.6 s | With, 63.9 s |
|---|---|---|
| TCP and IP headers | 6.8 | 2.2 |
| Acknowledgements | 3.8 | 0.9 |
| SYNs and resets | 1.9 | 1.8 |
| Payload | 65.4 | 44.5 |
| Packets | 237,000 | 88,000 |

- **A frame in a circuit costs 45 bytes:** 38 of the JDK's TLS record, of which 16 are padding that cannot be turned off, and 7 of `Data`. A direct packet cost 90, and about 30 of acknowledgements. 54,000 `Data` frames crossed, so that is about 2.4 MB.
  Omitting the record's header and joining `Data` frames would save 8 bytes of each, or about a second. It was not built.
- **Pings stay.** Pings and pongs were 17,000 of the inner frames, and under 1 MB. Only frames from the other end show that a gateway still forwards.
- **The inner handshake is about 1,000 bytes in both directions together,** [not 2,500](tls.md), so 3,200 of them bring 1.7 MB into the site. Resumption would save at most half, and only for pairs that have met. It was not built.
- **A gateway's core was not the limit, but two more hops cost CPU time.** The busiest server used 103 CPU-seconds against 110 without trunks, and the median 54 against 47, on hosts of unequal speed. Gateways were not profiled.

## Decisions

| Decision | Reason |
|---|---|
| The dial stays a direct TCP handshake, and only TLS moves | Reachability, distance, blocked pairs and sole contacts keep their rules, and no gateway can lie about them. The open socket is a fallback that costs no round trip |
| A trunk is an ordinary connection | One connection for each peer stays an invariant. Two trunks therefore need two pairs of gateways |
| Fair queueing without priorities | It needs no claims, and sparse circuits go first by themselves |
| An end leaves a slow trunk without asking why | A probe of the direct path was the plan. But BBR, or a router with a queue for each host, shows the probe an empty link while the trunk is full |
| A gap may stay 60 s | A shorter limit would reconnect the last and largest transfers of an honest heal |

## What failed

- **Both gateways dial at the heal, always.** The first version opened circuits at once, and half of them closed with the connection that lost. Those were the first, which carry the gaps. They went direct and starved the trunks: 78.6 s, with 39 of 63 MB in circuits.
- **A window of 6 KiB toward the gateway was 12 KiB and more,** because one chunk in a period of 50 ms counted as a high rate. At a few kB/s, an answer to a range request waited behind that for seconds, other sources repeated the range, and 194 circuits on the nearest link missed their echo.
- **Three scenarios side by side** on 32 threads saturated them. `scenarios/dissemination/large-sites.json`, then with 24 servers a site, took 36.5, 33.9 and 31.0 s without trunks, 35.1, 36.6 and 33.7 with one, and 38.8, 35.3 and 33.1 with two, for a floor of 25.
  Its small rooms took 13 to 18 s without trunks, and 18 to 29 with. A gateway that lacks CPU time delays all its circuits.
  No run showed a gain for several sites of that size, so trunks need 1,024 pairs of servers. That limit is a guess between 576 and the 1,600 of `remote-federation`.

## Generated networks

About one generated mesh in ten has two such sites. Eight of them were simulated with and without trunks, once each; three more did not finish in the time allowed, in either form. None broke P4.

| Seed | 1015 | 1023 | 1047 | 1080 | 1091 | 1202 | 1217 | 1223 |
|---|---|---|---|---|---|---|---|---|
| Without, s | 8.9 | 45.1 | 7.9 | 25.2 | 5.1 | 4.3 | 6.9 | 5.7 |
| With, s | 6.5 | 14.6 | 9.5 | 28.9 | 3.4 | 4.0 | 6.3 | 5.9 |

The two with the largest gaps were 15 and 20% slower with trunks.

## Faults

`TrunkTest` simulates two sites on 2 Mbit/s and 600 ms. With 24 servers each, a heal of 96 small rooms took 3.8 s and 8 handshakes across the link. With a gap of 1.5 MB, which takes 10 s, one hostile gateway raised that to 19 s by dropping everything,
25 s by delaying, 32 s by stalling or closing, and up to 69 s by throttling to just above the rate that ends a circuit early. The last breaks P4 for a room with a single source. A gateway that stops cost its pairs 3 to 16 s.
A server of 0.5.0 was simulated by one without the feature.

## Next

1. **The large room starts last and alone.** At 63.9 s all other rooms had ended at 41 s. The large one had about a twentieth of the links until then, and used only the widest well afterwards. A gateway that knew each circuit's backlog could give long gaps more from the start, and serve urgent ones first.
2. **The first 10 s carry 2 MB of packs, in 10.6 MB of capacity.** During the cut, the other sites offer 8,000 SYNs a second, which fill the links when they return. If gateways announced a trunk's return as a hint, their sites could retry far less often.
3. **The nearest link gets 400 first connections at once,** and answers after 5 s, so a second server of the site fetches a room again.
4. **Sites without labels** need a ranking that both sides can compute.
