# A file that was opened in an outage stayed at 504

**Found by** independent testing of the clients. After 330 s without the uploader's server and a heal of one pair, other files arrived in 11 s, and this one not in 120 s.

[other-downloads-stall-file.md](other-downloads-stall-file.md) has the cause, the fix and its cost.

**Tests.** `MediaPathTest.fileArrivesDespiteRandomCutsFullDisksAndDepartures`.
