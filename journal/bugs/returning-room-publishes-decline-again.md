# A room that was returning from the server log got a second decline

- **Found by** the tester of the operator's tools.
- **How it showed.** After `weft key recover`, the leave of a user who had declined an invite had another event ID.
- **Cause.** The room's chunks return in order, so its state had the invite as pending for a moment. The server reported it, the invitee's server repeated its decline, and the server published that on a fork.
- **Fix.** While the log is returning a room, `DeclinePublisher` waits as on a full disk. That also applies to its leaves and its repeated invites.
- **Test.** `ServerLogTest.declineIsNotPublishedAgainWhileItsRoomReturns`.
- **Cost.** In a recovering room, a decline waits for that return, or for the recovery key.
