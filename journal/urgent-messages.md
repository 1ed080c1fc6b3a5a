# Urgent messages

## Problem

On release 0.5.0, an `@room` order took 82 s over 64 kbit/s in a busy room with 20,000 waiting events, and up to 36 s in a quiet one. In a room of 524, `/readers` gave a count and no names, and nothing listed who had not read.

## Decisions

**Which messages count.** The sender needs the level for `@room`, both before the event and now. The import checks only the current state, which it resolves anyway. Checking the state before the event there would let any member force one resolution for each forked frontier, inside an append that cannot be sliced. The read path checks both, so servers with the same events agree, except after a demotion that a later promotion undoes.

The import looks for the property's name only after a quotation mark and at dots. A plain text has no quotation mark and ciphertext has no dot, so an ordinary event costs one scan of eight bytes at a time.

**Fair share.** Anybody moderates the rooms that they create. A limit for each sender would stop a director who writes to 60 camp rooms, and a hostile server can invent senders. So the limit is 64 rooms for each origin server, and its sender with the most rooms loses first. The link's own limit, half of the bytes, covers the rest.

**Acknowledgements** are reactions, so that every client can send one and nothing new must be replicated. Receipts were the alternative, but they mean "was on the screen", and large rooms exchange only their counts.
The relation index lists an event's children by position, so finding one user's reaction among 6,000 would read and parse all of them for every user who opens the page. A second index by event and sender makes that one look-up.

**The server lists a user's open orders.** The page's sync skips ahead after 1,000 events, which is exactly the heal in which an order arrives. Every page asks again after each such skip, so the index holds each order's ID and sender, and the heap the rooms that have any: an acknowledged order costs no read of the log.

**Which servers lack it** reuses the query for holders, whose answer already was a set of name hashes. That query takes up to 14 s just after a cut, so the endpoint waits 2 s and keeps later answers. A server that has written a descendant needs no query.

**The warning about a backlog** asks who lacks the event 100 positions back. Reading the outbound queues was rejected: the thin link is often two hops away.

## Measurements

Simulated, seed 1, one run each (`UrgentOrderTest`): 64 kbit/s, a round trip of 600 ms, a split of 6 minutes. The order follows 20 messages of its own room. Seconds from the heal until the other side has stored it:

| Backlog of other rooms, on each side | Shortest gap first | With the urgent class |
|---|---|---|
| One room, 20,000 messages | 2.8 | 2.8 |
| Four rooms of 5,000, hub of four servers | 4.3 | 4.3 |
| 300 rooms of 5 | 37.6 | 6.7 |
| The same, order from the camp | 31.5 | 6.2 |
| The same, each room marked urgent by an ordinary member | 35.8 | 6.8 |
| 300 rooms of 5, hub of four servers; order from the camp | 31.4; 33.8 | 6.5; 6.5 |
| 500, 700 and 1,000 rooms of 1 | | 8.2, 9.3, 14.7 |
| 1,500 rooms of 5 | | 19.1 |

On two real servers behind the lab's link emulator, with the same link and a split of about 50 s, each side had 1,000 messages in 200 rooms and 3,000 in one more. The order was written through the client API, and the clock stopped when the other server served it.
The six runs shared three cores at the same time, and each time includes up to a second of the runner's jitter.

| Seed | Release 0.5.0, s | With the urgent class, s |
|---|---|---|
| 1 | 23.8 | 6.6 |
| 2 | 27.4 | 7.3 |
| 3 | 26.1 | 7.5 |

In a room of 6,000 members on three real servers, 5,900 of whom had acknowledged, five requests for `/acknowledgements` took 122, 45, 33, 28 and 46 ms, and five for `/urgent` 62, 3, 2, 2 and 1 ms. The page showed its list after 250 ms.

The guess that large gaps were the problem was wrong: the scheduler already let a small gap pass them. Many gaps smaller than the order's were.

## What remains

Above about 700 rooms that two servers share, the 10 s are missed. A new connection first writes four control messages for each room: 450 kB before compression for 1,500 rooms. The recipient's subscription for the order's room left after 11.8 s, behind those of other rooms.
Sorting the rooms was not tried, because the recipient cannot know which one is urgent. A reconnection whose cost does not grow with the number of rooms would.
