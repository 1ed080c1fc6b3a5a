# Sync: tokens, state and shared pages

> **Partly superseded** by [short sync tokens](sync-tokens.md), which replaced the vector of cursors.

## Tokens

`sync-tokens.md` replaced the vector that this section chose.

One room's backlog must not hold up the others, so a token needs a position for each room. A global stream position with exceptions
for lagging rooms gives short tokens, but needs a write for each append to map the stream to room positions, and after a heal
every room is an exception. A vector of room cursors needs no write, and `/messages` can use it. It costs about 20 characters a room,
which limits a user to about 1,500 rooms. The vector was chosen. A tag authenticates it, so that no field needs validation and
nobody can forge a cursor into a room.

A boot ID alone misses a backup taken in the middle of a boot: the restored disk knows the boot and reuses its positions. Checking the
event ID at the cursor is not enough either, because the same event can return to the same position after a different prefix. So each
start records each room's length, and a token is cut to the lengths at the start that followed its boot.

A wiped server learns its rooms back later, when they look like new joins, which get a window and so a gap. The token therefore carries the
timestamp of the newest join that the client knows, and rooms joined up to then are replayed when they reappear.

## State in a backlog

The state after a page's last event is one side's state, and would undo the other side's on the client. The state of the log prefix is
right, but costs a resolution for each page. Instead the client moves towards the *current* state, which is resolved anyway, and gets each of
its events no earlier than the page that holds it. A client that applies timeline state events gets the losers corrected in its next response.

## Reading a gap

A gap of 200,000 messages is about 18.5 MB compressed (92.5 bytes a message). The floor for each further client is copying that to a socket.

`SyncBenchmark gap 20 gzip`: 20 clients with lazy loading read the gap over HTTP from a cold JVM, while a local user sends 100 messages a second.
Three runs, with the variants of a run side by side on a shared 32-core machine at a load average of 31 to 47. The variants without a commit are
one-line changes to the commit "Share whole chunks among clients that read a gap".

| Variant | Loop CPU, s | Confirm p99, ms |
|---|---|---|
| Render and compress for each client (a 256 KiB cache) | 21.1, 22.4, 21.2 | 45, 69, 85 |
| Render once, compress for each client | 16.8, 19.3, 17.7 | 57, 65, 91 |
| Also compress once, but walk and copy each event for each client (b08f68f) | 6.1, 8.2, 7.1 | 60, 105, 133 |
| **Take whole chunks, and send a lazy client each member once** | 3.1, 3.7, 3.6 | 89, 91, 135 |
| The same without turns: the queue runs until it is empty | 4.5, 4.5, 7.4 | 346, 313, 449 |

- Compression was the main cost, not rendering. Chunks of 256 events are deflated separately and concatenated, which costs 1.4% in size.
- Walking cached events was guessed at 12 ms a client and measured at 110 ms. The profile showed no single cause: filters, unread counts, the search
  for state events and two copies each touched every event.
- A page's rendering time was cut from 8 to 3 ms. Confirm p99 went from 66, 54, 88 to 49, 49, 68 ms at the same CPU time.
- The cache is 12 MiB, a fraction of a gap. That suffices because waiting clients take turns, so they stay close together. A client that starts
  much later renders the gap again.

The final version, three runs at a load average of 25 to 40:

| Clients | Time, s | Loop CPU, s | Confirm p99, ms |
|---|---|---|---|
| 1 | 3.3, 3.6, 3.6 | 2.2, 2.0, 2.0 | 84, 107, 98 |
| 150 | 10.9, 18.3, 13.0 | 7.1, 7.2, 6.3 | 62, 104, 85 |

A further client costs about 30 ms. The clients share the server's JVM, so its collections are in these latencies.

## Many waiting clients

`SyncBenchmark live 5000 50` (5,000 clients in rooms of 50, 5,000 responses a second) took 6.1 to 6.5 s of loop CPU in 20 s, with delivery p50 of
2.6 to 3.5 ms. Its p99 of 126 to 179 ms was first blamed on all clients starting at once. A pause before the first message did not remove it: it matches
collections of up to 226 ms in the JVM that also holds the clients. With all 5,000 in one room at 100 messages a second the loop is nearly saturated, responses
carry more events, and delivery p50 is 0.5 to 0.6 s.

Real server processes settle it: 2 servers, 10,000 users in 200 rooms of 50, 200 messages a second for 30 s, `--sync-clients all`. That is 5,000 clients and 5,000
responses a second on each server. There was no violation, but **the latency limits are missed**. One run each, except the first row:

| Version | Confirm p50, p99, ms | Delivery p50, p99, ms | Peak RSS, MiB | Full collections | Host CPU |
|---|---|---|---|---|---|
| First | 10.5, 254 and 10.2, 283 | 39, 334 and 38, 418 | 233 | every 2.9 s | 59% and 47% |
| Shared empty filters, compact tokens | 12.7, 233 | 48, 339 | 227 | every 3.4 s | 83% |
| The same with `-Xms96m -Xmn48m -XX:SurvivorRatio=2` | 12.6, 216 | 48, 323 | 248 | every 8 s | 85% |

A request waits about a second, which is several young collections, so it is promoted with its HTTP headers. The old generation grows by about 7 MB a second, and each
full collection of about 60 MB stops the server for 160 to 300 ms. Young collections take 10 to 30 ms. Not tried: a collector that works concurrently, and
keeping only the access token and the sync token's text while a request waits.

In `heal-pair` with real servers (one run, host CPU 70%), the servers converged in 4.5 s and the clients had read the gap at 9.6 s.

## The first reader's cost

A profile of `heal-150`, where servers run the C1 compiler only, showed that rendering a gap cost as much as importing it: 16% in validating content, 12% in
escaping strings, and 7% in a store scan for invites in every sync. Small objects of strings are now recognized without a tree, ASCII strings are copied without the
encoder, and users without invites are remembered. Together, in `SyncBenchmark gap 1 gzip` with C1, loop CPU went from 2.99, 2.57, 2.95 s to 2.24, 2.09, 2.34 s. The first two
were not measured apart, and that benchmark has no invite store. Deflating, 21% of that profile, is unchanged. `gap-delivery.md` and `capacity.md` continue from here.
Chunks are now also compressed with zstd, and their cache is 3 MiB.
