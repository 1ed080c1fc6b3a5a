# A stolen server, and the operator's room tools

## Problem

The guide told moderators to seal a stolen server. A trial showed that this hides nothing that has arrived, because a seal spares its own past. In a room that was created on that server, an administrator got 403 for the seal, the kick and the upgrade. A rebuilt server accepted all old passwords and logins.

## Hiding what the thief wrote

| Option | Verdict |
|---|---|
| A seal with a start time | It changes the view's rules, so 0.5.0 would show another history, and it still cannot bind a creator |
| A seal on an old parent | The server would have to fork its own chain, which peers treat as a fault |
| A stored order that redacts each arrival | It needs a table and a feed consumer, and each text is shown and pushed before its redaction |
| **A seal, and one redaction for each stored event** | Ordinary events that every release understands. Nothing else is stored, so a restore loses nothing and a repetition resumes |

Arrival times cannot select the events: a wipe or a late join resets them, and a camp's honest backlog arrives together with the thief's messages. Dates alone fail once the thief sets the clock back. So an event counts if it or an ancestor is dated after the theft. A thief who runs changed code can evade that on a fork.

The seal also hides the honest backlog and the rebuilt server. `--lift` redacts the thief's share first, and then reveals the rest.

## Rooms with a stolen creator

The first plan was an ordinary upgrade by an administrator. It fails in the two likeliest cases: the camp never appointed one, or the thief has banned them. It would also copy the thief's bans and promotions.
So `RoomTakeover` needs no right in the old room. It walks each key back past the thief's events, and invites the members. Servers move their users by themselves only if an administrator can still write the substitute tombstone; otherwise any member's server could claim a room of thousands.

A creator counts as absent by the *key* of their join. By the server's name, the tombstone would lose its effect when the server returns with a new key.

## Credentials

Resetting every account on the disk misses those that a replica returns later, and leaves the thief's logins valid between `weft key recover` and the reset. Instead one replicated row names the new key's log, and only credentials with that stamp count. A generation number would not do, because the thief can write one into the old log.
The cutoff is not automatic on a mere revocation, because revoking a rotated key would then lock out every user.

## The audit log

It is a table of the server log, so that it outlasts the disk of a stolen server. A log file would not. One wrapper records every admin request before its handler, so a new route cannot be forgotten, and only listed properties are copied, so a new secret cannot leak. Failed logins are omitted: anybody could displace the real entries with them.

## What real servers showed

Three processes on three shared cores; 200 rooms of the stolen server, and one with 20,000 honest and 20,000 stolen messages. The third server was paused during the command.
Two runs, in seconds:

| Step | Before the fixes below | After |
|---|---|---|
| `weft contain`: dry run; run; repetition | 1.1; 6.5; 2.3 | 1.1; 5.8; 2.1 |
| Slowest send of another user meanwhile | 0.17 | 0.19 |
| The resumed server has moved its user in the 100 rooms with an administrator | Never | 6.6 |
| `weft room export` of 40,000 messages | 2.0 | 2.8 |
| `weft retire` of that server, from 240 and 301 rooms | Never | 20 |

Two faults appeared only in that run. The paused server got tombstones before the revocation, and never examined them again, so it moved its user in 39 of 100 rooms. And `weft retire` waited without end for the receipt of the revoked member, which also kept forgotten rooms from being deleted.

## Not built

- A seal or a kick of a creator, which needs a new room version.
- Undoing the thief's state changes in rooms that are not replaced. The command lists them.
- Handing a retired server's uploads to another server. For the same reason, `weft room retire` refuses a room that cites one.
