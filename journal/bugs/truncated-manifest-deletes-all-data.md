# A truncated MANIFEST made the next start delete all tables

- **Found by** independent testing of storage.
- **How it showed.** `weft verify` reported 0 events, and the start deleted the tables without an error.
- **Cause.** A cut record looks like an interrupted write. The intact log still reached `CONFIRMED`, so nothing noticed the hole before it. The tests flipped bytes of the manifest but never cut it.
- **Fix.** Before each opening, `ManifestCheck` opens the manifest alone. It refuses if a listed table is missing, or if an unlisted table exists and the log does not continue the manifest's sequence numbers. A new room no longer takes the number of rows that such a start left behind.
- **Not done.** Tables that an earlier release deleted are gone: restore a backup. A test for an incomplete last record missed cuts between records, and would refuse real interruptions.
- **Test.** `LogDamageTest.truncatedManifestLosesNothingOrStopsTheStart` cuts before and within every record, in five states.
- **Cost.** One more read-only opening. A crash in a compaction together with the loss of the whole log now stops the start.
