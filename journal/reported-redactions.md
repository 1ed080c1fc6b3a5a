# Redactions on a server that has left

**Problem.** A server without a joined user may not read later events, so it cannot know of a redaction. To keep P6, release 0.5.0 wrote a top-level server's signed statement into the room as an event.
Members received that event too, so it had to be verifiable from the departed server's last state, and each condition of its validity was a way to show the text: a top-level server that was down or had left, or a replaced key on either side (RIGHT-4).
Members did not return the event after a wipe (RIGHT-33).

| Option | Verdict |
|---|---|
| Accept the statements of more signers in the event | Any member with a departed accomplice could hide texts on all members of a quiet room. The keys would still fail |
| Send the redaction itself | Tells a banned server who wrote it, when, and after which events. It cannot check the sender's level anyway |
| A row on the departed server, from any member of its last state | Chosen. It is the design that was first built and reverted, because it breaks P6. The promise now has that exception |

The row affects nobody but former members of one server, so it needs no signature, no moderator and no citations. It is in the server log, and has no effect while a local user is joined.
The simulator's rule for P6 omits reported events from the comparison, and instead requires that the server has left and that the redaction exists.

A contested redaction was never reported, for an unrelated reason: the list was read from the queue of erasures, which dropped it. It now stays there while it takes effect.

**Cost.** A hostile member can hide texts from the former members of a departed server, and add 16,384 rows for each room to its log. The server asks up to two more members for each room that it has left.
Nothing is reported once every member of the last state is gone.
