# Keys after a data loss

## Problem

Tests of real servers lost room keys and devices after wipes and rollbacks. The common cause: a server made a statement about all its data ("every batch up to here", "these are all devices"), although no server can prove that its disk is current.
Each change below has a test in `MailboxTest` or `RemoteKeysTest`. The rejected options were not built.

## Receipts

| Option | Verdict |
|---|---|
| A receipt covers all lower positions | It deleted the forwarded copies of payloads that a wiped origin had forgotten |
| It covers only a chain of held predecessors | After each heal, every holder that lacks the last batch resends its backlog |
| New positions for the whole queue at each start | A server that restarts daily and exchanges bundles weekly never gets a usable receipt |
| Each start begins a series for its new batches, and a receipt covers one series | Chosen. A holder resends only a series whose receipt it has missed |

This deleted the rule by which an origin had to overtake the positions of its lost run. It needed one addition: a later receipt used to delete copies for a replaced key, so a batch now names its keys' generations.

One run had reordered or lost a message after wipes, and did not repeat. The code had a cause for each, though neither is proven to be that run's. A rolled-back destination applied a new batch before the repeated ones.
If that batch came through another server, its receipt also hid the rollback for good. A batch now names the origin's last receipt. A destination that lacks it reports the loss, and makes a connected origin repeat first.
A forwarded batch does not wait, because its origin may be days away, and Olm tolerates reordering.

## Device records

| Option | Verdict |
|---|---|
| Publish nothing until the server log returns | A device that logs in during the split gets no keys |
| Merge with the newest record at the origin | An isolated server has not seen that record, and its own overwrites it at the heal |
| Publish only the changed keys until a replica has verified the disk | Chosen. It also covers a rollback that nothing has revealed |

## Other changes

| Fault | Change |
|---|---|
| One server claimed all one-time keys of a device | It gets none once it has taken more than remain. A rate would either starve a large honest server or drain an offline device |
| A key of depth 62 made the whole record exceed the JSON limit | Keys have at most 16 levels |
| On a chain of sites the first key was late | A copy from another site crosses at once, and never returns to its source. Simulated, four sites at 600 ms: the lag behind the event was up to 5.1 s, and is now within the 5 s for which `/sync` waits. The 30 s of real servers did not appear in the simulator, and were not measured again |

## What no design removes

- **Unknown devices and members.** Only the sender's client has the room key, and it encrypts to the devices that it knows. No information about a device beyond a split can reach it, and a server that could add a recipient could read the room.
- **No fallback key.** Such a device has about 50 keys, each usable once. Any of 400 servers may need any number of them in a split, and cannot coordinate. Leasing keys ahead fails for the 51st server, and sharing them issues a key twice.
- **A reissued one-time key.** An isolated server cannot tell a restart from a rollback. If it withholds the keys of a device without a fallback key, every restart loses the first messages to it. If it issues them, only a rollback loses those same messages: the device has deleted the private key and refuses the session.
- **A departed server.** It looks like a long split, and a disk is finite. So a full queue either refuses its sender in every room with that server, or drops keys. It refuses, because the user can see and end that. d16cd7c1 dropped keys after 14 days instead, which lost confirmed data, and sooner after a step of the clock.

## A locked log

Seed 8 of `MailboxPropertyTest` ends with a patch and no whole record, because that server has a new key and nobody runs `weft key recover`. That is intended, and the test now permits a patch only in that state.
It did show a fault: nobody accepts a record of the old key, so a server without one told its clients that the user had no devices. It now reports a failure, which clients retry.
Publishing the backup's devices as a patch was rejected, because the locked log may have logged them out.
