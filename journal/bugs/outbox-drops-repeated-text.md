# The outbox drops a text that another device has sent

Found by independent testing of the clients. After an expired login, an unsent "Yes" was discarded because the user's laptop had sent "Yes" meanwhile.

A transaction ID is valid for one device, so the page searched the history for its earlier attempt, by text or file name. The content now carries the transaction ID, and the page compares that.

Test: "after the login expires, a message is sent although …" in `web/test/client/outbox.js`. Cost: about 70 bytes a message before compression. An attempt whose response was lost is sent again
if it was redacted before the next login, because a redaction removes the ID.
