# A restored server cannot prove its reopening join

Found by independent testing of the operator's tools. A server reopened an empty room, was restored, and got its join back from a member. The room's last server never
received that join, and admitted a later invitee into a separate history.

**Cause.** A pack keeps the last signature of each chain. The last server may read only the join and its past, so the later signature was of no use.

**Fix.** `PackBuilder` keeps the chains' signatures at a join before which no sender of its parents was joined (`LastServers.mayReopenRoom`). That test costs one
look-up for an ordinary join, whereas a signature at every join would enlarge the packs of large rooms. A server also signs an event of its current key again if a pack needs that (`Room.findSignature`), which covers packs of earlier releases.

**Test.** `RestoredReopenerTest`, with the same key and with a new one; `ReturnedSignatureTest`.

**Cost.** 64 bytes for each chain at such a join. If an earlier release built the pack and the key was replaced too, only another holder of the signature can prove the join.
