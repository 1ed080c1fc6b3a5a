# A mention that an unseal showed was never pushed

- **Found by** the client tester's record of requests.
- **How it showed.** It counted as an unread highlight, and no gateway got it.
- **Cause.** The scan had passed the void event, and nothing returned to it.
- **Fix.** The scan stores the void events that it passes, and evaluates those that a state change shows.
- **Test.** `DelayedMentionPushTest.mentionThatAnUnsealShowsIsPushed` and `unsealAfterARestartPushesTheMentionOnce`.
- **Cost.** One row with up to 256 positions for each room.
