# One room's evicted history failed a whole bundle

- **Found by** the operator's tester.
- **How it showed.** Two camps had evicted a room, and were restarted without a reachable archive. Neither could write a bundle for the other, so the messages of their other rooms stayed undelivered.
- **Cause.** After a restart the writer does not know what the recipient holds, so it exports the whole room, and the failed fetch ended the export.
- **Fix.** The export continues behind that room's evicted history, and names the room. The room's heads tell the recipient whether it lacks anything.
- **Test.** `ArchiveOutageTest.bundleCarriesTheNewMessagesOfAnotherRoom` and the two tests after it.
- **Cost.** Each such room delays the export by one failed fetch, 6 to 18 s. The summary of an export has the field `incomplete_room_ids`.
