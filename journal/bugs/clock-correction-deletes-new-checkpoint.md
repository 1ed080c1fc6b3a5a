# A clock correction deleted new checkpoints

Found by independent testing of earlier suspicions. A checkpoint's age was read from its name, which stayed ahead after a backward step of the clock, so concurrent backups failed.
It now comes from the monotonic clock: see [the fix](crash-in-checkpoint-keeps-erased-content.md). Test: `CheckpointsTest.lifetimeDependsOnMonotonicClockOnly`.

**Cost.** Across a restart only the modification time shows the age. A backward step of the clock then adds at most 10 minutes, and a forward step ends the lifetime early.
