# Where server logs go, and when

[The reference](../docs/reference/server-log.md#replicas) has the rules.

## Chunks during a heal

**Problem.** In a split, a room's tail enters the server log. At the heal it went to the replica at the other site, over the link that the same events were crossing as a gap.
On real servers that took 7% of a 512 kbit/s downlink over a whole heal, and 38% of its first 34 s. The log yielded only to grants of its own server, and a hub's grants are issued by the camp.
Uploads had the opposite fault: nothing entered the log during any gap, so a disk that died in a heal lost them (DATA-60).

| Option | Decision |
|---|---|
| Hold all chunks until the gaps end | The prototype. A peer that never grants would stop the copies for good, and a lone server's uploads would have none |
| Hold the chunks that another replica has confirmed | Exact, but a look-up for each of up to 8,192 waiting chunks before each write |
| **Pace each replica, and more strictly if a replica at the own site takes the chunks** | Chosen. One class, `ChunkPacer`, and no wire change |
| Admit uploads at the pace of the slowest replica | Removed. After a heal, the far replica's backlog would again keep new files from the near one |

Each replica already had its own set of unsent records, so no new cursor was needed.
With the fastest replica setting the window, two far replicas kept a link of 256 kbit/s full, and a message waited over 2.5 s. The common window had left pauses by accident. Chunks now leave a far link idle for half of the time.

This change alone, on nine real servers with the six-hour backlog of `long-outage` (a floor of 281 s). Old and new ran at the same time on four shared cores:

| Seed | Heal before, s | After |
|---|---|---|
| 21 | 447 | 389 |
| 22 | 412 | 385 |

## Logs on the seeds

**Problem.** 1,000 real servers logged 715 times that a replica had no space. The guess was their shared disk. The cause was the limit of 32 owners.
A server writes its first row at its first start, and chose its replicas as soon as one peer had answered. Its directory then held the same few servers as everyone's, and replicas that work are kept.

500 simulated servers in five sites, started 10 ms apart, one run each, after 60 s:

| | Refusals | Most logs on a server | Median |
|---|---|---|---|
| Before | 381 | 32, on 16 servers | 1 |
| Choose once the directory has arrived | 0 | 9 | 3 |

Moving logs whenever the directory grows was not built: each move costs a whole copy, and servers that join one by one leave the first of 1,000 with only about 3 ln 1,000 = 21 logs.
The limit is now 1,024 owners, because 16 hub servers may hold the logs of 1,000 camps. Bytes have their own limits.

## The loss of a whole site

**Problem.** After 32 real servers of one site were wiped at once, a login still got 503 a minute later. A simulation of 200 servers, of which a site of 40 was wiped behind links of 1 Mbit/s, showed four causes. The first was worse than the report.

| Cause | Change |
|---|---|
| The search ended when every *known* server had answered, 1.5 s after the last first answer. The directory took 25 s, so 32 of 40 servers declared their log complete without any row, and never asked their replica | The search lasts while the directory is arriving |
| A wiped server does not know its replica, and 40 servers dial 160 others each | The two likeliest replicas, by the ranking that chose them, are dialed outside the site's budget |
| The wiped replicas of the own site had no copy, which counted as a sign that the returned list of replicas was outdated. So one absent camp blocked all passwords for 7 days | A replica says whether it has lost its own disk. This was withdrawn, see below |
| Passwords waited for the rooms' chunks | They wait for the rows |

Servers with their rows and with working passwords, one run each:

| After | 35 s | 45 s | 70 s |
|---|---|---|---|
| Before | 8; 32 others wrongly refuse them | The same | The same |
| All changes but the early dials | 3 | 25 | 33 |
| All changes | 27 | 39 | 40 |

On ten real servers on loopback, a site of four was wiped while one unrelated server was down. With 0.5.0, all four still answered a login with 503 after 60 s. With the third change, each accepted it 0.7 s after the start (one run each).

**The third change was withdrawn.** The figures above include it. A replica at another site may have been replaced while it was unreachable, and not have been contacted since. If the whole site is then lost, nothing that returns names its substitute.
On five real servers with the substitute down, the replaced password and a deactivated account logged in, the new password got 403, a newer alias and profile got 404, and `/joined_rooms` was empty. With 0.5.0, all of these got 503.
So a named replica without a copy again makes these requests wait for every server, and the flag is gone. In a federation with camps, that wait lasts until the operator ends it (LOSS-36).

**Metered sites** kept all their replicas at home, so a fire lost every account. They now send rows to one other site, at most once a minute. Rooms and uploads stay within the site, because they are most of the bytes.
At first a dead replica of the own site counted as their copy for 10 minutes, so a dead disk in that time lost messages that 0.5.0 had copied after 20 s. That timeout applies again.

## A peer's log on a small disk

A replica granted 256 MiB whatever its free space. One with 218 MiB free took 135 MiB, which its mirror doubled, and then refused its own users.
A limit relative to the space that stays free needs no reservation, and follows other users of the disk. A refusal of chunks used to stop the rows too, so rows get twice the limit and their own writes.
A replica deletes no log to make space: it cannot know whether that is the last copy. An owner whose write is refused finds a substitute, and then drops the log.
