# An invite showed a redacted state event that a rebuild had duplicated

- **Found by** a tester of the fixes, on real servers.
- **How it showed.** After a rebuild and a restore, a topic exists twice. A moderator redacted the one that was not current, which hides both from members. Pending and later invites carried the text until its erasure.
- **Cause.** `Redactions.hasValidRedaction`, with which invites are built, read only the redactions that name the event itself.
- **Fix.** It reads the same redactions as the room's view, so the name, the avatar, the inviter's profile and the reason are covered too. A replacement that arrives after the redaction also sends pending invites again; no test covers that order.
- **Test.** `ReissueDuringSplitTest.inviteOmitsATopicWhoseDuplicateIsRedacted`.
- **Cost.** Two more index look-ups for each event of an invite.
