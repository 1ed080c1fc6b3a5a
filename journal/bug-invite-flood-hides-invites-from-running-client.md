# One server's invites hid all others from a running client

- **Found by:** the core tester.
- **Symptom:** Once a client had 64 invites of one server, no later invite reached it.
- **Cause:** Only free entries were shared among servers, and a client cannot be made to drop a pending invite.
- **Fix:** 16 further entries are reserved for servers that have fewer than 4. Hiding an invite now takes five flooding servers. Users of one server still share its entries (`invitesOfOneUserHideNoneOfAnotherUserOfTheSameServer`, an expected failure).
- **Test:** `PendingInviteTest.invitesThatFillAClientsListHideNoLaterOneOfAnotherServer`.
- **Cost:** A response can have 80 invites instead of 64.
