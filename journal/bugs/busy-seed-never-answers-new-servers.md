# A busy seed never answered any of the servers that started at once

- **Found by** a test for [the copies of the directory](new-servers-take-five-directories.md), with too little CPU for the seeds.
- **How it showed.** 100 simulated servers with 1/32 of a core each. After 60 s and 2,910 timeouts, no server but the seeds had the directory.
- **Cause.** The handshakes of all servers took a seed longer than their response timeout of 2.5 s. All closed their connections and dialed again, with the same timeout, so the seed did nothing but handshakes.
  This may also be why 200 real servers on 16 threads had no response for two minutes. They were not rerun.
- **Fix.** A connection that falls silent right after its handshake, while the peer still answers dials, doubles the timeout of the next. All have the directory after 15 s, and after 65 s with 1/100 of a core.
- **What failed.** A longer wait for only the first byte of a connection. A seed sends its `Hello` with the handshake, and falls silent after that.
  Doubling after any failure in the first 40 s: short cuts then did that too, and 8 of 72 relayed contacts carried under 20 kB, against none.
- **Test.** `DirectoryGossipTest.serversThatStartAtOnceTakeOneCopyFromBusySeeds`, with the factor 64.
- **[Fixed later](../set-up-at-1000-servers.md#the-start).** With 1/200 of a core, the handshakes take a seed 20 s, and no server has the directory after 120 s (`serversThatStartAtOnceGetTheDirectoryFromOverloadedSeeds`).
- **Cost.** A peer that accepts connections and does not respond keeps each for up to 30 s longer. It is overdue as early as before, so trees and fetches leave it as early.
