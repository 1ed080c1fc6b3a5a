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

Open: a live mention in a room whose gap is still being scanned waits for that scan. The effect of pushers on the time of a heal has not been measured.
