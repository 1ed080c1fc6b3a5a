# Members in a chain

## Problem

`scenarios/audit/relay-chain.json` leaves 12 servers, two of them metered, connected only along a chain. With seed 9202 on real servers, its awaits took 46.5 and 60.3 s, which broke P4.
The fault was not new: on three seeds, the simulated first await took 19 to 20 s at `d435927`, and 9 to 29 s at `6b0194d9`.

A parent must rank above its child, so a chain falls into several trees, and events cross between them only after an announcement. The frames showed two waits:

1. A lazy link with a metered end announced every 20 s, and batching added up to 10 s. That interval assumes that the tree delivers. A won trial then replaced the parent, so the other direction waited again.
2. A room has one bridge, and kept it for the whole lease of a fetch. A resumed server fetched from one neighbor, and connected to the other, a metered one, only after 35 s.

## Options

Simulated seconds, from seed 9201 on:

| Version | Seeds | Worst first await | Worst second | Worst third |
|---|---|---|---|---|
| Before | 3 | 29.4 | No result | No result |
| A lazy link to an absent member without a stream announces at the unmetered rate | 42 | 3.6 | 11.8 | 43.7 |
| **Also, only a large gap holds a bridge, and members without a link come first** | 42 | 1.3 | 11.8 | 6.2 |

The simulator had no result because it waited for a wiped server to regain rooms of which it could reach no other member. It now skips those.
On real servers, seed 9202 then took 0.04, 6.7 and 3.5 s. Announcements follow only new events, so an idle metered server sends no more of them.

That version failed two tests, so two parts were narrowed; the figures here predate that. The faster announcements now apply only to links with a metered end. And a bridge is
still drawn at random when all candidates are linked or a gap is reported. `ContactTest`'s lagging relay moved 1.6 copies without that draw, which suggests that it is sensitive to the random sequence.

I did not build two other options. A subscription that lasts while its source is absent would let a hostile member keep a stream to every server.
Keeping the parent when the winner is absent would let a withholder avoid demotion by reporting no presence.

## Open

With the same chain over three sites and links of 600 ms, the worst await of nine seeds took 41.3 s. In that run a bridge held its 16 s, and each further tree cost 3 to 7 s.

The first rule breaks `TreeTest.gapFindsTheWideLinkAndTheTreeThenUsesIt`, and the second `ContactTest.laggingRelayDoesNotFetchACopyFromEachNeighbor`. Neither was traced.
