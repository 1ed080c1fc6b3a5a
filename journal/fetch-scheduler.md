# One fetch scheduler

> **Partly superseded** by [ranges](gap-ranges.md), which replaced the trials of several links.

## Problem

At 9055715 `unequal-links` took 111 and 120 s, and `hostile-satellite` did not heal in 200 s. A gap followed the tree, whose edges between sites were
chosen by round trip and rank, so it could cross a 1 Mbit/s link beside an idle one of 12. And every server subscribed to any member that asked for an
eager link, so each hostile server had 18 or 30 subscribers across the satellite.

## Options for choosing the link

| Option | Verdict |
|---|---|
| Packet trains at each handshake | Not built. BBR paces the first window, and shapers with a burst allowance hide their rate |
| Path-vector routing among the sites' top servers | Not built. It needs capacities that nobody has before the first gap, and loop handling with hostile advertisers |
| Trying links one after another | Not built. Each trial needs about 5 s of slow start, which is too long with seven links |
| **Trying all links at once with the gap itself**, and closing the streams that bring duplicates | Built. The waste falls on links that the gap does not need |

The prototype in the starting design requested heads to measure a gap. Attaching chain lengths to the announcement saves that round trip. The target is
not frozen: a newer claim replaces it, and progress is counted against one claim at a time.

## Steps

Simulated single runs, each on top of the last. Other changes landed between the rows, so only the first two are isolated. *Honest* is the 23 generated networks of seeds 1 to 100
with at most 60 servers, no hostile member and no one-pair heal.

| Change | Effect |
|---|---|
| Scheduler, site contacts, children accepted only by a site's top servers | `unequal-links` from over 60 s to 16.1 s. Honest: 7 miss the target |
| Thresholds in bytes, and a stream skips ahead when it is sent chain lengths | Honest: 3 miss, all with an unlabelled thin link under 20 ms |
| A queue on the path forbids trials of the same link | `narrowband-12` from no heal in 300 s to 231 s |
| An overdue parent stays the parent in a heal, and a trial ends when its rival resumes | `narrowband-12` 93 to 111 s on four seeds; `busy-relays` from 2.3 copies to 1.1–1.5 |
| The period includes the queue delay; no parent is exchanged while a gap is reported | The seed of `narrowband-12` that had timed out again took 141 s, and then met its bound |

On real servers `unequal-links` then took 12.6 s.

`field-federation` ran three times on 400 real servers. Its tail is small rooms that wait for a lazy link across the healed cut, on thin links that are full of upkeep.

| Commit | Heal |
|---|---|
| `4107932` | None in 120 s |
| `d8045fd` | 58.8 s |
| `16fe2b6` | 43.9 s, without the checker |

Three rules came from those runs. A lazy link from before a heal does not count as a room's first, since it does not cross the cut. A failure from before the heal is probed again
urgently, since among 400 servers' optional retries it stood for minutes. And an overdue first lazy link bypasses the budget even without evidence of the link's rate.


## Wrong guesses and failures

- **Only a trial tells a trickle from a thin link.** True, but on 32 kbit/s the trials took the link, which made every source look slow and caused more trials.
  A ping through another connection to the same site shows whether the link is full. On 256 kbit/s the queue is often too short to show, so a lost trial also stops the next for 160 s.
- **Replacing an overdue parent at once** made the standby unnecessary, but with busy relays it sent 3.4 copies.
- **Refusing a flooder** by closing its connection. It redialed every 2 s, and each handshake let it send a first flight: 31 MB in 40 s over an 8 Mbit/s link.
  Holding the connection unread halved the handshakes but not the bytes (35 MB), until the refusal outlasted the split.
  Then the receive window grew to 2 MiB for faster starts, and 90 held connections filled the link for over 70 s on real servers. The simulator, with its fixed buffer, did not show that. A held connection now closes its window.
- **Counting offers as requests.** A heal with many removals sends dozens in one room. An honest peer was refused again and again, and a radio heal took 123 s. Refusals are now logged.
- **Blaming the parent whenever another peer wins.** A fork flooder always has an event that nobody else has, so it could demote any parent. Only a server's own neighbors count, and not for five minutes after a suspension.

## What remains

- The waits are multiples of one period, but there are more special multiples than the starting design hoped for. `LinkTiming` and `LoadBudgets` remain, and no run has switched each mechanism off in turn.
- The scheduler is one for each room. Nothing limits the trials of all rooms together.
- A small room whose only edge across a split is hostile heals when a lazy link opens, which is the tail of `hostile-satellite` and `field-federation`.
- `FailoverTest` and the `busy-relays` test pass narrowly, and failed on several intermediate commits.
