# The web client dropped a kick notice and its draft

**Found by** independent testing of the clients. After a kick, an invite and its withdrawal, the page showed the notice once, and dropped the room at the next load.

**Cause.** The page put the kick back in place of the withdrawal only if its previous member event was the join. The first load had cached the kick. A page that showed the invite forgot the room's past altogether.

**Fix.** A withdrawal leaves a known departure in place, and an invite keeps the member event of the listed room that it replaces. A page that saw the invite but never the kick says that the server no longer lists the user, until its next load.

**Cost.** One optional field in the page's cache.

**Tests.** In `web/test/client/membership.js`: "a closed page reports a kick that an invite and its withdrawal have followed" and "a kick notice returns when a shown invite is withdrawn".
