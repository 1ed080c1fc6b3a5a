# One large room ended the copies of all single-server rooms

- **Found by** the tester of the documented caveats.
- **How it showed.** After 290 MB in one room, a wipe lost 20 of 20 later messages of another. The replica had gigabytes free, and the status called it current.
- **Cause.** The log had a fixed limit of 192 MiB for the events of all rooms together.
- **Fix.** Replicas announce a quota that follows their disks. Its last part is for senders who have added little. A replica is not `current` while a room lacks its copy.
- **Test.** `SoleRoomCopyTest.smallRoomEntersALargeLog` and `largeRoomStopsAtItsShareAndContinuesWhenTheReplicasGrantMore`; `LogQuotaTest`.
- **Cost.** About 10 more bytes in `LogList` and `Written`. A larger log takes longer to return.
