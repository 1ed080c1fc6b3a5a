# A retired server was unreachable for good (OPS-3)

- **Found by** the newcomer tester.
- **How it showed.** After its key was revoked, `weft_peers_unreachable` and `weft doctor` kept counting it, and the overview did not.
- **Cause.** Only the overview omitted revoked keys.
- **Fix.** The status, the metrics and the overview take one list of peers.
- **Test.** `RetiredServerTest.revokedServerIsNotCountedAsUnreachable`.
- **Cost.** None.
