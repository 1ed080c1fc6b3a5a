# Late responses on a link that live traffic fills

**Problem.** Sites of 3 to 5 servers behind uplinks of 160 to 512 kbit/s collapsed without any fault. The load needed at most a fifth of the thinnest uplink at its floor, yet two of three generated `many_rooms` networks broke P4.

**Cause.** A lost packet or a short queue makes one connection late. Every room whose parent is on it then subscribes elsewhere and later returns, and the active ones send their events directly to the other sites.
Those bytes lengthen the queue, which makes more connections late. The cost of one late response grows with the number of rooms, not with their traffic.

**Method.** Simulated, one run each: 24 servers on six such uplinks, 2,030 rooms, and 36 Megolm messages a second for 50 s. Bytes are IP bytes between sites for each event that crosses, of which its pack is 450.

| Change | Delivery p99, s | Bytes |
|---|---|---|
| None | 71 | 2,248 |
| Lazy announcements wait up to 2.5 s for a packet | 66 | 2,028 |
| That, and announcements need no pong | 72 | 2,186 |
| A batch interval may start outside a heal | 55 | 2,012 |
| No direct delivery while any connection to the late peer's site has brought bytes | 56 | 1,756 |
| Rooms without an event in 5 s keep a late parent | 43 | 1,770 |
| That, and no direct delivery at all | 6.9 | 1,243 |
| **A connection with a queue counts as late only if its site is silent** | **4.1** | 1,356 |
| That, and idle rooms keep a late parent | 3.3 | 1,229 |
| Idle rooms keep their parent, no direct delivery, and the three changes that save packets | 3.7 | 913 |

I first expected packets to be the cause, since announcements and their pongs were over half of them. Saving those does not end the feedback, though it saves a quarter of the bytes once that has ended. It is not built:
it needs a feature name, and the missing pong is what reveals a cut on a quiet connection.

The rule for idle rooms was not adopted, because it would delay their first message after a real cut.

**The rule.** The queue comes from TCP's smoothed round trip, because a ping cannot tell a queue from a retransmission. The runs above used a threshold of 50 ms; it is 80, to stay clear of delayed acknowledgements.
A silent site was not noticed behind a queue, because bytes from before the cut arrived later than the least round trip. It now allows for that queue.

The rule does not apply during a heal. There it had no consistent effect on `remote-site`, simulated with joined bodies: 63, 38 and 38 s with it, against 39, 40 and 36. The 63 s had 3.7 MB of duplicate ranges, whose cause is not traced.

**Cost.** A parent that dies silently behind a full link, while its site lives, is replaced only when its connection times out or a lazy neighbor overtakes it. The rule has not run on real servers.
