# A server that returned to 0.4.0 stayed in recovery

- **Found by** a review of the new room version.
- **How it showed.** A user had joined a room of `org.dunmore.weft.3` before the return. The server then answered 503 in place of 403, without end.
- **Cause.** Peers listed and proved that room, and then refused to send it, because the server lacks its version.
- **Fix.** A room list omits the rooms whose version the asker lacks. The list after the next upgrade has them.
- **Test.** `RoomVersionTest.serverThatReturnsToAnEarlierReleaseAwaitsNoRoomThatItCannotHold`.
- **Cost.** None.
