# A key replacement blocks the join of an empty room

Found by independent testing of the operator's tools. After a key replacement, the join of a local room that everybody had left got 404.

A server used its own copy only if its current key had written in the room. The test is now whether it is a last server, which goes by name.

The fix and its cost are in [invitees-of-departed-creator-never-meet.md](invitees-of-departed-creator-never-meet.md). Test: `DepartedServerTest.lastServerRejoinsWithANewKey`.
