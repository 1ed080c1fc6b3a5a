# Open faults of the disk repair, the server log and room upgrades

These designs were tested independently, as real processes. The faults under "Damage without a mirror", "The server log" and "Room upgrades" repeated, passed without their trigger, and have since been fixed, each with a test.

## Still open

This was found by reading the fixes. It has not been reproduced, and has no test.

| Fault | What a fix needs |
|---|---|
| A bundle of 1b6777a5 leaves a declined room on a server that has written in it | That release marks no room as an invitee's. Only the resolved state tells such a room from one whose kick a heal has canceled, and a log cannot drop its end. It would take an import into a temporary store. The deletion of forgotten rooms removes the copy later. On real servers it occurs after a wipe, and with a bundle of a member other than the inviter's server. To discard that member's packs after a decline would also discard a later invite, which that release carries only as an event. [Fixed](bugs/legacy-bundle-stores-declined-room.md) for users who left by themselves |

Three more were examined:

| Fault | Outcome |
|---|---|
| Rows that grant no access keep their last readable value after damage without a mirror | [Unavoidable](withheld-rows.md#limits). A stale entry of the upload list fetches no erased file: by its code, `MediaService.openFile` fetches only through a citation that is shown. That has no test |
| A predecessor's lost invite, or lost and erased join, is not hidden from the account's next holder | [Fixed](permanent-user-ids.md#stored-data). The account's row did have a record |
| A departed top-level server that may hold a revocation blocks an erasure | [Fixed by a new field of the request](#a-departed-top-level-server-holds-a-revocation) |

One record check of `c93ed7f8` reported two downloads with status 200 whose file was redacted or whose bytes differed. Its output does not say which. The faults included wipes, restores and damage to both copies.
Two further runs of that seed had no violation.
The probable cause needs no fault. An uploader may always read their own file, and since the quarantine that file outlives a moderator's redaction. The script picks a reader by the file's random URI,
so it sometimes picked the uploader. With two servers, the uploader gets 200 and both other members 404; after the erasure all get 404.
Seed 9103 of the [adapted check](promise-audit.md#the-record-check) had exactly this case, with the right bytes. The original record was not saved, so this is an inference.

## Damage without a mirror

| Steps | Result |
|---|---|
| On 1b6777a5, change passwords, log out and deactivate. Invert one bit of the newest table. Upgrade | The salvage takes the older rows from an older table, so the revoked credentials work |
| On 1b6777a5, redact a message. Invert one bit of older history. Upgrade in a split | Every send gets 503 until the heal. The alternative that was considered serves the redacted text |

The first needs a rule that a row is unusable if a newer, damaged block could have held its key. The second needs sends that do not depend on reads.

## The server log

Take a backup on 1b6777a5, upgrade, restore that backup with the old release, revoke credentials there, and upgrade again. The replica's rows from the first upgrade compete with rows that have no version.

## Room upgrades

| Steps | Result |
|---|---|
| Three sides: A upgrades; B's moderator bans, promotes and sets the topic; C bans that moderator. A and B heal first | The new room keeps all three changes, which the old room cancels |
| An administrator upgrades while the creator concurrently bans them | The tombstone is canceled, but the alias and the directory entry stay on the new room |
| A late demotion needs no copy. The user is promoted in the new room. The sender's server is restored from before | The old demotion is copied |
| One side demotes from 50 to 20 and upgrades; the other sets 10, then 75 | The old room has 20, the new one 10 |
| One side opens a private room, a guest joins, and it closes again; the other upgrades | The guest is neither moved nor told |
| A server of 1b6777a5 edits the levels of a version 12 room concurrently with its upgrade | The old room stays writable |

Most of these have one cause: a copy is a new, irreversible event, while its original can still be canceled. That is the fault of the repairs which the new version removed. Once, and not in about 300 further upgrades, a member stayed invited to the new room for 30 s.

## Checks that are weaker than at 1b6777a5

- Since restored: three erasure tests kept a top-level server reachable, because a departed origin signs only on its request.
- Since restored, with the wait itself, which had been deleted by mistake: three tests of a join that waits for a withdrawal had no successor, although inviters on 1b6777a5 still withdraw by a kick.
- `BranchMemoryTest` keeps its limit, but has another baseline and a small cache.
- Where both stores precede the server log, the tests accept a locked account in place of the later password.
- The checker knows no signed declines, and misses a requested removal of a level that the server drops.
- `LateDeliveryTest.sideDeliversWithinTwoSecondsOfACut` keeps its room of `org.dunmore.weft.1`. With the ranking of the new version's room ID it takes up to 4,020 ms against 2,900, probably the known fault of `sideDeliversWithinTwoSecondsOfACutInEveryRoom`.
- A restore over intact data no longer loses events, so a fault test must delete the data first.

## A departed top-level server holds a revocation

An origin holds a moderator's redaction and has left. The top-level server left before that redaction, and holds a demotion that the origin lacks. In one run it demotes that moderator, whose hostile server asks for the proof.
In the other it demotes another user, and an honest server asks. The top-level server sees the same request in both, with heads but no sender, and may not send the demotion, which the origin has no right to read. So the origin receives the same bytes,
and if it signs in the second run, it erases a text in the first whose redaction is canceled.

That held for the messages of 0.4.0. The request [now names](bugs/unrelated-demotion-blocks-erasure.md) the users on whom the redactions depend, which separates the runs.
