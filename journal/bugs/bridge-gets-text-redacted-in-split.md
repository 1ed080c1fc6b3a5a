# A bridge got a text whose redaction was in a later pack

- **Found by** the tester of caveats.
- **How it showed.** In a heal over 2 Mbit/s, a bridge got a text that a moderator had removed 20,000 events later.
- **Cause.** Transactions left as each pack was imported.
- **Fix.** `GapWaits` holds a room while its gap makes progress, and 20 s for a peer's mere claim.
- **Test.** `ApplicationServiceTest.textWaitsForTheRestOfItsGapButNotForAMereClaim`.
- **Cost.** A bridge gets a room's events only at the end of that room's gap. A gap that is cut off midway still releases what has arrived.
