# After a restore, running clients showed old messages below new ones

- **Found by** the devices tester.
- **How it showed.** matrix-js-sdk showed 13 to 20, then 1 to 12, with `/sync` and with sliding sync.
- **Cause.** A rolled-back token continued from the end of the disk without `limited`, although the client's timeline began later.
- **Fix.** A partial view gets the room once the reachable members are compared, and its first timeline is limited.
- **Test.** `RolledBackTokenTest.olderEventsReplaceTheTimelineOfAPartialView`.
- **Cost.** Such a client reloads each timeline once. With sliding sync, matrix-js-sdk never discards a timeline, so it still appends events that return only after a split.
