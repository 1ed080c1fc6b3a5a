# Apps' encrypted attachments left no space in the server log for other files

- **Found by** the tester of keys and files.
- **How it showed.** After 130 MiB of them, a wipe lost a later file of a single-server room.
- **Cause.** All files shared 128 MiB, in the order of their arrival.
- **Fix.** The space follows the disks. A user leaves a part of it to others, and files of single-server rooms have a reserve.
- **Test.** `DeadDiskTest.uploadsOfOneUserLeaveSpaceForAnotherUserAndForSingleServerRooms`.
- **Cost.** A server or replica with little free space, or a small `storage.budget_mib`, copies less than the former 128 MiB.
