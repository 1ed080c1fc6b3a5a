# A member cannot prove that a join rule dropped a join

From the recorded bugs. A merge dropped a server's only join. The one member in contact had received the join rule in a pack with a later message, and the server regarded itself as joined until the rule's origin returned.

**Cause.** A pack keeps the last signature of each chain, and a removed server may not read the later event that has it.

**Fix.** `PackBuilder` keeps the chains' signatures at a join rule, as it does at a kick.

**Test.** `UnreportedRoomTest.serverLearnsOfItsDroppedJoinFromAMemberThatLacksTheSignature`.

**Cost.** 64 bytes for each chain at each join rule. [Other power events](dropped-join-unprovable-after-wipe.md) followed. If an earlier release built the pack, the server still learns of it only from a member that has the signature ([why](../read-rights.md#signatures-at-a-removal)).
