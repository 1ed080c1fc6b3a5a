# A backlog on a slow link got its honest author sealed

Found by independent testing of earlier suspicions. After a kick in a split and a heal over 64 kbit/s, an automatic seal hid 790 of 3,200 confirmed messages. A pause, a low disk and
a restore did the same.

## Cause

Two offers preceded a seal, and the seal followed whether they were confirmed or timed out. The timeouts ran while the backlog arrived, and while either server was paused.

The tests missed it because a random run lasts 50 s and limits its bulk traffic to 5 s of the link, and `HonestSealTest` stayed below the timeouts. The checker excused any server that had lost a disk.

## Fix

`EvasionEvidence` counts arrivals, never time ([history.md](../../docs/spec/history.md#automatic-seals)). It reads the server's `Heads`, which d310361 answers too, so the wire is unchanged.

- A final seal needs four contradictions on one connection. A restore ends the connection, and what a third server returns after one is bulk or announced.
- A server that never settles gets a provisional seal after 60 arrivals that no backlog explains. The seal is lifted when it settles.
- The seals of d310361 count as provisional, so an upgraded server lifts those that it wrote.
- `Evasions` also finds a kick or demotion that a concurrent event has overridden. Before, such a change never led to a seal.

The thresholds and costs here were revised in [returned-events-seal-honest-user.md](returned-events-seal-honest-user.md) and [padded-messages-avoid-seal.md](padded-messages-avoid-seal.md).

## What cannot be done

No proof exists that an event was written after its origin had the change: the origin chooses the timestamp and the parents, and can present any event as part of a backlog or of a lost disk.
A head commits to a backlog, but packs arrive oldest first, so the commitment can be checked only at its end. For any time limit, an honest backlog on a slower link therefore looks the same as an attacker's
bulk packs. The limit for that case is a count, and the honest user's messages take precedence over the earlier bound of an hour.

| Considered | Why not |
|---|---|
| Keep the timeouts, and lift every seal when the backlog ends | A lift does not reach `/sync`, and every attacker could reveal its messages by stopping |
| Seal on contradictions only | A server that never answers, or never imports, would never be sealed |
| The tips in `Receipt` as the evidence | An unsettled receipt shows no progress, and a missing one looks like a slow disk |

## Tests

`HonestSealFaultTest` has the four faults, a backlog that a third server returns, a stored seal, and random faults. 17 of its first 20 cases fail at d310361. `PromiseChecker` and `checker/` now refuse
any automatic seal of an honest server's user. `AutoSealTest` has each rule, and `BackdateAfterBanTest` two more attackers, which withhold and invent heads.

## Cost

- An attacker that withholds its heads is sealed after 10 minutes, not 80 s, and can reveal its messages once. One that answers is sealed within 15 s, whatever its receipts say.
- One that imitates a backlog is sealed after a million events, not after an hour.
- A right seal of d310361 is lifted too if its server has since settled and stopped.
- Until a server settles, it is asked for its heads every 5 to 60 s, at about 70 bytes for each member.
- After a start, the state events of 16 rooms a second are scanned for moderation and provisional seals.
