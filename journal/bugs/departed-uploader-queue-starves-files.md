# Path queries congested a departed uploader

**Found by** independent testing of the path search. A server that had left 12 rooms and reached one member supplied no file, even to that member.

**Cause.** A removal check, which takes 6 s if the members are unreachable, held the connection's whole queue. Repeated queries filled it faster than it drained.

**Fix.** Only the requests of the checked room wait, so the checks of different rooms run concurrently. It costs nothing.

**Test.** `MediaPathTest.departedUploaderChecksItsRoomsConcurrently`.
