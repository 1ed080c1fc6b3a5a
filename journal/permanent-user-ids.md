# A user ID never changes its holder

## Problem

`weft user reactivate` meant both "the same person returns" and "another person takes over". Rooms authorize by user ID, so on real servers, without any restore, an account's next holder rejoined a public room, banned a member with the predecessor's level, and read the predecessor's account data.
Deciding which memberships belonged to which holder took deactivation IDs in member events, lists of ended and kept events, and a timestamp cutoff. Seven rows of the known issues remained.

## Options

| Option | Result |
|---|---|
| Incarnation IDs | The deactivation IDs were that. An inviter in a split cannot know the current one, an erasure removes it from a join, and power levels ignore it |
| Also clear levels and account data at a reactivation | The server cannot edit the levels of a room that it has left, or in a split |
| **Three ordered states: active, suspended, deactivated** | Chosen. A deactivation is final, so a restore takes the maximum of two states. A suspension writes no room event, so nothing has to be ordered against one. No rule reads a clock |

The cost is that a mistaken deactivation cannot be undone.

## Stored data

A deactivation of an earlier release was reversible, so its field reads as a suspension, and no row is rewritten.
The first plan ignored all other fields. That would have given an account that format 6 had reactivated the history of its earlier rooms, as a former member. Its stored list of ended events is therefore still read: those memberships end, and those rooms are forgotten.
That missed a room which the account had joined again, where `history_visibility: joined` gave it the period of the earlier membership. So `ReadAccess` ignores the user's member events up to the newest ended one.
The list has only each room's last join, which is why a test of each event's own ID is not enough. Data formats up to 5 recorded no reactivation, so nothing distinguishes their two holders from one user who left and joined again.

The list also lacks a join that a data loss had removed at the reactivation. Format 6 ended such a join because it did not list the last deactivation's ID. `LegacyReactivation` keeps that rule, and the present holder's joins keep listing the IDs.
A lost invite, and a lost join that is erased, list no ID. Format 6 compared their timestamps with the time of the reactivation, `loss_cutoff_ts`. That field was first ignored as a comparison of clocks, which gave the next holder more than that release had.
It is read again, for such accounts only. An invite from a clock that was ahead of the cutoff has the same bytes as a later one, so no rule can end it.

## When the leave is written after a restore

A leave is concurrent with the user's lost events, and cancels their redactions and invites.

| The leave waits for | Cost |
|---|---|
| Every server of the federation, as before | The user looks joined for up to 7 days while any server is down, which among 400 is always |
| Nothing | A lost redaction is canceled and its text returns ([found earlier](bugs/deactivation-leave-cancels-lost-redaction.md)) |
| **One member server; all of them if the user may redact or invite** | Chosen. A lost event is canceled only if its sole holders joined after the backup, unknown to every other member |

## Passwords

A new password needs 8 code points on every path: the admin API, registration and a change. Stored shorter passwords still log in.
