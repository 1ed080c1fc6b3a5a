# A message for all devices waited for a dead replica

- **Found by** the tester of data losses.
- **How it showed.** A device had returned and synced, but got the message only when the log was complete, after later ones.
- **Cause.** `DeferredWildcards` delivered only at the completion.
- **Fix.** It delivers in the task that merges the device's row.
- **Test.** `IncompleteLogTest.messageForAllDevicesPrecedesLaterOnesOnADeviceThatReturnsEarly`.
- **Cost.** That task reads all deferred messages of the user.
