# A crash in a checkpoint kept erased text

Found by independent testing of storage and of the operator's tools. RocksDB builds a checkpoint in `NAME.tmp`. After a kill nothing deleted that directory, whose hard links kept text that was erased later, while `weft erase` reported success.
A finished checkpoint that was younger than ten minutes did the same.

`Checkpoints` now deletes every checkpoint that is unfinished or over ten minutes old. A purge waits up to 5 s for the others to be released, and then fails with their name.
Ages come from the monotonic clock. They were read from the name, so after a clock step each checkpoint deleted the previous one, which independent testing of earlier suspicions found.

Test: `CheckpointsTest`. The first fix also deleted finished checkpoints at a restart, against their documented lifetime. Cost: a purge fails while one is kept. Interrupted backups and restores outside the data directory stay, as docs/spec/erasure.md lists.
