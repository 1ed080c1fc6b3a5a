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
This does not cover arrivals that no backlog has, such as small packs or [short connections](bugs/short-connections-avoid-seal.md).

## A seal in 80 s for a server that withholds its pongs

In one run, the link toward an honest server delays everything by minutes, while its users' messages leave through the other direction. It has seen neither the ban, nor the request for its heads, nor the ping.
In the other, a hostile server has seen all three and answers none. The moderator's server receives the same bytes. d310361 sealed both after 80 s, which hid the honest user's confirmed messages.
No limit is right for both, and Weft's is 10 minutes: `AutoSealTest.doesNotSealWhileTheServerReceivesEventsThatPrecedeTheChange` is the first run, and `sealsAfterEightArrivalsWithoutAnAnswerOrAPong`, which is expected to fail, is the second.

This does not cover a server that answers the ping, which proves that the request has arrived.

## A final seal for a server that claims a recovery

In one run, a server wrote 30 messages before the ban reached it, exported each in a bundle, and was restored. The bundles return one at a time, and it passes each message on after it has stated that it holds the ban.
In the other, a hostile server writes the same messages after the ban, and sends the same heads and the same claim. It signs the events in both runs, and no clock or counter is outside its control.
A final seal in the second run therefore voids the rest of the first for good. A limit on the excused returns only changes the number 30: one of 20 was tried,
and sealed the hostile server for good, but left messages of the honest one void that are otherwise all shown within two hours.

So Weft writes provisional seals, whose quiet period grows from 30 s to 32 hours. `HonestSealFaultTest.successiveBundlesOfLostEventsVoidNothing` is the first run with six bundles, and
`ClaimedRecoveryTest.sealStaysAlthoughTheServerClaimsARecovery`, which is expected to fail, is the second. A moderator's own seal stays.

## A synthetic redaction for a seal that is lifted later

A client shows a message, and a provisional seal then voids it. In one run the seal stays, because its server never settles. In the other it is lifted an hour later. The reader's server has the same input in that hour.
In the first run it must send a redaction, the only event that hides another in a Matrix client. So it sends one in the second, and Matrix has no event that undoes it. A copy under another ID would be a second message, which no other server has.

This covers only a client that keeps its events across a limited timeline, until it reloads (`LiftedSealSyncTest.liftedMessageHasNoRedactionInAnyTimeline`, expected to fail).

## A repair within a slow backlog

A merge has dropped a ban, and a peer is delivering a backlog slowly. In one run the peer is honest, and the backlog ends with an unban. In the other it is the banned user's server, which trickles events to keep that user's rights.
The bytes are the same until the end. A repair within a bounded time in the second run precedes the unban in the first. Weft repairs after 20 s, and [restores a concurrent lift](../docs/spec/resolution.md#repairs) when it arrives.
`RevocationRepairTest.waitsWhileASlowBacklogArrives`, which is expected to fail, shows the wait. This does not cover a large catch-up at full speed, for which a repair waits.

## An origin erased before any news of the demotion could reach it

A moderator redacts on the origin's side of a split. In one run the other side demotes that moderator; in another it does nothing, or is gone for good. The origin receives the same
messages in both until the heal. If it erases in bounded time in the second run, it does so in the first, and erased text cannot return. If it waits for all
servers that could demote, one dead server keeps every redacted text on all disks.

So this is a conflict between two promises, and Weft keeps the one of erasure. It does not cover an origin that holds the demotion ([bugs/origin-erases-despite-known-demotion.md](bugs/origin-erases-despite-known-demotion.md)).

The [quarantine](erasure-quarantine.md) moves the limit to splits of over seven days: `ContestedErasureTest.demotionAfterASplitLongerThanTheQuarantinePreventsErasure`.

## A departed origin signs for a hostile top-level server

An origin has left, and reaches only one top-level server. In one run that server is honest, its user has redacted the origin's event, and it asks for the proof. In the other it is hostile, and sends the same
request without publishing a redaction. To send the redaction along changes nothing: the hostile server has the authority to sign one, and to give it parents that it invents. The origin may not read
the real parents either, since they follow its removal, so it can neither verify that event nor pass it on. It receives the same bytes in both runs, so if it signs in the first, it does in the second.

To wait for a second member's word fails where the other members are dead or there is none. The server gains no power by this, since its real redaction
would erase the same text: what is lost is the record of who asked. `ContestedErasureTest.departedOriginSignsNoRequestWithoutRedaction` is the second run. This does not cover a joined origin, which signs no request.

An origin that queried the other members of its last state, and signed only after a second server's request, passed that test. It kept the texts of honest redactions in `departedOriginWithConcurrentPowerEventSignsByBundles`,
`FormerMemberErasureTest.departedOriginSignsForTheWriterOfATruncatedBundle` and five seeds of `ErasureChurnTest`, and was reverted.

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

## Registering an invitee who has a level

A stored room gives a level to a user who is invited, has never joined and has no account. In one run that person has yet to register. In the other they had an account, and a wipe destroyed it.
An account is no event, so the disk and the peers' answers are the same. To let the person register in the first run gives a stranger the level in the second. So only the operator creates the account:
`RegistrationTest.aPowerLevelReservesTheNameOfAnInvitedUser` is the second run, and `inviteeWithAPowerLevelCanRegisterLater`, which is expected to fail, is the first.

The [server log](server-log.md) does not separate the runs: the lost account may have reached no replica, or have been wiped before the upgrade.

This does not cover an invitee without a level, or a room that the server does not store.

## The file of a forward whose server has left

In a split, a server forwards a file into a room that has none of its holders, and leaves the original's room. After the heal it asks a holder for the file. In another run it has only left, and asks all the same.
The holder has the same events in both, because it is not in the forward's room. To show it the forward proves nothing, since the server can sign one at any time with an earlier timestamp.
Only a joined server may read a room's files, so the holder refuses in the second run, and therefore in the first. To refuse the forward or the leave until the fetch ends would refuse a send in a split.

So two promises conflict, and Weft keeps the one of access (`MediaTransferTest.forwardIsFetchedAfterItsServerHasLeftTheRoomOfTheOriginal`, expected to fail). This ends when a user of that server rejoins.

## A revoked key's events through a relay

A revocation is no event of a room, and names no point in any chain. A server that holds it receives an event of that key from a member. In one run an honest member had accepted
the event in a split, before any news of the revocation, and its own users' later messages cite it. In the other a colluding member passes on a thief's new event. To refuse it in the first run
splits the room for good. That the event cites a message which followed the revocation proves nothing either, because an honest side of a split can have that message and not the revocation.

A seal is the revocation that all servers order alike. This does not cover the key's own connections, which are refused.

## An invite from outside the room, while no member is reachable

A server that is not in a room can check an invite only against the room's history. If a cut follows the invite's delivery, it sees the same from a member and from a stranger who knows the room's ID.
`/sync` has one invite for each room. Showing the first lets the stranger precede the true one, and showing the last lets them follow it. Both are stored, and a join asks each inviting server, so the true invite still admits.

This does not cover a server that reaches a member: an invitee's server [may read the history](../docs/spec/protocol.md#rights), and could check both invites against it.
So `UntrustedClaimTest.serverOutsideARoomCannotReplaceAnInviteToIt` is an ordinary bug.

## Copies on hostile servers and on clients

Whoever has received a text can keep it, and can answer every query as one who has erased it. An honest server that has left the room [is told](bugs/departed-server-keeps-erased-text.md), and where it is not, that is a bug.
