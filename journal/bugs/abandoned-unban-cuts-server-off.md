# An abandoned unban cut a joined server off

- **Found by** the restore tester.
- **How it showed.** A user changed her name while the other side banned and unbanned her. After a rebuild with a final gap she was joined everywhere, but her server got no event from the rebuilt one.
- **Cause.** Neither event was sent again, because each would have replaced her new member event. The abandoned unban then counted as a removal.
- **Fix.** A local ban, kick or leave is sent again over any present membership, so all servers agree on it. An abandoned leave of another server forbids nothing in a public room.
- **Test.** `AbandonedEventTest.serverOfAnUnbannedMemberGetsEvents`, `banIsSentAgainOverAConcurrentChangeOfTheProfile`.
- **Cost.** None.
