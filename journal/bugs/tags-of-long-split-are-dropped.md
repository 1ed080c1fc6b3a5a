# A retry after a restore created a second event if over 256 sends had followed in a split

- **Found** in the journal's own list of limits.
- **Cause.** A server kept only 256 unsent tags, so that they would not compete with a heal. It kept as few of those that it had sent into a cut.
- **Fix.** Older tags go to a backlog of 4,096, which leaves at 32 a second while the holder's link is not busy. A larger one would displace the newest tags among the holder's 8,192.
  A tag that finds no holder is also stored until it is sent, because a restart in the split dropped it too.
  A later independent test lost the last tag before a `kill -9`, because it was stored in the batch after its event's. It is now in the same batch, also in a room without another member.
  A restart still dropped the tags beyond the rate, and those sent into a cut that the server had not noticed. So every tag is now stored with its event, and deleted once its holder has been heard 10 s later.
- **Test.** `LostTransactionTagTest`.
- **Cost.** Up to 64 KiB for each holder after an isolation, at 4 kbit/s. The table `UNSENT_TAGS`, and two more small writes for each send, which need no sync of their own. A start repeats the tags of the last minute or so.
