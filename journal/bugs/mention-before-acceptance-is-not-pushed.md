# A mention between an invite and its acceptance was a highlight, but was not pushed

- **Found by** the clients tester.
- **How it showed.** The badge showed it, and the phone stayed silent.
- **Cause.** Unread counts start at the invite, and pushes started at the join.
- **Fix.** Both use one position.
- **Test.** `DelayedMentionPushTest.mentionBetweenAnInviteAndItsAcceptanceIsPushed`.
- **Cost.** None.
