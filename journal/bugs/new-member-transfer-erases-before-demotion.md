# An origin erased in mid-transfer, because its source was no member in the part that it held

Found by independent testing of the core. A server that had joined during a split sent the origin a demoted moderator's redactions, a backlog, and then the demotion.
The origin erased after the first packs, for all servers. Four other finds have the same cause:
[a broken link](new-member-link-erases-before-demotion.md), [a bundle](new-member-bundle-erases-before-demotion.md),
[a kicked origin](kicked-origin-erases-between-contacts.md) and [a wiped one](wiped-origin-erases-during-import.md).

## Cause

The origin erased unless one of a list of conditions showed missing events, and [each](slow-link-erases-before-demotion.md) [fix](bundle-import-erases-before-demotion.md) had
added to that list. Every condition asked whether the source was joined in the origin's partial state, but a join follows all that it cites and arrives last.
The tests had three servers with constant memberships.

## Fix

The default is now to wait. `RedactionSources` stores who delivered each redaction, in the batch of its pack, and the redaction is confirmed only if a stored row shows that
the room holds heads which that source stated afterwards. A redaction without a row needs the heads of any member. An origin that has left may not read the source's heads,
so it needs a request from the source or a top-level server. The earlier conditions remain for transfers from other servers, and now count a server that the room does not know yet.

Two simpler rules were rejected. A stream's *caught up* is no evidence, because for a removed server it covers only the past of the removal. Nor is the source's removal,
unless a local user wrote it: the demoted moderator can have banned the source.

## Test

`InterruptedErasureTest` draws slow contacts, partial bundles and restarts, with a new, rejoined or banned source, and a kicked, banned or wiped origin.
Without the fix 18 of its 56 runs fail. `-Dweft.erasure.seeds=N` runs more.

## Cost

A new table, which earlier releases ignore, with a row for each unconfirmed redaction and for each source of a room. No new message.
If a source disappears between a redaction and its heads, the text stays hidden and stored for 7 days, unless a user of the origin removes the source, or
anyone removes it and the event is redacted again. A removed origin that got the redaction from a relay now waits for a top-level server.

## Not closed

A source that lacks the demotion, such as a relay whose own transfer broke off, gives true evidence, and the origin erases ([../unavoidable-limits.md](../unavoidable-limits.md)).
`RevocationRepairer` and `InviteRenewal` omitted a new member's stream too, and now wait for it (`NewMemberBacklogTest`).
A renewal waited for only 30 s, and not at all once the stream had broken off, so over 64 kbit/s it invited a user again whose invite the backlog withdrew. It now waits until 30 s after the last bytes of a backlog, for at most an hour.
A repair [waits for only 20 s](../unavoidable-limits.md#a-repair-within-a-slow-backlog).
