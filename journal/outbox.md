# One outbox

> **Partly superseded** by [the later design of invites](invites.md), which replaced the one-time messages for invites and withdrawals.

## Problem

Three classes each dialed a server, sent it a message about an event and repeated until a receipt: for a server's own join or leave, for invites and
kicks, and before an automatic seal. Each polled all of its entries. With 50,000 invites to an absent server, the invite loop built 50,000 stripped states every
500 ms, and an idle server was reported at 99% CPU. Only a leave's offers survived a restart, which seed 521135 showed.

## Design

`Outbox` has a queue for each recipient and does nothing for a delivery while its recipient is absent. Three small classes decide what to deliver, and store what they need to decide it again after a restart.

| Question | Options | Choice |
|---|---|---|
| When is an invite examined? | Poll less often; index by user and follow the difference between two states | The index. A slower poll only moves the number at which a server stalls |
| What does a mistyped server cost? | A `Peer`, as before; a name in a set | The name. The count of peers scales the dial budgets, so invented names would have slowed real heals |
| How does a join's offer survive? | Store "pending" (d6c2fd8); store "done" | "Done". The offers start in a later task than the join, so a crash between the two would lose "pending". Rooms of older data are offered once more after an upgrade |
| What if the recipient's inbox is full? | Retry each invite; a window | A window of 32 for each kind of message, so that withdrawals, which free the inbox, pass refused invites |
| Refuse an invite to an unknown server? | 404; accept and report | Accept. A server that was set up beyond a split looks the same as a typing error, and P3 forbids refusing it |

Invites now also go to servers that are joined. That costs a message, and it is the only way to learn that the user does not exist there.

A withdrawn invite stayed pending because the invitee's server had it from the room's state, and stopped following the room. Sending the withdrawal is not enough: that server may not read
the event. It now records the invite's ID as withdrawn. The same record stops an invite that a departed inviter delivers after a moderator's withdrawal.

## Measurements

Two real servers on a busy shared machine, one run each, CPU over 10 s.

| 50,000 invites to | Idle CPU | After a restart | Restart |
|---|---|---|---|
| One server that is down | 0.7% | 1.3% | 2.2 s |
| 50,000 invented servers | 0.5% | 1.1% | 2.8 s |

Seed 521135 passes, but any change of timing replays a seed differently. The evidence is `FalsePresenceTest.rejoinIsOfferedAgainAfterARestart`, its scripted form. Why d6c2fd8 broke four other tests was not traced.
