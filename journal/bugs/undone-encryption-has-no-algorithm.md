# An undone encryption left a room without an algorithm

- **Found by** the rooms tester.
- **How it showed.** A heal canceled `m.room.encryption`. The new room then counted as encrypted, and had no algorithm.
- **Cause.** Every copy was undone with `{}`.
- **Fix.** Encryption is never undone or redacted, and an event that 0.4.0 has emptied is restored.
- **Test.** `UpgradeCopyTest.encryptionIsNeverUndone`.
- **Cost.** The new room can be encrypted while the old one is not.
