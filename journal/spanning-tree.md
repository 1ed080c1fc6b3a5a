# A ranked tree in place of Plumtree

## Problem

One copy of a gap must cross a healed link, with or without site labels, and a straddling room may spend only 5 KB more: one TLS
handshake. The starting design was Plumtree, with claims flooded on each side, because pruning comes too late for a large gap.

## The choice

Plumtree's neighbors are a ring and near peers, so after a heal about half of all ring edges want to cross the link at once, and an
election must then suppress them. I did not build it. A nearest-neighbor tree needs no election: if each server's parent must rank above
it, only one server of a side can lack a parent, so only that one reconnects. The same rule gives one edge for each slow link in normal
operation. Lazy links, grafts and duplicate pruning are kept from Plumtree, but only as repair.
[dissemination-comparison.md](dissemination-comparison.md) measures it against origin-direct delivery. [congestion.md](congestion.md) covers its timers.

The rank is by room, not global. A global rank would share connections between rooms, but the same few servers would then be the root
and the crossing of every room.

## What it costs

- A live event takes up to about seven hops. On virtual machines with a 2 ms round trip, delivery in `heal-150` had a median of 23 ms and a
  p99 of 51 ms before the cut; in a split the baseline's direct push had 9 and 24 ms against the tree's 21 and 44.
- When a cut falls across tree edges, delivery inside a side stops for 1 to 2 s ([reconnection.md](reconnection.md)). Direct push has no such pause.
- The two servers at the cut both serve and import a whole gap, so they set the heal time.

## Wrong guesses

- **Relaying unchanged would follow from caching packs.** A pack that was built for a lagging child ran on into the next relayed pack, so one live event
  between two large packs made a relay encode 4,096 events again. Relays spent up to 0.6 s each on that in a profile of `heal-150`. A built
  pack now ends where a relayed one begins.
- **A write window from the measured rate alone.** With a 60 ms import between two polls, an eighth of a second's rate grows only
  by a quarter each second, so the server at the cut imported its whole gap before it had sent much of its own. Links with a short round trip
  now start with the full window.
- **A fixed 16 KiB of unsent data in the kernel.** That is 13 ms of a 10 Mbit/s link, less than one import. It now follows the rate.
- **Probes are free.** They are while the link is down. In the simulator, 75 servers at two probes a second filled a 200 kbit/s link
  once it was up. A success over a far link now pauses a server's other probes.
- **A fixed 50 s before trying another source.** In a transfer longer than that, every server tried its far peers at once: 2.6 copies.
- **One neighbor for a metered server.** The simulator showed a withholding neighbor isolating it for 900 s. It now keeps three.
