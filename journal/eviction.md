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

## Measurements

`interop/benchmark_disk_budget.py --budget-mib 40`: three real servers on a shared, busy machine, 400 messages a second, random texts, one run each.

| Version | Database without a budget | With it, at the end | Peak, during a purge | Confirm p50, p99, max in ms |
|---|---|---|---|---|
| First | 207 MiB | 68 MiB | 83 MiB | 2, 16, 167 |
| Search filters of evicted blocks folded to 4 KiB | 200 MiB | 48 MiB | 49 MiB | 2, 7, 96 |

No send was refused, and a user paged back to every message in both. **The budget itself held only to about four times its size.** The second version also had other changes of that day, and a less busy machine.

An independent run with English words and 32 MiB refused none of 353,824 sends, but passed its budget at three times, and ended at 56 MiB against 164.

Of 2,100 random runs with `--evictions`, two failed, and neither had evicted anything. In seed 985 a user invites another of the same server and leaves. `InviteRule` looked only at the invites that other servers report, whereas a sync takes this one from the room's state. Seed 1911 still fails: over 50 servers share a link of 256 kbit/s, and a join has no response after 92 s. That matches [joins on a congested link](bugs/joins-wait-on-congested-link.md); the link's queue was not measured.

## Wrong guesses

- Search filters were expected to be small. For random texts they were about as large as the stubs.
- The search indexer caught the miss on an evicted block and went on, but each miss had started a fetch, after every start.
- `HolderCounter.countHolders` was blamed for a server that evicted nothing, and replaced by a direct question to three members. The test's servers only had no addresses. The direct question stayed, because it does not flood the room.
- The list of callers that can meet a stub missed `DirectSenders`. Two of 800 random runs with `--evictions` found it.
- "Another member holds the event" was taken as a second copy, but that member may hold only a stub. With two members as each other's archive, one wiped disk lost 1,280 messages. A sole archive that is the only other member also held every copy, and no longer counts. Members that all evict to one archive still depend on its disk.
- A restore over intact data shares `LogSalvage` with the rebuild, which treated stubs as destroyed and dropped their keys. Without a reachable member, a user then read 0 of 2,410 messages. A salvaged event now carries its chunk's key and offset, and `SalvagePass` fetches it: 2,400 of 2,400 messages 5 s after a rebuild without a member. Importing stubs as stubs would save the space, but needs an import that cannot verify IDs, and was not tried.
- A stub's summary first lacked `org.dunmore.weft.keeps_unread`. Any new property that a background index reads must be added to it.
