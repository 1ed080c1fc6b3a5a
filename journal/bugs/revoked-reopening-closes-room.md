# The valid one of two upgrades stayed closed

- **Found by** repetitions of a test, in 3 of 168 runs.
- **How it showed.** A heal canceled the remaining one of two merged upgrades, and members could not write in the other.
- **Cause.** A server reopened that room in the banned upgrader's name, before the ban's copy. The copy that undid this revoked change then counted as a user's closing.
- **Fix.** Such a copy counts as a part of the obsolete closing, so another member's server reopens the room.
- **Test.** `CanceledConcurrentUpgradeTest.roomReopensAgainIfItsReopeningIsRevoked`.
- **Cost.** One more event.
