# One erasure event made a room's history unreadable

Found by independent testing of the core. A member's server, even a banned one, sent an erasure event with `m.relates_to`. `/messages` and every initial `/sync` then got 500 on all members, also after a restart.

**Cause.** `RelationIndex` indexed the event and needed its sender, which an erasure event lacks. The index never passed that position. No test gave one kind of event the properties of another.

**Fix.** The relation index and the citations of files ignore events without a sender. Refusing the event would change a stored verdict. An affected room reads again after the upgrade.

**Test.** `ArbitraryContentTest` combines kinds of events and properties at random, and calls every history endpoint. All its 20 seeds fail without the fix.

**Cost.** None.
