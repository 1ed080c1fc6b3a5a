# Other servers omit a device that logged in again after its account was created again

- **Found by** the record check, once, with seed 7 (`M8_device_keys_differ`).
- **How it showed.** A server was wiped during a cut, and its operator created a lost account again. After the heal the account's earlier logins had ended. The user logged in with an earlier device ID and uploaded no keys. Their server then listed keys for that device, and the four other servers did not.
- **Cause.** Not established. The new login probably makes the stored keys of the ended login visible, without a new record for the other servers.
- **Fix.** None yet.
- **Test.** None. The record check created the account by accident, before each login, and now creates it only once.
