# What arrived late

## Problem

After a heal, `/messages` sorts the other side's messages into the past, where nobody who reloads the page will look. The web
client has to list them, but a log row has no arrival time.

## Options

None of the rejected options was built, so there are no timings.

| Option | Verdict |
|---|---|
| The browser compares a timestamp with its own clock when a sync delivers it | A phone that was off marks everything late, and a reload forgets it |
| An arrival time in every row | Adds bytes to the catch-up path for every event, though a whole pack arrives at one time |
| Causal lateness: the event ignores something stored long before | Needs no remote clock, but finds nothing if this side was silent, and needs an ancestry test for each event |
| **One record for each append that may hold a late message** | Chosen |

An append of up to 64 events is recorded only if one of them is 10 s old. A longer one is recorded unchecked, and the reader filters
it. A heal therefore costs one 21-byte row an append, and a healthy room none.

The price is that a sender whose clock is 10 s slow always looks late. History that a join downloads would look late too, so the list
starts at the user's join.
