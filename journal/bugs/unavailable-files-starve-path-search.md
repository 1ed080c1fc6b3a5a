# Requests for offline files took all path searches

**Found by** independent testing of the path search. While clients requested 120 files of an offline server, a file that had a path never arrived.

**Cause.** The oldest fetches took every token of the server's rate limit.

**Fix.** Path searches start only in the periodic check, for the file whose last search is oldest first.

**Cost.** A search starts up to 0.5 s later.

**Test.** `MediaPathTest.requestsForOfflineFilesDoNotStarveAnotherPathSearch`.
