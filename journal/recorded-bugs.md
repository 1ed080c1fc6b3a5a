# The recorded bugs that remain

> **Superseded** as a list of open bugs by [the known issues](../docs/known-issues.md).

These come from the journal, the documents' limits and the history of the tests at d310361. They were run again at 342f4df, and each that showed has a test of the right behavior, marked
`@ExpectedToFail`. No fix was tried here; the linked files have the earlier attempts. Times are simulated, and nothing was run on real servers.
A test whose result depends on timing runs a range of inputs and stops at the first failure, or misses its limit widely. Together the tests take about 3.5 minutes of one core.
[unavoidable-limits.md](unavoidable-limits.md) has what no fix can remove.

## Late heals, deliveries and joins

| Bug | Test | Result |
|---|---|---|
| Bytes and live messages in a heal; the test that fec449e withdrew | `GeneratedNetworkTest.smallNetworksHealWithinTheirTargetsAndGuards` | Network 109: 1.66 times the permitted bytes, and a delivery p99 of 5.6 s, for 2 |
| [A trickling source beside 0.5 Mbit/s](bugs/trickle-delays-heal-on-thin-link.md) | `TrickleOverSlowLinkTest` | No heal in 60 s of a gap of 25 s. With a gap of 19 s: 32 to 43 s at four ranks, 58 s and over 60 s at the others |
| [16 kbit/s](bugs/narrowband-heal-misses-bound.md) | `NarrowbandTest` | 242 s, for 130. At 04a82c0, seeds 1 to 3 took over 300, 261 and 166 s |
| [Delivery within a side just after a cut](bugs/cut-stalls-delivery-within-side.md) | `LateDeliveryTest.sideDeliversWithinTwoSecondsOfACutInEveryRoom`, `gapInAnotherRoomDoesNotDelayTheReplacementOfAParent` | 3 to 7 s in about half of the rankings, for 2.9; 3.6 s, for 2.6 |
| [Joins on a congested link](bugs/joins-wait-on-congested-link.md) | `LateDeliveryTest.joinsOverACongestedLinkGetAResponseWithinAMinute` | 19 of 79 have no response after 60 s. The last comes after 113 s, and 27 fail. Random seeds 1911 and 70984 also leave a join without a response; the test runs them last. That they have the same cause is not confirmed |

## Cost of hostile input

| Bug | Test | Result |
|---|---|---|
| [Many old parents](bugs/old-parents-stall-import.md) | `OldParentsTest.costOfAnOldParentDoesNotGrowWithTheRoom` | Each parent reads 0.3 kB from the store among 16,384 events, and 4.7 kB among 262,144, for 4 |
| [A costly pack](bugs/costly-pack-blocks-sends.md) | `CostlyPackTest.everyStateEventWaitsForAtMostASecondOfResolution` | The second state event waits for the whole pack |

## Wrong answers and security

| Bug | Test | Result |
|---|---|---|
| Any server can replace an invite | `UntrustedClaimTest.serverOutsideARoomCannotReplaceAnInviteToIt` | Only the forged invite is listed |
| A revoked key signs valid events | `UntrustedClaimTest.relayDeliversNoEventThatAKeySignedAfterItsRevocation` | A server that holds the revocation accepts the event from a relay |

## Not reproduced

These have no new test. The scenarios ran with `./weft scenario simulate` at 04a82c0, once each, and the generated ones with `--join-bodies 32`. A miss that was recorded on real servers may still occur there.

| Record | Run | Result |
|---|---|---|
| Six servers on 32 kbit/s | `narrowband-12.json` cut to six servers, seeds 1 to 3 | 75 to 84 s, for 108 |
| 24 kbit/s | `audit/radio-24k.json --seed 80123` | Passes |
| One working pair | Generated networks 52 and 5007 | 48.9 s for 68, and 37.6 s for 60. Sites of 100 servers were not run |
| Network 423, which a2508b1 removed from a test | Generated network 423 | 27.2 s |
| Offers fill a link | Generated network 20267 | 58.6 s, for 60 |
| `hostile-crashes` | `audit/hostile-crashes.json --seed 80107` | Passes, but the simulator has neither the HTTP API nor the checker |
| Indivisible packs: no heal in 300 s | 6 + 6 servers, 256 kbit/s, 600 ms, one burst of 5,285 messages of 1,000 letters on each side, seeds 1 to 4 | 160 to 173 s, for a bound of about 160. The simulated TCP uses about 60% of this link, so the excess cannot be laid on the servers; it needs a real run |
| A member behind NAT misses a metered joiner | Three servers; the joiner joins in a split, and the third server is down at the heal | The joiner's message arrives in 1 s. Larger networks were not run |
| Search tells `ß` from `ss` | `/search` for `STRASSE` | Finds `Straße` |

## Not run

`scale/backlog` and `scale/eight-sites`; forks that fill the heap (`StateMemoryTest` has state events); the six unrecorded seeds of the sweep; an operator's erasure that blocks replication or lapses;
the IDs that `/late` and heads confirm; a slow clock that makes messages late; `/keys/upload`; and the allowances of c59fb16, 2d7f5d9, d81ceb1, 0581804, 5f74569 and 75f6560.
