# The file of a server that had left needed a direct link

**Found by** independent testing of the clients. With only the reader's server cut from the uploader's, the download gave 504 for 120 s.

[other-downloads-stall-file.md](other-downloads-stall-file.md) has the cause, the fix and its cost.

**Tests.** `MediaPathTest.fileArrivesDespiteRandomCutsFullDisksAndDepartures`.
