# The status summary does not say who is unreachable

Found by independent testing of the web client. With 56 rooms, the summary gave a count and the name was eight screens down. It now lists the first ten names.

Test: "the status summary names a server …" in `web/test/three-servers.test.js`. No cost.
