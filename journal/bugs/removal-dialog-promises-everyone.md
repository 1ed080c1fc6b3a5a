# The dialog of a removal says "for everyone"

Found by independent testing of the web client. A message that was removed after a ban stayed on the banned user's open page.

A removed user must receive nothing that follows the removal, and their server may no longer follow the room. So the dialog was wrong. It now says that former members may keep their copy.

Test: "the dialog of a removal says …" in `web/test/client/membership.js`. No cost.
