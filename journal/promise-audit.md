# The audit of the promises

**Problem.** The tests were written with the code. The audit, by someone who wrote neither, listed the promises
([docs/reference/promises.md](../docs/reference/promises.md)), looked for those without a test, and ran new fault combinations. All figures are single
runs on a shared 32-core machine at a load average of 20 to 70.

## What found nothing

| Method | Result |
|---|---|
| Seven scenarios in `scenarios/audit/`, at 3601d9e | No violation; slowest awaits 3.9 to 15.1 s |
| 20 generated scenarios of 16 random faults, 3 to 10 servers, at 520d3f1 | 19 without a violation. One was invalid: it filled a room from a server that was wiped while cut off. Two with hostile servers on a 1 Mbit/s link took 32 and 45 s |
| Four audit scenarios with a temporary runner patch that adds redactions and seals, and awaits equal digests only | The patch also redacted events that the server did not hold, and the checker reported those 404 responses as `send_failed`. No other check failed (548 redacted and 2,373 void events) |
| `interop/test_promises.py`: visibility, invites, state sections, redactions and seals across cuts and kills; four seeds | No violation |

## A long transfer collapsed

P4's bound for slow links had no test in which one copy takes over 60 s and each side has several servers. A new one, with 6 + 6
simulated servers, 600 ms and a gap of 100 s each way, took 1,059 s at 64 kbit/s and 1,474 s at 256 kbit/s. The bound is 160 s.

A frame trace showed two causes. Packs were sized in events, so with large messages a relay's neighbors saw no progress for many
seconds and grafted across the link. And 50 s after the lazy links opened, all of them started a trial at once. Either way each stream
slowed, which looked like a stall to the remaining servers, which grafted too.

That first test sent each gap as one burst, which a relay cannot divide. The table uses batches of 25, and gives seconds and copies over
the link at seed 1. Steps are cumulative; a dash is no convergence in 300 s.

| Step | 256 kbit/s, 100-byte bodies | 256 kbit/s, 1,000 | 64 kbit/s, 1,000 | 2 Mbit/s, 1,000 |
|---|---|---|---|---|
| Before | 181, 1.39 | – | – | – |
| Packs end at a weight of 320 an event (wrong: an ordinary event weighs more), after a pull | – | – | – | 173, 1.10 |
| Weight 512; a trial ends unless the rate rises by half; a long transfer may pause for 15 s | 183, 1.38 | – | – | 202, 1.41 |
| Trials of lazy links spread over 100 s | 159, 1.08 | 227, 1.75 | – | 181, 1.16 |
| Packs end at 192 bytes of content an event; the spread applies only after 256 KiB | 159, 1.08 | 206, 1.53 | 202, 1.51 | 167, 1.05 |
| A useless trial defers the server's other trials | 159, 1.08 | 185, 1.28 | 202, 1.51 | 167, 1.05 |

A single burst of 100-byte bodies at 256 kbit/s still did not converge in 300 s: each pack of 4,096 took 12 s, and a pause of 6.6 s
counted as a stall. A gap that arrived in an earlier heal has such packs too. A server now expects the next pack no sooner than twice the
time that the last one took, and three seeds converge in 175, 218 and 184 s.

One simulated stream used only 60% of the link, so `ContactTest` bounds bytes and the time was checked on real servers:
`scenarios/audit/long-transfer.json` timed out at 240 s with 15.0 MB over the link at 520d3f1, and took 99.5 s with 5.7 MB afterwards.

The cost: a trickler over a long round trip holds off lazy links for up to 150 s instead of 50, if it delivers over 256 KiB of real
events. Honest slow links are the common case, and before this they did not heal at all.

## Left open

- A pair at 16 kbit/s and 2 + 2 servers at 32 kbit/s do not converge in 300 s for a 100 s copy. I did not trace them. By arithmetic a
  16,000-byte chunk outlasts the response timeout, which only whole frames reset. Next idea: let any received byte reset it.
- One burst of 1,000-byte messages at 256 kbit/s, which makes undividable packs of megabytes, did not converge in 300 s before the last
  change, and was not run after it. Next idea: a relay reports a transfer in progress to its children.
- Sides that touch through one pair converged in 4 to 6 s with 16 servers, 5 to 11 s with 80 and 24 to 35 s with 150, at 2 probes a
  second. The rate is now 1.5, so from about 90 absent members a round of probes exceeds 60 s. A rate that grows with the room would
  fix that, but probes have filled a slow link before.
- With two hostile servers of ten on a 1 Mbit/s, 300 ms link, a 2.9 s simulated heal took 7 to 33 s under `withhold` and 8 to 41 s under
  `false_summary` (11 seeds each). `request_flood` took up to 54 s. That keeps P4, and misses the target of twice the honest time + 5 s.
- `long-transfer` took 130.5 s in the last run. One side's gap is 77 s of the link, which gives a bound of 126 s; the runner
  reported no violation, so its limit is more lenient than that.

## The last run

At 9991982, once each, with no violation. Seconds of the slowest await: `faults` 16.6, `hostile` 5.8, `crash-in-heal` 5.6,
`asymmetric-cuts` 6.2, `disks-under-load` 3.4, `slow-link` 7.6, `hostile-crashes` 13.6, `hostile-slow-link` 13.6, `metered-camps` 10.8
and `long-transfer` 130.5. The highest resident memory was 236 MiB.

# The second audit

The auditor again wrote none of the server, and read its code only to locate a fault after a run had shown it. The machine was the same,
at a load average of 20 to 100, so times are single runs and rough.

## Method

The first audit's scenarios all had a few rooms, short faults, and an observer on every server. The new ones aim at the documented limits
and at what the runner cannot do: 16 scenario files, `interop/generate_scenario.py` for random faults, and client tests in which servers enter
and leave rooms. The runner's slow-link bound is now for each direction.

## Findings in the product

| | Promise | Found by | Fault | State |
|---|---|---|---|---|
| 1 | P4 | `many-rooms` | A wiped server got 1,017 of 1,153 rooms back. Proofs beyond a limit of 1,024 were not repeated | Fixed: 20 to 37 s |
| 2 | P3 | 1,100 invites from one server | Accepted invites stayed in the inbox, so after 1 MiB none arrived again: 280 of 1,100 | Fixed: all in 17 s |
| 3 | Invites | Withdrawal by a third server | The invitee kept a withdrawn invite | Fixed after a second invite; stands if the inviting server has left |
| 4 | P1 | One flipped bit in `MANIFEST` | The server started without its accounts, and without a warning | Fixed: it refuses to start |
| 5 | P4 | Random seed 9021 (49 s with 4 servers), then `pause-then-relay` | A pause was taken for congestion, which cost about 25 s a hop: 49.6, 49.7, 71.9 and 60.1 s | Fixed: 3.9 to 4.5 s |
| 6 | P4, margin | `hostile-slow-link` | 11.5 to 51.9 s over four seeds, against 13.6 s in the first audit | Reduced: 2.9 to 41.6 s over three |
| 7 | Memory | `many-rooms` | 268 and 274 MiB with 65,000 events | Fixed: 239 to 251 MiB |

Findings 1, 2 and 7 came from going just past a limit in `docs/reference/limits.md`. Finding 5 came from reading the times of runs that passed. My first
scenario for it paused only the peers of a restarted server, and converged in 2.2 s: the fault needs connections that survive the pause.

Nothing was found by: shared `/sync` chunks read by four users with different rights, filters and codings, before and after redactions and a
lifted seal; a seal that voids 9,000 messages; 4 MB of state across a restart; a relay with a full disk; unusual contents in packs; 12 seeds
of servers that enter and leave.

## Faults of the audit's own tools

| False alarm | Cause | Change |
|---|---|---|
| `send_refused`, `sync_gap`, `redaction` | A kick, a seal or a redaction had acted, and was then lost with every disk that held it | Excused only if the cause is in no export |
| `unknown_event` | Only a wiped server had received a hostile server's event | Excused, and now only before the disk loss |
| Timeout of an await | The runner waited for `/sync` to deliver an event of set-up | It does not wait for such state events |
| `unsent_event` (seed 30002) | A join of set-up used up the unconfirmed send of an equal, later join | Set-up is skipped first |
| The run ended | The runner recreated an account that a restore had brought back; the lab did not sync a restored disk | Both fixed |

The simulator's owner reviewed the first three changes. The fourth has a test that it still reports a second join, but no review.

## The last runs

Each pass used seeds that no earlier run had. `interop/` passed at both commits, with the seeds 5001 and 7001.

| Commit | Runs | Confirmed sends | Deliveries | Highest memory | Violations |
|---|---|---|---|---|---|
| 84a018f | All 24 audit scenarios, `hostile`, `faults`, 12 random | 483,476 | 8,074,701 | 239 MiB | None |
| 9409d11 | The same, with 10 random | 488,735 | 8,262,486 | 241 MiB | The false alarm of seed 30002. Its record passes the corrected checker |

| Slowest await, s | 84a018f | 9409d11 | Bound |
|---|---|---|---|
| `hostile` | 5.3 | 13.5 | 60 |
| `faults` | 16.7 | 16.8 | 60 |
| `hostile-slow-link` | 41.6 | 13.6 | 60 |
| `long-transfer` | 98.6 | 94.8 | About 126 |
| `radio-24k` | 86.8 | 80.2 | About 102 |

At ee75973, after a refactoring of `RoomLink`, ten of the audit scenarios and two random ones ran once more with new seeds, without a violation.

On five separate machines at 84a018f, `interop/durability.py` saw 18 power losses, five of them at once in a partition. Of 136,692 messages
none was missing or repeated, in `/messages` or `/sync`.

## Not shown by this audit

- P3's "normal speed" and P7 are measured, not judged. In `hostile` at 84a018f, delivery p99 was 2.5 s before the split and 1.6 s in it,
  on a busy machine. In `faults` it was 179 and 36 ms.
- No run had more than 40 servers. At 1,000, `headroom` did not heal (journal/scale.md).
- No real server was behind NAT. Of the simulator's seeds 1 to 100,000 at e86720f, three failed: 3540 (an event sent to a server that may
  not read it), 92832 (P4) and 99948 (a join without an answer).

# The third audit

It followed a day of speed work: text blocks, stream credit, paced polls and standby parents. The auditor wrote none of that code, read its
changes, and fixed the faults below. The machine was shared, so times are single runs and rough.

## Method

Nine new scenarios aim at those changes. `interrupted-imports`, `saturated-power-losses`, `hostile-imports` and `large-room` cut the power during imports
and at 2,500 sends a second. `copy-generations` passes one history through wiped servers until no origin has its own copy. `credit-stalls`,
`standby-parents` and `long-round-trip` disturb long links, and `many-parents` splits 36 servers 36 ways. `interop/test_storage.py` adds what the runner
cannot do: backup, restore, `verify`, late joiners, and a ban in the middle of a gap.

## Findings

| | Promise | Found by | Fault | State |
|---|---|---|---|---|
| 1 | P3 | The training run of `./weft build` | A user's first long poll was never answered: a difference from `Long.MIN_VALUE` overflowed | Fixed in 36c4607, within ten minutes of its commit |
| 2 | P4 | Reading `Dialer`, then a test | Without TCP timestamps a repeated SYN leaves no round-trip sample. Beyond 1.5 s, long dials were dropped for their window and short ones timed out. A simulated pair did not heal in 60 s | Fixed in 9487532 |
| 3 | Versions | Reading | `Subscribe` gained a field, and the ALPN name stayed `weft/1` | It is `weft/2`. No mixed pair was run |
| 4 | Docs | Reading | The operations page promised a conversion of old data directories, which are refused | Corrected |

With `net.ipv4.tcp_timestamps=0`, `long-round-trip` took 40.7 and 15.6 s before the second fix and 29.8 and 12.1 s after it; with timestamps, 12.1 and 10.4 s.
I did not trace the rest of that difference. Seed dials still record a missing sample as 0.

The new scenarios found nothing. Two guesses were wrong: a legacy zstd frame does not evade the limit on blocks, because the library refuses it,
and state changes at the source do not starve a join (1.6 and 2.1 s for 9,600 events).

## The last runs

Each pass ran the 33 audit scenarios, `hostile`, `faults` and 8 random ones, six at a time. `interop/` passed at d1e4872 with the seed 9601.

| Commit | Added to each seed | Random seeds | Confirmed sends | Deliveries | Highest memory | Result |
|---|---|---|---|---|---|---|
| d1e4872 | 23,000 | 9501 to 9508 | 1,062,460 | 11,779,802 | 247 MiB | No violation |
| 5deeee2 | 37,000 | 9701 to 9708 | 1,156,633 | 12,534,949 | 252 MiB | The last two rows of the next table |

Three runs missed a bound on an overloaded machine. In each, most of the time went into a `start` step after a wipe, in which the runner recreates
accounts one by one. No check but those named failed.

| Run | Load average | Miss | Repeated with less load |
|---|---|---|---|
| `many-rooms` + 11,000, at 298ffcc | 105 to 150, with four scenarios on six cores | P4: 154.6 s, of which that step took 140 | 20.0 s, with the same seed and commit |
| Random 9708 + 37,000 | 220 to 350 | P3: 4,376 `send_failed`; the ten listed had no response in 60 s. A server had a tenth of a core | No |
| `single-bridge` + 37,000 | The same | 97.5 s, of which that step took 96. The runner does not judge an await that ends at its first poll | No |

The two misses that had not been repeated were then run at 5deeee2 with the same seeds, at a load of about 25. Neither had a violation, and the longest await of `single-bridge` took 30.4 s.

At d6c2fd8, `interop/durability.py` ran on five separate machines of one core. It saw 18 power losses under load: three in a heal, and twice all five
at once, after which the servers were cut off from each other and each had to hold what it had confirmed or shown. One more followed in the last heal.
Of over 245,000 messages none was missing or repeated, all histories were equal, and `weft verify` passed on every disk.

## Not shown by this audit

- The power losses on separate machines ran only at d6c2fd8. That commit was reverted, so the product code is that of 5deeee2, which differs in resuming the offers of a join.
- P3's "normal speed" and P7 are still measured and not judged. No run had more than 40 servers, and no scenario has a server behind NAT.
- By arithmetic, a reader who alternates among more than about 40 text blocks exceeds the page cache, and decompresses a block for each event. That was not measured.

# The fourth audit

It checked causal resolution, recovery, erasure, the client API and the fair shares of clients. The auditor wrote none of them. All runs are single,
on a shared 32-core machine at a load average of 10 to 65.

## What held on real servers

| Kind | Input that no test had | Result |
|---|---|---|
| Merges | A three-way cut with an unban, a kick, invites and a hand-over of power, under clocks wrong by +63, −29 and −54 years | Every change stayed |
| Wipe | 2,200 rooms, with 20 bans during the outage | The first `/joined_rooms`, after 3.3 s, had all 2,180 |
| Restore | Retries of 300 equal messages, a redaction, a custom type and a redacted message | All returned their first ID |
| Log damage | Four truncations and two zeroed ranges | `weft verify` failed each time, and changed no file |
| Client API | 12 invalid filters, 37 other requests, 5,001 unread messages, four backups beside a purge | Finding 7, and the gaps under "Left open" |
| Overload | Nine new loads, such as `/relations` of 12,000 children, 500 logins and 2,000 remote profile queries | No request of the other user failed |

## Findings

| | Fault | Fix |
|---|---|---|
| 1 | A ban usually precedes the redactions of its target's messages. The origin never saw those, so the text stayed everywhere | A top-level server asks the origin for proofs. Six events left its export in 6.0 s |
| 2 | A wiped server answered before a far seed had. At a round trip of 1.4 s the sweep also dropped a peer whose first dial had timed out | Room lists wait for the seeds' dials, and for 3 of the longest known round trips. Simulated from 600 to 2,500 ms |
| 3 | By reading: after a plain restart, a peer that withheld its list delayed sends for 10 s in rooms of which it was no member | A held room waits only for its members |
| 4 | `repeated-restore` and `restore-all` had 6 and 4 `send_failed` at seed 51207. A user who was not joined got 503 at once, and 403 on a retry | The request waits up to 10 s for the comparison. Both pass at that seed |
| 5 | Registration after a known loss got 503 at once | It waits too |
| 6 | `/members` ignored `at`; nested threads and repeated reactions were accepted | As specified. `at` undoes only changes that the user may read |
| 7 | An edit counted as unread | It does not |
| 8 | By reading: a relation between `body` and `msgtype` passed for a plain message, so `/event` could omit its aggregation | Content with a nested object is stored verbatim |
| 9 | Two fixes had no test: a non-member's `Backlog`, and the idle cost of invites | `ReadRightsTest`, `InviteTest` |

For finding 1, an origin that has left cannot learn of demotions. If it signed for any moderator that it remembers, a demoted one could destroy all that it wrote, and requiring a
second server fails against two that collude. No member can demote the joined users with the highest level, so only their servers may ask. These options were compared on paper.
My first version left the origin's own copy in place, which only the real run showed.

For finding 2, waiting for the seed was not enough: the directory arrives a round trip after the seed's list, and the first dial of each peer ends after 950 ms.

## Changes to existing tests

| Change | Judgement |
|---|---|
| `RandomWorkload`: 12 s instead of 2 s after a start, once any peer was reached | Looser than needed. It is now 2 s plus 5 round trips to a member; 12 s remain only after a disk loss, where the design requires the wait. No P3 failure in 2,100 seeds |
| `test_storage.py`: redacted content must be absent from exports | Right, but it also gave all other content 60 s. That is checked at once again |
| `MessageCodecTest`: the encoding is a prefix of the frame | Needed, since unknown fields are skipped. Every byte that is read must still be canonical |
| `provokeSubscription` | Stricter: it makes the victim read the attacker's packs, and no assertion changed |
| `RemovalTest`: a dropped join in place of a kick | Needed, since every member can now prove a kick. A new test covers the kick |
| Deleted tests of 1,100 rooms, a damaged log record, unread counts and the slow-link bound | Replaced in `RecoveryTest`, `LogDamageTest`, `UnreadCountTest` and `HealReportTest` |
| `PeerChecker`, `ConvergenceRule`, `RandomRun`, the checker, `HttpServerTest` | Stricter, or following a decided change of behavior |
| `CapabilityTest` failed, because its paths lacked the web client's version | Corrected, with a second traversal path |

## Left open

- **Self-demotion on a hostile server cannot bind.** "Promote A and step down" and a concurrent "promote B and step down" have the same authority, and the server chooses every tie-breaker.
- **Hostile peers can delay room lists** by 10 to 60 s after a start. They look like a slow link, and an earlier answer could be short.
- **Connection bursts.** Three of the nine loads had a slowest send of 251, 262 and 272 ms, at a load average of 50 and on a server that had just started. They were not repeated on a quiet machine.
- **Resolution's speed** with many state changes was not worked on ([causal-resolution.md](causal-resolution.md#cost)).
- A server that left before a redaction keeps other origins' text, because it may read nothing later.
- Unread counts include `m.notice`, and have no `highlight_count`. `/sync` accepts any value of `full_state`.
- A truncated log passes `weft verify` if `CONFIRMED` is missing too.

A hostile scenario with skewed clocks had left 52 sends unconfirmed. In a repetition there were 54, all at the two hostile servers; the errors that I read were refused connections.
At seed 61903, `many-rooms`, `restore-all`, `rolling-wipe`, `copy-generations`, `long-round-trip` and `power-losses` had no violation.

# The fifth audit

It checked bundles, attachments, search, deactivation, the web client and the status page, and then recovery beside relays and unequal links. The auditor wrote none of
them. All runs are single, on a shared 32-core machine at a load average of 35 to 60.

## What held on real servers

| Promise | Input that no test had | Result |
|---|---|---|
| A bundle holds only what its recipient may read | A foreign room, a kick in the split, a withdrawn invite; imports by a third server and by the writer | Nothing leaked |
| Erased text stays erased | Four older bundles with the text, imported after its erasure on three servers | Not in exports or search; `grep` found it in no purged directory or backup |
| Only readers get a file or find a message | A stranger who cites the ID, an invitee, a late joiner under `joined`, and a banned user with `event_context` and `include_state` | Nothing leaked, but see finding 1 |
| Erasure deletes a file | A redaction after a ban; a forwarded copy; a restored backup | Gone from every disk, with one exception under "Left open" |
| Images are bounded | 400 MiB in a PNG's text chunk, 49 million 16-bit pixels, a GIF frame of 65,535 pixels a side | Answers within 0.8 s, at 145 MiB |
| Deactivation ends access | An open long poll, media, search, a later invite, reactivation | Old tokens got 401, and the invite was declined |
| The page survives an upgrade | Two messages queued by the page of 9055715; a cached page of another version | Sent once and in order; one reload, which kept the draft |
| The status is true | Peers of 9055715, a relayed pair, a restore in a split | The wire-format, relay and recovery lines and the client's banner were right |
| A catch-up is light for a phone | 60,001 events over 800 kbit/s | The total was always 60,001. The page read 107 kB and had at most 50 rows |

## Findings

| | Fault | Fix |
|---|---|---|
| 1 | An outsider who knew a file's ID took its URI as a display name. A reader's invite copied that name, which verified a citation | Only properties whose name ends in `url` cite a file |
| 2 | When a server's last user left a room or was deactivated, its unopened files got 504 or 404 from then on | The citing event's server is asked even after it has left |
| 3 | A restore gave a deactivated user's logins back | `weft restore` copies deactivations from the replaced data |
| 4 | After a restore, an open page showed a destroyed message as "Saved" | The page reloads the room when a sync repeats its full state |
| 5 | A withholding member held a restored server's sends for 10 s after the room was complete | A compared room waits only for the server's own events |
| 6 | A restored server's room without a reachable member waited for all other rooms | It does not wait for a peer whose complete list has no difference in it |
| 7 | In such a room, a user who had just left got 503 in place of 403 | A member event written since the start counts as known |

Two new scenarios, `relay-failures` and `changing-links`, found the last three. Their files did not change between runs, and no other check failed.

| `send_failed` | `relay-failures` | `changing-links` |
|---|---|---|
| At first | 38 | 9 |
| With fix 5 | 1 | 19, of which 8 were 503 at the restored server |
| With fixes 5 to 7 | 0 | 15; 0 with the corrected checker |
| The same at seed 733019 | 0 | 2; 0 with the corrected checker |
| At 2eecdbc, seed 415663 | 0 | 0 |

The four runs before 2eecdbc with all fixes had 88,895 confirmed sends, 726,280 deliveries and at most 194 MiB. The checker's fault was that a `resume` of all servers ended the outage of a killed one. That correction had an independent review.
My first two tests for finding 5 passed without the fix. In the second, the attack began a tick after the event that it should have withheld.

## Changes to the checks by others

| Change | Judgement |
|---|---|
| The simulator permits an erasure while its proof is unpublished | Accepted. It excuses a real but short difference, now listed under P6. Only `ErasureTest` checks that the queue empties |
| `ResourceChecker` subtracts bytes relayed for a hostile server | Accepted. Hostile bytes that a relay drops can excuse as many honest ones. The limit of 10% of a link does not hold beyond a relay |
| The checker permits 503 where a lost join permitted 403 | Accepted. It has no time limit |

## Left open

- If the replaced data is missing or damaged, a restore undoes later deactivations, and says so. It always undoes later password resets.
- A file that was uploaded before a backup, and sent and erased after it, returns for up to seven days. Only its uploader can read it.
- A server that has left a room refuses its files to servers that joined later.
- Bundles carry no requests for erasure proofs, so a banned origin's text stays until a link returns. `weft erase` lists it.
- Search does not equate `ß` and `ss`.
- The restored servers of `relay-failures` still held sends for up to about 10 s, which is the runner's retry limit. Other seeds can report `send_failed`.
- The first heals of the two scenarios took 5.5 to 24.3 s, against targets of 11 to 14 s and a bound of 60 s.
- The timings of bundles, search and attachments, and the promises of `slow-links.md`, were not checked again.

# The record check

A black-box script outside this repository, `record_check.py`, records every client request and response on six to eight real servers during random cuts, kills, pauses, restores and wipes.
It judges them by a model that it computes from the exported graph, and then plants 15 faults in the record to test itself. It was written for d310361.
An *anchor* is a user who is never moderated. `--save` keeps the record; a run does not repeat exactly, so a finding without it cannot be examined.

## Adaptations

| Subject | Rule now |
|---|---|
| Quarantine | `--quarantine-seconds 9`, the default, restarts all servers with `federation.erasure_quarantine_hours = 0.0025`, and waits 13 s after the last convergence. `C43_not_erased` then applies as before, except to a redaction that the graph shows as [contested](../docs/spec/erasure.md#contested-redactions). With 0 the setting is unchanged: an author's own redaction must be erased, and any other erasure is `C43_erased_in_quarantine` |
| Power levels | The record keeps the edited user and level, and `/event` of the result. `B1_content_differs` unless the stored delta has no entry but that one, has the request's marker, and is served with that level |
| Wipes | Every 401 is `R2_replicated_login_lost`. A write is *replicated* if no fault was active within 4 s of it. A rollback no longer excuses the loss of such an event (`B1_confirmed_event_lost`) or account data (`R2_replicated_account_data_lost`). One more room has its only anchor on a server that is rolled back |
| Damage | The server is killed. One or two files that have a `mirror/NAME.copy` get an inverted bit, 8 KiB of zeros or a truncation at a random offset, or are deleted. `damage_one` spares the copy, and is judged as a kill. `damage_both` treats the copy alike, and is judged as a restore. Each is twice in the list of faults |
| Downloads | The last 60 uploads, not 25. `K26_wrong_download` is split into `K26_wrong_bytes`, `K26_redacted_file_served` and `K26_erased_file_served_to_uploader`. An uploader's download of a redacted file that is not erased is a note |
| Server notices | Rooms of `@Weft:SERVER` get no traffic, and are removed from the record |
| Declines | Of the erasure events whose `decline` names one invite, that with the least ID is shown, and takes the invite's place in the state |
| Unread counts | Both bounds also count invites of the user |
| Synthetic power levels | They set the client's state. Other synthetic state events still remove their key |
| Gap fills | `K21_gap_fill_incomplete_after_rollback` omits events of an earlier gap that the client never filled: those below the log bound in that window's `prev_batch`, unless a rollback lies between |
| Stack traces | That of `StorageException: cannot read` is a note on a server with `damage_both` |
| Pages before a departure | `K15_page_skips_event` follows [the range of pages](../docs/spec/history.md#sync). It omits an event that precedes a removal of the user in the log and not in the graph, unless it lies between the user's latest join and the first event that may have ended it |

## Findings

Seed 9101 found `K15_page_skips_event` three times, with 1 to 1,049 events. A user left and rejoined in a split while the other side banned or kicked them. The removal replaced the earlier join,
and `ReadAccess` took that as the latest. So a lagging client got its own later messages without their ancestors. The rejoin now has a range too (`ConcurrentRejoinTest`).

The last six adaptations each followed a finding that the saved record explained. So seed 9205 first had 493 `K21` findings, all inside an unfilled gap.

| Commit | Seed | Options | Requests | Faults | Restores | Wipes | Damage to one copy, to both | Violations |
|---|---|---|---|---|---|---|---|---|
| 9ebebdff | 9201 | `--seconds 110` | 32,876 | 16 | 2 | 3 | 2, 2 | 0 |
| 9ebebdff | 9203 | `--seconds 110 --servers 6 --quarantine-seconds 0 --guest-rooms 2` | 24,479 | 18 | 2 | 3 | 2, 2 | 0 |
| 9ebebdff | 9205 | `--seconds 110 --topology` | 37,884 | 15 | 3 | 1 | 2, 2 | 0 |
| 9ebebdff | 9207 | `--seconds 110 --bulks 2 --churn 2` | 48,125 | 13 | 1 | 2 | 2, 2 | 0 |
| b86b0102 | 9209 | `--servers 6` | 30,030 | 12 | 1 | 1 | 1, 1 | 0 |
| b86b0102 | 9211 | `--servers 6 --quarantine-seconds 0` | 29,331 | 12 | 1 | 2 | 1, 2 | 0 |
| b86b0102 | 9213 | `--servers 6` | 31,172 | 11 | 1 | 2 | 0, 2 | 0 |

The script does not cover sliding sync, encryption, push, eviction or retention.

## A late heal beside request floods

Two of 82 completed fault scenarios on six real servers missed P4's bound, both with this one. The sites a (0-1), b (2) and c (3) have 50 Mbit/s among them, and links of 0.6, 0.3 and 0.6 Mbit/s to the metered site d (4-5).
Servers 1 and 5 run `request_flood`. In the split, d writes 40,000 events to three rooms, and the restored server 0 writes 6,000. Five seconds into the heal the link of b rises to 5 Mbit/s, and 10 s later that of c falls to 30 kbit/s.

| Servers | Heals |
|---|---|
| With ranges | 125, 25 and 45 s. In the first, the link of c carried 708 kB from d, against 143 kB in the second |
| Before ranges (dd36d336) | 25 s, and then 85 s for server 3 in the final await |
| With ranges, without the floods or without the fall | 25 s each |

The cause is not established. A stream seems to stay on the collapsed link, and `RoomFetcher.isLinkUnused` adds no link to a metered peer. Three runs that forced the gap onto that link without floods took 26 to 34 s.

# The second record check

The script now also starts hostile servers and servers of 1b6777a5, upgrades a whole federation under faults, replaces a lost key with the recovery key, and lets two servers evict.
Its author wrote none of the product's code that it checks. All runs are single, on six to eight real servers and a shared 32-core machine at a load average of 30 to 160, which left time for only 4 to 17 faults a run.

## New rules

A run plants up to 33 more faults in its record, one for each new kind of finding, and fails if one is not found.

| Subject | Rules |
|---|---|
| Hostile servers | No accepted message of an honest user that the user did not send; no altered or rejected event in a response; no effect of a hostile user's redaction of others; no honest server throttled. Floods of valid events end at the last heal, and other attacks after it |
| Processes | No server exits by itself, and `weft key recover` succeeds |
| Sliding sync | The rules of `/sync` for events, redactions, state, unread counts and account data. A new connection may repeat events |
| To-device messages | Once and in order; repeated only after a rollback; lost only with the origin's unreplicated writes |
| One-time keys | Each was uploaded, and is issued once, with the exception of LIMIT-18. A device with a fallback key always yields a key. All servers end with its device keys |
| Receipts | In a room with one writer: never beyond what was read, never backward without a rollback, private ones never shared, and the last one everywhere |
| Push | Every mention reaches a gateway that fails a fifth of its requests, and is repeated only around a fault of its server |
| Room upgrades | For each of the three versions, all members end in one new room with the topic, the levels and a concurrent ban, and can read the old one |
| Retention | Hidden neither early nor 10 s late, never shown again, and at last hidden everywhere, while state stays |
| Eviction | All other rules, on servers with a budget of 2 MiB. They had evicted 9,216 to 21,759 events |

Three expectations of the model were corrected after they had fired:

| Seed | Correction | Basis |
|---|---|---|
| 9306 | A contested redaction by another user of the target's server may be without effect. It was always effective | The design lets only an author's own redaction act unconditionally ([rule 3](../docs/spec/history.md#redactions)) |
| 9304 | Stored power levels of a frozen room version equal the request without the creator | An error in the new rule: clients see the creator at 100 |
| 9308 | A hostile user's redaction of a merge event has no effect | The model crashed on it |

An independent review confirmed all three, and narrowed two exemptions. The first had used the erasure rule's *contested*, which also covers the sender's own leave, inviter and promoters; it now needs a concurrent kick, ban, demotion or seal of the sender.
`M_UNKNOWN_POS` was permitted for `/sync` too, and now only for sliding sync. Eight records were judged again, 9304, 9306 and 9308 among them, without a violation or a missed planted fault.

## Findings

| Seed | Fault | Result |
|---|---|---|
| 9303 | Between `weft key recover` and the first returned record, the log was neither locked nor delivering. The recovery ended, and valid tokens got 401. In the simulator, a split at that moment made this last | Fixed: an unlock counts as evidence of records, as a delivery does. I expected the same interval after a plain wipe, but its test passed without a fix |
| 9303, 9307 | After a wipe or a rebuild, a room returned before its members' pushers, and four mentions were never pushed | Fixed: the scan waits for the rows, and in a room without a pusher for as long as rows may return |
| 9411 | Eviction deleted transaction IDs, so a repeated send wrote a second event | Fixed: that row stays. At 72,000 messages, half of them local, a budget of 10 MiB ended at 11 MiB, against 7 before. Both peaked at 19. These are single samples between purges, so the cost is not established |
| 9403, 9409, 9431 | After a lost key, a retried send writes a second event, because the tags' secret derives from that key | Open (DATA-12), and the rule still fires. A fix needs tags under a secret that the recovery key returns, and so a second form of tag |
| 9422 | Two servers of 1b6777a5 confirmed none of 13 moderators' redactions in the room that `false_summary` attacked | Open (DATA-13). Origins of this release erased theirs. The cause is not established; that release waits until the room has caught up |
| 9414 | Two pages skipped events after a rejoin beside a concurrent ban | Both came from a server that still ran 1b6777a5. It looks like the fault that `ConcurrentRejoinTest` covers |

## Runs

| Commit | Seeds | Setting | Other violations |
|---|---|---|---|
| 376f57a2, bad2377b, 80091ecf, 354e242c | 9304, 9402, 9414; 9306, 9424 | Rolling upgrade from 1b6777a5; from d202f780. No confirmed event was lost | 0 |
| 376f57a2, bad2377b, 80091ecf, 354e242c | 9305, 9308, 9404, 9422 | Servers of 1b6777a5 and hostile ones | 0 |
| 376f57a2, 80091ecf, 354e242c, 1e153857 | 9303, 9403, 9407, 9409, 9415, 9427, 9431 | A lost key; five beside hostile servers | 0 |
| bad2377b, 80091ecf, 1e153857 | 9307, 9405, 9411, 9417, 9429 | Eviction beside hostile servers | 0 |
| 1e153857 | 9433 | Restores beside two hostile servers | 0 |

The runs had 21,000 to 65,000 requests each, and together used all ten hostile behaviors.

Three servers of each of 9055715, d310361, 1b6777a5 and d202f780 wrote about 4,870 events across a split. Each killed data directory, and each backup on an empty disk, was then opened in isolation.
Histories, state, verdicts, logins, transaction IDs, invites, account data, aliases and files were unchanged.

A replica had once been gone 10 s after another server's `weft key recover`. Five repetitions of those commands, and the seven runs with a lost key, had no exit. Its log was overwritten, so the cause is unknown.

Not covered: real Olm sessions, bundles, power losses, thin links, application services, and the new features during a rolling upgrade.

## The last runs of this release

| Commit | Seeds | Result |
|---|---|---|
| 19a0c04d | 9600–9605, and the data and backups of four earlier commits | 9601 repeats DATA-12. 9602 repeats DATA-13, and found a new fault |
| ef9bde77, the final code | 9606–9617, with four rolling upgrades | 9613 repeats DATA-12. The other eleven have no violation, and no run lost a confirmed event |

In 9602 a concurrent ban canceled a join, and the server deleted the unused room after the check's short quarantine. A device that had seen the join, and synced only after the deletion, kept the room.
The deletion had recorded only the users whose current member event follows a join. It now records every local user with a join event (`RoomDeletionTest.clientLeavesADeletedRoomWhoseJoinAMergeCanceled`).
