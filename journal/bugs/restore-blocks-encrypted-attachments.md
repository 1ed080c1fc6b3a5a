# After a restore, encrypted attachments got 504 while any server was down

- **Found by** the tester of keys and files.
- **How it showed.** The restore had lost nothing, and the stopped server shared no room.
- **Cause.** Serving a file by its ID used the condition for deletions, which awaits every replica for up to seven days. The first test sometimes passed, because its backup could precede the stopped server's entry in the roster of replicas.
- **Fix.** Only a denial awaits unreachable servers. A known upload is served once the reachable ones have returned their data.
- **Test.** `FileRightByIdTest.restoredServerServesAnUncitedUploadWhileAServerWithoutASharedRoomIsDown`, which now waits for both replicas before the backup.
- **Cost.** If a backup lies between an upload and its citation, the disk is lost, and no reachable server knows the citation, the file is served by its ID until one does.
