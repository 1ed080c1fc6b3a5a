# A metered server forwarded files of any size

**Found by** independent testing of the path search. In a partial cut, a 20 MiB file crossed a metered server with `media.max_file_mib = 1` and no reader.

**Cause.** Only a server that stored a file checked its length, and the first reply won, metered or not.

**Fix.** A server offers no path for a file above its limit. It remembers the length and passes on no further query, which would displace those of other servers. Metered peers are queried 3 s after the others.

**Cost.** A file above the limit of the only server on its path waits for the heal. Each metered server on a path added 3 s, which [broke long chains](metered-chain-never-delivers-file.md).

**Tests.** `MediaPathTest.meteredServerForwardsOnlyFilesWithinItsSizeLimit` and `pathAvoidsAMeteredOrLimitedServer`.
