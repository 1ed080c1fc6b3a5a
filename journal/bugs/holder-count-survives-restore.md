# After a restore, the page claimed holders for a message that had none

- **Found by:** independent testing of the clients.
- **Symptom:** In a room of over 1,000 events, a message sent after a restore in a split was labeled "held by all 2 servers".
- **Cause:** Holder counts are kept by arrival index, which a restore reuses. The page inferred a restore from a repeated full state, which it cannot do in a window.
- **Fix:** The first `/sync` response for a rolled-back token has `org.dunmore.weft.rolled_back`. The page then treats every room as cached and makes an initial sync, which resets all that it keeps by arrival index.
- **Test:** `web/test/restore.test.js`; `EndedMembershipTest.firstResponseAfterARestoreReportsTheRollback`.
- **Cost:** One initial sync for each open page after a restore, and a new response property.
