# Bans ahead of the backlog

**Problem.** A ban is stored only after the messages that precede it. On a thin link its target keeps sending for as long as the heal takes. [A state DAG](epochs.md) would remove that, and was left out.

| Option | Verdict |
|---|---|
| The ban's origin tells the target's server | Not built. It needs a handshake over the full link for each pair, and an origin that is up |
| A source pushes bans at the start of a stream | Not built. It would tie bans to each kind of stream |
| Apply them as `PendingRestrictions`, which also ends reading | Not built. Those withhold a room from a server whose users are all removed, so two sides that ban each other's users would never converge |
| **The receiver of a large gap pulls signed bans from its sources, and refuses only the target's events** | Chosen. It needs no connection, table or message type. Packs already keep a ban's signature |

A relay can forge no ban, and can already withhold one. A moderator's hostile server can mute a lower user with a ban that it never delivers, for as long as it claims pending events. The error names that moderator, and a demotion ends it.

**Result.** Twelve real servers in two sites, 2 Mbit/s and 600 ms, 100,000 events a side, one run on a loaded host: all four applicable bans acted about 3.9 s after the cut ended, by the servers' logs. The heal took 19.9 s.

**Bans during the heal.** Each source was first asked once. On two real servers at 320 kbit/s, a user who was banned 20 s into the heal still sent 35 s later. Polling, or a notice alone, would repeat an answer of up to 1% of the gap
for each ban. So a source sends one notice after each answer, and a cursor limits the next answer to the new bans.

**Not covered.** Kicks, demotions and seals; bans by a user whom the backlog promotes; reading; and `/state`, which lags as before.
