# Fair shares for clients

## Problem

Handlers ran in order of arrival, and a full buffer refused whoever came next. `interop/benchmark_overload.py` on 9055715, one run of each load:

| Load | Another user's requests |
|---|---|
| Long polls with large filters; 3,000 concurrent `/state` | The server exited |
| Unfinished uploads; unread responses | 42 and 4 errors, starting with 429 |
| 3,000 concurrent `/messages` | A send took 33.7 s |
| 1,000 concurrent `/publicRooms`; large JSON bodies | A send timed out after 60 s |
| Bodies in chunks of one byte, without a login | A send took 35.1 s |

docs/reference/overload.md has the design and its figures. All runs shared a busy host, and the versions were not run alternately.

## Steps

Each row gives the slowest send of single runs. The changes within one row were not measured apart.

| Step | Long polls, ms | Uploads, ms | Large JSON, ms | Small chunks, ms |
|---|---|---|---|---|
| `FairScheduler`, `FairPool` and deferred decoding, with turns of 12 ms | 3,529–9,011 | 287–1,027 | 346–1,191 | 997–1,599 |
| Up to 1,024 accepts a poll; idle accounts kept; a limit on small chunks | 260–289 | 267–284 | 224 | 214 |
| Turns of 6 ms; packed filter lists; a margin of an eighth for evictions | 267 (median from 62 to 28) | 260 | 158 | 60 |
| Reads of at most 16 KiB, whose gain is within the noise | 182–258 | 129–275 | 123–150 | 212 |

**Wrong guess.** I took the stalls of the first row for garbage collection or lost packets. Stack samples showed a loop that went on serving
established connections. Raising `maxMessagesPerRead` on the listener had had no effect; the stalls ended with `respectMaybeMoreData(false)`. From that I infer that Netty's epoll
listener otherwise stops after one accept.

**Dropping an idle client's account** looked free, since an account banks no credit. But it returns at the virtual time, which then never advances while several
clients send one request at a time, and a client with two tasks starves. Accounts now stay until the queue is empty (`FairSchedulerTest`).

What remains are full collections of 60 to 160 ms, caused by promoted request bodies, and the first burst of connections on a cold JVM.

## Choices

| Option | Assessment |
|---|---|
| A fixed quota for each address | Restricts a camp behind one NAT. A request is instead attributed to its user once its head is decoded |
| Always evict to admit the newcomer | Equal clients on slow links would abort each other's responses without end. Only a clearly larger holder is evicted |
| A CPU rate limit for each user | Would slow one user's catch-up on an idle server. Only the time beyond 10 ms in one task is rate-limited |
| Queue all input before decoding | Behind a proxy, each new request would wait with the anonymous input of that address. The first 8 KiB are decoded at once |
| Trust `X-Forwarded-For` from loopback by default | A proxy that does not set the header would let clients forge it. It is a setting |
| Charge a name change to the write limit | One change in 1,000 rooms would block the user's messages for 90 s. It has its own bucket |

## Idle clients

With matrix-js-sdk 43.0.0 and Rust cryptography, 9055715 got 2,686 key queries during 12 syncs, and now gets 2. Version 37.5.0, which the tests pin, repeats the query only
once a sync, so the first form of `test_idle_client` missed the fault; it now causes ten syncs. Version 43 also uploaded keys 7 times, because `/sync` had no
`device_one_time_keys_count`.

## The slowest sends

At a load average of 30 to 45, seven loads each had a send of 251 to 501 ms. Collector logs, profiles and timestamps within the slow requests showed these causes.
Runs lasted 4 s, and their spread is wide.

| Cause | Change | Before; after |
|---|---|---|
| Waiting bodies were promoted: four full collections a second, of 110 to 190 ms | Bodies wait in direct memory. A client that buffers little is read ahead, which was not measured apart | Uploads: median 112; 14 ms, slowest 282; 62 ms |
| Copies of parsed filters filled the old generation: a collection of up to 280 ms | Requests share them through a weak cache | Long polls: median 30; 11 ms, and no full collection. The slowest send did not improve |
| When 30 floods begin, all accounts are equal, and a request waits for the first task of each | Clients with few tasks go first, like the sparse flows of `fq_codel` | Long polls: 227–457; 165–299 ms. Time in the queue 53–206; 0–90 ms |
| Small chunks within the first 8 KiB were decoded outside any share | They are deferred | 121 and 230; 151 and 92 ms, within the noise |

Two attempts failed:

- Recognizing a busy user's token in the raw input, and deferring that head (commit 087cd7c). With it 172–344 ms, without it 165–457 ms, and it won four of nine alternating pairs.
- Transparent huge pages shortened full collections by about a fifth, for 5 MiB more memory. That was too little to change every server's heap.

A full collection takes about 0.25 µs for each live object on this host: 560,000 with 1,000 rooms, and 120 more for each connection. Only a concurrent collector would remove that pause.

## Bursts of connections

A send that met the arrival of 3,840 long polls still took up to 447 ms. A profile and timestamps of each batch of accepts showed no full
collection in those sends, but these causes:

| Cause | Change |
|---|---|
| The send waited for the setup and decoding of every earlier connection, about 65 µs each | Beyond eight connections a poll, `FairAcceptor` only reads the token, in about 23 µs with the accept. The rest is a task of that user. `TCP_DEFER_ACCEPT` makes the token available at the accept |
| Linux doubles the file descriptor table on demand, and in a process with threads each doubling blocked for 17 to 40 ms. A CPU profile does not show this | The launcher grows the table while it has one thread |
| The first batch of 1,024 accepts took up to 170 ms and later ones 35 to 80, which suggested interpreted code | The training run has bursts of connections. A token is also looked up only once a poll, which was not measured apart |

The load average was 35 to 55. Runs of 2 s, some of which ended before the burst did:

| Version | Slowest send of each run, ms |
|---|---|
| Before | 83, 182, 205, 338, 382, 447 |
| `FairAcceptor` alone | 157, 211, 245, 326 |
| The descriptor table alone | 40, 183, 199, 200, 251, 273 |
| Both | 192, 229, 241, 283 |
| All changes | 75, 99, 103, 153, 195 |

Six alternating pairs of 4 s, and three simultaneous pairs of 6 s:

| Version | Slowest send of each run, ms |
|---|---|
| Before | 140, 244, 281, 214, 264, 396; 215, 189, 204 |
| All changes | 126, 106, 138, 78, 209, 73; 72, 86, 86 |

With 17,000 idle connections, five simultaneous pairs gave 113 to 309 ms before and 52 to 213 ms after. One more run after the change gave 272 ms.
