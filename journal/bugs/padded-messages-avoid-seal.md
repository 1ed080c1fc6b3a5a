# A banned user who padded each message was not sealed

Found by an independent review of the seal changes. A peer named one invented head and padded each message to 16 KiB. It had no seal after 700 s; d310361 sealed it after 76 s.

## Cause

Any arrival of 16 KiB counted as a backlog while a head was missing, although no honest backlog consists of such packs. No test combined bulk arrivals with a head that never arrives.

## Fix

| Attacker | Before | Now |
|---|---|---|
| Does not answer the request for heads | 10 minutes | 70 s |
| Invents a head, and pads below a full pack (256 events or 48 KiB) | A million events | 10 minutes |
| Stays unsettled, and sends a message every 1 to 10 minutes | 60 messages | The first message after an hour of contact |
| Settles, with contradictions over 5 minutes apart | 60 messages | As many as a final seal needs, at most 20 |
| Reports endless progress in an active room | Never | Progress ends at the length that the log had at the first suspicion |

## What is impossible

No rule seals every attacker within an hour and voids no honest message. Take an honest server whose backlog needs two hours on its link. An attacker can write the same events after it has
seen the ban, and run the honest code on them over a link that it throttles. The moderator's server receives the same bytes at the same times in both cases, so it seals both within the hour or neither.
No commitment or signature changes that, because the attacker makes them too. Weft seals neither until a million events have arrived: a moderator can seal by hand at once, but nobody can tell
that an honest message is missing. The same holds for a server that imitates a slow download of the events before the ban.

| Tried or considered | Result |
|---|---|
| Count a pack as a backlog only if its stream announces further events | Tried. It sealed the honest user of `backlogThatTakesOverAnHourVoidsNothing`: a server without a member announces no backlog, as at d310361 |
| Events outside the past of the declared heads are new | Packs arrive oldest first, so this is known only when the head arrives, and the attacker declares a distant one. An honest server that lacks the change also writes beyond its heads |
| Current timestamps are new | The attacker chooses them, and `backdate_after_ban` already backdates |
| A provisional seal after an hour, lifted when the backlog ends | It voids honest messages for the rest of the backlog, which may be hours, and for good if no moderator remains |

## Tests

`AutoSealTest` has each row, `BackdateAfterBanTest` now requires 85 s for withheld heads, and `EvasionEvidenceTest` has the million. `AutoSealTest.sealsAServerThatImitatesABacklogWithinAnHour` is
expected to fail.

## Cost

Imitating a backlog is cheap: a missing head and 48 KiB of padding, or 16 KiB while a member reports a backlog. A server that delivers through others and refuses connections has no contact, and is not sealed.
