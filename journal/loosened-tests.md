# Tests that release 0.4.0 had loosened

A review of the history found tests whose limits or inputs had changed after a failure. Each old form was run again on the code of 0.5.0.

## Restored

| Test | Change in 0.4.0 | Result of the old form | Now |
|---|---|---|---|
| `LateDeliveryTest` | Pinned to `org.dunmore.weft.1` (bd52dcaa) | The default version takes 4,020 ms, for 2,900 | Both run. The default version is expected to fail, as HEAL-3 |
| `MailboxTest` | An expected failure became an assertion of the fault (de8b043d) | Still fails | Expected to fail again, as CLIENT-48 |
| `ControlBytesTest` | The handshake no longer counted (d72b408c) | 12,036 bytes for 40 rooms, for 12,000 | Both run. The old one is expected to fail, as HEAL-20 |
| `ServerLogTest` | 130 s in place of 20 for a new key's log (1b0acb03) | The new log is complete on three replicas after 20 s. The old one is still there | The copy has 20 s again. Only the deletion of the old log has 130 |
| `HttpServerTest` | 300 s in place of 60 (cad91ef6) | Needs 15 s of CPU time with the tests' quick compiler | 60 s, in the part `uncontended`, which has the optimizing compiler |
| `scenarios/ci/moderated-stages.json` | 10,000 events in place of 20,000 (087b5725) | Passes | 20,000 |

## The old test was wrong

| Test | Old assertion | Why it was wrong | What replaces it |
|---|---|---|---|
| `BlockedPairTest` (54be1e44) | A blocked pair is dialed at least 8 times a minute | A pair that has a relayed connection needs no dial, and has none | The minimum holds without relays. The maximum and the delivery time hold in both runs |
| `ConnectionPlannerTest` (56647967) | Over three of six servers ping a lost member | A server that awaits a response needs no ping. Three ping, and the others time out first | At least three ping, and the others have disconnected |
| `BranchMemoryTest` (e65f8cf4) | 500 forks add under 20 bytes each to an empty room | It counted the 1,000 events' pages in the bounded page cache: 73 bytes a fork with the default cache, 16 with a small one | The same limit, against a room of as many events, with a cache that the forks exceed |
| `scripts/test-rebuild.sh` (0a6c1bf4) | A server on a nearly full disk serves or exits | A disk that fills just after the rebuild gives the documented 503. The outage itself is DATA-31 | It accepts that 503, and still compares all data once space is freed |
| `DiskBudgetTest` (53760e6f) | A leave arrives without its evicted messages | That answer skipped five messages for good | No message is skipped. The late leave is DATA-11, with its own test |

Restores of two old stores may lock an account (9c0a33b2). The old test took the later password from a guess at the stores' order, which neither records (LIMIT-7).
