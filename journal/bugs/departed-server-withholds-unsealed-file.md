# A file stayed unavailable after its seal was lifted

- **Found by** the core tester.
- **How it showed.** A sealed user sent a file and left, as the last member on that server. After the lift the message was shown, and its file got 504 for good. A redaction that a heal canceled after the leave did the same.
- **Cause.** The source judged the citation by its own copy of the room, which receives nothing after the leave.
- **Fix.** A server that has left supplies such a file to the servers of the moderators in its last state. They request only what they show, and other members get it through them. The author's own redaction and an erasure still refuse everybody. Trusting every member was rejected: any member's server could then fetch what a moderator has redacted.
- **Test.** `MediaTransferTest.serverThatHasLeftSuppliesAFileWhoseSealIsLiftedLater`, `…WhoseRedactionIsCanceledLater` and `hiddenFileIsSuppliedOnlyByAServerThatHasLeftAndOnlyToAModerator`.
- **Cost.** A modified server of a moderator can fetch a sealed or redacted file from a server that has left, until the erasure. If no moderator's server of that time remains, the file stays unavailable.
