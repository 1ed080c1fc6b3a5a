# An origin erased for a redaction that a known demotion cancels

Found by independent testing of merges. A moderator banned an author and redacted ten messages in a split, while the author's server already held the moderator's demotion.
After the heal the ban and the redactions were canceled, and the messages were erased on every server.

## Cause

The ban made the moderator's side regard the origin as departed, so it queued erasure requests, and sent them before it had imported the demotion. The origin signed any request of a
top-level server, although it was joined and held no redaction.

The tests missed it because no check asked why an event was erased: the simulator and the checker compared servers with one another, and all had erased the same events.

## Fix

- A joined or recovering origin signs no request (`ProofSigner`). That also stops a top-level server from erasing a member's event without any redaction.
- A departed origin first has the requester confirm its tips, and the requester judges the redaction again at each send. In a bundle, the writer's heads must cover the origin's power events.
- No server signs or asks while it stores a concurrent revocation of the moderator, even a canceled one, or of a user who gave the moderator rights (`Redactions.isContested`).
- A redaction that begins to take effect late waits for the whole delay again. Before, it was signed at any later state change, also in the middle of a heal.
- Only an author's own redaction is confirmed at once. A local moderator's waits like a remote one.

Requiring a bundle's heads to cover the origin's *tips* was rejected: a removed server is sent only its removal as a head, so one concurrent message would block erasure for good.

## Tests

`ContestedErasureTest` has the fixed cases and a random one, all of whose 30 seeds fail on the old code. `ErasureChecker` judges each erased or hidden text in every simulation, and the checker has `erasure_cause`.

## Cost

A local moderator's erasure takes about 2 s more, and so does the first request on a connection. A contested redaction that takes effect is not erased until it is repeated.
No wire or stored format changed, except that a queue entry may now have the value 1, which earlier releases ignore.

## Not closed

No rule can use a revocation that neither the origin nor the requester has received. A departed origin cannot verify the request of a hostile top-level server, which could in any case
write the redaction. An origin of an earlier release still erases its own text.
