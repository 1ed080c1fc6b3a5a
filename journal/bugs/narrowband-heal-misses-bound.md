# Twelve servers on 16 kbit/s miss the slow-link bound (open)

`NarrowbandTest` has a bound of 130 s. Seed 1 took 235 s before the [changes to trials](searches-and-trials-fill-thin-link.md) and 283 s after them; seed 2 took 135 s in one run after them.

**Cause.** The link carries 2 kB/s. In the first 80 s, 37 connections open for 17 rooms. After that, announcements, room digests, pings and their acknowledgements are about 8 packets a second, or half of the link.
The gap's connection times out in that queue, and its packs cross again.

**Not built.** The gap alone takes 80 s, and the handshakes and subscriptions about 40 s. Meeting the bound needs small rooms and lazy links to wait for a measured rate of the link, which no server has before the gap.

A later trace of seed 6, which had not ended after 300 s, showed two more causes. Packs come 20 to 60 s apart, so the fetching server kept trials of two further sources beside its parent.
And a server counts as healing for only 12 s after a pack, so room digests resume. Seeds 1 to 8 took 152 s to over 300 s.
