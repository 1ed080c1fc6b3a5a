# Behind a TCP proxy, to-device messages and the server log sent one batch in each round trip

- **Found by** the tester of the core, with record-check seed 770325 and `--topology`.
- **How it showed.** With a round trip of 240 ms, each queue delivered four batches a second. After a destination's loss the origins first repeat their retained payloads, so new messages waited for 150 s and more.
  Of 125 messages that counted as lost, 114 were still queued at the end. The other 11 were in such a queue when their origin was rolled back, and had no copy, because they reach another site's replica only every 10 minutes. Three uploads had not entered the log after 60 s.
- **Cause.** A proxy that terminates TCP, as satellite modems do, answers the handshake itself. Every ping then looks like a queue, so the path always counted as saturated, and `QueueLink` had a window of 0.
  The twin: `RequestChannel` took the hidden round trip for transfer time, and shrank the server log's batches to 2 KiB.
- **Fix.** Both compare a response with the fastest one that they have had. On a saturated path the queue's window grows while statuses show no queue, and shrinks otherwise.
- **Not changed.** `ArchiveChannel` and `RecordPuller` also subtract the handshake's round trip, so behind a proxy they keep their least window or pause longer. Their work is finite.
- **Test.** `ProxiedLinkTest`. Before the fix, 500 messages took over 60 s and 1 MB of rows over 40 s, on 2 Mbit/s.
- **Cost.** On a full link, a backlog of to-device messages can lengthen the round trip by about a quarter.
- **Still open,** found by the tester of this fix. Without site labels, 48 to 78 messages arrived in 30 s, against 396 to 560 with them. The server log's bursts probably exceed the window's tolerance.
  `ProxiedLinkTest.toDeviceBacklogDrainsBesideTheServerLogWithoutSiteLabels` is expected to fail. Labels only raise the load at which it begins: in that simulation, beside 20, 30, 40 and 200 kB of rows a second, 500, 127, 63 and 63 of 500 messages arrive without labels, and 500, 500, 183 and 63 with them.
- **Fixed since:** a confirmed proxy counts as a WAN ([field-faults](../field-faults.md#a-proxy-that-terminates-tcp)).
