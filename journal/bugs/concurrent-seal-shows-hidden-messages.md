# Of two concurrent seals, the winner showed what the other hid

- **Found by** the moderation tester.
- **How it showed.** In the versions 12 and `org.dunmore.weft.1`, two moderators sealed a user on two sides. If the seal with a message in its past won, that message was shown again.
- **Cause.** Only the seal in the current state was in force. A repair cannot help, because a new seal has the message in its past too.
- **Fix.** The losing seal stays in force, as in a room with registers. These resolvers report no validity, so the merged levels must authorize it, and no effective revocation of its sender may be concurrent.
- **Test.** `ConcurrentSealTest`, in every version.
- **Cost.** Each merge examines the keys that have concurrent seals. A server of 0.4.0 still shows those messages. No verdict or state changes.
