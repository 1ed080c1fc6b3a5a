# A banned user posted on after the banning moderator had left

- **Found by** the moderation tester.
- **How it showed.** A hostile server delivered 105 messages in 105 s, and the log said "cannot set the seal".
- **Cause.** The seal was written only in the name of the ban's sender.
- **Fix.** Seals take the sender as lifts do: the moderator, or else the highest joined user of that server. The checker accepts an automatic seal from another user of the moderator's server only if the moderator cannot write it.
- **Test.** `AutoSealTest.anotherUserSealsAndLiftsForAModeratorWithoutTheRight`.
- **Cost.** A server without a joined user at the ban level still cannot seal.
