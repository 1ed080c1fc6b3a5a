# A repeated change of a level got 200 and did nothing

- **Found by** the rooms tester.
- **How it showed.** A concurrent kick canceled an administrator's demotion of a user. After a rejoin the same request had no effect.
- **Cause.** The levels had their earlier revision again, so the document seemed to precede the device's last write, whose entries are not written twice.
- **Fix.** A canceled write is no base for a later document.
- **Test.** `ClientLevelsTest.canceledChangeCanBeRepeated`.
- **Cost.** None.
