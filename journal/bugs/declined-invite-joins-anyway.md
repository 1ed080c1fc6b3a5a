# A declined invite is joined anyway

Found by independent testing of the clients. In a split a user sent a join, gave up, and declined the invite with 200. After the heal the waiting join was written.

Nothing ended a waiting join. `PendingJoins` now numbers a user's leaves while a join of theirs waits, and a join fails with 403 if its room was left after it began. That covers the wait for an alias too.

Test: `WaitingJoinTest.declineEndsAnEarlierJoin`. Cost: none; the download of the history still runs to its end.
