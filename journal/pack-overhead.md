# What a pack costs for each origin

## Problem

`remote-federation` took 80 s on real servers, and changes that helped a simulation had not moved that. So a throwaway build logged every frame and pack that entered the returning site, and its machines recorded the TCP headers.
At `ff100d11`, seed 7311, the heal took 87.6 s, and 78 MB entered:

| Cause | MB |
|---|---|
| The gap, 465,000 events | 28.5 |
| Events from after the heal | 15.4 |
| Duplicates | 4.1 |
| Chunk headers, and packs that were never imported | 3.3 |
| Control frames | 6.9 |
| 3,800 TLS handshakes | 5.5 |
| TLS records | 1.8 |
| TCP headers; acknowledgements; SYN and RST; retransmissions | 6.8; 3.8; 1.9; 0.3 |

About 450 of the links' 1,060 kB/s recur for as long as the heal lasts. So a megabyte that crosses once costs 2 s.

The gap took 61 bytes an event, and its cost followed the size of the pack:

| Events in a pack of a busy room | Origins in it | Bytes an event |
|---|---|---|
| 128 to 255 | 55 | 92 |
| 256 to 511 | 75 | 78 |
| 512 to 1,023 | 106 | 59 |
| 2,048 or more, in the large room | 90 | 34 |

A pack has 128 bytes for each origin: a signature, the origin's key, and the ID of its previous event. A pack was sized to take 1.25 s at its *connection's* rate. Thirty rooms over four links leave each connection under 10 kB/s, so most packs had the least size, 256 events.

**No simulation had shown this.** Its fills write runs of 100 messages from one server, so a pack of 330 events had 6 origins, and the models' large rooms had 20 servers. With `--fill-run-length 2` and rooms of 80 servers it reproduces the cost.

## Options

| Option | Result |
|---|---|
| Omit signatures that a later pack covers | Not built. An event cannot be stored before a signature of its own origin covers it, so that is one large pack |
| At least 32 events for each origin of the room, in a pack and in a range | Chosen, except on a camp's link, where the connection's rate is the link's and a long pack delays other rooms |
| Five bytes for an ID, and an index for a key | Chosen. It is a change of one column, so it suits dense, modeled and binary packs, and the receiver stores the ordinary form |
| Salted short IDs of nine bytes, so that an invalid pack stays a proof | Not built. An origin that writes a whole pack can search for a salt, so a failed check must be unproven anyway |
| A dictionary of the last event's field names for live packs | Not built. The lab's own timestamp field is about 40 of a live event's 160 bytes, and ordinary clients would gain nothing |

## Measurements

Simulated, one run each: 104 servers with nine rooms of 80, and 0.3 times the rates, load and gap of `remote-federation`. Runs of one variant differ by 10%.

| Variant | Heal, s | Gap, MB |
|---|---|---|
| Before | 45.5 | 6.39 |
| Abbreviated packs | 38.5 | 5.73 |
| Larger packs and ranges | 38.4 | 4.46 |
| Both | 34.5 | 4.26 |

400 real servers, one run with both changes and the same seed: **74.5 s instead of 87.6,** and a gap of 18.4 MB instead of 28.5, which is 40 bytes an event.

## What failed

- The larger least range also decided when a divided gap ends, and a smaller limit when a link is added. Between the two, a server added and dropped a source at every update: one sent 5,300 requests, or 2.3 MB. That run includes the fault.
- A second source repeats the first source's first packs, which are now larger. Duplicates rose from 4.1 to 6.9 MB in that run.
