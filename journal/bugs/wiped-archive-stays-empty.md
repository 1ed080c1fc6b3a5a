# A wiped archive stays empty for up to an hour

- **Found by** a tester of the operator's tools, who lost 147 chunks when both archives were wiped.
- **Symptom.** The evicting server reported no problem, so an operator could go on to replace the second archive's disk.
- **Cause.** Only a read, the hourly sample and the daily comparison noticed the loss.
- **Fix.** Each new connection with an archive checks two chunks, and a lacking one starts the comparison. The guide says to replace one archive at a time.
- **Test.** `ArchiveLossTest.wipedArchiveIsFilledWhenItConnects`.
- **Cost.** A request with two names of 32 bytes on each connection. Two archives that are wiped before the copy has finished still lose chunks.
- **Replaced.** The sample missed [restored archives](restored-archive-stays-incomplete.md), so each restart of an archive now starts the comparison.
