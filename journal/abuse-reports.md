# Abuse reports, ignored users and server bans

## Problem

The three report endpoints got 404, an ignored user still highlighted and invited, and Mjolnir showed a server ban as done although the server had refused its ACL.

## Reports

| Transport | Result |
|---|---|
| A room event | Durable for free, but the reported user's server reads it, and so learns who reported. Rejected |
| Queries with a stored queue of retries | A second copy of what the mailbox does. Rejected |
| A to-device message for the moderators' server itself | Chosen. It is encrypted to that server, survives a restore of either end, travels in bundles, and an older release drops it as a message for an unknown device |

After a heal, a report can arrive before the reporter's join and the reported event. Checking on arrival would lose it, so it is stored, and checked when it is shown.
The browser test found that a report which returned from the server log after a restore was listed but never announced. The notifier now listens for returned rows too.

The first limits were for each room. A hostile server that knew 3,000 room IDs could then have put 1.2 GB into the server log, so they now count all rooms.

A report of a whole room may concern its moderators, so they do not see the reporter. The stored ID hashes the reporter, which a moderator could test against each member, so they get another ID.

## Ignored users

The list becomes a first push rule without actions. Counts, highlights and pushes follow from that, with no code of their own. Messages are not filtered from `/sync`: its chunks are shared among users, and clients hide those messages anyway.

## Server bans

A refusal is not enough, because Mjolnir shows a repeated error only once. An ACL is therefore written with its seals, in one commit. Reading ACLs in the view instead would change what stored events show, and servers of different releases would disagree.
Mjolnir 2.0.2, without encryption, then banned and unbanned a server by name, and banned it by a wildcard, on two real servers.
An existing seal is not written again, because a new one would show the messages that the old one has hidden.
