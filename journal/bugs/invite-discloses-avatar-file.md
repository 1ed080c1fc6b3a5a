# An invite disclosed any file that the invitee named as their avatar

- **Found by** the clients tester.
- **How it showed.** A user set the URI of a private file as her avatar, was invited by one of its readers, and could download it.
- **Cause.** The invite repeats the invitee's profile, and counted as the inviter's forward of the file.
- **Fix.** A member event of another user cites nothing, also if it is indexed already.
- **Test.** `MediaTest.inviteGivesNoRightToTheFileThatTheInviteeNamesAsAvatar`.
- **Cost.** Members may not get an invitee's avatar until the join.
