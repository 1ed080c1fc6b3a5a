# A link includes the punctuation after it

Found by independent testing of the web client. A link before `”`, `…` or `。` included that mark. The pattern listed only Latin and Arabic marks. It now uses Unicode's properties at the end, and stops at marks that no space needs to follow.

Test: "a link ends before the punctuation of any script" in `web/test/client/outbox.js`. Cost: an address that holds such a mark must be percent-encoded.
