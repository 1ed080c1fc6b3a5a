# A user who was banned in the new room invited outsiders to the old one

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** the tester of the web client.
- **How it showed.** The outsider read the history of a private room.
- **Cause.** Changes flowed only from the old room to the new.
- **Fix.** `BackwardBans` repeats each ban and its unban in the old rooms. Those copies never flow forward again.
- **Test.** `UpgradeLinkTest.banInTheReplacementBindsInAllOldRooms` and `canceledBanOfTheReplacementIsUndoneInTheOldRoom`.
- **Cost.** One event in each old room for each ban. A user whose ban is canceled must accept an invite to read on there.
