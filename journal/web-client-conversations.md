# Conversations that the web client misrepresented

A trial of the page beside Element found nine ways in which it misled its user. Four needed a decision. None was measured for speed; each has a browser test.

## Edits, replies and reactions

The page showed an obsolete order unmarked, and omitted reactions and polls.

| Option | Result |
|---|---|
| Fold edits and reactions into their target, as Element does | Not built. Paging, the scroll anchor and unread tracking assume a row for each event of the window, and a correction of an old order would appear nowhere near the newest message |
| A row for each, which quotes the target's latest text; the target shows that text too | Chosen. An edit's row never shows its own text, so neither an obsolete edit nor the edit of a removed message is readable. A hundred reactions take a hundred rows |

## Sending and unread messages

Sending marked everything as read, including a healed message above the screen. Never marking on a send is the simplest rule, but a user who answers after 1,100 messages would keep that badge. So a send marks the room unless an unseen message precedes one that arrived earlier, or is in the list of late messages.

## Two direct chats from one split

A room ID that both servers derive from the two user IDs is impossible, because the ID is the hash of a signed root. Leaving one room would lose its messages. Each page instead joins the other's room, and both continue in the room with the lower ID. Other clients still list two rooms.

The first version merged any two unnamed rooms of the same two users. Independent testing showed that this hid a room that the partner had not joined, swallowed a group that had shrunk, and accepted a group's invite. Now each user must have created one room, for exactly these two, and both must have joined both.

## A kicked user's own message

Keeping it in the page's cache would help one device. The server's read rule now includes a user's own messages that it stored before the departure. State events are excluded, because a canceled one would change the client's state.

## Wrong guesses

- The warning before an invite first read the history visibility from the page's state. A new room's state arrives in two sync responses, a second apart, so the test raced in both directions. The page now asks the server.
- Marking each `/sync` event that sorts earlier needs a prefix maximum of timestamps for each log position. One number in `/messages`, which the order's block summaries already have, is enough.
