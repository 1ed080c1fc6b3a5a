# A decline dropped a concurrent invite

- **Found by** the tester of rooms.
- **How it showed.** A user declined one invite while a moderator on the other side of a split wrote another. After the heal the user had no invite, and a join got 403.
- **Cause.** A published decline is no state event, so the declined invite could win the merge.
- **Fix.** The server of an invite writes it again if the state has a declined invite, and neither that decline nor any member event follows its own. The rule reads only the room's log, so it survives a restart.
- **Test.** `DeclineTest.concurrentInviteIsRepeatedIfTheDeclinedOneWinsTheMerge`.
- **Cost.** One more event. The invite returns only once its own server has the merge.
