# Setting an ignored retention policy again did nothing

- **Found by** the operations tester.
- **How it showed.** After an upgrade from 0.3.0, a moderator set the same policy again, as the changelog says. The answer was 200, and no message expired.
- **Cause.** A state `PUT` that repeats the room's last state event returned that event, which stayed ignored.
- **Fix.** A retention policy is always written, because any member may ignore the first event.
- **Test.** `ExpiredMessageTest.repeatedPolicyIsANewEvent`.
- **Cost.** A repeated `PUT` adds an event, and erasure waits a quarantine from then.
