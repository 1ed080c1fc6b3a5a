# An evicted edit stopped a room's sync for a whole split

- **Found by** the tester of the clients. It was a regression of [the redaction of held edits](client-keeps-edit-of-redacted-message.md).
- **How it showed.** A server was cut off from its archives. After a lifted seal, or a redaction of a state event that an old `m.replace` named, a client got no new local message until the heal.
- **Cause.** The search for the edits of a removed event read each edit's body to see whether it is erased. That fetches an evicted event which is not redacted.
- **Fix.** It reads the local body, which has the erasure too.
- **Test.** `EvictedEditTest`.
- **Cost.** None.
