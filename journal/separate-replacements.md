# A replacement is a separate room

This supersedes the reconciliation of [room-upgrades](room-upgrades.md). Its last commit is ff100d11.

## Problem

Release 0.5.0 promised that an old room and its replacement act as one room. They share no causal order, so a second resolver in the client API merged their writes, undid copies, and copied bans backward.
Each fix added a kind of record: marks with a basis, receipts, cancellations, exclusions. Every new tester still found regained rights. Fourteen known issues were open in it, eight of them High.

## Options

| Option | Verdict |
|---|---|
| Keep the reconciliation | Two fixes had already been undone. No rule orders a write of one room against a write of the other |
| A plain Matrix upgrade | Loses every ban of the other side of a split, silently |
| Copy once, and let each sender repeat their own concurrent restrictions | Built. A repetition is an event that its sender could write by hand, so it can grant nothing, and needs no rule of its own |
| Let the upgrader's server repeat them too | Faster if the sender's server is down, but it lends the creator's rights to any moderator of the old room. That loan was the source of most of the old rules. Moderators get a notice instead |

## Decisions

| Question | Choice and reason |
|---|---|
| Are concurrent invites repeated? | Yes, although they are no restrictions. Otherwise everybody who joined a private room during a split stays in the closed one. An invite never undoes a kick or a leave of the new room |
| Are restrictions after the tombstone repeated? | No. Emptying an old room would empty the new one. The sender of a ban, a seal or a demotion gets a notice |
| What makes it once? | The repetition's mark, and a row of the server log for decisions that write no event. The mark alone would repeat a ban that was unnecessary at first, after a later unban |
| Who reports a failure? | Each server with a moderator of the new room, after 30 s. The sender's server cannot be relied on: it may be dead, or outside the new room. No message is needed |
| How do chains work? | Hop by hop: a repetition counts as concurrent with the next tombstone. No step reads more than two rooms, so the limit of 32 rooms went. A server still fetches only 32 a day, because a hostile creator could otherwise fill its room limit |
| Compare states, or scan events? | Scan. In the frozen versions the closing levels displace a concurrent demotion from the resolved state |
| What stops a user who is demoted in the new room from withdrawing the upgrade? | A 403, and servers of the new room do not follow. The exclusion event, which also bound other servers, went |
| Stored upgrades? | A mark or a receipt of an earlier release whose basis covers a change counts as its decision. Repetitions have a basis that names no room, so those releases take them for users' changes and do not undo them |

## Result

| | Before | After |
|---|---|---|
| Lines of the upgrade classes | 6,600 | 3,600 |
| Open High issues | 8 | 0, because the promise is withdrawn |

About 110 tests of the withdrawn promise were deleted. `UpgradePropertyTest` replaces the comparison with a room that is never upgraded: the checker resolves both rooms, and verifies the snapshot, each copy, and each concurrent restriction.

## What is worse

- A redaction does not reach a copy.
- A former creator has only level 100 in the new room, unless the upgrade keeps the creators. Their concurrent ban of an administrator then fails, and is reported.
- What a concurrently banned user does in the new room before the heal stays.

## A lost notice

The row that records a notice reaches the replicas before the chunk with the notice's event. A restore could so return the row alone, and the notice of a canceled change was never sent again.
The row now names the event, and counts after a data loss only if that event is stored (`UpgradeRepetitionTest.noticeIsSentAgainIfOnlyItsRecordReturnsAfterARestore`).
