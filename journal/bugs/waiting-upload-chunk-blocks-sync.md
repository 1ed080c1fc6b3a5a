# A waiting chunk of an upload blocks the initial `/sync`

- **Found by** a tester of the disk fixes, on a small file system.
- **Symptom.** After a restore on a full disk, `/sync`, `/joined_rooms` and downloads got 503, although no room lacked an event.
- **Cause.** The rooms waited for the merge of every kept chunk, also those of uploads.
- **Fix.** If only chunks of uploads wait for space, the rooms are ready. Those uploads count as returning, like those on a replica.
- **Test.** `SoleRoomCopyTest.keptChunksOfUploadsDelayNoRoomOnAFullDisk`.
- **Cost.** The first pause reads the kept chunks once more.
