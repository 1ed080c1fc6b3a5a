# An invitee on 0.3.0 lowered an upgrade to a version that it lacks too

- **Found by** the last tester, by reading.
- **How it showed.** The upgrade took org.dunmore.weft.2, with its faults, and the invitee still could not join.
- **Cause.** Any server that lacked the default lowered the version.
- **Fix.** An invitee's server lowers it only if it has org.dunmore.weft.2. The response still names it as outdated.
- **Test.** `UpgradeInviteeVersionTest.inviteesServerThatLacksBothVersionsLowersNothing`.
- **Cost.** None.
