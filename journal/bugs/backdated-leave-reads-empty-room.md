# A backdated leave reads an empty room

Found by an independent review of the fix for [departed servers](invitees-of-departed-creator-never-meet.md). A restored server with a slow clock wrote a second leave for a user who had left long before the room emptied. It then received everything.

**Cause.** The second leave won in resolution by its timestamp. The real last leave followed only the first one, so both looked concurrent, and the server became a last server.

**Fix.** `LastServers` omits a departure if the state before another last departure shows that its user had already left, by a leave that it does not follow.
Comparing the two leaves' replaced joins would not do: a profile change on the fork gives the second leave a join of its own.

**Test.** `DepartedServerTest.backdatedSecondLeaveMakesNoLastServer`, with and without that profile change. `RemovalRule` has the same definition.

**Cost.** One state resolution for each of several concurrent last departures. If all of them are such second leaves, all count, because nobody could join the room otherwise.
