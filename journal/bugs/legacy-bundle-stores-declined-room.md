# A bundle of 0.3.0 left the room of a declined invite on a former member

- **Found by** the review of the redesigned invites.
- **How it showed.** The former member's server stored all messages from after its leave, although its user had declined.
- **Cause.** That release does not mark an invitee's room, and only the inviter's server reports the invite. A room from another member looked like one whose kick a merge had canceled.
- **Fix.** No merge undoes a user's own leave. So if the writer's heads cover the leaves of all local users, and it writes more than the removal, the room is an invitee's and is staged. It stays staged while any invite to it is pending.
- **Test.** `LegacyBundleDeclineTest`.
- **Cost.** Such a server no longer learns of an invite from the events of that bundle: it needs the inviter's bundle or a link.
- **Open.** After a kick or a data loss, only the resolved state tells the cases apart. Staging would then withhold a room from a member for as long as a declined invite stays in the writer's state.
  Cutting the log after the import would delete a room and its users' data for a copy that no client can read. Neither was built. `kickedMemberStoresNoHistoryOfADeclinedInvite` is expected to fail.
