# Three faults of field networks

Each kept two honest servers apart in release 0.5.0. All figures are from two real servers on one loaded machine, one run each.

## An MTU black hole

**Problem.** A path dropped packets over 1,400 bytes without ICMP. Linux repeats a full segment forever unless `tcp_mtu_probing` is set. Handshakes fit, so each new connection stalled on the same pack.

| Option | Verdict |
|---|---|
| Set `tcp_mtu_probing` in the installer | Changes the whole machine, needs both ends, and misses unpacked archives and containers |
| Always use segments of 1,200 bytes, as QUIC does | No state, but 0.7% more headers and a fifth more acknowledgements. Those already take 15 to 20% of a camp's uplink in a heal |
| Lower `TCP_MAXSEG` on the stalled socket | Linux reads it only when it connects |
| **Lower it for the next dial** | Chosen. It is announced in the SYN, so it applies in both directions, and also to a peer of an earlier release |

An accepted socket has no such option. So an acceptor that has stalled asks the dialer, in a frame, to dial again.

A message of 40 kB and a file of 30 kB arrive with either end as the sender, at an MTU of 1,400 and of 1,000. With the servers' start, those runs took 21 to 25 s and 39 to 51 s under the first detector. Only the first was repeated with the present one.

**What failed.** The first detector counted two stalled connections to one *IP address*. With 8 to 20 servers on a host, every cut did that: 4,731 false limits among 1,000 servers.
Each acceptor then made every server of that host dial again, which was 19% of the handshakes of a heal. I had assumed that a false limit costs only 1% of bytes, and tested only true black holes.
Now a stall is a timeout of a connection's largest segment, the second must be of the same peer on a connection opened after the first, and only that peer is asked, once.

## A proxy that terminates TCP

**Problem.** The kernel measures 1 ms to the proxy, and every timeout followed that.

| Round trip | 0.5.0 | Now |
|---|---|---|
| Heal at 4 s | None in 90 s | 11 s |
| At 6 s | None in 90 s | 16 s |
| At 12 s | None in 90 s | 41 s |
| At 0.6 s and 10 Mbit/s: a file of 3 MB between labeled sites | Not in 100 s | 8.0 s |
| There, a gap of 9 MB | 15.1 s | 10.4 s |

The file's window compared each reply with TCP's round trip, and stayed at 2 KiB.

TLS takes one round trip to the peer itself, but so does a busy peer or a lost packet. Taking it as the path's round trip would turn the LAN of an overloaded site into a WAN. So there are two levels:

- A *suspected* delay only lengthens timeouts, and the first prompt pong ends it.
- A *confirmed* delay is added to every handshake sample, so all code that reads the round trip sees a WAN. It needs three equal pings, no faster answer since TLS, and a fresh probe that is still short.

A longer timeout for TLS would hide a paused peer for longer. Instead a handshake counts as failed at the usual time, and may still complete.
With one such handshake for each peer, one from the cut held the slot, and the heal at 6 s took 35 s. Halving the duration with their count starved the longest, and 12 s never connected in the simulator. Each now takes the longest duration that is free.

**A fault that this exposed.** Behind a proxy every path had counted as saturated, which kept the window of to-device messages small. Once it counted as an ordinary WAN, a backlog of 2,000 of them
held back room events for over 60 s at 64 and 256 kbit/s. The same test failed without a proxy. That window now follows the delay on every WAN, from 8 kB.

## A restart without DNS

The last addresses of each host name were in memory only. They are now a table, written only when a name's set of addresses changes. After both servers were killed and the names removed, a message took 0.1 s; in 0.5.0 it did not arrive in 60 s.
A name that a server has never dialed is still unknown to it. Resolving the whole directory in advance would cost a metered server a look-up for each server of the federation.
