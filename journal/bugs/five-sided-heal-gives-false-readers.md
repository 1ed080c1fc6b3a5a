# "Mark read" after a heal of five sides gave "Read by" to unseen messages

- **Found by** the client tester.
- **How it showed.** The dismissed message of the fifth side had the user as a reader.
- **Cause.** A range names at most four heads. A smaller range is safe for a receipt, but not for a gap.
- **Fix.** If four heads cannot name a gap, it covers every event that does not descend from its last one. A flag of the range marks that.
- **Test.** `ReadersAfterHealTest.dismissedMessagesOfFiveSidesHaveNoReader`, on the reader's server and another.
- **Cost.** The user is never a reader of a message that is concurrent with such a gap. One byte for each stored gap.
