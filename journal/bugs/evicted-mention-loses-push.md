# A pending push was rendered from an evicted message's stub

- **Found by** the disk tester.
- **How it showed.** After an outage of the gateway, a keyword was not pushed, and a mention arrived without its text.
- **Cause.** The rules ran again on the stub, which has no text.
- **Fix.** The sender fetches the content. After 10 s without it, the push leaves without its text and is not judged again.
- **Test.** `PushTest.pendingKeywordIsPushedAfterItsEviction`.
- **Cost.** An unreachable archive delays a pusher by 10 s for each evicted event.
