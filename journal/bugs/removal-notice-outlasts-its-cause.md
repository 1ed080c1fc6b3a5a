# The notice of a removal outlasts its cause

Found by independent testing of the web client. "Banned you" stayed after an unban and a reload. A withdrawn invite became "removed you", with a refused request every 2 s.

The page read its membership from the state of a former room, which ends at the departure, and called every `leave` by another user a kick. It now takes the member event that ends the timeline,
and looks at the membership that it replaced. A former room that answers 403 has an empty timeline.

That did not reach a running page, to which `/sync` reports no unban, or a server whose last member was banned, which receives no further events. The open room therefore polls `/ban`.
Such a server answers it by asking the server that wrote the ban. If that one is unreachable or has left, it asks up to three other members.

Tests: "an unban ends …" and "a withdrawn invite disappears …" in `web/test/client/membership.js`; `StatusTest.onlyTheUsersOwnServerLearnsWhetherABanStands` and `anotherMemberReportsAnUnbanAfterTheServerOfTheBanHasLeft`.
Cost: a new query type, and one query in 10 s while that room is on the screen. The notice stays while none of those servers answers.
