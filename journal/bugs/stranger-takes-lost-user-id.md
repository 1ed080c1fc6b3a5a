# A stranger registered a lost user's ID and read her private room

- **Found by** the tester of documented caveats.
- **How it showed.** A wiped server with open registration reached no peer. A stranger registered an existing ID, got that user's pending invite, and locked her out after the heal.
- **Cause.** An empty disk counted as a new server until a peer showed otherwise.
- **Fix.** [One stored state](../log-completeness.md): an empty data directory without the file `first-start` is a known loss, and clients cannot register until the log is complete.
- **Test.** `EmptyDirectoryTest`.
- **Cost.** A wiped server refuses registrations until its replicas answer, or its operator accepts the loss. The stored cause `EMPTY_DIRECTORY` is new.
