# A retry after a lost response makes a second room or fails

Found by independent testing of the web client. When the link dropped after Create or a password change had reached the server, the retry gave two rooms, "another room has this address", or "the current password is wrong".

Neither request was idempotent. `/createRoom` now takes `org.dunmore.weft.transaction_id`, and the page keeps it for a retry with the same options. A search by the page alone would miss the requests that
a browser repeats by itself. After a refused password change, the page tries the new password as the current one.

Tests: "a retry after a lost response …" in `web/test/client/rooms.js`, and "a retry of a password change …" in `web/test/client/account.js`. Cost: one stored row for each such room; a wrong current password counts as two failed attempts.
The page forgets the ID at a reload, by which time it lists the room.
