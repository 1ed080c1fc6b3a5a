# Serving a room whose events wait behind a gap

## Problem

After damage without a mirror, the intact events behind the lost ones cannot be imported until a member fills the gap. If one of them was a state event or a redaction, the room answered 503 until the heal.
With one inverted bit in 1,500 messages and a later redaction, no send succeeded in 90 s of a split. That breaks P3.

## Options

Only the first and the last were built.

| Option | Result |
|---|---|
| Block the room | Breaks P3 |
| Serve the events before the gap, and ignore the rest | A redacted text returns, and a banned user reads and sends |
| Import the waiting events over placeholders for the lost ones | Clients see events before their ancestors, which breaks P2. New events descend from the gap, so no peer accepts them if it is never filled |
| Send the waiting bans and redactions again at once | Only local users' events can be signed. A copy is irreversible, and after the heal it defeats a later unban |
| **Apply the waiting events as local restrictions** | Chosen. It writes no event and changes no verdict, so nothing remains after the heal |

Each pass over the waiting events builds a `PendingRestrictions` from those that the damaged log had accepted. It needs no table: until the first pass after a start, the room answers no client and sends nothing to peers.
An excluded server's stream is paused, not refused, because that server may be the only one that can fill the gap. Repairs, seals, erasures and upgrades still wait, because they would act irreversibly on an outdated state.

The restrictions err toward denial. A waiting redaction hides its target without a check of its sender's level, which a lost event may have set. A remote user's rejoin does not end a removal, because the order of the log does not show that it follows that removal.

## Limits

- The waiting messages are not shown, and a user whose join waits must join again. P2 forbids showing an event before its ancestors, and every valid message under that join descends from the gap.
- A room whose create event exists nowhere cannot be served. The room ID is the hash of that event, which names the creators and the room version, and so is the root of every permission check. A substitute needs a preimage of SHA-256, and serving the room without it breaks P2.
  Its events stay stored for a backup or a late member, and the operator reads them through the admin API, which the damage report names.

## A lost room ID or sender

A rebuild kept no event of a room whose row in the list of rooms was destroyed with its create event, and dropped an event whose sender no row named. An event's ID covers both, so candidates
are now tried against it: from the users' lists of rooms, and later from the returned member events. What matches nothing stays readable under a substitute room ID.
A room enters those lists at a user's first sync. The ID of any other room is not tried, even if a peer returns it.
