# A later promotion, default level or join rule revived a refused change

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** a tester of upgrades, on real servers, in three forms.
- **How it showed.** A replacement refused an unban, an invite or a join of the old room. It applied that change once the sender was promoted in the old room, once `users_default` rose, or once a replaced middle room was made public. The refused user then read the room.
- **Cause.** `CopySource` read the current state, unless a user of the replacement had later written the same entry. Copies, the default level, and join rules that follow the room's own upgrade are no such writes.
- **Fix.** The sender's level is the lower of that in the latest state and that before the copy or receipt. An accepted grant still counts. A join rule that follows a room's own upgrade does not make it public for its replacements.
- **Test.** In `UpgradeLaterCopyTest`: `promotionInTheOldRoomRevivesNoRefusedUnban`, `higherDefaultLevelRevivesNoRefusedInvite` and `openingOfAReplacedRoomAdmitsNobodyToItsReplacement`.
- **Cost.** None measured. A change that was revived before this fix is refused again, and its copy is undone.
