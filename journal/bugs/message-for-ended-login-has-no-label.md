# A sender was not told that a message went to a login that had ended

- **Found by** the client tester.
- **How it showed.** A user logged out and in beyond a split. The other side encrypted for the old device, and saw only that "Read by" was missing.
- **Cause.** Nothing compared the devices that got a key with those that remain.
- **Fix.** The plaintext lists the devices that got its key. The sender's page names each member who has none of them left and is no reader. Sending old keys to a new device was rejected: the page verifies no device, so a stolen password would reveal the history.
- **Test.** `encryption-labels.test.js`: "a message for a login that has ended…".
- **Cost.** About 40 bytes for each recipient, and a key query when a room is first opened or a recipient's devices change. The message stays unreadable. One for over 20 devices has no label.
