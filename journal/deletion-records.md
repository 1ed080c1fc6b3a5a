# Remembering deletions in the server log

A replica that had been down returned rows that the server had deleted: a login after 65,536 other deletions, acknowledged to-device messages whose hash slot had been
overwritten, and the chunks of a deleted room. A replica can be away for any time, and a backup can have any age.

| Option | Why not, or result |
|---|---|
| Keep every record of a deletion in the log | About 300 bytes each. One user who creates and deletes an alias, or plain to-device traffic, takes the log to the quota, and replicas then refuse every change |
| Expire a record once all replicas have confirmed it | An unreachable replica is replaced and leaves the roster, but is merged when it returns. No backup confirms anything |
| **Rows: an expired record moves to a table of this disk** | A server with its disk never revives a row, and a restore over readable data carries the table along. About 150 bytes of disk for each deleted key |
| **Credentials: the record also stays in the log** | It survives a wipe. Two logins a second, which one address may make, would add about 100 MB a day, so a log of over 224 MiB expires them to the disk too |
| **Queued messages: a number for each run** | A message's version holds its run and its number in that run, and the disk stores each run's last number. An absent message with an issued number was deleted. A rolled-back disk has the earlier number, so it takes what it lost. No row remains for a delivered message |
| **Backup keys: ordinary rows** | They are deleted at a user's request, so their deletion must survive a restore on another disk |
| **Room chunks: the room's tombstone** | It is replicated, and precedes the chunks. A new copy of the room removes it before it writes a chunk |

What remains: after the loss of the disk, a source that is over 65,536 deletions old can return a row that is no credential.
