# Servers that join through a full server never meet

Found by independent testing of the link and seal fixes.

1. `hub` creates a public room and is its only server. Its free space then falls to 40 MiB.
2. A user of `east` and a user of `west` join through `hub`. Both get 200, and each sends a message.
3. `east` is the seed of `west`, and both have free disks. After 75 s each still shows only its own message.

**Cause.** A full server serves the history for a join, since `LinkSender` does not look at storage. It never fetches the join that it is then offered, and tells neither joiner about the other. Each joiner knows `hub` as the only other member, so nobody else gets its events.

**Fix.** A server without storage serves no join, and so none from a state that it cannot update. It answers like a former member, with referrals to the admitting servers,
which joiners of earlier releases understand too. It checks at the start and at the end of the history.

**Tests.** `FullDiskTest.serversThatJoinThroughAFullServerConvergeOrAreRefused`, `fullServerRefersAJoinToAnotherMember`.

**Cost.** A room whose only reachable server is full cannot be joined: 502, with the cause. If the disk fills in the round trip between the history and the join, that joiner is as alone as if the server had stopped then (`FullDiskTest.joinersMeetAlthoughTheDiskFillsAfterTheirHistory`, expected to fail).

**Release d310361.** It has the bug too.

**Considered for the open case, and not built.** Only the full server knows both joiners, and its referrals reach only a server that fetches a history. It would need a new message that names the servers whose offers it could not store, and
joiners would have to offer to servers that their state does not list. Offering a join to every connected peer instead would reveal the room's ID to servers outside it.
