# Waits for dead servers, and slow clients

## Problem

A client asked for 40 files of an unreachable server, and then got 429 for its own upload. `/hierarchy` waited 10 s on each level for a dead server in `via`, although a live one had answered.
Both were found on real processes. Reading the code showed the same kind in four more limits, each of which summed the waits for all servers:

| Limit | What one dead server blocked |
|---|---|
| 32 unfinished requests of a user to an endpoint | Local profiles, joins of local rooms, local key queries |
| 512 queries of a user | That user's queries to live servers |
| 1,024 requests to peers | Everyone's. Key claims have a window for each user, so 61 users sufficed |
| 64 alias queries to application services | The aliases of the other services |

## Options

None but the last was built.

| Option | Verdict |
|---|---|
| Raise the limits | Moves the fault, and multiplies what one user can hold |
| Run the handler, and refuse only if it waits | The wait goes on after the 429, so nothing is bounded, and a refused join can still happen |
| A limit for each server that the request's path names | Refuses a cached file of the dead server, which is the usual case when a room is opened. Key queries name their servers in the body |
| **A limit where the wait starts, for each user and destination** | Chosen: `RemoteWaits`. The endpoint's limit grows by the user's counted waits, so no route needs to know of them |

A limit for each destination alone is no bound, because a client invents names. So each pool has a total, beyond which only a known server gets a small share.
A download beyond its limit runs with a timeout of 0, so a stored file is served.

## Slow clients

The timeout of a connection restarted at five events, such as the start of a response. A sync is one message, so a client that read 1.2 MB at 32 kbit/s was cut off after 1 MB, and asked again for ever.
A request's head and body had no such event either, and Netty ends a TLS handshake after 10 s.

The five calls are replaced by one rule: every 18 s, the server reads the bytes that the kernel has received from the client and seen acknowledged.
A sync of 1.27 MB now completes at 32 kbit/s, in 349 s on a real process.
A client can now hold a connection with one byte in 180 s. It could before with one short request, and the pools of [overload](../docs/reference/overload.md) bound both.
