# A member that lacks an invite forbids the invitee's join

Found by independent testing of the core. In a split, the invitee reached only a member that had not received the invite, and got a final 403.

**Cause.** `JoinFetcher` ranked any member's refusal above an unreachable server.

**Fix.** With a pending invite, a refusal is final only if it comes from the inviter's server, or once that server and those it referred to have answered. Until then the join gets 502.

**Tests.** `LaggingMemberTest`: `invitedJoinCanBeRetried`, `joinWithoutAnInviteIsForbiddenAlthoughTheNamedServerIsUnreachable`.

**Cost.** A user whose invite has ended gets 502 instead of 403 until the withdrawal arrives or the inviter's server answers.
