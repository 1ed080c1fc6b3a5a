# A room whose other servers were unreachable had no copy for 24 hours

- **Found by** the recovery tester (DATA-41).
- **How it showed.** The other server of a direct chat was down. A wipe an hour later lost that hour's messages, although a replica was reachable and the status said "current".
- **Cause.** The log could only hold a room from its create event on. That is too much for a short outage, so an unreachable member counted as a holder for a day.
- **Fix.** The log holds the room's tail, from the first event that no member provably holds (`MemberCopies`), and deletes it after a member's receipt. A returned chunk that lacks its ancestors is tried again when its room grows.
- **Rejected.** A shorter timeout copies whole histories in every split. What a stream has sent is no proof, and a tail that starts too late can never be imported. Announcements are no proof either, because a member omits the tips that it has just been told.
- **Test.** `SoleRoomCopyTest.messageSentWhileTheOtherServerIsDownSurvivesAWipe`, and the three tests whose names start with `tail`.
- **Cost.** One `Offer` and `Receipt` for each 1,024 own events of a room, and for each tail. A tail can start with up to about that many events that a member already has. A replica at another site gets the tail after the heal, behind the gap, unless the receipt comes first. Without a connected replica, only one chunk is written.
- **Limit.** After a wipe, the tail is readable only once a member has returned the room.

The tester of this fix found two more faults:

- **The room was served between its return and the import of its tail,** so a banned user could send. It now waits for that import (`roomIsNotServedBetweenItsReturnAndTheImportOfItsTail`).
- **A retry repeated a message of the tail,** because its transaction tag waited for a member. Without a connected member, tags now go to the replicas (`tagOfAMessageInATailSurvivesAWipe`). The members never get those tags.
