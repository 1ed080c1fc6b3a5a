# A hostile server forged another user's decline

- **Found by** the tester of hostile peers.
- **How it showed.** A banned server invited Alice to an invented room under the ID of Bob's invite. It passed her signed decline to a member, and all members showed Bob's `leave`.
- **Cause.** The signature covered only the invite's ID, which the reporting server chooses. The server's own record of declines ignored the user too.
- **Fix.** The signature and the record cover the room and the user. The earlier signature stays valid, because stored events have it, but is never made: a peer that claimed an earlier release would get it.
- **Test.** `DeclineTest.declineOfAForgedInviteWithTheSameIdEndsNoOtherInvite`, and `LegacyInviteTest.declineThatDataFormat7CouldNotVerifyIsIndexed`.
- **Cost.** The feature `declines`. Release 0.4.0 cannot verify the new signature, so it withdraws the invite by a kick, or shows the user as invited until its upgrade. That upgrade reads the rooms with remote invites once.
