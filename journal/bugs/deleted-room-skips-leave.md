# A device got a new invite to a deleted room without its leave

- **Found by** the tester of the core, with record-check seed 770213.
- **How it showed.** While a device was offline, its user was kicked, forgot the room, and was invited again after the deletion. The device got only the invite, and kept the room as joined.
- **Cause.** `SyncBatch` reported either the invite or the leave of a deleted room.
- **Fix.** Deleted rooms are closed before the invites are read, so the invite follows in the next response. A client that already knows of an invite has seen the leave.
- **Not changed.** After a data loss, a room with a pending invite gets no leave, as [history.md](../../docs/spec/history.md) specifies. The server cannot tell what the client lists, and would have to withdraw and repeat every invite.
- **Test.** `RoomDeletionTest.clientGetsTheLeaveOfADeletedRoomBeforeANewInvite`.
- **Cost.** One more response.
