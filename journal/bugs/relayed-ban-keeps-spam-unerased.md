# A banned origin never confirmed a relayed redaction

Found by an independent review of the fixes. The creator's server was down, and a plain member delivered a redaction and a ban. No server erased the text.

## Cause

An origin that has left needs a request from the redaction's source, and a plain member sent none.

## Fix

The origin queries the source (`SourceQueries`), which sends the request if the redaction takes effect there. After 7 days the request of the redaction's own server counts too.

Two rules were rejected, because the source may hold a demotion that the origin may not read: to accept the moderator's request at once, and to erase after a timeout without any request.

## Test

`ErasureEvidenceTest.bannedOriginAsksTheRelay` and `bannedOriginAcceptsTheModeratorsRequestOnceTheRelayIsLost`.

## Cost

No new message: an earlier release refuses the query. It needs a link, so with bundles only, a relayed redaction waits for a top-level server or the 7 days, which a restart begins again
(`ErasureEvidenceTest.bannedOriginAsksTheRelayByBundles`, expected to fail). Queries and their answers in bundles would close that, and were not built.
