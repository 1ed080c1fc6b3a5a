# One damaged page stopped a server with a nearly full disk

- **Found by** the tester of documented caveats.
- **How it showed.** With 100 MiB free the mirror had yielded. One overwritten page then needed a rebuild, which found no space, and the server refused connections for all rooms.
- **Cause.** Without its copy a file had no redundancy at all, exactly when a rebuild cannot run.
- **Fix.** A file without a copy gets parity, 3% of its size, which repairs up to 16 pages in each 2 MiB in place. A smaller rebuild was considered and not built: with the salvaged rows converted in place it still needs one copy of the database, and the import of the events a second. So damage beyond the parity still needs that space (`RebuildSpaceTest`).
- **Test.** `ParityTest`.
- **Cost.** While the mirror is reduced: 3% of the database, and each large commit reads up to 2 MiB of its value log again. Files named `*.parity` appear in `mirror/`.
