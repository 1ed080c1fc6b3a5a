# The replacement of an encrypted room was not encrypted

- **Found by** the core tester.
- **How it showed.** Clients sent plaintext there.
- **Cause.** The encryption event was erased, and the copier skipped one without an algorithm. A second upgrade also skipped an encryption that had stayed after the cancellation of its original.
- **Fix.** The copy gets the only algorithm that Matrix defines for rooms, and whatever encryption the upgrade saw is copied.
- **Test.** `UpgradeCopyTest.replacementOfARoomWhoseEncryptionEventIsErasedIsEncrypted` and `encryptionIsNeverUndone`.
- **Cost.** The erased rotation periods fall back to their defaults.
