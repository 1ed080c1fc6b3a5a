# Declining an invite to a remote room

**Problem.** A decline deleted the invite only on the user's server. The room listed the user as invited for ever, and the invite came
back as soon as another local user joined. A leave must descend from the invite, and a server stores only causally closed history.

The first two options were rejected by reasoning and not built.

| Option | Assessment |
|---|---|
| The inviting server withdraws the invite in the inviter's name | Needs the power to kick. In a direct chat both users are creators, and that is the most common decline. |
| Fetch the history as for a join, without a limit | Declining spam would store a room of the spammer's choice. |
| Fetch at most 5,000 events in the background, then write the leave (**chosen**) | A stored record hides the invite at once, and survives splits and restarts. A larger room gets the leave when a local user joins it. |

The limit is checked every 50 ms, so a fast link overshoots it by the packs of that interval.

The promise audit found three related faults, fixed together: an accepted invite stayed in the inbox and used up the inviting server's 1 MiB; an
invite whose receipt was lost was never withdrawn; nor was one that an undelivered second invite had replaced. One remains: if the inviting
server has left the room, nobody withdraws its invite. Accepting it gets 403, and declining removes it.
