# Short sync tokens

## Problem

A token held a cursor for each room: 1,637 characters at 120 rooms and 14,550 at 1,000, above nginx's default request line. Each response
walked all cursors and compressed the token. An initial sync of 1,400 rooms never ended, because its check for unindexed rooms restarted from the first room in every slice.

## Options

Only the last was built, so the others have no timings.

| Option | Verdict |
|---|---|
| Cursors in memory, with a periodic checkpoint | A crash repeats events |
| Cursors stored for each device, and a delta in the token | Writes grow with clients × events. They follow the event's commit, so they need a second disk sync. Old tokens must expire |
| Store the rooms' versions when a token is issued | The same second sync |
| **Number each append, and store the room's version in the same commit** | Chosen: one small row, which all clients share |

`sync.md` had rejected the last for two reasons. The first was a write for each append, which turned out not to be measurable. A version that no token
can name is overwritten, so a server without clients stores one row a room. The second was that after a heal every room lags behind the number. Those
exceptions are now stored under their hash once they exceed 96 bytes. That write can cost a disk sync, but only for a client that is behind in many rooms or gets a third invite.

A number that advances only when a token is issued looked cheaper, but is wrong: a backup taken before the next token has that token's number without its events. So
every change advances the number, and a row records its first and last.

## Results

One real server, about 75 local sends a second, one long poll with gzip; CPU of all threads but the compilers, in µs an event. The parent commit and
this change ran side by side on a shared 32-core machine, after one warm-up run.

| Rooms | Client | Before | After |
|---|---|---|---|
| 120 | None | 1,641, 1,666 | 1,628, 1,645 |
| 120 | One | 2,374, 2,385, 2,345 | 2,133, 2,124, 2,108 |
| 1,000 | None | 1,765, 1,907 | 1,730, 1,896 |
| 1,000 | One | 3,934, 4,236, 4,024 | 2,206, 2,325, 2,415 |

So the client's cost fell from about 715 to 485 µs at 120 rooms, and from 2,230 to 500 at 1,000. The first response of an initial sync with 1,400 or 3,000 rooms
takes 0.5 to 0.6 s and has 1,179 rooms. Another user's send took at most 71 ms with 1,400 rooms. With 3,000 it took 464 ms in a run in which the adaptive page size let a response grow to 1,823 rooms;
windows now keep their 2 MiB limit. Writing and compressing a response is still one task.
