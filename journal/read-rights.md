# Read rights during a catch-up

## Problem

A server resolves the current state for at most a fifth of a catch-up, and served streams by the last resolution in between. Seed 3540 (at
fd25c4d) showed the result: a server whose leave was stored but not yet resolved was sent events that are not in the leave's past.
Reading the code showed a second case that the simulator did not check: a pack of several chunks, up to 6 MiB, was always finished, however
long after a kick.

## Options

| Option | Result |
|---|---|
| Send only events stored before the last resolution | The former design. It limits the leak, and delays each relayed pack until the next resolution |
| Resolve after every pack with a state event | Not built. At 0.2% membership changes that is every pack, and a member can make each resolution cost 100 ms or more |
| Stop all streams until the next resolution | Not built. It stalls the relay of a gap for the same reason |
| Stop only the streams of servers that a new member event names | Wrong. Resolution can drop a join because of any state event, even a topic (seed 36505 in [simulator.md](simulator.md)) |
| Prove the right without resolving | Chosen |

## The proof

Resolution keeps every unconflicted event. So if one join of a server's user is in the state after each element of the current frontier, the
server is joined. `ReadRights` keeps that join for each reader, and checks it once for each new frontier, at one look-up an element. It looks
for another only if the check fails. A reader with no such join, and a user who is about to join, wait for the next resolution, as all readers did before.
Readers with a proof now get each pack as soon as it is stored.

The right is checked before each chunk, and a pack in progress ends with *forbidden*. `RemovalDuringCatchUpTest` fails if the proof is skipped. The
simulator's check now covers packs of several chunks.

## An independent check

The simulator let a removed server be sent the past of any state event, skipped resumed packs, and took its exemption for unprovable removals from the code under test. `RemovalRule` now finds
removals by adding the log event by event to the announced tips, where production bisects. It computes pasts and signature coverage itself, and shares only state resolution.

I expected failures, and 6,000 seeds had none. To see that the check can fail, I served a removed server the past of the room's last state event, which the former check permitted by definition:
48 of 300 seeds failed.

## Signatures at a removal

A change of timing then made `RemovalDuringCatchUpTest` fail: a kick traveled in one pack with 4,095 later messages, the pack kept only the last signature, and the only member in contact could not prove the kick.
Keeping signatures at every state event had been rejected for its cost in a heal. `PackBuilder` now keeps them only at a power event, at the leave of a server that is not joined, and at a join that may reopen the room. These are rare.
The exemption remains for a join that resolution drops because of another event than a power event, and for a kick whose past is not a prefix of the sender's log.
