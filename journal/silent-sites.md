# Noticing a cut between sites

## Problem

On real servers of `unequal-links`, up to 14% of a side's deliveries in the first 5 s of a cut missed the bound, where the simulator missed almost none. The debug logs and the code showed four causes:

1. Any bytes counted as a response, also those that left the peer before the message arrived.
2. Each connection noticed the cut by itself. One lost packet extends a timeout by seconds, and rooms moved to other servers of the lost site.
3. A room with a reported gap kept its parent for 60 s after any large pack, so until the connection closed.
4. Direct delivery kept the time of an earlier, short failure of the same edge, and began its backlog there.

## Measurements

The scenario is cut short: 20 s of load, the cut, and 6 s of load. The figures are the late share of the three-site side's deliveries in the first 5 s; 1% is permitted. Other work kept the host 33 to 97% busy.

| Real servers | Seed 22 | Seed 23 | Seed 24 |
|---|---|---|---|
| Before | 0.3% | 0.04% | |
| 1 fixed | 9.5% | 7.9% | |
| 1 and 2 | 0.4% | 0.05% | |
| 1 to 3 | 0.7% | 3.4% | |
| 1 to 4, alternating with the next row (p99) | 0.6% (1.6 s) | 0.96% (2.1 s) | 0.6% (1.9 s) |
| Before (p99) | 6.4% (7.4 s) | 1.04% (2.5 s) | 13.9% (8.0 s) |

A run is bad if the busiest room is hit, so the best runs did not improve. The slowest delivery still takes 6 to 11 s, in rooms with few members on the side; that is not traced.

The whole `unequal-links` and `remote-site` each passed `--require-split-delivery` in one run without the checker. The former healed in 16.8 s on a host that was 89% busy, against 12.5 s at 75% before, and simulated in 13.0 s against 11.5.
Its p99 within a side during the heal was 10.1 s against 7.6, so that guard is still missed.

Simulated, on seeds 1 to 3, the p99 was 2.08, 1.44 and 1.36 s before, 1.22, 1.03 and 1.33 s with the first fix, and 1.22, 1.22 and 1.43 s with the second too.

## What failed

- **Trusting the simulator.** It showed the first fix as the whole gain. On real servers that fix alone was the worst variant, probably because it makes short failures more frequent, and with them the fourth cause.
- **Any two late connections as witnesses.** In a heal, a paused server and a new connection behind the gap's queue made a working site look silent. A connection that the heal has opened must be overdue.

## Not a cause

`moderated-stages` is not slow because of reconnection. Its first stage took 2.15 s, in which the median server used 2.6 s of CPU time. In its second stage, servers had stored a gap of 1,000 events 0.12 s after the heal.
