# After a key replacement, each start stated all replacements again

- **Found by** a tester of the fixes, on real servers.
- **How it showed.** A rebuild had sent about 1,500 events again, and the operator then replaced the key. Each start added 24 erasure events to the room on all members.
- **Cause.** `ReissueReview` looked for a statement that is valid for the current key. Only a server's first statement about an ID is indexed, so it never found one. It also repeated the repair after returned state originals.
- **Fix.** The review asks whether any key of its server has made the statement. Which statements take effect is unchanged.
- **Test.** `ReissueDuringSplitTest.startWithANewKeyStatesNoReplacementAgain`.
