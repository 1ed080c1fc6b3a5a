# Removed power levels slowed every read

- **Found by** the stress tester.
- **How it showed.** After a bot had replaced its list of 2,000 users 200 times, one initial `/sync` stopped another server for 1.5 to 2.6 s.
- **Cause.** Each read of the levels decoded every entry that was ever removed, which no limit counts.
- **Fix.** The levels keep a bit set of the listed entries, and reads visit only those. The search for lost changes visits only the entries whose winner has changed.
- **Test.** `RegisterCostTest.readOfTheLevelsSkipsRemovedEntries`.
- **Cost.** A bit for each entry. A state's digest and the ID of a merged event still read one integer for each removed entry.
