# Unread counts that no response waits for

## Problem

Each response waited for its exact count, which was one user's scan from the last unthreaded receipt. After a heal of 200,000 mixed events, 1,000 clients waited 30 s. With a keyword each, 150 users got nothing in 150 s,
because each parsed every event again. A receipt for `main`, a redaction or a restart started the scan anew. [The earlier entry](unread-counts-and-windows.md) covers the blocks, which remain.

## What a count holds

Only the last was built.

| Option | Verdict |
|---|---|
| A number for each thread, as before | 1,000 users with 1,000 threads each hold a million entries, and a receipt in the middle still needs a scan |
| A number for each block | A user who never reads 8 million events holds 8,000 |
| A total, corrected by the difference that a change makes | Needs the block as it was before a redaction. One mistake stays for ever |
| **Segments that grow with their distance from the end** | About two for each doubling of the history. A change marks segments as stale, and costs a count of at most its distance from the end |

A segment keeps the main timeline apart from the threads, so a receipt for `main` clears whole segments without a read. It lists its 100 latest threads. The response ranks threads by their roots, so such lists add up exactly.
Counting goes backward: the newest mentions show first, and the user's later messages are known before the events that they mark as read.

A count is stored after 4,096 counted events, not at each change, which would wear the flash. It names the receipts and invalidations that it has seen, so it is valid at any age.
The token, not the server, records that a client has partial counts, so they are completed after a restart too.

The work within a request is bounded by events and not by time, so that a response does not depend on the machine's load.

## Sharing custom rules

| Option | Verdict |
|---|---|
| One count for each distinct rule set | Each keyword makes a set of its own |
| The predefined outcome, and an evaluation only where a differing rule can match | Not built. Element's "mentions and keywords" changes the rule that matches every message |
| A stored filter of each block's words | Not built. It serves only keywords, and keeps traces of erased text |
| **Parse a block once, and keep each condition's result as a set** | Chosen: `EventBatch`. Keywords use an index of character pairs, which also serves wildcards and scripts without spaces |

That works only while users count the same block, so the job takes all who wait for a block in one turn. Always taking the latest block merges the groups, but a user who changes rules in a loop would starve the rest. So every other turn rotates.

## What each change gained

One server on one core of a shared virtual machine, 1,000 clients, half of them with sliding sync, and a gap of 200,000 events with threads, edits, reactions and redactions. These are single runs on real processes, in seconds from the heal.

| Build | Users with a keyword; a pusher | Last client has the newest message | Counts exact | Another room's worst delivery |
|---|---|---|---|---|
| 0.5.0 | 0; 0 | 32.9 | 32.9 | 12.4 |
| Segments and batches, profiled | 1,000; 0 | 8.1 | 17.3 | 1.6 |
| Windows build no blocks, and the push scan uses batches; profiled, beside other tests | 1,000; 1,000 | 16.8 | 25.9 | 15.5 |
| Polls move to the bulk queue, and rules skip by their first condition; profiled | 1,000; 1,000 | 10.5 | 18.9 | 0.6 |

The last change wakes no poll for a room that its bulk task will read. It was not timed alone. With it, the builds ran in turn, three times each, with new random gaps:

| Build | Users with a keyword | Servers converged | Last client has the newest message | Counts exact | Another room's worst delivery |
|---|---|---|---|---|---|
| 0.5.0 | 0 | 2.8; 3.3; 3.0 | 26.8; 30.9; 32.7 | The same | 0.6; 1.7; 1.9 |
| 0.6.0 | 0 | 1.6; 2.2; 2.5 | 3.3; 5.0; 5.6 | Not measured | 0.4; 0.9; 0.8 |
| 0.6.0 | 1,000 | 1.8; 2.1; 2.0 | 4.4; 5.4; 6.6 | 10.5; 18.8; 20.0 | 0.2; 0.4; 0.4 |

The new server peaked at about 247 MiB. Another room's slowest confirmation took 0.2 to 0.9 s, and 0.4 to 0.9 s before; its client shared a Python process with the 1,000.
A receipt for `main` and its sync took 6 ms at 400,000 events, and 11 ms at 10,000, in one run.

**The stall of other rooms was not the count's fault**, as I had assumed. A gap starts with a pack of 256 events, so all polls were queued as live. By their turn the rest had arrived, and each indexed a slice of it ahead of the other room.

The push scan evaluated every event for every user within slices of 3 ms, and wrote a row for each user after each slice. It now looks at the gap's last 32 events first. A user whom those notify eight times needs only the highlights of the rest.

`UnreadCountPropertyTest` compares the counts with a scan of the whole log. Of three planted faults it missed one, a receipt for a thread beyond a segment's list, which now has a test of its own.

## What remains

- The push scan runs ahead of responses, and delays them by about 4 s if all 1,000 users have a pusher and a keyword.
- In a room whose history only joined users see, the exact counts took 21 s, because each user's access is computed for each state in the gap.
- The index of relations, the counts and the push scan each parse the gap's nested contents.
