# Servers that join through a full server never meet

Open. The tester of the link and seal fixes found it. `FullDiskTest.serversThatJoinThroughAFullServerConvergeOrAreRefused` is expected to fail. No fix was tried.

1. `hub` creates a public room and is its only server. Its free space then falls to 40 MiB.
2. A user of `east` and a user of `west` join through `hub`. Both get 200, and each sends a message.
3. `east` is the seed of `west`, and both have free disks. After 75 s each still shows only its own message.

**Cause.** A full server serves the history for a join, since `LinkSender` does not look at storage. It never fetches the join that it is then offered
(`Subscription.java:405`, `RoomReplica.java:339`), and tells neither joiner about the other. Each joiner knows `hub` as the only other member, so nobody else gets its events.
A full server could refuse the join with a retryable status, or refer each joiner to the servers whose offers it has not stored.

**Elsewhere.** Not tested: invitees of a private room, for example a group chat that was created just before the disk filled; and a room whose other members are all cut off.
The full server also keeps serving joins from a state that it cannot update, so it does not learn of a later ban or join rule.

**Release d310361.** It has the bug too.
