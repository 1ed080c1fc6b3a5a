# Eviction to an archive

A server held every event for ever. At 400 events a second its database and mirror grow by about 750 bytes an event, so a 32 GB card fills in days and sends are refused.

## What leaves the disk

| Option | Stays, for each event | Verdict |
|---|---|---|
| Whole rows, a generation at a time | About 28 bytes of indexes | Not built. `getEvent` has 387 callers, and any could throw. An event that cites an old parent, and every live event after it, would wait for the archive, against P3 |
| Rows become stubs with a shortened ID and a keyed check | About 18 bytes less than the next row | Not built. About 40 callers need a whole ID. With a bare prefix, a hostile member could invent a parent that only evicting servers accept |
| Only content and signature | A stub of about 45 bytes, and 37 of indexes | **Chosen.** The graph stays whole, and only readers of old content can wait. The whole ID also verifies a content from any member, which survives a wiped archive |

The cost of that choice is that the database still grows. Of the indexes, the order takes 20 bytes, the ID index 8 and the search filter up to 8. The mirror doubles everything.

## Chunks

An archive is no member of private rooms, so it stores ciphertext. A chunk's key is its plaintext's hash. One stored value then verifies, decrypts and names it, a new server key changes nothing, and an erasure only has to delete the key.
So the archive never deletes, and an old backup never refers to a missing chunk. With a key derived from the server's, an erasure would have depended on the archive's honesty.

An erasure marks the stub at once and fetches later. Waiting for the fetch would have added a pending state to six callers of `eraseContent`.

## Two archives

Release 0.4.0 let a server with one archive evict what another member proved to hold, by the first and the last content of each run of 256 sequences. That failed in four ways, and the check is deleted:

| Failure | Cause |
|---|---|
| The last holder left the room | Nothing noticed or repaired that |
| Two redactions made both members evict the messages between them | An erasure stores a chunk again, so the two ends no longer proved a run |
| A restore replaced the second copy with a backup's stubs | The other member had relied on the replaced data |
| No server could join once the archive was lost | Each member had stubs, and members supply no signatures |

Each is a copy that its holder does not know to be needed. Asking for every event would have ended only the second, at about 100 events a second over a WAN (computed).

A server that is left with one archive takes its history back, because a warning would leave the only copy where it is. The limit is the default budget and not the configured one: a server that has evicted is already at that.

An archive can lie, and no check short of reading all chunks proves that it holds them. A comparison reads one of 256, and all once that fails. So an archive that drops a few chunks, and still claims them, is found only by chance or by a reader. The second archive covers that.

## Limits that remain

- **A wiped server's keys.** They are as lost as the contents would have been without an eviction, and the same members return the room. Keys in the server log would decrypt contents without their IDs, parents and senders, and would have to be erased on the replicas too.
  The old chunks stay on the archive, because no message lists them.
- **A rebuild fetches evicted history.** Salvaged events are imported as packs, which derive each ID from the content and need the signatures. Keeping stubs needs a second import that verifies neither, and that is not built.

## Two changes that were withdrawn

| Change | Failure on real servers |
|---|---|
| An empty `StoreChunk` freed the chunks of a deleted room | A user left, forgot the room and rejoined it, and a backup from before was then restored. Its stubs named 65 freed chunks, and the other member had evicted too, so `/messages` answered 503 for good. No server knows which backups exist |
| After a failed fetch, a partial view got a window and its leave | A client that was under ten events behind got none of its five messages, also after the archive had returned. Only a backlog of over 1,000 may be skipped |

The leave now waits for those messages. Keeping the events before a local user's leave until each device has synced them would end that wait.

Still open: a member evicts without asking, also what a server of release 0.4.0 with one archive counts as its second copy. If that sole archive is then lost, its client gets 503, because `FetchContents` returns no evicted content.

## The mirror and the budget

Five budgets of history leave a stub one fifth of a row's bytes: about 100 with English texts, mirror included. The 32-byte ID alone takes 64 of them in two copies, and the indexes 74.
Smaller stubs need another format. So the mirror yields to a configured budget, as it does to a full disk, once nothing else can go. Damage then costs a rebuild instead of a repair.

With English texts, 64 MiB and a sole archive, the mirror went at 2.4 budgets of history. At five, the database had 54 MiB against 317, none of 694,304 sends was refused, and a user read them all.
Twice a sample showed 87 MiB, probably while a purge held old and new files. The whole gain is the mirror's: a stub is as large as before, so the budget should fail at about six times its size.

## Measurements

`interop/benchmark_disk_budget.py --budget-mib 40`: three real servers on a shared, busy machine, 400 messages a second, random texts, one run each.

| Version | Database without a budget | With it, at the end | Peak, during a purge | Confirm p50, p99, max in ms |
|---|---|---|---|---|
| First | 207 MiB | 68 MiB | 83 MiB | 2, 16, 167 |
| Search filters of evicted blocks folded to 4 KiB | 200 MiB | 48 MiB | 49 MiB | 2, 7, 96 |

No send was refused, and a user paged back to every message in both: in the second, 280,000 messages in 11.4 s against 6.8 s without a budget, with 77 MiB on the archive. **The budget itself held only to about four times its size.** The second version also had other changes of that day, and a less busy machine.

An independent run with English words and 32 MiB refused none of 353,824 sends, but passed its budget at three times, and ended at 56 MiB against 164.

Of 2,100 random runs with `--evictions`, two failed, and neither had evicted anything. In seed 985 a user invites another of the same server and leaves. `InviteRule` looked only at the invites that other servers report, whereas a sync takes this one from the room's state. Seed 1911 still fails: over 50 servers share a link of 256 kbit/s, and a join has no response after 92 s. That matches [joins on a congested link](bugs/joins-wait-on-congested-link.md); the link's queue was not measured.

## Wrong guesses

- Search filters were expected to be small. For random texts they were about as large as the stubs.
- The search indexer caught the miss on an evicted block and went on, but each miss had started a fetch, after every start.
- `HolderCounter.countHolders` was blamed for a server that evicted nothing, and replaced by a direct question to three members. The test's servers only had no addresses. The direct question stayed, because it does not flood the room.
- The list of callers that can meet a stub missed `DirectSenders`. Two of 800 random runs with `--evictions` found it.
- "Another member holds the event" was taken as a second copy, but that member may hold only a stub. With two members as each other's archive, one wiped disk lost 1,280 messages. A sole archive that is the only other member also held every copy, and no longer counts.
- A restore over intact data shares `LogSalvage` with the rebuild, which treated stubs as destroyed and dropped their keys. Without a reachable member, a user then read 0 of 2,410 messages. A salvaged event now carries its chunk's key and offset, and `SalvagePass` fetches it: 2,400 of 2,400 messages 5 s after a rebuild without a member. Importing stubs as stubs would save the space, but needs an import that cannot verify IDs, and was not tried.
- A stub's summary first lacked `org.dunmore.weft.keeps_unread`. Any new property that a background index reads must be added to it.
