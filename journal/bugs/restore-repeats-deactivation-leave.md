# A server that was restored in a split repeated a deactivated user's leave

- **Found by** independent testing of the operator's tools.
- **How it showed.** After the heal, a user whom the deactivated one had invited had no membership.
- **Cause.** The sweep waited only 1.5 s for peers. Its leave on the backup's branch was resolved before the invite.
- **Fix** and **cost.** The leave waits for the room's recovery; see [the one rule](restore-in-split-undoes-rejoin.md).
- **Test.** Each restore in `ReactivationTest` asserts that no event is written before the heal.
