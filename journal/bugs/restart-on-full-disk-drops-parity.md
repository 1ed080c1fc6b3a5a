# A restart on a full disk left its new tables without parity

- **Found by** the tester of eviction.
- **How it showed.** After a start with 60 MiB free, one bad page in a file that the start had flushed caused a rebuild, which destroyed 2 messages.
- **Cause.** Each start began with a whole mirror, and copied its new tables. The reduction a second later deleted those copies, and older files get parity only above 72 MiB free.
- **Fix.** A mirror that has no copy of any table starts reduced.
- **Test.** `FullDiskRestartTest`.
- **Cost.** None.
