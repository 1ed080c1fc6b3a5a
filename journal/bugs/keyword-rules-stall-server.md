# Keyword push rules stalled the server

- **Found by** the stress tester.
- **How it showed.** With 40 wildcard keywords and 1,100 unread messages of 8 kB, one `/sync` made other users wait for 11 s.
- **Cause.** The unread count evaluated custom rules for 1,024 events before it checked its deadline. The push scanner did the same for 256 live events behind a gap.
- **Fix.** Both check the deadline after each event.
- **Test.** `UnreadCountTest.customRulesAreEvaluatedForOneEventAfterTheDeadline`. The scanner has no test of its deadline.
- **Cost.** None.
