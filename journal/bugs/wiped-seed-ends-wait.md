# A wiped seed ended the wait of a wiped server

- **Found by** the tester of data losses.
- **How it showed.** Two servers of a site lost their disks while the uplink was down. One had the other as its only seed. It ended valid logins, and let a stranger register a lost user ID.
- **Cause.** A room list from every seed ended the wait for the directory, even if the seed had lost its own.
- **Fix.** A server that has lost its directory says so in `RoomList`, and does not count as a seed that has answered.
- **Test.** `RecoveryWaitEndTest.wipedSeedDoesNotEndTheWait`.
- **Cost.** A reserved value of an existing wire field, which earlier releases read as a first contact. A wiped seed of those releases still ends the wait. If all servers are wiped, each needs `weft accept-data-loss`.
