# A kicked moderator keeps their rights

Found by independent testing of the web client. A moderator who was kicked from a public room joined again and banned others, and could not be demoted while out.

A power level outlasts the membership. A kick now demotes first, and its dialog says so, or warns if the user cannot change levels. The People tab lists moderators who have left.

Test: "a kick demotes a moderator, …" in `web/test/client/membership.js`. Cost: one more event.
