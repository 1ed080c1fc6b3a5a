# The deterministic simulator

## Problem

The federation code had never run under faults, and a run of real servers takes minutes and does not replay. The promises need
about 100,000 histories, so a history may cost tens of milliseconds.

## Decisions

**A TCP model, not a message queue.** The protocol depends on `onWritten`, `SetReading`, half-open connections and the kernel's
retransmission backoff. A queue of frames with delays shows none of these. Segments carry about 2 ms of a link's rate instead of one packet,
and retransmission timers are set only when a segment is lost. My first window grew while a connection was idle, up to 4 MB. That went
unnoticed until the dissemination comparison saw 900 KB queued on a 1 Mbit/s link.

**Real signatures.** I expected Ed25519 to force a fake provider. It did not: a seed takes about 8,500 steps and 190 events, and 42 ms of
CPU (16,000 seeds in 679 CPU-seconds). Keys and certificates are shared by all seeds. The burst across the 8,192-event checkpoint is
drawn rarely, because it signs as many events as 40 other seeds.

**P4 as a rule for pairs.** Servers disagree about who is a member, so "all members are equal" has no fixed meaning while some are down. The
rule is that a server which regards itself as joined has the tips of every server that it regards as joined and can dial. It is stricter
than P4: it also demands that a removed server learns of its removal. That part produced most of the first failures, and they were real.

**Each run enables a random subset of the faults and actions.** I did not compare that with enabling all.

## Bugs found

Seeds are those of the generator at the time. The first 1,000 seeds, on direct push, had 36 failures; the first 1,500 on the tree had 23.

| Seed | Bug | Fix |
|---|---|---|
| 48, 177, 1231 | A removed server believed itself joined for ever: its remover was down, its disk was restored, or resolution dropped its join | `RemovalNotice`: 23 failures in 1,500 became 4 |
| 3343 | My fix searched only the current state for the cause, which can be another dropped join | Search all unknown state events |
| 9134, 15075 | A removed server kept its parent's last presence report, and looked for no other member | Withdraw the report |
| 2330 | At a 600 ms round trip a graft ended as idle (10 s) before its timeout for overdue tips (13 s), so a fork was never found | Overdue tips extend the graft |
| 3881 | An offer overwrote announced tips, which a silent room never repeats | Keep both |
| 624 | A relay joined valid packs into one with 125 fork tips. Every receiver refused it, so two colluders split the honest servers for good | The builder keeps the limit |
| 967, 1963, 4018, 16379 | A source of useless chunks held a join, and the joins behind it | A doubling timeout on events, not bytes |
| 1094 | An empty disk never got past such a source, and discarding the empty room lost the honest announcements | Discard its progress; ask the peers again |
| 25322 | A request for a room proof during its backoff was dropped, so a wiped server never got a silent room back | Delay it |
| 166 and 1% of all | After its removal a server accused members of withholding | No fault in that case |
| scripted | A restored server forked its chain again after each recovered pack, and peers throttle more than four forks | Stay on the authored branch |
| scripted | At most 512 KiB of a pack was kept, so a larger one never crossed ten-second contacts | One 7 MiB limit for all rooms |

Seeds 7907 (stored events counted as fork tips) and 15989 (a stream restarted for ever on duplicates) were found independently, and fixed, by the tests
of hostile servers.

## Checks that I changed

- **Durability before sending** failed on an unsynced write that had survived a crash (2432). Such a write is durable, so the check was wrong.
- **Unprovable removals** are exempt. With covering signatures a relay often holds the signature for a removal's past only on later events,
  which the removed server may not read. I rejected three fixes unbuilt: sending those events leaks up to a pack, keeping a signature for each origin at each removal
  costs 64 bytes and a verification each in the main job, and header-only proofs need a new pack format.
- **A join that names no honest source** may wait, because a hostile source of garbage looks like a slow link.
- **An accusation of withholding** counts as false only if the accused regards the accuser as joined. Otherwise it does withhold, rightly.

## Injected bugs

Each was injected alone in a copy and run on seeds 1 to 1,000. The first round, at dba362f, missed five, so I added the checks of rights and
accusations and the final restarts, and ran those five again at ef68300. Seed 696 fails there without any injected bug, and is not counted.

| Injected bug | First failing seed | Failures in 1,000 | Caught by |
|---|---|---|---|
| Own events are sent before the sync | 1 | 937 | P1 |
| Authorization against the current state | 2 | 931 | P6 |
| A new event cites at most two other tips | 5 | 457 | A failed request |
| No room proof for an empty disk | 8 | 157 | P4 |
| No locator for doubted origins | 2 | 22 | P4 |
| No announcement on a new connection | 62 | 16 | P4 |
| Signatures are not verified | 15 | 12 | P2 |
| A sender of another server is accepted | 149 | 8 | P5 |
| Some rows are not flushed (second round only) | 1 | 324 | An exception |
| A removed server reads everything | Missed, then 1 | 252 | Rights |
| No checkpoint of the chains | Missed, then 309 | 6 | An exception |
| A resumed prefix is not compared | Missed, then 636 | 3 | P7 |
| No response timeout | Missed, then 286 | 2 | P3 |
| No hand-over after a restart | Missed twice | 0 | |

My guess at the last one, not tested: the members still count that server as joined, dial it and fetch what it announces.

## 100,000 seeds

Seeds 1 to 100,000 at commit 9795082: **99,992 passed and 8 failed**. That was 865,129,372 steps, 18,525,285 events, 589,179 faults and
6,042,546 simulated seconds, in 98 CPU-minutes (18.5 minutes on 10 threads of a machine at load 50 to 90). The slowest convergence among the
passing seeds took 52.0 s. No safety check failed. All eight missed the 60 s bound, and are open:

| Seeds | What happened |
|---|---|
| 696, 33199 | A metered member whose neighbors are hostile and claim to reach everybody. Audits skip metered servers, which audit every 900 s |
| 93499 | A wiped server behind NAT whose room is held only by a metered server |
| 43229, 57726, 77765, 90477 | A removed server had not learned of its removal. In 43229 it tried members at random, and few could prove it. I did not trace the other three; each has a metered or NAT server |
| 56076 | A join waited on a hostile source although it named an honest one. Probably that one had been tried while unreachable, and is not tried again |

The first three are a conflict between P4 and the 300 bit/s that a metered server may use when idle: one handshake is 80 s of that.

## The second 100,000

At d86e449, **99,995 passed**, again with no safety failure. Three fixes preceded it. A metered server now probes failed neighbors again, and audits
small rooms every 12 s while it stores events, which costs it up to 2 kbit/s then and nothing when idle. A wiped server behind NAT repeats its call until each
server has answered. A join returns to a named source that has become reachable. The five remaining seeds all concern a removed server, and were not traced.

## The five seeds

| Seeds | Root cause | Fix |
|---|---|---|
| 24318, 43229, 57726 | A removed server's neighbors could not prove the removal and stayed silent. It then tried one random member in 16 s or more | `RemovalHint` names the writer; `RemovalSearch` dials it, then every member |
| 33199 | A server that left stopped offering after one receipt, which came from a withholding member | Three receipts |
| 52893 | The check was wrong. A wiped server behind NAT had no address for the member, and its only seed died before the directory arrived | Such a server is not in contact |

I considered making every removal provable instead, by keeping the signatures on its past in packs. The builder would need that past for every state event that
can end a join, which is any of them (see below), in the main job's hottest loop. Not built.

## Review of the exemptions

The review was independent of the simulator's author. Each check was tightened as far as the promises go, and run on 4,000 to 20,000 seeds.

| Check as it was | Verdict | What the stricter check found |
|---|---|---|
| Durability was not checked once the origin had stopped | Too wide; now only an event that survived a crash is exempt | Nothing |
| A left server's last event counted as handed over to any server, and only under its present key | Hid faults | 33199's cause; no hand-over after a key replacement |
| A server behind NAT had to dial only for a room that it had lost | Hid a fault | It never retried a non-member after one failed dial, so it missed joins and invites for good (2 in 4,000) |
| Any request of a server outside the room was exempt without a limit if a hostile server existed | Hid faults | A send waited as long as a join did (3 in 4,000). A join never asked a named server again |
| Sends were timed from 35 s after a start | Too wide; now 2 s | Nothing |
| Rights: only a pack's last event, only against the last state event | Too weak | Nothing. I first allowed only the past of member, join rule and power events; seed 36505 showed a topic that ends a join, by bringing an older join rule into a resolution |
| Unprovable removals | Sound, since the rule is for pairs: any member in contact that can prove it must | |
| Withholding from a removed server | Sound | |

`simulate` also reported "0 passed, 0 failed" and exit code 0 if a run failed in its constructor.

**The injected bug that was missed.** The guess above was right in effect: in small federations the members connect to a server that has left anyway, and fetch what it announces.
Requiring a receipt catches it: 17 failures in 1,000 seeds, of which 3 also failed without the bug. Those were real. A server that left before it knew of any member, that declined an
invite, or that recovered its own leave after a wipe never offered its events. `RemovalTest.lastEventsArriveAfterARestart` shows the effect itself, and fails with the bug.

Each scripted regression test in `RemovalTest`, `WithheldLeaveTest` and `HostileJoinSourceTest` was run with its fix removed, and failed.

## Fresh seeds while the protocol changed

| Seeds | Failures | Causes |
|---|---|---|
| 8,001 to 20,000 | 4 | Joins that queued behind each other's timeouts (2); a wrong new check; a congestion estimate that a short cut left high for 100 s |
| 20,001 to 60,000 | 5 | That estimate (1 traced, and 3 that passed after its fix); the rights check above |
| 60,001 to 90,000 | 1 | **A leak**, which the old rights check would have missed: a ban did not make streams re-read their rights, so a user banned during a join's fetch got later events |
| 100,001 to 122,000 | 3 | A server behind NAT pinged a metered parent only after 300 s; a wiped metered server with one, hostile, connection; a join that cited 64 of more tips, which the protocol requires |
| 130,001 to 146,000 | 3 | The metered parent again; a rejoin that only a withholding member confirmed; `false_summary` on 256 kbit/s |

The ping is fixed. The other three kinds are open: 3 in the last 68,000 seeds. Three receipts for a join, as for a leave, might fix the second, but triple the offers of every set-up; I did not try it.

## The open seeds, traced

The first five fail at fd25c4d, and the last two appeared in fresh ranges. Each has a scripted test that fails without its fix.

| Seed | Root cause | Fix | Test |
|---|---|---|---|
| 3540 | Rights were those of the last state resolution | [read-rights.md](read-rights.md) | `RemovalDuringCatchUpTest` |
| 99948 | Any event of the room restarted a join's 50 s timeout, here its own server's removal from another stream. By reading: each queued join also waited anew for a server that had just timed out | Only an attempt's own events count; queued joins share timeouts | `JoinTest` |
| 92832 | Not the filled link: a graft across it took 0.6 s. A claimed backlog and unverified bytes held off every graft, although 13 events were missing | `SmallGapCheck` | `FilledLinkTest` |
| 118577 | A wiped server had a proof of its room, but knew no member except the withholding one | `DirectorySweep` for a lost room | `FalsePresenceTest` |
| 132245 | One receipt ended the offers of a join. And one absent member stopped the rechecks of all members that had failed a dial | Three receipts; rechecks go on | `FalsePresenceTest`, `ContactTest` |
| 235982 | A restored server behind NAT lacked a room whose only dialable member was metered | It calls on 16 servers after each start | `DiskLossTest` |
| 255964 | A restarted server stored no event, so it audited at the idle rate | A start or a heal counts as activity | `FalsePresenceTest` |

**`SmallGapCheck`.** Shorter waits would cost copies of real gaps, so the server measures the gap instead: heads give the number of missing events. The worst delivery
in `FilledLinkTest`, by the attacker's index 0, 1, 3 and 4, was 20.8, 48.3, 50.4 and 20.6 s before, and 17.4, 17.9, 18.8 and 18.1 s with the first version. That version
asked whenever tips were overdue behind a backlog, and failed the narrowband test. The second asks only if no large pack has been stored for 12 s.

| `narrowband-12`, seeds 1 to 3 | Heal, s | Bytes of `Heads` |
|---|---|---|
| Before | 92.5, 91.4, 98.6 | 0 |
| First version | 111.8, 102.6, 127.4 | 38,450 to 56,839 |
| Second version | 101.5, 90.0, 103.2 | 0 |

Seeds 4 to 11 took 86.8 to 102.5 s before and 85.3 to 102.2 s after, so I take the rest of the difference for noise. These runs include the fixes for 99948, 118577
and 132245. `satellite-40` stayed at 13.71 s, `radio-40` went from 48.2 to 47.3 s, and a metered server's idle traffic stayed at 240 bit/s (one seed each).

## Second review

The review was independent of the authors of the exemption and the scripts.

**`canConnect`** excuses a server that knows no address that it can reach. That follows from the design, which gives a server only seed addresses and gossip. It was too wide in
two ways. It ignored connections that others opened, which carry the directory too; they now count. And it trusts the server's own directory, so it would excuse a
server that lost the directory in a restart; `ContactTest` now has that case.

**The scripts that replaced five numbered seeds** were checked by removing each fix of d86e449 alone.

| Fix removed | Caught | Now |
|---|---|---|
| The sweep's retries | By `DiskLossTest` | |
| A metered server's audits | No: the script passed through a recheck | A second case in `MeteredMemberTest` |
| A metered server's rechecks of parent candidates | No | Still not. `BridgeFinder` rechecks the same members, which I think is why |
| A join's return to a source that has become reachable | It had no script; the existing one covers a source that refused | A case in `HostileJoinSourceTest` |

## 120,000 fresh seeds at d1e4872

Before it, 85,000 fresh seeds on the commits in between had two failures, 235982 and 255964 above. A copy with hostile servers in every run of three or more servers had one in 12,000: a
member shows a removed server no heads, so `SmallGapCheck` found nothing to fetch. Empty heads now cause a graft, which took the two slow cases of `FilledLinkTest`'s kick from 31.9 and 49.8 s to 17.9 and 17.2 s.

At d1e4872, 119,997 passed. Among the passing seeds the slowest convergence took 58.0 s, so the margin beside hostile servers is thin.

| Seed | Trace |
|---|---|
| 521135 | Only a leave's offers are resumed after a restart, not a join's. d6c2fd8 fixed that, and was reverted: four scripted tests then failed, among them `narrowband-12` at 119.8 s against 107.6, and a kick that did not reach its target in 60 s. They are not traced, and may be faults that the change only exposed |
| 541471 | About 9,200 forks. Over 2.5 MB of packs were started in one direction of a 256 kbit/s link, where one copy is about 0.6 MB: a copy for each side of a remaining cut, and more for a hostile server that its neighbors had throttled |
| 558893 | About 10,000 forks. A trickling server sent them back across the link to three servers and fetched them once, and the lagging honest server took overlapping parts from three honest sources |

The last two are open. A small gap can be measured and fetched at once, but these are large, and nothing limits how much of a shared link a member may use.
