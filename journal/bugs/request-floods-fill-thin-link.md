# Request floods filled a thin link

Found by a sweep of generated networks (20605), and confirmed on real servers by independent testing of heals: 43 servers on 0.52 Mbit/s healed in 88.1 s.

**Causes.** The bytes on the link, by sender, showed three.

1. The forger, and not the two flooders, took 60% of the link: ten offers of random IDs a second to each server, and their receipts. Offers counted only on probation, which few servers reached, since few tried that source.
2. Each `HeadsRequest` of 33 bytes got 2.9 kB. A connection handles requests only as fast as its answers leave, so the full link also delayed the refusal.
3. The [trials of honest servers](searches-and-trials-fill-thin-link.md) multiplied behind that queue.

**Fix.** `OfferLimit` refuses a peer over a WAN that has offered over 128 different events at separate moments within 60 s, if seven in eight are still missing. An honest burst of hundreds of offers counts as one moment, so
senders need no change. Over a WAN, the requests for heads within a period share one later answer.

**Results.** On the unseen seeds 31001 to 31020 of this network, none is late (2 to 50 s), against 8 before. Of 30001 to 30024, two are: 30001 takes 73 s and 30018 over 90. Real servers took 58.8, 40.0 and 59.1 s.

**Tried without success.**

- Holding a refused peer's present connection, to save its next dial and flight: 4 of the 20 seeds were late.
- Longer waits for high ranks whose least round trip is twice that of another server of the site: the same times on 19 of 20 seeds.

**Tests.** `GeneratedNetworkTest.mostHealsOnThinLinksEndInTime`, `SharedLinkTest`.

**Cost.** A second request for heads waits up to a period. An honest server that removes over two of a peer's users a second for a minute, while that peer can fetch none of it, is refused once.

**What remains.** An attacker's own packets still fill a link, such as repeated offers of one ID or offers in bursts. So does one frame of 465 kB that precedes the refusal. In the two late seeds the attackers had about half of the link. Only a revocation ends that. In the split, delivery within a side is late while the floods' first flights cross.

A later trace of a late run counted the bytes on the link: for 100 s, 60 to 85% of each direction was to or from the attackers. Each server takes about 100 kB of a flood before it refuses the sender, and the full link
slows that down. It also delivers the forger's offers in bursts, which `OfferLimit` counts as one moment each. A lower limit would refuse an honest server whose offers cross the same queue, and a shared verdict would let one hostile server accuse any other.

Of the unseen seeds 72001 to 72030, three are late with the [earlier replacement of parents](cut-stalls-delivery-within-side.md): 72004, 72010 and 72021, at 62 to 83 s. Without it only 72025 is, at 63 s. The median is 29 to 30 s in both,
and the runs are too few to tell a regression from chance. The honest network of 104 servers heals in 31 to 52 s on seeds 72001 to 72012.
