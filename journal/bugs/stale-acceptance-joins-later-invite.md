# The page accepted a later invite by itself

- **Found by** the clients tester.
- **How it showed.** A user accepted an invite in a split and closed the page. The invite was withdrawn. The page later joined on a new invite without a click.
- **Cause.** A stored acceptance was dropped only if its room was still listed.
- **Fix.** The removal of a room from the list drops it too.
- **Test.** `direct-rooms.js`: "an acceptance of an invite that ended while the page was closed…".
- **Cost.** None. If the page first opens after the second invite, it cannot tell the two apart, and joins.
