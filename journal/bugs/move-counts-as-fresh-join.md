# Messages before a move were not unread, pushed or bridged

- **Found by** the connectors tester.
- **How it showed.** After an upgrade in a split, a mention in the new room gave no count and no push, and a bridge never got its messages. Members also lost their names of the old room.
- **Cause.** The automatic join followed the fetched history, and was an ordinary join with the profile's name.
- **Fix.** The join names the old room, and counts from the create event. A service's cursor waits for it. It keeps the name and the avatar.
- **Test.** `UpgradeMoveTest.messagesBeforeTheMoveAreUnread` and `membersKeepTheirNamesOfTheOldRoom`, `PushTest.mentionInAReplacementIsPushedAlthoughItPrecedesTheMove`, `ApplicationServiceTest.serviceGetsTheMessagesOfAReplacementThatPrecedeTheMove`.
- **Cost.** An unread count in a replacement reads the user's join.
