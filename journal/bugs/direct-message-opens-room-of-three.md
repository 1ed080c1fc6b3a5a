# "Direct message" opens a room of three

Found by independent testing of the web client. After a third person had joined a direct chat, "Direct message" on the first partner opened that room.

The page checked only the partner's membership. It now reads the room's state from the server, and requires exactly two joined or invited users, the join rule `invite`, and a history that is
not world-readable. A direct invite does not list the members, so its room is checked after the join.

Test: "a direct message never opens a room with a third person, …" in `web/test/client/direct-rooms.js`. Cost: one request for each candidate room.
