# An outage was dated from its detection

- **Found by** the tester who followed the guide as a newcomer.
- **How it showed.** The overview said "unreachable for 3 s" of a server that had never been in contact.
- **Cause.** Reports carry no time, so a server knows only when it noticed an outage.
- **Fix.** Partial: the overview and the status page give the duration as a lower bound, and call the time the detection. The true start would need a time in each report.
- **Test.** `OverviewTest.overviewKeepsTheLastReportOfAnUnreachableServer`.
- **Cost.** None.
