# An upgrade left an invitee of 0.4.0 without a room

- **Found by** the tester of the new room version.
- **How it showed.** It took org.dunmore.weft.3 without a warning, and the invitee could write in neither room.
- **Cause.** Only the servers with a joined user were checked.
- **Fix.** The server of a pending invite counts too, if it has said that it lacks a version.
- **Test.** `UpgradeInviteeVersionTest`.
- **Cost.** None.
