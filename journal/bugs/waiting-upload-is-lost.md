# A waiting upload is lost when the login ends

Found by independent testing of the web client. A photo that was attached offline was gone after the next login, although the page said that unsent messages are kept.

Uploads existed only in memory, and a login reloads the page. Each now has a record in local storage and its file in IndexedDB. The next page resumes it, or asks for the file again if it could
not be stored. Its ID becomes the transaction ID, so two tabs send one message. Later texts wait for it, but only for 15 s of connection: strict order would let one video block a room's texts.

Tests: the last three of `web/test/client/attachments.js`, which include a discarded tab and a full quota. Cost: a copy of the file on the device until it is sent, and that delay.
