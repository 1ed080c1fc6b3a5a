# A wiped server without device keys asked for no repetition of its to-device messages

- **Found by** the tester of the operator's tools.
- **How it showed.** A key replacement long after a wipe delivered to-device messages twice. In the simulator, the messages that no replica held were missing until then, or until their origin's next one.
- **Cause.** A server published a loss notice only if it had a device record, so that servers without encryption stay silent. The origins thus repeated nothing after the wipe. The new key made them repeat, and the wipe had removed the IDs of the applied payloads.
- **Fix.** A receipt that the server has signed and lacks causes the notice also without a record.
- **Test.** `MailboxTest.wipedDestinationWithoutDeviceKeysGetsAcknowledgedMessagesAgain`.
- **Cost.** Like any other, such a server can deliver a message twice right after the loss, which [encryption.md](../../docs/reference/encryption.md#after-a-data-loss) permits.
