# Starting a chat through homes

[The specification](../docs/spec/invites.md#through-homes) has the rules, and [homes](homes.md) the queues.

## Problem

Two camps that are never online together could pass room keys, but had no room. Four steps needed a connection between them: the invitee's public keys for a metered camp, the invite, the history that a join must cite, and the decline.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What does the queue store? | The message; a reference | A reference. Payloads stay for 14 days at the origin and are in its server log, so a stored pack would outlive an erasure |
| Who starts the history? | The inviter pushes it; the invitee asks at the join | Both. A request alone costs two further contacts before the user reads anything. A push alone leaves no repair for a lost part, or for an invite that a connection delivered |
| Messages after the invite | None until the join returns; the whole history again; further parts | Parts, for 100 events. People write right after they invite. Repeating the whole history would be quadratic while the camp is online |
| Where does the invitee's server keep it? | Import it; seal it as for a bundle | Sealed, in the same table. Any server can send an invite, so an import would let it write rooms onto every disk |
| How is a report answered? | A receipt for each; the request of a pull | The request. It lists what is held, so a late or repeated one does no harm, and bundles already use it |
| Is a missing report mailed again? | Whenever a request lacks it; once for each change | Once. A full inbox would otherwise answer and be sent it again for ever. The mailbox repeats after a data loss by itself |
| Which feature name? | A new one; `homes` | `homes`, which is new in the same release. The 15 bytes of another name in each `Hello` took the heal of `narrowband-12` past its bound, 108.9 s for 107.9 |
| What does the page poll? | The holders of its newest message; ranges in the room's status | Ranges. Between camps the newest message is nearly always undelivered, so earlier ones would never show "Delivered" |

## What failed

| First version | Found by | Change |
|---|---|---|
| A join without a later message never left its camp | A test with three camps | Room batches read a list of members that lags behind a join |
| A user who accepted after a concurrent ban stayed joined | A test of that race | Log positions had stood for causality: the join followed the ban in the log, so its server counted as informed |
| A camp asked its homes for keys only without a connection to their origin | The browser test | A dead connection stays open for seconds. It now asks whenever the origin has not answered |
| A home kept a batch for a metered camp's dead connection for 6 s, so the origin uploaded it twice | `HomesTest`, after other timing changed | It copies to the other homes once the response is overdue |
| The browser test ended a contact at "left at the hub" | The invite did not arrive | The hostile home had confirmed it. The label is that home's claim. Requiring both homes would hide it in contacts under about 7 s and with a single hub, so it stays, and the guide advises longer contacts |

## Measurements

Simulated, with camps on 64 kbit/s up and 700 ms (`HomeInviteTest`, one seed): one contact of 15 s of each camp suffices for the invite and the join, also for metered camps, behind NAT and with one unlabeled hub.
On six real servers on loopback, with a withholding home of both camps (`web/test/camps.test.js`), the whole exchange of three messages took 68 s, with a wipe of the honest homes.

`scenarios/alternating-camps.json` needed three contacts on eight real servers, without a violation (one run).

## Many camps

`scripts/generate-camps.py` prints a hub with camps on uplinks of 64 to 256 kbit/s, in two groups that are never online together. The servers write 50 encrypted messages each, on average, while all camps are offline. The groups then take turns of 30 s.
Each size was simulated once, at `5ad5633d`. Three contacts are the least possible. No run throttled or refused a server.

| Servers, of which at the hub | Rooms | Contacts until all have arrived | Mean kB that a camp sends in each | Largest heap of a server's protocol, MiB |
|---|---|---|---|---|
| 200, 12 | 4,000 | 3 | 59, 63, 20 | 5.1 |
| 500, 24 | 10,000 | 3 | 69, 70, 21 | 9.8 |
| 1,000, 48 | 20,000 | Unknown: the run had not ended after 21 minutes | | |

- **The schedule limits the delivery** up to 500 servers. A camp's 60 to 70 kB take about 9 s of the slowest uplink. The last contact still costs 20 kB; its split into receipts and upkeep was not measured. With 100 servers in four groups, 7 contacts sufficed, which is also the least possible.
- **The simulator's one thread limits the size.** 200 servers took 3 minutes, and 500 took 7. With 1,000, the set-up alone took 8 minutes and 18 GB. The slower contacts may also mean that more than three were needed.
- In 15 s of samples of a contact among 1,000, queues took 53% of that thread. `HomeRanking.listSharedCandidates` took 17%, because it scans the whole directory for each camp on each server. Filtering the hub's servers once should remove most of that.
- The first generator used `fill`, whose messages the simulator sends one after another, so it now uses a load.

## Not built

- **The search for people.** User lists wait for the first 20 s of each contact, and a metered camp needs a week. A query to a home would work at once, but shows it the search terms and fails offline. The next step is to let lists flow in short contacts, the camps of shared rooms first.
- **Joins without an invite,** aliases and knocks. The request for a history could serve a public room, if the invitee's server kept parts for a requested room too.
- **Keys while offline.** A metered camp has only the records that it has asked for, so its first attempt at an encrypted chat without a link fails. The page could queue the creation of the room.
- A metered camp gives its homes only the records that change after its upgrade.
- A redaction more than 100 events after the invite leaves the text in the sealed parts until the invite ends.
