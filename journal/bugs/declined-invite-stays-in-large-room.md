# A declined invite to a large room stayed `invite`

Found by independent testing of earlier suspicions. After a decline of an invite to a room of 20,000 messages, the members still saw the user as invited.

**Cause.** The leave must cite the invite, and a server stores an event only with its whole past. It fetches at most 5,000 events for a decline.

**Fix.** After a refused fetch, the invitee's server sends the query `decline`, and the inviter's server withdraws exactly that invite in the inviter's name. The query is repeated through splits and restarts.

**Open** if the inviter may not kick, has left, or is on a server of an earlier release. Without the limit, any server could make another store a history of any size by an invite that the user refuses, which breaks P7.
A kick in an unrelated moderator's name would misattribute it. A full fix needs an event that a server can sign without holding its past, which is a new event format.

**Test.** `LargeRoomDeclineTest`, whose `inviteOfAUserWhoMayNotKickCanBeDeclined` is expected to fail. `interop/test_invites.py` declines a real room of over 5,000 events.

**Cost.** One query type. The members see a withdrawal with a fixed reason, not the invitee's leave. Like any kick, it cancels a concurrent invite of that user; see [decline-kicks-later-join](decline-kicks-later-join.md).
