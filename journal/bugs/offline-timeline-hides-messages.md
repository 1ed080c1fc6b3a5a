# Offline, the timeline shows neither a message nor a notice

Found by independent testing of the web client. A message that was sent while scrolled far back did not appear, and a room with a badge showed only old messages.

The jump to the newest events waited for a request. It now goes to the end of the loaded window at once, where unsent messages are. An outdated window with unread messages says that more need a connection.

Test: "offline, a message sent from far back …" in `web/test/client/timeline.js`. No cost.
