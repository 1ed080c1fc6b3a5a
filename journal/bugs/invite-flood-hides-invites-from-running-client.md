# One server's invites hid all others from a running client

- **Found by:** independent testing of the core.
- **Symptom:** Once a client had 64 invites of one server, no later invite reached it.
- **Cause:** Only free entries were shared among servers, and a client cannot be made to drop a pending invite.
- **Fix:** 16 further entries are reserved for servers that have fewer than 4. Hiding an invite now takes five flooding servers. Within a server the senders take turns, and 8 separate entries are reserved for a sender's first invite, because a hostile server can invent senders.
- **Test:** `PendingInviteTest.invitesThatFillAClientsListHideNoLaterOneOfAnotherServer`, `invitesThatFillAClientsListHideNoLaterOneOfAnotherUser` and `invitesOfInventedSendersHideNoLaterOneOfAnotherServer`.
- **Cost:** A response can have 88 invites instead of 64.
