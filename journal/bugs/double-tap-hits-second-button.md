# A double tap hits a second button

Found by independent testing of the web client. A double tap on Decline declined two invites, and one on "Change password" after an error logged the user out.

The first tap changed the layout, and the second hit the button that had moved there. Buttons now ignore the second click of a double click, and a tap within 500 ms and 24 pixels of the last.

Test: "a double tap or a double click …" in `web/test/client/rooms.js`. Cost: paging by quick taps on one button is slower.
