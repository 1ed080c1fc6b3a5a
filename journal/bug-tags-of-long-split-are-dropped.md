# A retry after a restore created a second event if over 256 sends had followed in a split

- **Found** in the journal's own list of limits.
- **Cause.** A server kept only 256 unsent tags, so that they would not compete with a heal. It kept as few of those that it had sent into a cut.
- **Fix.** Older tags go to a backlog of 4,096, which leaves at 32 a second while the holder's link is not busy. A larger one would displace the newest tags among the holder's 8,192.
- **Not covered.** Unsent tags are in memory, so a restart in the split drops them.
- **Test.** `LostTransactionTagTest`.
- **Cost.** Up to 64 KiB for each holder after an isolation, at 4 kbit/s.
