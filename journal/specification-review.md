# Review against the specifications

**Problem.** The code had been tested against its own documents and a few clients. Nobody but its authors had read it against
the Matrix specification, or against what its native libraries do on failure. This review is by a model that wrote none of it.

**Sources.** matrix-spec d0ba2aae; RocksDB 1dfa729793 (11.9, with experiments on the 11.8.1 in use); the source archives of
netty-codec-http 4.2.21, zstd-jni 1.6.0-1 and the Corretto provider 2.5.0; `SslHandler` at Netty 0bb88a3e06 (4.2.8, since
4.2.21's source was not available); the provider's `csrc/sign.cpp`.

**Method.** Read first, then reproduce each suspicion on two real servers or on RocksDB alone, fix it, and repeat the reproduction.
Findings marked *read* were not reproduced before the fix.

## Authorization, redaction and state resolution

Compared rule by rule: room version 12's rules 1 to 11, the v11 redaction lists, the handling of redactions, each definition and step
of resolution v2.1, and the five rules of history visibility. **No verdict or resolution differs** beyond the listed differences.
The two shortcuts in `StateResolver` were checked by argument: every event between two conflicted events is in the auth difference or
reaches a conflicted event that is in every chain, and so no auth path leaves the full conflicted set.

Three differences were missing from docs/spec/permissions.md and are now listed: the narrower grammar of server names,
`third_party_invite.signed` in a redaction, and server ACLs.

## Client API

Every endpoint of docs/reference/client-api.md was read against its OpenAPI file. 125 distinct live responses, with a 200 from each of 66
operations, were validated against the schemas. Two mismatches remain on purpose: `display_name: null` in `/joined_members`, which
matrix-nio needs, and `?format=event`, where every event matches both branches of the schema's `oneOf`.

| Kind | Finding | Fix | Test |
|---|---|---|---|
| Leak | `/context` of a user's own later ban gave the whole state at the ban, after the user had left | It gives the state that the user may read | `StateVisibilityTest` |
| Leak | `prev_content` showed a topic that `joined` visibility hides | Removed from state events that the user may not read | `StateVisibilityTest` |
| Leak | The directory, also for other servers, listed a redacted name or topic | It reads through the view | `DirectoryTest` |
| Leak | An invite to another server carried a redacted name or topic | Events that any redaction names are sent redacted. `federation` has no view, so an ineffective redaction hides them too | `MembershipTest` (lab) |
| Leak | Login showed whether a user exists: 104 ms against 3, and 400 against 403 for a long password | An unknown user costs a hash too | `LoginTest` |
| Leak | A non-member's refused power levels named the room's creator | One error for non-members | `MembershipTest` |
| Loss | Transaction IDs `%ff` and `%fe` were equal, so the second message was confirmed and dropped. Raw UTF-8 in a path became Latin-1 | Strict UTF-8 in paths and queries | `HttpServerTest` |
| Crash | 900 account data events of 32 KiB, then one `/sync`: out of heap | 1 MiB a user, rendered one at a time | `UserDataTest` |
| Crash | 3,100 waiting syncs of one user with a large stored filter: out of heap | 128 a user | `UserDataTest` |
| Crash, *read* | A send that waits for federation held its parsed body, up to 50 times its size | Parsed after the wait | `SendTest` |
| Race, *read* | A password change in progress overwrote the operator's reset | It fails if the stored hash changed | `LoginTest` |
| Wrong answer | `m.room.server_acl` got 200 and had no effect | 403, which names seals | `MembershipTest` |
| Wrong answer | `PUT /state` and `initial_state` could invite an unknown local user; `initial_state` could claim another room's alias | The same checks on every path | `MembershipTest`, `CreateRoomTest` |
| Wrong answer | A malformed filter was stored, and then either failed each sync or was ignored | 400 at upload | `UserDataTest` |
| Wrong answer | `/context` ignored the filter for `state`; `/aliases` refused world-readable rooms; `/forget` accepted a pending remote invite | As specified | `StateVisibilityTest`, `DirectoryTest`, `MembershipTest` |
| Wrong answer | `PUT displayname` with `{}` deleted the name. An unknown device, a missing `devices`, an unknown `kind` and a tag's non-numeric `order` were accepted | 400, 403 or 404 | `LoginTest`, `UserDataTest` |

The API tests' fixture had never read a streamed body, so the fuzzer had not rendered `/joined_members`. It does now, and also covers
`/context`, `/messages`, `/members` and filters. Deep nesting, 300 KB bodies, UTF-16, unpaired surrogates, `1e400` and broken
percent-encoding were already refused correctly.

To look for more leaks of the first kind, `VisibilityPropertyTest` compares `/sync`, `/messages`, `/state`, `/event` and `/context` with
the specification's five rules after each step of a random history. After the fixes, 400 seeds of 40 steps found none; 4 run in CI.
Its histories have no forks.

**Left as it is.**

- Ignore lists and bundled relations are not applied by the server, and `m.room.message` is not checked for a `body`. The docs now say so.
- Receipts, `/late` and `/holders` can name or confirm the ID of an event that a member may not read, never its content.
- The limits of a user are not limits of the server: with open registration, many accounts can still exhaust the heap.

## RocksDB

Confirmed in the source: a synchronous write syncs every live log file and the directory; a failed write or sync sets a background error
that fails later writes; an iterator's error appears only in `status()`, which `Database.scan` checks.

Each experiment wrote 12 keys, copied the open directory, damaged the copy and opened it with the default recovery mode. A digit is one key.

| Damage | Keys afterwards | Fix |
|---|---|---|
| The older of two log files loses its unsynced end | `111000001111`, without an error | Sync before a log file is replaced |
| One byte of a synced record changes | `111000000000`. Only RocksDB's own log file would say so | The warning goes to the server's log, and `weft verify` fails without changing the log |
| `CURRENT` is missing | The first start fails; the second gives `000000001111` and has deleted the older table | Refuse to create a database over data files |

The first is the serious one: everything above the store assumes that a crash keeps a prefix of the commits. With one column family
RocksDB does not sync a log file when it starts the next. It needs a power loss while a memtable is flushed, and a kernel that wrote
the newer file first. The experiment made that state by truncation; no real power loss has shown it.

| Option | Assessment |
|---|---|
| `track_and_verify_wals` | Made for this, but experimental, and RocksDB's own crash test has it turned off |
| `track_and_verify_wals_in_manifest` | Tracks only files that were synced |
| Sync every batch | Rejected before, for many servers on one disk (group-commit.md) |
| Sync every batch once the memtable is 3/4 full, and exclude writes during a checkpoint (**chosen**) | Depends on when RocksDB replaces a memtable, which `StorageTest` pins. Its cost was not measured by itself |

**Missed by this review,** and found by the promise audit: one changed bit in the `MANIFEST` gave an older or empty store without a
warning, and RocksDB deleted the newer tables. A record length that points past the end of the file looks like an interrupted write.
`ManifestCheck` now refuses a file with a complete record at or after its first error. `StorageTest` changes a bit in each byte in turn,
and checks that truncations pass. A manifest that a file system has truncated therefore still goes unnoticed.

A server still starts on a damaged log record, because it cannot tell it from a write that a power loss tore, and nobody may be there to decide.

*Read:* new key files and the data directory were synced, but not their parent directories. `DurableFiles` does that; no test can observe it.

## Netty

| Finding | Before | After |
|---|---|---|
| `SslHandler` answers each TLS key update, and no limit covered those replies on the client port | 1,146,212 unread updates took the server to 441 MiB before an error ended the connection | Closed after 164,095, nearly all of them in the kernel's buffers; 151 MiB |
| Incomplete TLS records were not counted as buffered input | 5,000 connections exhausted the 64 MiB of direct memory, and new connections failed | Counted; the server goes on serving |
| *Read:* closing through `SslHandler` waits up to 3 s for unsent bytes and reads meanwhile | | Limits close the socket directly |
| *Read:* streamed responses were exempt from the limit on unread responses | | 429 |
| HTTP/1.0 clients got a chunked body | | The close ends the body |

The first two needed no account. Turning off reads, the usual back-pressure, does not work here: `SslHandler` reads on until it has
application data. Reference counts were right everywhere. An idle TLS connection takes 6 KB of heap.

**Wrong guess.** `SslHandler` allocates 2 KiB for each reply, so I expected the federation port's 8 MiB limit to permit 140 MB. The
measurement above gives about 300 bytes a reply, so that limit holds to within a factor of three.

## zstd-jni and the Corretto provider

- A compression context takes 1.7 MiB of native memory and has no finalizer. Each reload after a failure starts a new event loop thread,
  and leaked one. A `Cleaner` now closes it; no test covers that.
- The decoder accepted several frames and skippable frames, where docs/spec/protocol.md has one frame (`CompressionTest`). The lab's
  compression bomb was several frames, so this fix broke `ForgeTest` on the main branch until the bomb became one frame.
- **Wrong guess:** that it also accepts the legacy formats. This build refused a version 0.7 frame.
- The provider resets its buffer after a failed verification, and reports a bad signature as `false` or `SignatureException`.
  `Ed25519.verify` handles both. Nothing to fix.

## Second pass

After the day's speed work, the changes in `storage`, `transport`, `http`, `crypto` and `codec` were read again, and the client and TLS
reproductions above were repeated on 73926fc with the same results. One new leak of a zstd context, in `ZstdWriter`, had the same fix.

| Change | Assessment |
|---|---|
| Responses are encoded without `HttpServerCodec` | Its other duties are kept: `HEAD` has no body, and a request with both `Content-Length` and `Transfer-Encoding` gets 400 and a close. Both were tried live |
| `Sha256` calls a private method of the provider | In 2.5.0 it has no state, and the caller checks the bounds. An upgrade that removes it fails at the start |
| zstd writes into the output buffer | The bound is reserved first |

## Third pass

The changes from fd25c4d to d1e4872, by a model that wrote none of them. Sources: netty-transport 4.2.21, the provider 2.5.0 and its
`hash_template.cpp.template`, RocksDB as above, and copies of Linux's `tcp_cong.c` and `fs/proc/base.c` and of HotSpot's code cache
that are of other versions than those in use.

**A valid zstd frame can be slow.** The limits covered a frame's length and its content's length, but not its number of blocks. A block of 16 bytes
can declare three entropy tables, and yield 3 bytes. Timed on the library alone, three times each, on a busy host:

| Blocks | Frame; content, bytes | Decoding, ms | Consequence |
|---|---|---|---|
| 380,000 | 6,080,030; 1,926,432 | 1,482–1,688 | One slice of an import, which is charged about 61 ms for these bytes |
| 60,000 | 960,030; 966,432 | 226–463 | `TextStore` keeps such a block and decodes it for each uncached page. Relays pass it on unchanged |
| 1,000 | 16,030; 789,432 | 4.2–8.3, after a first call of 35 | About the new limit for 1 MiB |

`Compression` now refuses a frame with more than 2 + length / 1,024 blocks (`CompressionTest`). The encoder splits at no less than 8 KiB. Not keeping
such a block would have left the first row, and charging for the time would have needed a clock in `core`. I did not send such a pack to a server.

| Assumption | Assessment |
|---|---|
| A stored block reads as it did at the import | The same bytes pass the same decoder and bound, and the import requires that the texts fill the block |
| `PacedIoHandler` loses no wake-up | Netty calls `wakeup` after it queues a task, and `unpark` leaves a permit. All seven methods are forwarded, and the loop calls `prepareToDestroy` itself. A timer can be one interval late |
| A `WriteBatch` can be reused | `Clear` resets its contents, flags and protection entries. It also runs after a failed write |
| Smaller arena blocks keep the sync before a new log file | A memtable is now replaced at no less than 98% of its limit, so the sync from 75% still precedes it |
| `fastDigest(digest, buffer, offset, length)` | It writes 32 bytes at index 0 and trusts its arguments. `Sha256` checks both arrays |
| `schedstat` starts with run and wait time in nanoseconds | Yes. The file needs `CONFIG_SCHED_INFO`, and some kernels print zeros. Either way the interval stays 0 |
| Selecting Reno and then BBR restarts BBR | Yes. **Left:** selecting the algorithm in use skips the permission check. If a socket has BBR from a route or the default although `tcp_allowed_congestion_control` excludes it, it stays on Reno. The setting of docs/reference/operations.md permits BBR |
| `-XX:-UseCodeCacheFlushing`, `SweeperThreshold=100` | No collection for the code cache until it is 90% full. A full one ends compilation for good; `jvm.options` puts its use at a quarter |
