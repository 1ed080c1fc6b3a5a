# Push

## Problem

Nobody was alerted with the app closed. The usual design evaluates every member's rules at each append, and stores a row for each result. A heal of 200,000 events would pay that in its import, and ring a phone 200,000 times.
Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| When to evaluate | In the append | From a cursor of the change feed, committed with the queue. A room without a pusher is not read, and plain text is parsed only for users with custom rules |
| What to queue | Rendered requests, which would keep redacted text | Event IDs: the highlights and one other for each pusher and room |
| Counts under a user's rules | An index for each rule set | The shared blocks serve predefined, mentions-only and muted rooms. Other rule sets evaluate each unread event |
| Wildcards | A regular expression, which backtracks on a user's pattern | A bit-parallel automaton, linear in the text |
| Gateways | Any URL that is not private. A camp's ntfy is private | An exact list |

## Found on real servers

| Fault | Cause and change |
|---|---|
| After a wipe, a room with no unread event rang 8 times | Push had its own rule for "read", without the user's later messages. `ReadCheck` now uses the blocks of the unread counts |
| A pending message never notified if the next one was redacted | One pending event besides the highlights was too few. There are now 8 |
| An invite rang twice | It arrives from the inviter and in the log. Both paths now share one record |
| Redacted names reached the gateway, and also sliding sync and `/hierarchy` | `ShownEvent.body` keeps the content until its erasure. They now read `getVisibleBody` |

## A live mention behind a gap

The scan of a gap is paced during a catch-up, and a mention behind it waited. `LiveEvents` now remembers the ranges of small appends, and their highlights are scanned first. The remembered set is in memory, so a crash can repeat one.
The first version did that for every backlog of over 64 events. It then sent a gap's last mention before its first, because the last pack was small too. It now applies only in a catch-up or behind 16,384 events.

In a heal of 200,000 events over loopback, at a load average of 40 to 70, the slowest live mention took 1.13 and 0.82 s before, and 0.28, 0.25 and 0.78 s after. That heal lasts only a second.
The long wait on a slow link was not measured, because the kernel lacked the queueing discipline that I tried; `PushTest` stops the clock in a catch-up instead.

[unread-segments.md](unread-segments.md) has the later evaluation of rules on sets, and a heal with 1,000 pushers.
