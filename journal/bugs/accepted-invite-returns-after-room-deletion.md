# An accepted invite was pending again after the room's deletion

- **Found by** the record tester.
- **How it showed.** The inviter's server had left in a split. After the invitee's server had deleted the forgotten room, the invite was in `/sync` again, and accepting it got 403.
- **Cause.** The deletion stored the invite's end as the inviter's report, which the next pull replaced.
- **Fix.** It is stored as this server's own report, so only a report of a higher version reverses it.
- **Test.** `DeletedRoomReplayTest.acceptedInviteIsNotPendingAgain`.
- **Cost.** One row for each such invite.
