# Retries of contacts on a full link

`audit/radio-24k.json` with seed 80123 missed P4's bound of 104.9 s on real servers. `ss -tin` showed dozens of sockets in SYN-SENT during the transfer.
The gap filled the link's queue, so dials of further contacts timed out. Their `GAP` retries overlapped every 200 ms, and the kernel repeated each SYN every second:
by arithmetic, 12 kbit/s for each contact. The gap stalled, connections timed out, and trials added copies.

| Version | Seconds |
|---|---|
| Before | 63, 70, 71, 86, 115, 270, two over 300 |
| Without the installer's window | 98, 238 |
| Half the window, and longer response timeouts under congestion | 61, 68, 71, 80, 104, 116, 140, 250 |
| and later trials, with no failover from an earlier gap's source | 63, 64, 65, 75, 82, 102, 110, 238, two over 240 |
| and `REQUIRED` for contacts once their site is reached | 62, 65, 66, 78, 103 |
| **Only that priority** | 64, 64, 67, 67, 68 |

Rows three to five lack the rule that keeps a parent whose stream has not caught up. They treated symptoms, because I first looked only at established sockets, and were dropped.

The rule is now in `DialPolicy`, where it also covers parents, and holds after every connection to the site has closed.
`UpkeepBudgetTest.retriesOfAContactDoNotOverlapOnceItsSiteWasReached` is its regression test.

**Open.** `RoomFetcher` seems to count the source of an earlier gap as silent although nothing pings it: some trials start 1 to 2 s after a heal.
