# A late bundle or a former member of 0.4.0 returned a deleted room

- **Found by** the operator tester and the record tester.
- **How it showed.** The copy held a text that had been erased. One from before the server's leave admitted joins that split the room, and hid invites.
- **Cause.** Only the imported state tells an outdated copy from a canceled removal, and nothing examined it afterwards.
- **Fix.** `UnjoinedRooms` deletes a copy under a tombstone that shows no membership to resume. The tombstone now names the server's removal too, because a kick leaves no own event. A copy that lacks the tombstone's events admits no join and hides no invite. It stays if it came on a link and names a member, which may have been restored and then needs this server.
- **Test.** `DeletedRoomReplayTest.lateBundleStoresNoErasedText`, `RoomTombstoneTest.formerMemberOfAnEarlierReleaseReturnsNoOutdatedCopy`. The simulator's rule against deleting a joined room now exempts a copy from before a removal that it has seen.
- **Cost.** A former member of 0.4.0 sends the room again after each start of this server.
