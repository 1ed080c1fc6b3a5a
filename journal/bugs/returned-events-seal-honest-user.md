# Peers that returned lost events got an honest user a final seal

Found by an independent review of the seal changes. A kicked user's server was restored, and six peers each returned five more of its lost messages. The fifth return caused a final seal.

## Cause

Four contradictions counted as proof. An event after a settlement proves nothing by itself, because the origin may have lost it. `AutoSealTest` used exactly that input as its attacker, and the simulator had one holder.

## Fix

- A holder returns what it has in packs, of which only the last is small. So one loss causes at most one contradiction for each other server, and a final seal now needs as many as the room has origins, and at least four.
- In a room of over 20 origins, 20 contradictions cause a provisional seal, so that an attacker is still stopped in about a minute. If it goes on to the full count, the seal is not lifted.
- A second provisional seal was final, also for an honest server. It is now lifted too, after an hour without such events, which doubles for each further seal.
- A lift failed for good once its moderator had left or was demoted. `ProvisionalSeals` now picks another local moderator, on any server, and looks again at each change of the state.
- The messages that an automatic lift shows were only in `/messages`. `Retractions` now lists them, and `/sync` sends those that the client's cursor has passed. d310361 skips such entries.

Making every seal provisional was rejected: an attacker would reveal its messages by pausing for 30 s.

## Tests

`HonestSealFaultTest.successiveReturnsOfLostEventsVoidNothing`, and in `AutoSealTest` the cases with further servers, a second seal and a moderator who left.

## Cost and limits

- In a room of over 20 origins, the decision not to lift is kept in memory. After a restart, the seal is lifted if its server has settled and stopped.
- With over 20 successive returns on one connection, an honest user's last messages are void until 30 s after the last return.
- [Bundles](small-bundles-seal-honest-user.md) and [repeated messages](lift-repeats-synced-message.md) were fixed separately.
- A hostile server can reveal its void messages more than once, after hours of silence.
