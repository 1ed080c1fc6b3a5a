# Dissemination: tree against origin-direct

## The problem

After a heal one copy of the gap should cross the link, and live events should be cheap and prompt. Three designs were built
behind `Dissemination` and measured.

- **Baseline** (`DirectDissemination`). Every origin pushes to every member. Each server fetches a gap for itself.
- **A** (`TreeDissemination`). One ranked nearest-parent tree a room, for live events and gaps.
- **B** (`RelayDissemination`). An origin pushes to its own site and to one relay in each other site. The top server of a side by
  rendezvous hash fetches the gap, and lower ranks wait longer. A source has four upload slots, and one for each other site, and
  redirects later subscribers to earlier ones. Without labels, a distance class counts as a site.

**A stays. The last commit that holds B and the baseline is 2cd7f69** (`--dissemination relay` or `direct` for `scenario run`;
upper case for `scenario simulate`).

## Method

`./weft scenario simulate FILE --scale F --seed N` (docs/internals/simulator.md), seeds 1 to 3, at commit 1965601. A cell with one value of
the heal time had only seed 1. `radio-40` ran with the fix of the 50 s herd below, which both designs share.

- **Simulated time has no CPU cost.** The `heal-150` times show detection and round trips only, and hide B's 9,000 handshakes.
- The scale multiplies the gap, the load and the link's rate: 0.1 is 20,000 events a side over 1 Mbit/s. A 150-server run then
  takes 80 to 130 s. A full-size run had reached 19 GB when I stopped it.
- Handshakes and probes do not shrink with the scale. They weigh ten times too much at 0.1, which hurts B more than A.
- Files without `-40`, other than `lone-camp` (30) and `hostile-relays` (40), have 150 servers and 200 team rooms. Radio has 40
  servers because 150 did not finish: at 0.1 see the probe collapse below, and at 0.25 a run exceeded 240 s of wall time.
- `hostile.json` also exceeded 240 s, since one thread pays for all servers' floods. `hostile-relays` has ten hostile servers
  of 40, two each of withhold, trickle, false_summary, missing_parents and forge.
- *Copies* is IP bytes over the link, both ways, over (bodies under zstd + 18 bytes an event). Fills in runs of 100 make packs
  about a fifth smaller than that. `staged-heal` has four sites and needs 3 copies; `cut-across-sites` needs none.
  `lone-camp` is timed from the last of four contacts, `staged-heal` from the last of three stages 3 s apart.

## Heals

| Scenario, scale | Design | Heal, s, by seed | Small rooms, s | Copies | Over permitted | Handshakes | Delivery p99 in the heal, ms |
|---|---|---|---|---|---|---|---|
| `heal-150`, 0.02 | A | 0.2, 0.2, 0.2 | 0.2 | 2.83–2.97 | 0.86–0.9 | 175–183 | 3–4 |
|  | B | 0.7, 1.0, 1.1 | 0.6–1.1 | 3.34–3.53 | 1.0–1.07 | 203–256 | 3 |
|  | baseline | 1.7 | 1.7 | 120.87 | 36.52 | 9,233 | 255 |
| `heal-150-no-sites`, 0.02 | A | 0.2, 0.2, 0.2 | 0.2 | 3.55–3.71 | 1.04–1.1 | 258–281 | 0–4 |
|  | B | 1.0, 1.1, 0.7 | 0.6–0.7 | 61.09–61.55 | 17.8–18.17 | 9,225–9,276 | 2–219 |
| `heal-satellite`, 0.1 | A | 20.2, 19.5, 19.7 | 5.8–6.2 | 1.67–1.74 | 0.96–1.0 | 186–191 | 5 |
|  | B | 24.4, 24.5, 25.5 | 12.1–12.3 | 2.2–2.34 | 1.26–1.35 | 436–511 | 3–16 |
| `heal-satellite-no-sites`, 0.1 | A | 19.3, 19.5, 19.9 | 5.8–6.2 | 1.66–1.74 | 0.97–1.0 | 184–193 | 5 |
|  | B | 24.3, 25.1, 26.0 | 11.6–13.2 | 2.2–2.41 | 1.27–1.37 | 466–513 | 3 |
| `radio-40`, 0.25 | A | 64.0, 65.2, 67.9 | 3.6–4.1 | 1.06–1.17 | 0.8–0.88 | 97–104 | 4 |
|  | B | 67.6, 69.7, 69.0 | 5.8–7.7 | 1.15–1.17 | 0.86–0.88 | 163–188 | 3 |
| `lone-camp`, 1 | A | 12.6, 21.1, 22.5 | 4.7–9.4 | 1.1–1.16 | 0.84–0.87 | 14–28 | 4 |
|  | B | 13.9, 14.5, 16.5 | 4.9–5.2 | 1.13–1.24 | 0.87–0.93 | 19–42 | 3 |
|  | baseline | over 300.0, over 300.0, 294.6 | 10.8–20.3 | 10.77–10.98 | 6.88–7.16 | 701–797 | 166–2,075 |
| `cut-across-sites`, 0.1 | A | 10.6, 11.5, 12.3 | 10.6–12.3 | 1.29–1.45 | 0.75–0.84 | 63–90 | 7,623–9,967 |
|  | B | 4.5, 5.2, 4.7 | 4.5–5.2 | 0.49–0.52 | 0.29–0.31 | 114–147 | 788–873 |
| `staged-heal`, 0.1 | A | 15.8, 17.2, 16.4 | 3.5–3.9 | 4.35–4.43 | 2.48–2.53 | 458–486 | 4–5 |
|  | B | 30.4, 30.5, 32.9 | 6.0–10.1 | 8.73–9.06 | 4.92–5.07 | 1,727–1,872 | 428–3,879 |
| `hostile-relays`, 0.1 | A | 19.2, 30.8, 4.6 | 4.6–30.8 |  |  | 236–296 | 4–2,383 |
|  | B | over 60.0 | 60.0 |  |  | 280 | 17 |
| `satellite-40`, 0.1 | A | 15.0, 15.5, 15.4 | 2.9–3.1 | 1.05–1.07 | 0.75–0.76 | 53–55 | 4 |
|  | B | 16.0, 15.7, 16.0 | 3.9–5.2 | 1.16–1.17 | 0.83–0.84 | 98–111 | 3 |
| the same, kill fetcher | A | 18.1, 19.8, 18.9 | 2.9–3.1 | 1.17–1.19 | 0.83–0.84 | 57–61 | 4 |
|  | B | 27.4, 33.7, 26.5 | 3.9–5.2 | 1.68–2.13 | 1.18–1.48 | 120–162 | 324–803 |
| the same, kill source | A | 17.6 | 2.9 | 1.11 | 0.79 | 58 | 4 |
|  | B | 26.4 | 5.2 | 1.65 | 1.15 | 134 | 85 |
| the same, pause fetcher | A | 21.6 | 2.9 | 1.25 | 0.88 | 71 | 1,201 |
|  | B | 27.5 | 5.2 | 1.73 | 1.21 | 134 | 684 |
| the same, pause source | A | 21.7, 23.3, 23.2 | 2.9–3.1 | 1.25–1.28 | 0.88–0.9 | 83–92 | 1,253–1,697 |
|  | B | 26.9, 28.0, 37.1 | 3.9–5.2 | 1.66–2.45 | 1.16–1.69 | 132–163 | 5–9,719 |

The baseline did not heal in 300 s on `heal-satellite` (32 copies, 5,687 handshakes) or `satellite-40` (35 copies, 3,167), each
one seed on a slightly earlier commit. I did not run it on the other slow links. With 150 servers, the true 2 Mbit/s and
20,000 events a side, A took 10.7 s at 0.94 of the permitted bytes (one seed).

A killed end of the transfer costs A 2.6 to 4.3 s, and a paused one 6.7 to 7.8 s (target 5). Either costs B 10 to 21 s.

## Live events

Frames and bytes are those of all servers, with heartbeats and announcements, which dominate at these low rates.

| Scenario, scale | Design | Frames an event | KB an event | Delivery p50, p99, ms | p99 in the split, ms |
|---|---|---|---|---|---|
| `cut-under-load`, 0.1 | A | 256 | 69 | 4; 5 | 3,761 |
|  | B | 591 | 123 | 2; 6 | 3 |
| `heal-150`, 0.02 | A | 556–631 | 118–138 | 3–4; 5 | 4–5 |
|  | B | 788–959 | 158–195 | 2; 7–8 | 3 |
|  | baseline | 5,272 | 891 | 2; 7 | 3 |
| `heal-satellite`, 0.1 | A | 268–292 | 58–69 | 5–305; 1,222–1,426 | 4–5 |
|  | B | 415–460 | 86–114 | 3–304; 851–2,929 | 3 |
| `satellite-40`, 0.1 | A | 77–91 | 17–20 | 304; 311–562 | 4 |
|  | B | 84–99 | 19–23 | 304; 316–377 | 3 |
| `hostile-relays`, 0.1 | A | 1,798–1,909 | 5,082–5,467 | 3; 6–2,767 | 4–2,307 |
|  | B | 1,764 | 5,442 | 2; 3 | 3 |

| Idle bit/s, median and maximum (limit 8,000; metered 300) | A | B |
|---|---|---|
| `heal-satellite`, after the heal | 4,558; 7,111 | 6,254; 19,823 |
| `idle-split`: the same during a split | 11,580; 20,167 | 11,134; 11,714 |
| The metered server of `lone-camp`, connected | 72 | 3,741 |
| The same, cut off (`idle-lone-camp`) | 216 | 240 |

These are seed 1.

## Real servers

`satellite-40` reduced to 20 servers, 25 team rooms, 15,000 events a side, 10 messages a second and 1 Mbit/s at 600 ms, with BBR.
The runs alternated, on a shared 32-core machine at 63 to 97% CPU. A and B had no violations.

| Design | Heal, s | Small rooms, s | Bytes over the link | Over permitted |
|---|---|---|---|---|
| A | 13.1, 13.2, 13.3 | 2.6, 2.7, 3.1 | 1.66–1.69 MB | 0.77–0.79 |
| B | 9.9, 15.2, 10.3 | 4.1, 9.0, 3.3 | 1.69–1.73 MB | 0.79–0.80 |
| baseline | over 60 | 13.2 | 14.4 MB | 6.11 |

The bytes and the small rooms confirm the simulation. **The heal time does not: B was 3 s faster in two runs of three.** In every
run of A, one side finished at 9.3 s and the other 4 s later; B's slow run had the same form. The bytes are equal, so I suspect
the congestion control of one direction rather than the design. I did not establish that.

## Why A

B wins in three places. A cut does not interrupt delivery inside a side (A: up to 4.4 s), a hostile relay does not delay live
events, and a cut across sites heals in half the time. It was also faster on two of three seeds of `lone-camp`, and in the real runs.

B loses where the federation is large, which is the main job. Its connections grow with origins × sites, so it needs 2.5 times the
handshakes over a satellite, and 35 times on one network without labels. It exceeds the byte guard in most 150-server runs, takes
twice as long in small rooms and staged heals, fails over in 10 s or more, and did not heal in 60 s among hostile relays. B had about
twenty minutes of work and one round of tuning, and A more, so some of its failover and hostile figures could be improved.
The connection count could not.

## What failed on the way

- B's first version let every origin connect to its relay as soon as the link was back: 4,869 handshakes, 35 copies, and no heal
  in 300 s. Deferring all but the fetcher's until the gap had crossed gave 24.5 s.
- **The 50 s herd.** Once a transfer outlasted `MAX_DEFERRAL_MILLIS`, every server grafted all its far connections. On `radio-40`
  A took 137 s and 2.59 copies, and B 224 s and 4.89. Spreading those trials by the room's size gave 64 s and 68 s. The cost: in a large
  room, events that only a far peer without a lazy link holds can wait minutes while other bulk data keeps arriving.
- **A cut across sites** cost A 22.1 s and 2.57 copies. I guessed that a site's top server probed its near candidates too slowly.
  Fixing that, and deferring probes of stale failures, gave only 20.9 s and 2.52. The main cause was the simulator: an idle TCP window grew
  to 4 MB, so 900 KB of duplicates entered the link at once. With that fixed too: 10.4 s and 1.27. What remains is the far edges
  forwarding a gap that the other site is receiving locally.
- **A cut-off metered server** idled at 448 bit/s, because a dial of 2.7 s sends two SYNs. Charging each gave 244. In the first
  five minutes after the cut it was 508 before and 575 after; I attribute that to dead connections, which it finds one every 30 s.

## Misses of A that remain

- A paused end of a satellite transfer costs 7 s, of which 4.9 s is the response timeout.
- After a cut, delivery inside a side stops for up to 4.4 s, and up to 8 s if the side spans a satellite link. In a heal across
  sites its p99 is 8 to 10 s (guard 2 s), and small rooms take 11 s (guard 7.8).
- `heal-150-no-sites` at 0.02 moves 1.04 to 1.10 of the permitted bytes, mostly handshakes and heads.
- Hostile relays cost 5 to 31 s (target about 5.5). I did not find the cause.
- Idle traffic in a split is 11.6 kbit/s. By arithmetic, most is both probe budgets at two SYNs a dial.
- **Probe collapse.** Two sites of 75 servers on 200 kbit/s (`heal-radio`, 0.1) did not heal in 300 s: 22.7 MB crossed, of which
  0.05 MB were frames. Two probes a second from each server fill such a link. The simulator's unlimited queue makes this worse.
  That run preceded the fixes above; a later attempt exceeded its 70 s of wall time.
