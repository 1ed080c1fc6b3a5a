# One user's directory requests stalled a server's traffic to a peer

- **Found by** the network tester.
- **How it showed.** A user kept 32 requests for a remote directory open for 40 s. Another user's join then failed, and messages took 143 s.
- **Cause.** The peer throttled the large responses, and all later control messages waited behind over 100 expired queries.
- **Fix.** Unanswered queries of one type to one server, [except key claims](concurrent-key-claims-return-no-keys.md), are limited to 32 KiB of expected responses. Others wait at the asking server, and expire there.
- **Test.** `QueryWindowsTest`.
- **Cost.** A burst of queries takes one more round trip. Users share the window of a type.
