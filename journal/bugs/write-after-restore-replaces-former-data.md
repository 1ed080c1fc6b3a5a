# After two losses, a reset can keep another person's secret storage

- **Found by** a tester of the fixes, on real servers (LOSS-33).
- **How it shows.** If an added account writes after a heal, a dead disk and a restore in a split, a reset gives the former holder the other person's secret storage and master key.
- **Cause.** By the code, `UndoLog` takes the first heal's merged row for the lost one.
- **Fix.** None was tried.
- **Test.** None yet.
