# A forwarded file was deleted with its original

- **Found by** independent testing of the clients.
- **How it showed.** The forward stayed in the history, and its file was on no server.
- **Cause.** A forward had one attempt at verification, in the heap, which failed while the original was unverified. Nothing fetched the file, and a fetched copy was only in the cache.
- **Fix.** `ForwardVerifier` rescans a file's citations whenever one is verified, and all citations at a start. It fetches what a local user forwards, and makes it that user's upload.
- **Not done.** The file is still lost if the original is erased before the fetch ends, or if a full quota leaves it in the cache and it is evicted. The uploader's server cannot know of the forward.
- **Test.** `MediaTest.unopenedForwardsOutlastTheOriginal`.
- **Cost.** A forward transfers the file at once, and counts toward the quotas.
