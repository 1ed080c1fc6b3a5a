# Fetching a gap in ranges

## Problem

`remote-site` healed in 72 s simulated, for a floor of 33. Each trial started at the receiver's heads, so three links carried the same events, and duplicates were 50% of the gap.

## Options

| Design | Verdict |
|---|---|
| One source lists cuts of its log as chain vectors, and any source serves the range between two | An earlier prototype that was not kept. It took simulated `remote-site` from 77 to 43 s. Its test of a paused fetcher still failed, with 1.308 copies against 1.3 |
| Each source sends the next part of its own log after what is assigned, and states where that ends | Built. A source always has the signatures for its range, and a gap with one source costs no message. But requests are serial |

## Steps

Simulated with `--join-bodies 16 --fill-rate 20000 --max-wait 15`, one run each: seconds, and duplicates over all links. These files were used for tuning.
Each row includes those above it, and other changes to connections and the link scheduler arrived between rows, so no row is one change's own gain.

| Step | `remote-site` | `unequal-links` | Others |
|---|---|---|---|
| Trials | 72.4, 50% | 14.7, 6% | `hostile-satellite` 15.5; `camps` 109.6, 4% |
| Ranges, and no second copy while a gap waits for a busy link | 47.8, 24% | 39.9, 61% | `camps` 102.9, 1% |
| A pack may wait while any other source has a range open | 44.7, 12% | 22.9, 26% | `hostile-satellite` 11.2 |
| Rates ignore live events; a reassigned range omits its source's own ranges; lateness counts all that a source owes (**kept**) | 41.9, 3% | 18.0, 5% | |
| A first range of 1/8 of the gap instead of 1/32, faster growth, no ranges for a source five times slower (not kept) | 47.5, 12% | 16.6, 7% | |
| The same with 1/4 (not kept) | 82.2, 69% | 15.4, 6% | |

A version of `unequal-links` with 16 servers took 16.0, 17.1 and 18.6 s on three seeds, against 10.3, 11.6 and 12.3 s with trials. No heal was timed against trials on real servers.

## What failed

- **Rates that counted live events.** They arrive in no measured time, so a link of 1 Mbit/s passed for 6 and got a third of the gap.
- **Reassigning up to the late range's end.** In another log that end can lie behind the whole gap, so the new source repeated its own ranges and was paused for duplicates.
- **Adding a relay's pause of 3 s to a slow link's turn of 10 s.** A false report then delayed a delivery by 15.8 s, against the 15 s of `BadSourceTest`.
- **Large first ranges.** They help one wide link, and overload equal thin ones.

## Open

A response over a thin, lossy link can take 2 s, and a wide link runs out of work meanwhile. That is the likely cause of the loss on `unequal-links`. Requests to the fastest source should not wait for the others.

In two of two real runs, a heal after six contacts of 5 s used one of three links: 31 s for half of a gap that otherwise takes 21 s.
