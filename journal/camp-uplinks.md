# What else crossed a camp's uplink

## Problem

Real `camps` healed in 129, 142 and 192 s for a flow floor of 71 s, and 5 of 29 generated networks of camps broke P4.
Packet headers from the link emulator and a log of every frame showed these causes:

| Cause | Size |
|---|---|
| The server log took a replica for stalled while its writes waited for the gaps, and sent each of 12 substitutes a copy | 239 kB on an uplink with a gap of 499 kB |
| Live streams wrote into the sockets during a short cut. TCP sent that at once, ahead of small gaps, and the full queue dropped large packets for 30 s | 703 kB at one camp |
| A connection that opened into a queue measured 1,450 ms as its least round trip, for 660, so its samples showed an empty link | Windows of three times the link |
| Camps served other camps as parents, and as further links for a gap | Up to 40% of an uplink in generated networks |
