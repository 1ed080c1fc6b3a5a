# Limits that no fix can remove

Each argument shows two runs that a server cannot tell apart and that need different answers, or a bound that no protocol can pass.
It also says where it ends: what lies beyond is an ordinary bug, in [recorded-bugs.md](recorded-bugs.md).

## A destroyed disk held the only copy

A server that is cut off from all others must confirm a send (P3), so the event is then on its own disk alone. If a wipe, a restore or damage destroys
that copy before any contact, no bit of it exists anywhere. To confirm only after a second server has it would refuse sends in a split.

This does not excuse a silent loss where evidence remains, such as a truncated log. Nor does it cover a connected server, which could wait a moment
for a second copy: that it does not is a choice for latency. Pending invites could be sent again by their inviters.

## One copy of the gap needs over 60 s of the link

Each event that one side lacks must cross the cut. If the shortest encoding of the gap has B bits and all links together carry R bit/s, no protocol
converges before B / R seconds, and users choose B: random text does not compress. Only refusing sends in the split would bound B.

This covers the time of one copy. A heal that takes over 60 s and over P4's slow-link bound, 1.5 copies plus 10 s, is a bug.

## A hostile server's self-demotion

A user's server signs two events on the same parents: X promotes A and lowers the user's level, and Y promotes B and does the same. In one run it published X first and
forged Y later; in the other, the reverse. A server that was cut off receives the same two events in both runs, and P6 makes the state a function of the events.
So in one of the runs the rule accepts what was signed after the demotion, or it cancels both, which returns the former level. The server chooses the timestamps and
can search for IDs, so no tie-breaker helps. Counting other servers' citations as witnesses fails in a split, where each side has cited one.

A demotion by a user of a higher level has other authority than what is concurrent with it, and binds.

## A seal within an hour for a server that imitates a backlog

In one run, an honest user wrote a backlog before a kick reached their server, and it needs two hours of the link. In the other, a hostile server writes the same events after it has seen the kick,
and sends them with the honest code through a link that it throttles. It chooses the timestamps, parents and heads, so the moderator's server receives the same bytes at the same times.
A rule that seals the second within an hour therefore voids the rest of the first. A later lift still leaves those messages void for an hour, and for good if their server is lost before it settles.

So two promises conflict, and Weft keeps the messages: it seals after a million events, and a moderator can seal at once. `HonestSealFaultTest.backlogThatTakesOverAnHourVoidsNothing` is the first run, and
`AutoSealTest.sealsAServerThatImitatesABacklogWithinAnHour`, which is expected to fail, is the second. That the latter never takes the change is no evidence, because an honest server with a full disk does not either.
This does not cover arrivals that no backlog has, such as small packs or [short connections](bug-short-connections-avoid-seal.md).

## An origin erased before any news of the demotion could reach it

A moderator redacts on the origin's side of a split. In one run the other side demotes that moderator; in another it does nothing, or is gone for good. The origin receives the same
messages in both until the heal. If it erases in bounded time in the second run, it does so in the first, and erased text cannot return. If it waits for all
servers that could demote, one dead server keeps every redacted text on all disks.

So this is a conflict between two promises, and Weft keeps the one of erasure. It does not cover an origin that holds the demotion ([bug-origin-erases-despite-known-demotion.md](bug-origin-erases-despite-known-demotion.md)).

## A departed origin signs for a hostile top-level server

An origin has left, and reaches only one top-level server. In one run that server is honest, its user has redacted the origin's event, and it asks for the proof. In the other it is hostile, and sends the same
request without publishing a redaction. To send the redaction along changes nothing: the hostile server has the authority to sign one, and to give it parents that it invents. The origin may not read
the real parents either, since they follow its removal, so it can neither verify that event nor pass it on. It receives the same bytes in both runs, so if it signs in the first, it does in the second.

To wait for a second member's word fails where the other members are dead or there is none. The server gains no power by this, since its real redaction
would erase the same text: what is lost is the record of who asked. `ContestedErasureTest.departedOriginSignsNoRequestWithoutRedaction` is the second run. This does not cover a joined origin, which signs no request.

## Only withholding members hold a wiped server's room

An event cites its room's events, and a wiped server has none. If every holder withholds them, the server can build no event that any other would accept, so a send
can only fail. A holder behind a slow link looks the same for any fixed time, so 403 could be wrong, and the retryable 503 is the one true answer.

This does not cover a room that an honest member in contact holds.

## A wiped server without seeds

The first server of a federation has an empty disk, a key and no seed, and no peer may ever dial it. It must answer its users (P3). A wiped server without seeds has the same disk, configuration
and input until a peer dials it, and it has no address to ask. Its peers can be cut off for any time, so for every wait there is a run in which it lists no rooms although it had some.
A mark outside the data directory would tell it of the loss, but not whom to ask: it would be one side of a split, which lists the rooms that it has.

This ends with the first contact (`UnreportedRoomTest.wipedServerWithoutSeedsAnswersOnlyWithItsRoomsFromItsFirstContact`). A seed in each server's configuration avoids it.

## A retry while no holder of its tag is reachable

A restored server that is cut off has the same disk and input whether a transaction is new or was confirmed after the backup. It must confirm a new one (P3), and cannot know the first
event's ID, so a retry gets a second one. This does not cover tags that the server dropped, and it does not show that the duplicate must stay visible after the heal.

## Copies on hostile servers and on clients

Whoever has received a text can keep it, and can answer every query as one who has erased it. An honest server that has left the room [is told](bug-departed-server-keeps-erased-text.md), and where it is not, that is a bug.
