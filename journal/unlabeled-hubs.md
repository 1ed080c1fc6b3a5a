# Ranking a hub without site labels

## Problem

The ranking puts larger sites first, but all members must agree on it, so only labels counted. Without labels a camp was often a room's root or another camp's parent, and its uplink carried each gap several times.

## Options

| Option | Verdict |
|---|---|
| Rank by measured site sizes | Not built. Servers measure differently, so parents could form cycles |
| A new field of the descriptor | Not built. Earlier releases could not verify it, and would rank differently |
| Publish the derived site name as the label | Not built. It changes in every split, and each change rebuilds the trees |
| Publish one fixed label, once | Chosen. Earlier releases derive the same ranking, but take all unlabeled hubs for one site |

## Measurements

Simulated heal times of `scenario generate --camps`, one run each, in seconds. The last column also has the changes of [fewer-timers.md](fewer-timers.md) and [silent-sites.md](silent-sites.md).

| Seed | Before | Before, with labels | The hub ranks first | Small sites also count as camps |
|---|---|---|---|---|
| 22 | 45 | 24 | 40 | 27 |
| 23 | 34 | 32 | 32 | |
| 24 | 101 | 98 | 73 | 81 |

A hub of under eight servers gains nothing, with or without labels: two runs of seed 35 took 141 and 165 s before, and 162 and 157 s after.
