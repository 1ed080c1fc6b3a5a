# Encryption in the web client

**Problem.** The built-in page is the only client that a cut-off camp can get, and it could neither read nor write an encrypted room. It must work over plain HTTP, which has neither
`crypto.subtle` nor Web Locks. matrix-sdk-crypto-wasm needs only `getRandomValues`, and also encrypts files and key exports, so the page has no cryptography of its own.
Only the chosen options were built; the others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| How the build gets the package | `npm ci --omit=dev` in `scripts/build.sh`, with the lock file's hash. The type check uses the same pin. npm becomes a prerequisite | Maven resolves no WebJar or mvnpm artifact. A download plugin needs a registry's address in the POM, and ignores the user's npm mirror. A copy in the repository adds 5 MB for each version |
| Compression | gzip at build time: 5.4 MB become 1.9 MB, streamed in chunks | Compressing each response would block the event loop |
| When a device gets keys | With its first encrypted room or invite, or on request | At each login: 15 s at 1 Mbit/s and a gossiped record for each user, also for those who never encrypt |
| A partner without keys | The message waits in the outbox | Sending it, as other clients do, makes it unreadable for ever. With keys on demand, that would be every first message |
| The default of a direct chat | Unencrypted, with a checkbox | Encrypted: without a key backup each logout on a shared phone would lose the history, and a first chat in a split would mostly fail |
| Several tabs | A lock: the connection that created an IndexedDB database. A deletion waits for it, and notifies its holder. The holder closes its `OlmMachine` before it yields | Web Locks need HTTPS, and older phones lack `SharedWorker`. A lease with a timeout lets a suspended tab wake up with a stale ratchet |
| To-device messages | Stored in `localStorage` before the next sync, and applied later | Waiting for the library in the sync loop stops unencrypted rooms too if it cannot load |
| Where to decrypt | At rendering, with a cache by event ID | At fetching: six kinds of request would wait for the library, a late key would need a reload, and the cache would hold plaintext |
| Plaintext behind a lagging sync | The server refuses a send with `unless_encrypted`, and the page then encrypts | Reading the state before each send costs a round trip, and still races |

**Wrong guess.** I assumed that the first upload of keys has a fallback key. The library creates one only after a sync has reported none, which was up to 8 s later.
Five of the first 14 browser tests cut the network or stopped a server in that time, and failed. The page now reports an empty sync to a new store.

## A room key that a restore has lost

The library shares a room key once. A server that was restored in a split had lost the undelivered key, and the page went on using it: up to 100 later messages were unreadable, although they were "held by all servers".

| Option | Verdict |
|---|---|
| Replace the keys when the sync reports a rollback | A closed page never sees that, and the outbox can send before the sync. Not built |
| Replace a room's key at each page load | Costs 1.4 kB for each device of the room at each visit. Not built |
| Replace it when the server's boot ID changes | Chosen. The request for the ID runs beside that for the members, so it adds no round trip |

A retry also has a new ciphertext, so a restored server did not recognize it, and stored the message twice. Storing the ciphertext in the outbox would have reused a lost key, so the server compares the page's transaction ID instead of the body.

## Attachments

A server serves and keeps a file only if an event cites it, and an encrypted event cites nothing. So nobody else could fetch any client's encrypted attachment, and it expired after seven days.

| Option | Verdict |
|---|---|
| The client cites its files beside the ciphertext | Exact, and used by the page. No other client does it |
| Anyone who knows the ID of an encrypted upload may fetch it | Exact for forwards too. But it changes what servers answer each other, and nothing would ever erase such a file |
| The origin cites an upload in the device's next encrypted event | A text that is sent during an upload takes the citation. Redacting that text would then erase the file |
| The origin cites it in all the device's encrypted events for two minutes | Chosen for other clients. A citation is about 85 bytes. It misses forwards and restarts |
