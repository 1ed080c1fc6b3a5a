# Relays for servers behind NAT

## Problem

Two servers without an address never connected. An invite and a direct message between them had not arrived after 6 minutes, while the sender saw "Saved".

## Options

Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| What is relayed? | Signed envelopes for each message: a second transport with its own ordering, replay protection and flow control | Bytes, with the usual TLS inside, so nothing above the connection changes |
| Over what? | A new TCP connection from each end for each pair: two more handshakes of 3 kB on the slowest links | Circuits within the existing connections, which take turns with the rooms |
| Who does the TLS? | Each driver, which needs the same state machine in the server and the simulator | A decorator of `Protocol`; a driver supplies only bytes-to-bytes TLS |
| How is a relay found? | Homes in the descriptor: each change is gossiped to all servers, and changes come in splits | Rendezvous hashing, plus the caller's own connections |
| How is an absent server probed? | A query to several relays for each dial, at many times the cost of a SYN | One subscription for each relay connection |
| Flow control | A fixed window: 1 MiB delays live messages by 32 s at 256 kbit/s, and 32 KiB limits 600 ms to 0.4 Mbit/s | Credit on each hop, sized by what the next hop takes |
| Who is blamed for a closed connection? | Evidence: an end cannot tell a relay's fault from its peer's | Always the relay, but only as a preference that expires |

A relay that passes a frame now and then defeats the response timeout, since any byte counts as a response. The echo between the ends exists for that case.

## Measurements

| Three real servers on one busy machine | Direct | Relayed |
|---|---|---|
| First invite | 0.03 s | 0.2 s |
| Heal of 20,000 messages of 400 characters, three runs | 0.22 to 0.26 s | 1.2 to 1.3 s |

The relayed heal first took 0.9 to 3.5 s: a server without any home only probed its candidates, and connected at its next 2 s round. It now demands a connection.

| Simulated, 600 ms on the receiver's hop, one seed | One copy | Heal |
|---|---|---|
| 32 kbit/s | 58.5 s, estimated at 78 bytes an event | 55 s |
| 256 kbit/s | 24.4 s | 28 s |
| 8 Mbit/s | 4.7 s | 11 s |

A room of 20 servers behind NAT, among 30 on two sites, healed in 4.9 to 8.3 s on six seeds. An idle metered server behind NAT with one relayed peer used 157 bit/s.

The first version asked 16 relays at once. On a generated network of 77 servers, 24 of them behind NAT, that took 9,321 messages for 163 circuits. I took that for the reason why seed 651 exceeds the simulator's bound on bytes.
Asking two first left 5,014 messages, but only lowered 611 kB a server to 608, against a bound of 582. The cause is not traced.

## Open

A relay cannot see that it forwards a flood. It adds no bytes, and the sender's budget bounds the flood, but 256 KiB/s can fill a slow link until the receiving end stops reading.
