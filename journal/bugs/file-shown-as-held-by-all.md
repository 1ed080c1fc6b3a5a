# A file is shown as held by all servers

Found by independent testing of the web client. A file that nobody had opened was labeled "held by all 2 servers", although only the sender's server had it.

The count is that of the event, and files cross on demand. A message with a file now says to how many servers it is announced, and that the file stays on the sender's server. It is never green.

Test: "a photo is shrunk, …" in `web/test/client/attachments.js`. No cost.
