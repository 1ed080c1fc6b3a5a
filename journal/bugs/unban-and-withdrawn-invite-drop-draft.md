# After an unban, a withdrawn invite dropped the room and its draft

**Found by** an independent review of the fix for [kick notices](kick-notice-lost-at-reload.md). A closed page missed an unban, an invite and its withdrawal, and then no longer listed the room.

**Cause.** The page put its previous member event back in place of the withdrawal only if that was a `leave`.

**Fix.** It also puts a ban back, and shows it as lifted, because the invite followed it. This costs nothing.

**Test.** "an unban notice keeps the draft after a withdrawn invite" in `web/test/client/membership.js`, with a page that saw the ban and one that missed it.
