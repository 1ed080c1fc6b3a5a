# Encrypted content in binary, and small gaps in the live encoding

**Problem.** A live Megolm message took 660 bytes on a link for a floor of 342, because it crossed as JSON and base64, with the same three keys each time. The lab's `random` text hid that.
A gap of a few events spent 38 of its 119 bytes an event on full IDs, keys and senders.

## Results

Simulated, one run each, with eight servers and a link of 2 Mbit/s and 600 ms. *Thin* is 5,000 events in 500 rooms, and *dense* 20,000 in one.

| Pack bytes | 0.5.0 | Now |
|---|---|---|
| A thin English gap, kB | 438 | 310 |
| A thin Megolm gap, kB | 1,538 | 1,350 |
| A dense Megolm gap, kB | 6,026 | 5,883 |
| A live Megolm event | 685 | 454 |

**The live floor is missed in that run.** Its load lasts 25 s, so most messages are the first of their session, and carry 71 bytes of keys. A later one takes its ciphertext, its signature and at most 32 bytes (`LivePackTest`).
Dense gaps gain only 2%, because zstd had already removed the JSON and most of base64's redundancy. They no longer pass through bzip2.

Real servers of 0.5.0 and of this release exchanged encrypted events in both directions, live and in gaps of 10 and 400, with equal contents.

## The code

Event IDs cover the content's bytes, so the code must return them exactly, whatever a client wrote.

| Option | Verdict |
|---|---|
| Parse the JSON, and send its fields | Needs a check that it is rebuilt exactly, and misses every other order of fields |
| DEFLATE with a preset dictionary | Leaves base64 at over 6 bits a character, with a Huffman table in each message |
| A table of sessions for each stream | Cold in sparse rooms and after each reconnection, as [for IDs](live-bytes.md#why-the-coding-has-no-state) |
| **Three operations: literal, base64, copy** | Chosen. It never looks at the syntax, so it is lossless for any bytes, and costs at most 16 bytes beyond a ciphertext |

The keys are copied from the sender's previous encrypted event, which the receiver holds because it is an ancestor. It is named by its distance in the origin's chain, not by an ID:
a copy from any event of the room would let a server test guesses about a content that it may not read, by whether the signature then verifies.
The base can be erased or evicted at the receiver alone. That costs one resynchronization, like a colliding prefix, and a base older than a day is not used.

Large packs use the same code without a base, and zstd finds the repeated keys.

## Colliding prefixes in a gap

Before `CAUGHT_UP`, earlier releases take a live pack that fails for a proven fault. A feature name would not have been enough either: the repeated gap would collide again, and the fourth failure suspends the peer.
So each `Subscribe` says whether it accepts live packs at once, and one that follows a resynchronization does not.
