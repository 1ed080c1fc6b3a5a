# A bundle omits a ban that is concurrent with the join

Found by independent testing of the operator's tools. A moderator banned an invitee while the bundle with the invitee's join was under way. No later bundle carried the ban, so the user kept posting.

**Cause.** An export looked only for an event that ends a join in its own past. Links also search from the peer's tips, which finds any join that resolution drops. No random run uses bundles.

**Fix.** Both use `ReadRights.listRemovalPositions`. A bundle searches from the recipient's stored heads and its own events.

**Test.** `BundleRemovalTest.bundleCarriesARemovalThatIsConcurrentWithTheJoin`.

**Cost.** An export resolves state once more for each room in which the recipient has written and is not joined.
A wiped server still does not get back, over a link, a room in which resolution had dropped its only join: it has no tips to announce.
