# An ended invite hid a new one

- **Found by** the client tester, in the fix of [ended invites](ended-invite-gives-no-leave.md).
- **How it showed.** A response had a room in both `invite` and `leave`. matrix-js-sdk applied the leave last, and no later sync repeated the invite.
- **Cause.** The stored room was outdated and showed an ended invite, while another server reported a new one. One caller that closes a room did not exclude it from the invites.
- **Fix.** Closing a room excludes it, so the invite follows in the next response.
- **Test.** `PendingInviteTest.endedInviteInAnOutdatedRoomHidesNoNewInvite`.
- **Cost.** None.
