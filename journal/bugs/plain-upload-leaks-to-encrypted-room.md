# The server guessed which event had an encrypted file

- **Found by** the testers of caveats, devices and first use.
- **How it showed.** A nameless plain upload became readable in an unrelated encrypted room. An app's attachment got 404 after a forward, a restart or with a file name, and a redacted text deleted it. An invitee got 404 for the file of shared room keys.
- **Cause.** `EncryptedUploads` took uploads without name and type for ciphertext, and added their URIs to the device's next encrypted events.
- **Fix.** The guess is deleted. An upload that no unencrypted event has cited is served by its ID, and never expires (`UncitedFiles`). A replicated row records the first citation, so neither an erasure nor a restore reopens a file. Citing a hash of the ID was rejected: it still guesses, and covers no to-device message.
- **Test.** `UncitedMediaTest`.
- **Cost.** Nothing frees an app's encrypted attachment. It crosses a link once for each reading server, needs its uploader's server, and servers of 0.4.0 cannot fetch it. An unknown file of an unreachable server gets 504 instead of 404. Two new tables, and a reference with zero IDs on the wire.
