# A source that kept sending bytes held a join's request for minutes

- **Found by** a simulated hostile source.
- **How it showed.** A join whose only source sent a pack of the largest size had no response after two minutes.
- **Cause.** Only a whole pack can be checked, so its bytes extend the fetch as those of a slow link do, and the request ended only with the fetch.
- **Fix.** After 115 s without a new event, the request gets a retryable 503. The fetch continues, and the same request waits for it again. The fetch itself is no shorter.
- **Test.** `FalseDelayTest.joinFailsWithinTwoMinutesIfItsSourceSendsAnEndlessPack`.
- **Cost.** An honest pack that takes over 115 s causes that error too. The web client repeats the request; the user of a client that does not must repeat the join.
