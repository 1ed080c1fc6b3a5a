# A reissued join rule kept out a user whose join was destroyed

- **Found by** a test of the fix for destroyed joins (DATA-36).
- **How it showed.** A user joined a public room in a destroyed segment, and the room then became invite-only. After the rebuild the user's later messages were abandoned.
- **Cause.** The join was repeated only at the user's first message, after the copy of the join rule.
- **Fix.** The destroyed joins that waiting events prove are repeated before a join rule.
- **Test.** `FinalGapTest.messageOfAUserWhoseDestroyedJoinPrecedesAStricterJoinRuleIsSentAgain`.
- **A destroyed invite.** No intact event names the inviter, but the accepted message proves that there was one. The local member with the highest level repeats the invite (`messageOfAUserWithADestroyedInviteIsSentAgain`). It ends at once if the account may not join.
- **Open.** An earlier leave of the user cannot be told from one after the rebuild without a comparison of clocks (`messageOfAUserWithADestroyedSecondJoinIsSentAgain`).
- **Cost.** The invite has a sender who may not have written the destroyed one.
