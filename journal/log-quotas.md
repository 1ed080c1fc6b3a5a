# Copies of all uploads, and quotas that follow the disks

Every upload needed a second copy, and the server log had fixed limits that one user could fill. [The reference](../docs/reference/server-log.md#quotas) has the result.

| Option | Decision |
|---|---|
| A member of the room keeps the file | Not built. A member can leave, an encrypted attachment has no known room, and a single-server room has no member |
| One peer stores an encrypted file outside its database | Not built. It needs less space and one crossing of an uplink, but also its own comparison, erasure, restore and key recovery. Replicas of 0.4.0 would still need the log |
| All uploads enter the server log | Chosen. Those procedures exist and are tested. It costs a copy in four databases and their mirrors, so each offers only an eighth of its free space |
| One quota, in which other records evict uploads | Replaced, because any user of any server can cause other records. A replica tells the chunks of uploads by their IDs, so it counts them apart |
| Evict the largest user's files for a newcomer's | Not built. A copy that the status has reported stays. A user instead leaves a part of the free space |

The least quota of the replicas counts for records, because a log that outgrows a replica loses the copy of its accounts there.
The largest counts for uploads, because a replica can go without them.

A replica enforces looser limits than it announces. A refused write makes an owner replace it, and an announcement can be outdated.

Two servers on loopback, on a loaded machine with 32 cores, copied 315 MiB of uploads in 249 s, and returned 270 MiB in 48 s after a wipe. No message took over 0.33 s meanwhile. That was one run.
