# One sync rule after a rollback

## Problem

After a restore or a wipe, the server tried to compute the exact difference from client state that it had lost. It recorded lost joins at the restore, kept the last 64 ended invites, and made some ends wait for every server of the federation.
Three known issues remained, and the fix for a forgotten room caused a fourth: a device kept a room that another device had left and forgotten.

## Options

| Option | Result |
|---|---|
| Make the client start over | Unavailable. matrix-js-sdk 37.5 kept a room after a 400, a soft logout and a response that omitted it. Only `leave` removed it |
| Put the joined rooms in the token | 43 characters a room in every request |
| **Send `leave` for every room that the user ever had and is not now in** | Chosen |

## Details that the first prototype lacked

- **The list is written by `/sync`,** not at each member event. It then needs no hook in the invite code, and a flood of invites adds only the rows that a client was shown. The row is durable before the response, like any write.
- **The rule cannot run only in the first response.** Rows and rooms return for days. Each room gets a local index when it first appears, and the token counts the checked ones. A count in memory would have repeated every `leave` after each restart.
- **It waits for reachable servers.** An incremental sync is answered at once after a wipe, so every room would have been left and joined again within seconds.
- **A pending invite is put into the token even beyond the limit of 64.** The client may list it, and would otherwise never be told of its end.
- A user who was only banned has no row, because the `leave` would reveal the room.

## Costs

A room whose join is on the other side of a split appeared as left until the heal, in agreement with `/joined_rooms`. This reversed [an earlier fix](bugs/restore-reports-leave-of-joined-room.md), and was [itself reversed](bugs/restore-in-split-reports-false-leave.md) once the list recorded joins.
A client gets one redundant `leave` for each room that its user left earlier, 64 in a response. A room whose row reached no replica before the disk died cannot be named.
