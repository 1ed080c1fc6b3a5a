# Failed seeds after erasure, relays and the fetch scheduler

A seed replays only at the named commit.

| Seeds | Report | Cause | Change |
|---|---|---|---|
| 2319, 2971, 3088 at 7a512ce; 12 of 3,000 fresh seeds had the same report | An honest source was suspended for withholding | A tip counts as missing for one period without a look-up. A trial that brought only duplicates took each such tip for withheld, although it was stored | A trial waits that period too. None of 4,000 seeds had the report afterwards |
| 2649 at 7a512ce | The same | Also three attempts from the time when the subscriber had left the room | The count restarts at a rejoin |
| 2962 at 7a512ce, 12704 at 810efc9 | P6: a server differs from itself | It had left, was wiped, and fetched its removal's past again. One event there had since been erased, by an event that it may not read | The check. No server has the content any more |
| 651 at 7a512ce, 13348 at 8a6b5bf | Too many bytes | A server forwarded each record that was new to it to every peer, also while it caught up: 59,585 records among 77 servers | More than 8 new records are replaced by a digest: 53,000 records fell to 20,000 and 28,000 |
| 20600 at 2644ccc | Too many bytes | An honest relay forwarded a hostile server's endless pack to a server behind NAT | The check. It already left out what a hostile server sends directly |
| 20328 at 2644ccc | 7% too many bytes | 72 servers, 28 of them behind NAT, made about 2,800 handshakes in 45 s. Such a server dials all others when it starts empty | Open |

The check of P6 now permits an erasure without an erasure event only while the proof is queued for one. `ErasureTest` shows that it still reports any other.

## Forks over 256 kbit/s

Seeds 541471 and 558893 missed P4 at 9055715. In both, 10,000 forks had to cross a link on which one copy takes 21 s, and several copies crossed at once.

In 541471, the one honest stream of a side shared the link with up to four of the other side. A script with that network and cut took 23 to 52 s on six seeds at 9055715, and 4 to 31 s at 2644ccc.
It did not reproduce the miss itself.

In 558893, a server had suspended the only other server of its site, so each needed its own copy, and both tried further sources. A script, now in
`ForksOverSlowLinkTest`, missed 60 s on 3 of 8 seeds at 9055715. The fetch scheduler had not closed that. Near relays had joined the forks into packs of 268 KB, which cannot be divided. One
took over 20 s beside the other streams, looked like a stall, lost to a source with smaller packs, and was discarded.

| Variant, at f4d6aba | Seeds of 16 that took 60 s or more | Slowest, s |
|---|---|---|
| Unchanged | 5 | 78 |
| Count an origin's forks as progress, and not only its latest chain | 6 | 86 |
| That, and scale the wait for a pack by its size | 6 | 78 |
| Count forks, keep a former parent's stream, and open no second one on a saturated link while chunks arrive | 4 | 79 |
| End a pack after 512 forks | 1 | 61 |
| That, and no trial on a saturated link while chunks arrive | 0 | 58 |

I first blamed the measure of progress, and was wrong. Only the smaller packs are kept: each fork has its own signature, so they cost nothing. The last variant would let
a trickling source on a full link delay a trial by 40 s, and was not measured on `hostile-satellite.json`.

With the smaller packs at 0fae1a0, one of 32 seeds still took 67 s. Two copies take 42 s, and the hostile server's own fetches decide how much of the rest is left.
[trials-under-attack.md](trials-under-attack.md#forks-over-256-kbits) has a later attempt.
