# Erasure after a quarantine

## Problem

A reversible redaction caused an irreversible signature after 2 s. About 1,000 lines of evidence rules tried to show that no concurrent demotion was on its way, which no server
in a split can show. Each fix left a rarer case: six tests were expected to fail, for a wrong erasure or for a wait without an end. In 300 simulated splits with a concurrent demotion, the rules erased wrongly in 51.

## Options

| Option | Result |
|---|---|
| Wait for every top-level server | One dead server keeps every text. Eight tests failed ([unavoidable-limits.md](unavoidable-limits.md)) |
| A quarantine on the origin, whether or not it has left | 9 of 120 schedules failed in the prototype: a departed origin never receives the demotion |
| A departed origin signs for a top-level server's request, repeated after its own quarantine (the prototype) | No wrong erasure in 300, but it takes two quarantines. By reading, only 32 requests are open on a link, so 1,000 redactions after a ban would take 33 |
| The request states how long the redaction has been effective (chosen) | One quarantine, and the origin still applies its own setting. It stores a timer only for a requester of an earlier release, which keeps the limit of 32 |

`QuarantinePropertyTest` with `-Dweft.erasure.seeds=600`, with leaves, bans, restarts, truncated bundles and restores: none of 300 erased despite a demotion, and the other 300 erased everywhere.
On two real servers with a quarantine of 18 s, 5,000 redactions after a ban were erased on both 20 s after the last one (one run).

With a server of 1b6777a5 and that quarantine, both had erased after:

| Moderator's server | Origin | Joined origin | Departed origin |
|---|---|---|---|
| New | Old | 3 s: no quarantine | 21 s |
| Old | New | 19 s | 65 s: the old requester's backoff |

## The timer

- The wall clock would end every quarantine when a server without a clock battery first gets the time. Downtime must not count either, because no demotion arrives in it.
- A countdown in each row would rewrite every row periodically. So one row holds the running time, and each redaction its start.
- A fixed interval of 10 minutes between saves would never advance on a server that loses power more often. The interval doubles from 1 s after each start.
- A backup from the sixth day can lack a demotion from the seventh. So a suspected data loss restarts all timers.

Seven days also make it likely that everybody leaves a room before the end. A departed server therefore still judges a redaction if no member of its last state outranks the sender.

## What it costs

- The text replicates during the quarantine, also to new members' servers, because a pack needs the content or a proof. The author, or the operator of the author's server, ends that at once.
- Servers that had left before the redaction show the text to their former members until the erasure.
- A split that outlasts the quarantine still erases wrongly. Any bounded wait has that case.

## A departed origin without a top-level server

The first design signed only for a top-level server. Its argument: silent top-level servers may be dead, or may have demoted a moderator whose hostile server asks, and the origin receives the same bytes in both runs.
That was wrong in one point. The origin can ask, and a running top-level server answers its pulls. The runs are equal only while that server is unreachable, which is the split that the quarantine already bounds for a joined origin.

| Option | Result |
|---|---|
| Only top-level servers | One dead creator's server keeps the text for ever. 1b6777a5 erased it |
| Any member after the quarantine | By reading, a demoted moderator's hostile server erases although the creator's server is reachable, as at 1b6777a5 |
| The origin alone after a timeout | By reading, it erases although a reachable honest member holds the demotion |
| **A member's request, after a quarantine of unanswered pulls** | Chosen. The origin must hold the redaction. `ErasureEvidenceTest.bannedOrigin…` has the cases |

At first every answer counted, so a top-level server that had left kept the text for ever. An answer now says whether its source still judges redactions.
"Is joined" alone would erase although a reachable server holds the moderator's demotion, so a departed source also says yes if it holds a revocation that the origin may lack.
It may not hold the redaction, so another moderator's demotion counts too. That errs toward keeping the text.

Members without a moderator ask after two quarantines and judge only then, so that a large room sends few requests.

An origin that left before the redaction still needs a top-level server, as at 1b6777a5. It knows no later state, so a moderator of its last state may have been demoted years ago, in full view of every member.
That moderator's hostile server could then erase all of the origin's texts once the top-level servers are gone, with the same bytes that an honest one sends. No split is involved, so no quarantine bounds it.
