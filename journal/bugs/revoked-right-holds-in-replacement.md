# A right that the old room had revoked held in the replacement

Obsolete since 0.6.0, in which [a replacement is a separate room](../separate-replacements.md).

- **Found by** the core tester.
- **How it showed.** A moderator who was banned on the other side of a split banned a member in the new room, and a stranger joined it although the other side had closed the old one. Both stayed after the heal.
- **Cause.** The copy of a restriction follows what the new room has seen, so that room's resolution cancels nothing.
- **Fix.** The merge authorizes each change of a replacement again, by the registers of all rooms up to it, and copies undo those that fail. A further upgrade with a revoked right is withdrawn. A member whose removal is undone is joined again.
- **Test.** `UpgradeRevocationTest`, and `UpgradeEquivalenceTest`, whose moderator now acts in every room.
- **Cost.** The state events of a replacement are checked again, in slices, at each start and after each late change. Redactions by a revoked user stay.
