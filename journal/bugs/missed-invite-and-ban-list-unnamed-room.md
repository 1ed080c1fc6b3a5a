# An invite and a ban between two syncs listed an "Unnamed room"

- **Found by** the tester of the clients.
- **How it showed.** The page listed a room without a name, which the user had never seen.
- **Cause.** `/sync` reports the end of such an invite, because a client may know it from a push. The page kept every room with a ban.
- **Fix.** The page ignores a leave without the room's state, if it does not know the room.
- **Test.** `web/test/client/membership.js`: "an invite and a ban that the page has missed add no room to its list".
- **Cost.** None.
