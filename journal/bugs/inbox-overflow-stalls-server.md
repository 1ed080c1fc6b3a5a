# An inbox overflow stalled the server

- **Found by** the stress tester.
- **How it showed.** One small message to `*` of a user with 100 full inboxes stopped the server for 14 to 20 s.
- **Cause.** The task that stored the message also counted each inbox, and deleted an eighth of it.
- **Fix.** The sweep counts one inbox in a task, and deletes 256 messages, plus one for each that a full inbox has gained meanwhile.
- **Test.** `FullInboxTest.overflowIsEvictedInLaterTasks`.
- **Cost.** An inbox exceeds its limit until the sweep reaches it.
