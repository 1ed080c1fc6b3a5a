# A state event that returned after its reissue undid later changes

- **Found by** the tester of the operator's tools.
- **How it showed.** A rebuild sent a topic, a ban, a kick and a join rule again. Users redacted the topic, lifted the ban and opened the room. The restore of an earlier backup then showed the topic again, banned the user and closed the room.
- **Cause.** Only returned messages were erased. A returned state event is concurrent with everything that followed its copy, and the stricter value wins.
- **Fix.** `SupersededState` erases the original too. Where it wins, the last change that followed its copy is sent again once the room has recovered, if a local user made it and may still make it. A key with any other concurrent change is left alone.
- **Test.** `ReissuedStateTest`.
- **Open.** The server cannot sign for another server's user, so such a join, unban or topic stays undone (`laterJoinOfARemoteUserStays`). So does a join that only the returned join rule cancels. Power levels are not sent again (`laterPromotionStays`).
- **Rejected.** A restore could omit the originals. But they are a part of the backup's log, a late member returns them as well, and the events of the gap, which the operator wants back, cancel later changes in the same way.
- **Cost.** One or two more events for each such key, and the original's state holds until the recovery ends. Members that got an original before its erasure show its text until they get the proof, which is now published without the usual delay.

The tester of this fix found three more faults:

- **A leave and a rejoin, both reissued, left the user out:** each leave cancels the other branch's join. The copy is now sent again too if neither it nor its original wins.
- **Peers got originals before their erasure,** because a restore had yet to import the copies. A salvaged copy now counts as held (`ReissuedEventRecoveryTest.originalIsErasedAtTheStartIfItsCopyIsSalvaged`). After a restore onto a new disk, the copies are elsewhere, so that remains.
- **Open:** if a moderator's action and a later demotion were both reissued, each demotion cancels the other branch's action, and the moderator may not repeat it (`actionOfAModeratorWhoWasDemotedAfterItStays`).
- **Open, not attempted:** a redaction or an edit that returns from a second gap names the original, and does not reach the copy (`ReissuedEventRecoveryTest.redactionOfAnOriginalRemovesItsCopy`).
