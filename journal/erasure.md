# Erasure

> **Partly superseded** by [the quarantine](erasure-quarantine.md), which decides when an origin signs, and by [pulls](proof-pulls.md) for servers without a member.

## Problem

A redaction only changed what clients saw. On two servers of 9055715, all 2,002 redacted texts were still in both exports and in both servers' files. A text can be in
six places: its row, the superseded tail rows, a long text, a received block (which also holds the state events and long texts that no row points to), a stored pack, and an invite's
stripped state. A room proof carried content too. RocksDB then keeps old values in its log, tables and blob files.

## Options

Only the chosen design was built. The others were rejected by reasoning, so they have no measurements.

| Question | Rejected | Why | Chosen |
|---|---|---|---|
| What proves consent in a pack? | The redaction event | It can be 100,000 events after its target, and its signature 8,192 further on. A pack must be checked alone | A signature on the target's ID |
| Who writes the confirmation? | The sender, as a second redaction | The sender is often banned with the redaction, and the event would be inert | An event without a sender |
| How is a state event's remnant checked? | The origin signs it | A hostile origin signs `leave` for a `join`, or `{}` for invalid JSON, and late joiners have another state for good | The ID covers it |
| | A SHA-256 midstate, with the remnant as the suffix | Nothing proves that the hidden prefix is valid JSON | |
| How is it serialized? | By the JSON library | Its escapes and number forms would enter event IDs | Members are copied as written |
| When is a block rewritten? | At each erasure | Up to 1 MiB for each event | Once, before a purge or a backup |
| When is the disk purged? | Only after an erasure | An invitee's server erases nothing, but holds a replaced invite | Every 20 hours |
| How is a backup kept clean? | Purge the live database first | A nearly full disk could not be backed up | Purge the copy |
| May a server pass on what its operator erased? | Yes, with the moderator's redaction | A hostile moderator's relay could strip content | If the receiver's operator accepts a code |
| | Never | A room whose members all erased the event could not be joined or restored | |

The price of the third row is that state events and redactions of format 1 are not erased automatically. P6 binds, and nothing in their IDs fixes a remnant.

An origin that has left the room does not confirm later redactions. It could be asked directly, but it no longer learns of demotions, so a former moderator could destroy all that it wrote.

A hostile origin can put a proof into one joiner's pack and never publish it. Servers with equal events would then show different content, so any holder of a proof publishes it.

## Measurements

`IngestBenchmark`, 201,903 events, five alternating runs on a busy machine; median and range:

| | Before | After |
|---|---|---|
| Bytes of the gap | 8,935,528 | 8,935,528 |
| Cold import, µs an event | 11.6 (11.0–12.7) | 11.5 (11.4–12.3) |
| Warm import, µs an event | 6.7 (6.4–7.3) | 6.8 (6.2–7.1) |

The two servers above were upgraded, and killed with SIGKILL when about 1,500 texts remained. 4 s after the restart both exports held only the one topic of format 1, as did a new
server's files and a backup. After `weft erase` of that topic (0.7 s for 8,076 events), a search of all files, with tables and zstd frames decompressed, found nothing.

## Wrong guesses

- The first queue of redactions was per room. One member's flood would have delayed every other erasure there, so it is per origin.
- Erasure events first had binary content. That broke a test which, as any reader of exports may, parses all content as JSON.
- The first simulator test meant to cover received blocks, but its gap stored none that held the text. Only its assertion that the text was there beforehand showed that.
