# Rendering a redacted message allocated an exception

- **Found by:** the test suite, in which `RepairCostTest` failed intermittently.
- **Symptom:** Showing 50 redacted messages allocated up to 2,493,080 bytes, against a limit of 2,500,000, and 2,532,688 when the test method ran alone.
- **Cause:** The remnant of a message is empty. `Json.parseObject` created a parser for it and rejected it with an exception, whose stack trace grows with the depth of the call. The margin was 1.2% before the fixes of redactions added about 500 bytes for each event.
- **Fix:** `Json.parseObject` returns null for empty content without parsing it. Its results are unchanged.
- **Test:** `RepairCostTest`, unchanged.
- **Cost:** None.
