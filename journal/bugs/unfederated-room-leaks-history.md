# An unfederated room leaks its history

Found by independent testing of merges. A remote user's join of a public room with `m.federate: false` got 403, but only after that user's server had stored the whole history.

`ReadRights.mayJoin` ignored `m.federate`. It now applies it, and so do bundles. Two further paths described such a room to other servers: the room directory, which now omits it for them, and invites of remote users, which now get 403.

Tests: `DepartedServerTest.unfederatedRoomIsServedToNoOtherServer`, `UnfederatedRoomTest`. Cost: none. Copies that other servers have already fetched stay there.
