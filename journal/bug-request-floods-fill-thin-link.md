# Request floods filled a thin link

Found by a sweep of generated networks (20605), and confirmed on real servers by the heal tester: 43 servers on 0.52 Mbit/s healed in 88.1 s.

**Causes.** The bytes on the link, by sender, showed three.

1. The forger, and not the two flooders, took 60% of the link: ten offers of random IDs a second to each server, and their receipts. Offers counted only on probation, which few servers reached, since few tried that source.
2. Each `HeadsRequest` of 33 bytes got 2.9 kB. A connection handles requests only as fast as its answers leave, so the full link also delayed the refusal.
3. The [trials of honest servers](bug-searches-and-trials-fill-thin-link.md) multiplied behind that queue.

**Fix.** `OfferLimit` refuses a peer over a WAN that has offered over 128 different events at separate moments within 60 s, if seven in eight are still missing. An honest burst of hundreds of offers counts as one moment, so
senders need no change. Over a WAN, the requests for heads within a period share one later answer.

**Tests.** `GeneratedNetworkTest.healsDespiteRequestFloodsOnAThinLink`, `SharedLinkTest`.

**Cost.** A second request for heads waits up to a period. An honest server that removes over two of a peer's users a second for a minute, while that peer can fetch none of it, is refused once.

**What remains.** An attacker's own packets still fill a link, such as repeated offers of one ID or offers in bursts. Only a revocation ends that. In the split, delivery within a side is late while the floods' first flights cross.
