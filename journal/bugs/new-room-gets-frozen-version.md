# A direct chat that was started in a split got version 12

- **Found by** the tester of the documented caveats.
- **How it showed.** Two current servers were cut, and one restarted. Its user's new direct chat had version 12, whose merges can lose bans, for good.
- **Cause.** An unknown release counted as the oldest, and a peer's release was only in memory. Besides, any one invitee lowered the version of a whole room.
- **Fix.** The versions that a peer lacks are stored, and an unknown peer counts as current. Only a direct chat gets a version before `org.dunmore.weft.2`, and only if its invitee's server has said that it lacks that one.
- **Test.** `InviteeReleaseTest.serverWhoseReleaseIsUnknownCountsAsCurrent` and `onlyADirectChatGetsAVersionThatCanLoseBans`; `RoomVersionTest.missingVersionsOfAPeerOutlastARestart`.
- **Cost.** Users of 0.3.0 join other new rooms only after their server's upgrade, unless the request or `default_room_version` names an earlier version.
