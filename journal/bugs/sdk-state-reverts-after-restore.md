# After a restore, matrix-js-sdk kept the backup's room state

Found by independent testing of the clients. The client showed an old topic, and a banned user as joined, after the servers had converged.

**Cause.** The restored server sent its old state. The lost events then returned only in the timeline, where the library drops an event whose ID it holds.

**Fix.** After a loss, the next response repeats each winner in `state`.

**Test.** `ResumedClientPropertyTest`. Its first client drops known events.

**Cost.** See [lazy-members-stale-after-restore.md](lazy-members-stale-after-restore.md).
