# Invites and declines of users outside a room

The result is in [docs/spec/invites.md](../docs/spec/invites.md).

## Problem

- A leave must descend from its invite, so a decline fetched the room. Five seconds after one mistaken invite and its decline, the invitee's operator could export a private history.
- Invites and withdrawals were one-time messages about state that a merge can reverse, and the sender recorded their delivery, which a restore falsifies. Six classes patched single cases, and the tests of further ones were expected to fail.
- Each undelivered invite took up to 1,400 bytes of heap.

## Declines

| Option | Assessment |
|---|---|
| Delete the invite only locally (the first design) | The room listed the user for ever |
| Fetch the room, then write a leave (the second) | It leaks the history. Spam could fill a disk, so the fetch stopped at 5,000 events |
| The inviter's server kicks the user (then used beyond that limit) | It needs the kick level, and cancels a concurrent invite or join, so the next join waited up to 7 days. It remains only towards earlier releases |
| Sign a real leave that cites only the invite | Not built. Every release would show it. But a server without the room does not know its own chain, so a second decline forks it, and taking `previous` from a member would sign whatever chain that member forged. The event's return at a later join looks like a data loss, and it competes with a concurrent invite |
| A native event of the newest room version | Not built: the two older versions would need a second form |
| A signature on the invite's ID, in an erasure event (**chosen**) | No state changes, so no verdict does and nothing concurrent is canceled. The view must map the invite to the leave, earlier releases go on showing the invite, and there is no reason text |

Attempts to break it changed three things. A member could replay a decline after a new invite or a join, so the state before the event must have that invite. A join that waited for a link
still fetched the room after its user had declined, so a decline cancels it. And an upgraded member indexes stored declines in the background, where a test with real servers found a client's earlier request cached for good.

Bundles carried the room for every invitee. Sending it only after an acceptance has returned costs a round trip of a stick, which takes days. The invite entitles a hostile server to the history anyway, so the aim is
what an honest one stores. It now keeps the packs encrypted and outside its rooms until the user accepts. They are rows of the database, so a backup has their ciphertext.

## Which report decides

| Option | Counterexample |
|---|---|
| The inviter's server | It leaves or dies, and a moderator then bans the invitee |
| Any end (the earlier rule) | A merge cancels the kick. The inviter had to write a new invite, and could not after leaving |
| The last to arrive | A late bundle, or the daily answer of a departed inviter, revives a withdrawn invite |
| Chain heads | About 70 bytes for each member in each report, they name the members, and they do not order a split |
| The number of state events (**chosen**) | It grows with the set of events, so after a heal the members outrank every stale copy. In a split either side may win, so the overridden source is asked again |

The counterexamples of the first, third and fourth rule come from reasoning; those rules were not built.

A pure pull, in which a notice makes the recipient ask for its list, takes three trips for each invite and repeats the list each time. Earlier releases need a push in any case. So the notice of a change is the report itself,
and the pull only reconciles, at about 15 bytes for each held report. A connection between servers without invites costs nothing, and otherwise 16 bytes of digests each way.

A report from a member other than the inviter's server would let any server invent a sender. Members rarely hold the signature on the invite itself, so such a report only confirms or ends an invite.

## Measured

- `InvitePropertyTest` with declines, restores, wipes and a departing inviter: 1,000 of 1,000 seeds. The general random runs, which now check each outsider's invites: 1,000 of 1,000.
- Real servers on one loaded machine, one run: an invite is listed after 10 to 90 ms, and its decline shows after 10 to 30 ms. Beside 3,000 undelivered invites in the room these were 10 and 20 ms, and `/status` took 8 to 20 ms.
- The estimate was 600 lines added for 996 deleted. The new package is larger than what it replaces: the earlier messages, their stored rows and the queue on disk were not in that estimate.

## What remains

- **An outsider can invite under a foreign room ID.** Only the history tells a true invite from a false one, and in a cut the two give identical input. The create event's encoding is no proof, because its few unknown fields can be guessed.
  The outsider can no longer replace or end the true invite.
- **A server of data format 5 cannot decline an invite to a room of a later version.** Its released code drops the decline at a refusal, and refuses the room's root if it is served. Its request is the same as for a join, so no other server can tell.
  After its upgrade it pulls the invite again.

## Later corrections

A failed join no longer [keeps what it fetched](room-deletion.md), and a dropped join [ends without a proof](unprovable-removals.md).

**The wait for a withdrawal is back.** Deleting it was wrong, because an inviter of data format 6 still kicks, and the migration also discarded the stored requests. A user who declined a public room and then joined through a member
without the kick lost the join at the heal. Asking for no kick would be simpler, but such a room would then list the user as invited until the upgrade. The requests are now in the server log, and a join asks the kicking server first.

**One decline was shown once for each publisher.** After the inviter's server had left, up to four servers got the decline at once.

| Option | Assessment |
|---|---|
| One fixed publisher | The decline waits while that server is down |
| Show the first event to arrive | Servers with the same events would show different histories |
| Ask the sources 3 s apart, and show the least ID (**chosen**) | Usually one event, and always one in the history |

In a split, each side must show the decline without knowing the other's event, and afterwards both must show the same one. So the running clients of one side get a second event.
