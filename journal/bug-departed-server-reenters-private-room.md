# A departed server invited itself back into a private room (partly open)

Found by the core tester. A hostile server whose only user had left signed an invite of a second user on the branch before the leave. It then read all later messages as a joining server, and never appeared as a member.

**Cause.** A user's own leave is no power event, so the backdated invite is replayed before it and stays. `ReadRights.mayJoin` then granted everything.

**Fixed:** an invite grants no reading if it ignores a leave of its sender that arrived before it, or derives from such an invite through users who are not joined (`ForkedInvites`; `ForkedInviteTest`).
The order of arrival separates it from an honest invite that a later leave on a restored server ignores.

**Cost.** An honest invite from a restored, isolated server whose user had already left is refused too, and a member must repeat it. A member that received the invite before the leave still serves it.

**Open:** the server can also sign the second user's join, or a departed moderator's public join rule. It is then a visible member, and reads until a kick or ban (`RevocationMerges.departedUserAdmitsNobodyOnAFork`, expected to fail).
Banning a departed user cancels the fork's changes. Two remedies without a new format were rejected, by reasoning only:

- Denying a joined server by the order of arrival. Honest users who joined through a restored server would be members who silently receive nothing.
- An automatic kick. It would act in the name of a user who never asked for it, and the history is readable before it.

The [ranked replay](revocation-replay.md) leaves this open too, because the same graph results from a leave on a restored server.
