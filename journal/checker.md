# The independent checker

## Problem

The checker must compute every verdict and the final state by itself, for rooms of 400,000 events with thousands of
concurrent state changes and thousands of forks, and compare hundreds of timelines with the graph. It was written from the
documents alone. All times below are single runs on a 32-core machine at a load average of 40 to 50, so they are rough.

## State resolution

A literal transcription of permissions.md copies every state and walks whole auth chains. It is kept as
`test/reference-state.js`, and a seeded test compares the two on 150 random forked histories. The checker itself uses:

- Persistent tries for states, so a conflict is a trie difference. With n inputs it compares consecutive pairs, not all pairs.
- A second trie in each state with reference counts of its auth chain, so the auth difference is a trie difference too.
- A persistent bit set for ancestry among state events. Vector clocks were rejected on paper: 10,000 forks need 10,000 columns.
- A forward search from the conflicted events for the conflicted subgraph. A backward search from a new event to an old join
  would cross the whole mainline.

The first version took 86 s under the profiler on 100,000 events with 15% state changes (3,034 resolutions). Hash sets in the
subgraph search took 16.5 s, and repeated comparisons of power levels about 18 s. Flags indexed by ordinal, with topics and other
leaves left out of the search, cut the first to 3.9 s. Memoizing rule 10 cut the second to about 3 s. The total is now 29 s.

## Signatures

I guessed that `crypto.verify` with a callback would cost the main thread about 10 µs. The profile of a `faults` record showed
6.4 s for 30,461 calls, 210 µs each. Batches of 2,048 on worker threads took that record from 11.6 s to 7.8 s.

## Timelines

Order and gaps take one pass over the citations for each timeline: each event carries the greatest offset that it depends on.
No ancestry queries are needed. The first window needs no special case, since only descendants of delivered events are required.
Seals, bans and demotions need "is E in the past of X" for many X; one backward pass with a bit mask answers 32 of them.

## Many hosts

After `federation` (400 servers on 58 hosts) the checker took 13 minutes on one thread of host 0. Each host had recorded its own copy of
nearly every event as its clients saw it, and all 58 copies were uploaded and parsed.

| Option | Verdict |
|---|---|
| Remove duplicate renderings on host 0 | Rejected on paper: for `headroom` the upload alone is 72 hosts × 0.4 GB |
| Send host 0's exports to every host | Rejected on paper: 0.8 GB for a room of 4,000,000 events, 72 times from one machine |
| Shard the checker by room | Rejected on paper: one room has 4.0 of `headroom`'s 5.5 million events |
| Each host exports its rooms from its own servers and checks its own record | Chosen. Only findings cross the network, and a room has an export on each host instead of one or two in all |

Hosts are compared through the summary of each group's first server, whose digest commits to every event. Two checks became slightly
narrower: certificates are compared only within a host, and another host's state events cannot mark the end of set-up.

Within a host, a record of 492,051 events and 13 million deliveries took 53 s, of which 9 s were `JSON.parse` and UTF-8 decoding. Moving
parsing and hashing to the signature workers, decoding timelines through typed arrays and a 64 MiB young generation took it to 34 s. The
three were measured together, at load averages of about 55 and 35, so the true gain is smaller. What is left: sends 9 s (a host of a
large run has few), state resolution 5 s, and look-ups by event ID that miss the cache.

I expected the runner's compression to limit reading back. At 4,000,000 events the exports took 74 s and `/messages` 157 s, with the last
server at 85% of its core, so I left both alone. A profiled run of that record with one export and one server's sends took 384 s at a
load average of 55 to 85, which says nothing about time, and peaked at 4.8 GiB.

## Wrong guesses

- I expected `limited: true` after a restore. The server replays the room from its create event instead, as history.md now says,
  and the first run reported 286 duplicates and 12 order violations that were the checker's fault.
- The record has one progress entry a second. The entry after a restart also covers events from before the kill, which a restored
  server has forgotten. That gave 6 false `missing_dependency` violations. Such an entry is now skipped.
- I first defined set-up as the state events that follow no send. A test showed that this excused a refused state change made
  directly after set-up. Set-up is now the causal past of the first confirmed event.

## Result

The server and the checker agreed on every verdict, state digest, history order and ban label of `smoke`, `faults` (4,411 state
events, 1,116 labels) and `heal-pair` (77,230 labels). No scenario sent redactions or manual seals, so I added them to the runner
for one `smoke` run at 15% state changes: the two agreed on 89 redacted events, 209 void events and 77 synthetic deliveries.
A `hostile` run did not converge, so only its verdicts and timelines were compared (1,435 forks, 38 inert events).

Five bugs injected in the resolver (no conflicted subgraph, no auth difference, no auth chain in step 1, no mainline depth,
reversed power order) each failed `test/state.test.js`.

## A lost target of a synthetic redaction

`audit/repeated-restore` with seed 9202 reported an `unknown_event` at 9e6827d. A restored server had accepted a sealed user's message, hidden it with a synthetic redaction when the seal returned,
and lost it in the next restore. No export had the target, so nothing could justify the redaction. It now counts as unverified if the same lost disk had shown the target, and its ID derives from an exported seal.

## The register version

The checker's implementation was written from docs/spec/registers.md, without reading the server's. It agreed with the server on the first 3,000 random graphs.

A literal resolution of every merged frontier is quadratic. An operation reads nothing that follows it, so the checker keeps each decision with the queue item that made it, and replays only the operations that do not precede a new or changed one. The only influence on the past is the confirmation of a join, which enlarges that region. `test/registers.test.js` compares this with the literal rules at every step; 3,000 histories of 120 steps had no difference.
