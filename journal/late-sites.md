# Sites that start a heal late

**Problem.** Among 400 real servers on fast links, some sites had a tenth of their gap 3 to 4 s after the others, and finished last.

**A wrong guess:** handshakes, of which each server made 45. A simulation of 200 servers showed no late site, and the debug log of a real run showed that the first pack crosses at once, on one edge. The late servers were two subtrees, with different causes.

## A near link that counts as a WAN

One edge between sites had measured a round trip of 5 ms, and all others 2 ms. From 5 ms a path is a WAN, whose packs are shortened by their write rate. That rate starts near zero, so the first packs were modeled. Coding one took 100 to 300 ms in which nothing was sent,
which kept the rate low: 1.1 s for the first 11,000 events. The simulator charges no time for a coding, so it could not show this.

Four real servers at two sites, 500 Mbit/s, 100,000 events a side, 400 live messages a second, on four busy cores:

| Round trip | Coding | Heal, s | Bytes, MB |
|---|---|---|---|
| 2 ms | None, as on any LAN | 1.45 | 8.4 |
| 6 ms | By the write rate | 2.50, 2.72; 2.65 at `99288277` | 7.4–7.7 |
| 6 ms | Only with a queue | 1.32; 1.47 at `0c92bb33` | 8.1 |

| Option | Verdict |
|---|---|
| A LAN up to 20 ms | A short radio link can be thin, and needs its scheduler |
| No coding in a gap's first second | Not built: a slow source or receiver would still look like a slow link |
| Below 20 ms, code only while TCP's round trip shows a queue (**chosen**) | It has no state, and excludes the delays of both servers. A short link with a policer and no queue loses the coding, up to a quarter of its bytes |

## A relay that lacks CPU time

The other subtree hung below a server whose hypervisor withheld 40% of the time. A relay passes on a pack only after its own import, and no rule left a source that needed under 14 s.
A server now fetches from a lazy neighbor that is two periods ahead, if its own import has waited and the link is not busy ([rule](../docs/internals/catch-up.md#fetches)).

In `SlowRelayTest`, a site's top server has a twentieth of a core. The others now heal in 2.85 s, where they take 0.92 s without the fault, and 1.41 copies cross the link. With a fourth of a core they take 2.23 s. On links of 2 and 5 Mbit/s no second copy crosses. All are simulated.

The first rule also bypassed relays that paused for 1.7 s, because a pause drains the link's queue: `busy-relays.json` took 1.21 times the permitted bytes, and 0.85 without the rule.
Idle time now starts when a link was last busy, and a bypass between sites needs a pack in the last period: 0.88, on that one seed. Either condition alone gave 0.98 to 1.0.

**This does not shorten the heal time by itself,** which counts the slow relay too. It serves the users behind it sooner, and takes the sending off that relay.

| Option | Verdict |
|---|---|
| The relay reports that its import is the limit | Not built: it needs a new field, and in a fast heal nearly every relay would say so |
| At any round trip | On a long path the scheduler's queue is too short for pings to show, so a second copy could halve a full link |
| Forward before the import | A relay would pass on what it has not checked |
