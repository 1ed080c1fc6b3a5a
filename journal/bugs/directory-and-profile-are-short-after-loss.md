# The room directory and a whole profile were short after a loss

- **Found by** the differential test of data losses.
- **How it showed.** A restored server in a split answered `/publicRooms` without a lost entry, and a lost profile with `{}`.
- **Cause.** Both were built from the local rows.
- **Fix.** On an old or empty disk, both get 503 until the named replicas have answered: the directory always, and a profile if the disk has no row for it. The directory also waits for its rooms.
- **Not changed.** An initial `/sync` and the set of push rules. matrix-js-sdk starts only after both, so a 503 would keep it from chatting in a split. A later `/sync` delivers what returns.
- **Test.** `IncompleteLogTest.publicRoomListOmitsNoLostEntry`, `wholeProfileOmitsNoLostField`, and `LossDifferentialTest`.
- **Cost.** Such a server shows no directory in a split, and no profile of a user who had none in the backup.
