# Replay rules that would make revocations hold

[Repairs](../docs/resolution.md#repairs) restore a lost ban, kick, demotion or seal. The [remaining faults](../docs/resolution.md#known-faults) need other replay rules, and so a new event format.
The rules below ran only on a prototype of `StateGraph` at d310361, which is not in this repository. None is released.

## Revocations first

The *authority* of an event is, recursively, its sender's join, the invite, unban or join rule that admitted it, and the power levels that made its sender's level sufficient.

1. Before phase 1, decide the revocations among all ancestors, by greatest rank. One is *effective* unless a concurrent effective one of higher priority cancels it or its authority.
2. It is not effective if uncanceled concurrent levels of a higher rank forbid it, or those of at least its rank give its sender a lower level.
3. Reject an event if a concurrent effective revocation removes its sender, or lowers them below what it needs.
4. Reject an event if a concurrent effective revocation of its key is stronger: a ban, then a leave, then the rest.
5. Otherwise accept an effective revocation without reading the partial state.
6. When an event is rejected, also visit the concurrent effective revocations of its key.
7. Accept a join whose authority is revoked only by ranks below its sender's level.

These close the cases of honest splits. They are quadratic on a flood of kicks and rejoins (5 s for 2,000), and change none of the cases with a fork.

## Witnesses

A leave on a restored server and a departed server's backdated invite give the same graph: an invite that is concurrent with its sender's leave. One must stay and the other must not, so no order of the two
is right. Only other servers' events tell them apart. A *witness of E against C* is a state event that has E in its past, is concurrent with C, and whose authority no effective revocation cancels.

8. An event E for another key that is concurrent with its sender's own leave L does not read L, if the highest rank of a witness of E against L exceeds that of L against E. Otherwise it is rejected, unless it is
   an effective revocation. Only users of other servers than L's count.
9. A join does not read a concurrent join rule if it has a witness against it, from another server than its own, whose rank exceeds that of the join rule.

| Case | Expected | Today, and with rules 1 to 7 | With rules 1 to 9 |
|---|---|---|---|
| The inviter leaves after a restore, or backdates a leave | The invitee stays | Removed | Stays, also without a promotion |
| A moderator backdates `join_rule: invite` | Later members stay | Removed | Those stay whose joins precede a state event of a higher user. **The others are removed** |
| A departed server invites and joins its own user | No member | Joined | No member |
| It invites a user of a colluding server, who joins | No member | Joined | **Joined**, unless a member of at least that user's level wrote a state event after the leave |

Both gaps are for lack of a witness. A higher user's server could write a state event after each join or leave, or a message could count, which the state graph does not see. Neither was tried.
Rule 8 also cancels an honest user's topic or pending invite that no other server's state event follows, and lets a departed moderator's backdated bans stand. The search for witnesses was a linear scan for each event.

## Counts

Seeds that violate `RevocationProperty`, of 20,000 random splits. Each user had a server of their own.

| Violation | Prototype with its rules off | Rules 1 to 7 | Rules 1 to 9 |
|---|---|---|---|
| Any | 5,927 | 833 | 833 |
| Lost ban; kick | 737; 3,576 | 0; 0 | 0; 0 |
| Lost demotion; seal | 1,444; 500 | 489; 355 | 486; 357 |
| A change of the target stays; a dependent one | 3,930; 124 | 1; 1 | 1; 1 |

So a new format would still need the repairs of demotions, because a key holds one event. It would need those of seals too, unless a seal in force beat a concurrent lift of any rank.

## The property's exemptions

The prototype's own property reported 12 failures in 100,000 splits. It exempted a demotion that lost to another demotion or to a higher user's levels, and a seal with a concurrent seal event of at least its rank, and its
seals had no content. Those are lost revocations, so `RevocationProperty` counts them. Four exemptions remain, each for a revocation that may itself be canceled. They cover 16% of the revocations, and a test keeps that below 20%.

| Exemption | Revocations, of 74,336 | Of those, with a violation today |
|---|---|---|
| Its sender's authority is revoked concurrently | 8,557 | 4,639 |
| A higher user's concurrent levels forbid it | 2,514 | 1,155 |
| Concurrent levels of at least its rank give its sender a lower level | 645 | 215 |
| It needs levels whose sender is revoked | 36 | 13 |

The third is wider than the documented guarantee: it includes levels that merely lack the sender's promotion. A dependent change of a user above the revocation's rank may also stay, or a moderator could remove an administrator by banning their inviter.

`CausalResolutionTest.ignoresEveryBackdatedChangeOfRemovedModerator` runs 10,000 seeds, because the prototype first failed it at seed 4,096.
