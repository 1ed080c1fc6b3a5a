# Getting rooms back, and knowing when they are all back

## Problem

At 9055715, a wiped server with one peer and 3,000 rooms held 654 of them after 243 s, and throttled that peer. Meanwhile members got 403
and a short `/joined_rooms`. The peer sent a proof for each room that the server called unknown. Proofs and repeated subscriptions
were charged to a budget of 50 ms a second that did not depend on the number of rooms. Nothing said when the last proof had come.

## Options

1. **Keep the unsolicited proofs and raise the budget (not built).** The server would still not know when to answer.
2. **A digest of all shared rooms (not built).** It is small when both sides agree, but under live traffic they never do.
3. **A paged list that the starting server requests, with proofs on request (chosen).** The list has an end, and the requester sets the pace.
   It costs about 100 bytes for each shared room and each peer asked, at every start. Both sides exempt 2.5 ms and 1 kB for each shared room from the budget.

"Compared" means that the server holds the listed event IDs. The stream's `CAUGHT_UP` status was the old signal, but any peer could send it.

Two processes on one loaded 32-core host, 3,000 rooms, one run each, from the process start to the first `/joined_rooms` response.
Every response had all rooms, and neither server reported a throttle afterwards.

| Start | Seconds |
|---|---|
| Restart | 2.5 |
| Restored to 1,500 rooms | 4.2 |
| Wiped | 6.0 |
| Wiped, with no seed of its own | 5.6 |
| Restart with the peer down, to the first confirmed send | 2.7 |

In the simulator, over 10 Mbit/s and 600 ms, a wipe took 15.6 s and a restore 14.7 s.

## What failed

- **A fixed wait of 1.5 s plus five round trips.** Over 600 ms the server answered after 4.5 s with none of 3,000 rooms complete. It now
  also waits for a connected peer that is still sending and has not finished its list.
- **A timeout that any progress resets.** By reasoning, a hostile peer could hold the server with one event in 10 s. A peer now earns time in
  proportion to what it delivers, and the total has a limit.
- **Three exemptions in a burst.** A test with several restarts in minutes used them up, and the honest server was throttled. There are five, and one more in two minutes.
- **Only a proof shows a loss.** On a fast link, replication returned the server's own event before the proof arrived, and the loss went unreported.
  The server now also compares its own chain with the one that it started with.
- **One deadline for each peer.** A withholding peer earned time from the events that an honest peer delivered in a large room, and held
  its small rooms for that transfer plus 10 s (`WithheldRoomTest`). Another peer's events now count only for their own room.
- **A request timeout equal to the peer's.** In `audit/hostile-crashes` at seed 80107, sends in a held room got 503 a second before the
  room accepted them. A request for a held room now waits 20 s.
- **Counting every 503 as `send_failed`.** In `audit/hostile-majority` at seed 80109, two rooms of the wiped server had only withholding
  members and never returned. The checker now permits the 503 where the server may lack the sender's join.

## Remaining weaknesses

A hostile member that streams valid events into an uncompared room can use up the whole 60 s of waiting, once for each start after a suspected loss.
A wiped server with no seeds cannot tell itself from a new one until a peer dials it, and answers after 1.5 s ([why](unavoidable-limits.md#a-wiped-server-without-seeds)).
