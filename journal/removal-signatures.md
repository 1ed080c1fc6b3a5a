# Signatures at removals in large rooms

## Problem

A departed server may read the past of its removal and nothing later, so a member can prove the removal only if it holds a signature of each chain in that past ([read-rights](read-rights.md)).
Packs therefore kept a signature of every active chain at each kick, ban and change of the levels. That entry calls these events rare. With 75 active origins and a kick every 2,000 events they
raise the signatures from 0.019 to 0.053 an event, and the cost grows with origins × moderation.

In a heal of 400 real servers, signatures were the largest item of the profile, with 14% of a server's CPU time. Another 2.3% resolved old states, to see whether a join reopened the room.

## Options

| Option | Result |
|---|---|
| Store a signature unverified if a later one of the pack covers it | Prototype: 9.6 to 7.8 µs an event. Not taken. A relay forwards stored packs unchanged, so it would serve what it has not checked, and an older peer would blame it. Only leaves could skip the check, and they are not on the critical path. It saves no byte |
| Keep signatures only where the target's server has no other joined user | Not built alone. Two concurrent kicks can remove a server's two users, and a demotion can cancel a concurrent invite. In a small room, nobody in contact might then prove the removal |
| The same, but only where more than 16 origins were active since the last kept signatures | Built first. A tester broke it on real servers: one of a server's two users is kicked, and the other leaves beyond a split. While that server reached only the second side, it never learned of the kick; 0.5.0 took 3 s |
| **The same, and only if the target's server keeps at least 8 joined users** | Chosen. The benchmark's servers have 20 users each, so its figures hold. Rooms with few users on each server gain only at changes of the levels |

The cost of keeping the signatures and the number of servers that do not need them grow together: each active origin received the event live, with all signatures. A removed server that gets a hint
asks the writer and then every member ([unprovable-removals](unprovable-removals.md)). So small rooms behave as before, and large ones keep the signatures at the removal of one of a server's last users and at a change of the join rule.
The rule is the sender's alone, so it needs no feature name, and every stored signature is still verified.

What is given up: if a server is removed from a large room only together with 8 concurrent departures, or by a demotion that cancels a concurrent join, the members that got them in a gap cannot prove that. The server then learns it from a member of the writer's side.

A run of 21 real servers showed a second such case: in a private room, a demotion among 18 active servers canceled a concurrent invite, and the invitee's server stayed joined for the 75 s
in which it reached only the inviter's side. Rooms that are not public therefore keep the signatures at a change of the levels too. The cost of that was not measured.

## Result

`IngestBenchmark` with 200,000 events of 75 origins, three alternating runs on one core of a busy machine. Profile samples are relative to those of hashing, because a round's time varied from 3.4 to 8.6 µs an event.

| | Before | After |
|---|---|---|
| Signatures | 1.04, 1.13, 1.22 | 0.42, 0.39, 0.47 |
| The whole import | 3.51, 3.70, 3.70 | 3.22, 2.88, 2.80 |
| Bytes an event | 46.5 | 44.2 |

## The scan for automatic seals

A profile of 32 servers on seven cores had shown 0.63 µs an event for this scan, and suggested postponing it in a catch-up. It costs a fixed time a second, so that figure came from the heal's length.
With a core for each of 400 servers it took 0.1% of the samples. Postponing it would delay seals and blur their evidence for no measurable gain, so it is unchanged.
