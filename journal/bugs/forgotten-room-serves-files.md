# A user who had forgotten a room still got its files

- **Found by** the clients tester.
- **How it showed.** `/messages` answered 403, and the download 200.
- **Cause.** `MediaRights` did not know forgotten rooms.
- **Fix.** A citation in a room that the user has forgotten gives no right.
- **Test.** `MediaTest.forgottenRoomGivesNoRightToItsFiles`.
- **Cost.** None.
