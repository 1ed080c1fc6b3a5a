# A removal that nobody can prove

## Problem

A join rule drops a server's only join in a merge. A pack of d310361 omitted the rule's signature, and its origin then lost disk and key. The remaining signature covers the rule only together with later events,
which the dropped server may not read. Its users stayed in a room that delivered nothing (`WipedRemoverTest`). This was first recorded as unavoidable, because "the members' word would let a hostile one remove a server".
That holds for the word of one arbitrary member only.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Send the chain up to the next signature, without content | It reveals the senders, types and times of later events to a removed server |
| The origin's new key signs the old event | It changes the signature rule, earlier releases refuse the pack, and the origin may never return |
| Believe one hint | Any member could evict an administrator |
| Believe a member who may kick | A moderator whose demotion has not arrived could cause a leave, which no merge cancels |
| Leave if **all** other members send a hint, and one of their users could kick every local user | One honest member prevents a false result, and a group of hostile ones could have kicked anyway. No new message or signature rule |

The leave is an ordinary event, so clients and earlier releases need nothing new. Hints count only for the state in which they arrived. The cost: if a later merge would have restored the join, the user must join again.

A server that is invited again, or whose room is public again, may read the later events. It first stayed joined in its own view all the same, because only a join requests them. A member now announces a tip whose past it can prove.

## What remains

The server stays joined in its own view while a member of its copy is silent, or if no remote user outranks its own. It then gets exactly the input that hostile members can produce in a room from which it was never removed:
hints, no signed event, and silence from the rest. Leaving there would let them evict a user whom they may not kick, or whom an unreachable administrator has protected. Only the later events distinguish the cases, and it may not read them.
