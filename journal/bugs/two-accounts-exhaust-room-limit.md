# Two accounts could exhaust the room limit

- **Found by** the tester of peers.
- **How it showed.** Two accounts created rooms up to their shares. A third user then could not accept an invite or follow an upgrade.
- **Cause.** Each user's share was a fixed half of the limit.
- **Fix.** A user may add a room while having fewer rooms than the server can still add. Accounts that fill their shares in turn get a half, a quarter and so on, so it takes 13 to fill a default server.
- **Test.** `RoomLimitTest.forgottenRoomsOfTwoUsersDoNotBlockAThirdUser`.
- **Cost.** On a server that is over half full, a user with very many rooms is refused earlier.

Deleting a forgotten room that no other server could ever fetch was built and withdrawn. It deletes the last copy of confirmed events, which P1 forbids and the simulator's checker reports.
So such a room still counts until the operator raises `-Xmx`.
