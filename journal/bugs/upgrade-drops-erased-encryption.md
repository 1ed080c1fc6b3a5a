# The replacement of an encrypted room was not encrypted

- **Found by** the core tester.
- **How it showed.** Clients sent plaintext there.
- **Cause.** The encryption event was erased, and the copier skipped one without an algorithm.
- **Fix.** The copy gets the only algorithm that Matrix defines for rooms.
- **Test.** `UpgradeCopyTest.replacementOfARoomWhoseEncryptionEventIsErasedIsEncrypted`.
- **Cost.** The erased rotation periods fall back to their defaults.
