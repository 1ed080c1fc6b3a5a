# Indexing relations

## Problem

matrix-js-sdk trusts a server that claims v1.4 to bundle a thread's summary. Without one it showed the replies in no timeline. The index
must cover existing data, and must not slow a heal. The options below were compared on paper only.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When to index | With the history order, on demand, while its segments are cached | At import: it parses content on the heal's path, and old data needs a second mechanism |
| Counts | Computed from the index entries for each reader | Stored counters: a seal or a suppressed redaction can be reversed, and readers see different children |
| Key | A hash of the parent's ID | Its position: a child can arrive before a parent that it does not cite |
| `/event` with a backlog | Waits for the index, unless the room has no relation and the backlog has only plain messages | Always waiting: a read after a heal would first order 200,000 events |

## Results

Milliseconds on a real server under other load, the last four of five requests:

| Room | `/event` of the root | `/relations` | With `recurse` | `/threads` |
|---|---|---|---|---|
| One reply | 2–3 | 2–3 | 1–3 | 2–4 |
| A thread of 10,001 replies, and 1,000 other threads | 26–30 | 23–35 | 89–144 | 56–60 |
