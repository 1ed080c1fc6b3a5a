# A redaction in an archive outage removed a room from the server log

- **Found by** the disk tester.
- **How it showed.** In a single-server room with evicted history, an old message was redacted while the archives were unreachable. After a wipe, 0 of 2,201 replicated messages returned.
- **Cause.** A room that waited for a fetch left the set of rooms with a gap, so the replicas were told to delete the chunk that had no replacement yet.
- **Fix.** The room counts as being rewritten until its gap is filled.
- **Test.** `ArchiveOutageTest.redactionKeepsARoomInTheServerLog`.
- **Cost.** The replicas keep all replaced chunks, with the erased text, until an archive is reachable.
