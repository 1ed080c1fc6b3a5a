# A forgotten room returned in /sync after a second restore

Found by independent testing of the clients, on real servers. The room was in the `leave` section of a client that had never listed it.

- **Cause.** The rows of [lost joins](lost-join-stays-in-running-client.md) stay, and their reader did not check whether the user has forgotten the room.
- **Fix.** A row also names the last lost member event, and a forgotten room is omitted if that has returned. Omitting every forgotten room would leave a lost rejoin in the client.
- **Test.** `EndedMembershipTest.forgottenRoomEndsAfterASecondRestoreOnlyIfThatLostAJoin`.
- **Cost.** An event ID in each row, and two reads for each forgotten room in the first response after a rollback.
