# A returned row undid `weft accept-data-loss`

- **Found by** the tester of data losses.
- **How it showed.** One accepted server returned a row, and registrations waited another 7 days for a dead one.
- **Cause.** Each returned row or event counted as a new loss.
- **Fix.** Only a start can roll a disk back. So data counts as a new loss only if its server was compared before this start.
- **Test.** `LogCompletenessTest.dataThatReturnsAfterAnAcceptedLossRestartsNoWait`.
- **Cost.** None.
