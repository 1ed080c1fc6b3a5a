# Other servers omitted a device that logged in again after its account was created again

- **Found by** the record check, once, with seed 7 (`M8_device_keys_differ`).
- **How it showed.** A server was wiped during a cut, and its operator created a lost account again. After the heal the user logged in with an earlier device ID and uploaded no keys. Their server listed keys for that device, and the others did not.
- **Cause.** The merge ended the login by its epoch, and kept its rows. The new login reused the row, which made the old keys valid again without a new record.
- **Fix.** A login deletes an ended device of the same ID, with its keys, messages and pushers.
- **Test.** `AccountMergeTest.loginWithTheDeviceIdOfAnEndedLoginInheritsNoKeys`.
- **Cost.** None.
