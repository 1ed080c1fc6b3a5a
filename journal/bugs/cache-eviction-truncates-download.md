# An eviction ended a download

- **Found by** independent testing of the clients.
- **How it showed.** With a small cache, the connection closed after status 200.
- **Cause.** Each chunk opened the file again.
- **Fix.** A response keeps its file open. An erasure closes it.
- **Not done.** Pinning would let a slow reader block all fetches. A peer whose file is evicted still has to ask again.
- **Test.** `MediaTest.downloadOutlastsTheEvictionOfItsFile`.
- **Cost.** One descriptor for each download, and the space of an evicted file until its downloads end.
