# A server with a low disk kept files from its site

**Found by** independent testing of the clients. With all links up, a healthy server gave 504 for over 100 s in each room where its neighbor with 250 MiB free ranked higher.

[other-downloads-stall-file.md](other-downloads-stall-file.md) has the cause, the fix and its cost.

**Tests.** `MediaPathTest.neighborWithAFullDiskDelaysNoFile` and `readerWithAFullDiskGetsTheErrorAndLaterTheFile`.
