# The copy into the server log discarded an upload that a peer could have completed

- **Found by** a run of the full test suite.
- **How it showed.** A peer held the first blocks of a file whose first block was damaged on its origin, and got 504 in place of the file.
- **Cause.** Now that every upload is copied, that copy met the damage first, and moved the whole file away.
- **Fix.** The copy skips such a file. A download or the scrub still discards and refetches it.
- **Test.** `MediaTest.transferResumesAfterTheValidPartOfAPartialFile`.
- **Cost.** None.
