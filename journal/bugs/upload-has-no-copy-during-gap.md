# An upload gets no second copy while a large gap arrives

- **Found by** the tester of the core, with record-check seed 911062 (`A8_unshared_upload_lost`).
- **How it showed.** A restored server fetched its history for 14 s, and was wiped 5 s later. The uploads that it had confirmed since the restore were lost, although its replicas were reachable.
- **Cause.** `UploadBudget` adds nothing to the log while a gap arrives in any room, and for 5 s after it. The status counts such files in `unarchived_uploads`.
- **Fixed in 0.6.0** ([journal](../log-replicas.md#chunks-during-a-heal)). Each chunk in the log goes to every replica, of which one is at another site. Without the pause, copies would compete with the heal for that link. A fix must pause each far replica by itself, which changes the window and the comparison of the log.
- **Test:** `ServerLogTest.uploadIsAdmittedWithinAMinuteWhileAGapArrives`.
- **The checker** had also missed its planted `R1_stale_read` in that run, because it had planted it on a message of a sealed user, which the rule exempts. It now selects another message.
