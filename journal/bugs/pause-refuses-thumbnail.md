# A pause made a server refuse a valid thumbnail

Found by independent testing of the clients. After a `SIGSTOP` of 6 s during a decode, the image got 413 for ten minutes.

**Cause.** The timeout measured elapsed time, and a refusal is cached.

**Fix.** It measures the decoding thread's CPU time.

**Test.** `ThumbnailRendererTest.onlyCpuTimeCountsTowardTheTimeout`.

**Cost.** One system call for each read of at most 256 bytes.
