# While another site fetched files, only two uploads a minute got a second copy

- **Found by** the tester of the core, with record-check seed 770325.
- **How it showed.** Three uploads of 4 kB were lost in a rollback, over 60 s after their confirmation. The record does not show which wait held them; this one, and the [small batches behind a proxy](proxy-stalls-to-device-messages.md), both reproduce.
- **Cause.** While it serves a file to another site, a server should add 256 KiB to its log every 30 s. `UploadArchiver` counted blocks, and a file of any smaller size is one block.
- **Fix.** It counts bytes.
- **Test.** `FileRightByIdTest.smallUploadsEnterTheServerLogWhileAnotherSiteFetchesFiles`. Before the fix, 1 of 100 files was in the log after about 55 s.
- **Cost.** An interval can take up to 512 KiB, if a whole block follows small files.
