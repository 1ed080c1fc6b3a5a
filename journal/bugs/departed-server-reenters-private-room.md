# A departed server invited itself back into a private room (partly open)

Found by independent testing of the core. A hostile server whose only user had left signed an invite of a second user on the branch before the leave. It then read all later messages as a joining server, and never appeared as a member.

**Cause.** A user's own leave is no power event, so the backdated invite is replayed before it and stays. `ReadRights.mayJoin` then granted everything.

**Fixed:** an invite grants no reading if it ignores a leave of its sender that arrived before it, or derives from such an invite through users who are not joined (`ForkedInvites`; `ForkedInviteTest`).
The order of arrival separates it from an honest invite that a later leave on a restored server ignores.

**Cost.** An honest invite from a restored, isolated server whose user had already left is refused too, and a member must repeat it. A member that received the invite before the leave still serves it.

**Open:** the server can also sign the second user's join, or a departed moderator's public join rule. It is then a visible member, and reads until a kick or ban (`RevocationMerges.departedUserAdmitsNobodyOnAFork`, expected to fail).
Banning a departed user cancels the fork's changes. Two remedies without a new format were rejected, by reasoning only:

- Denying a joined server by the order of arrival. Honest users who joined through a restored server would be members who silently receive nothing.
- An automatic kick. It would act in the name of a user who never asked for it, and the history is readable before it.

**No rule of a replay can close it.** Two runs give the same events, with the same parents. M and N are users of one server, and the room is private.

| Run | Steps |
|---|---|
| Hostile | M leaves, and the creator writes a message. The server then signs M's invite of N and N's join on the state before the leave |
| Honest | In a split, M invites N, who joins, and these events reach a third server. M's server is restored from an older backup and reaches the creator. M leaves, and the creator writes a message. The split heals |

The hostile server can choose the honest run's timestamps. A rule that removes N in the first run removes an honest member in the second, which is the [earlier bug](leave-after-restore-evicts-members.md),
and lets any member remove their invitees with a [backdated leave](backdated-leave-evicts-members.md). The present outcome is visible, and a ban of M undoes it.
