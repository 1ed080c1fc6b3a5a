"""Unmodified matrix-js-sdk and matrix-nio edit the power levels of a room with registers on both sides of a cut."""

from sync_client import User
from test_interop import ClientPairTestCase, require_success, wait_until

LEVELS_TYPE = "m.room.power_levels"


class LevelsTest(ClientPairTestCase):
    async def read_with_nio(self):
        return require_success(await self.nio.client.room_get_state_event(self.room_id, LEVELS_TYPE)).content

    async def write_with_nio(self, content, levels):
        edited = {**content, "users": content["users"] | levels}
        require_success(await self.nio.client.room_put_state(self.room_id, LEVELS_TYPE, edited))

    async def wait_for_levels(self, expected):
        async def check_levels():
            await self.nio.sync_once()
            sdk_levels = await self.js_sdk.send_request("read_levels", room_id=self.room_id)
            # matrix-nio keeps the entries that an event removes.
            nio_levels = self.nio.client.rooms[self.room_id].power_levels.users
            return sdk_levels == expected and expected.items() <= nio_levels.items()

        await wait_until(f"both clients hold {expected}", check_levels)
        self.assertEqual((await self.read_with_nio())["users"], expected)

    async def test_concurrent_stale_and_canceled_edits(self):
        # The response shows that the client has registered, which it cannot do once a room names its user ID.
        self.assertEqual(await self.js_sdk.send_request("list_notices"), [])
        owners = [User(server["client_url"], "owner") for server in self.servers]
        sdk_id, nio_id = f"@sdk:{self.servers[0]['name']}", self.nio.client.user_id
        levels = {user_id: 100 for user_id in [sdk_id, nio_id, *(owner.user_id for owner in owners)]}
        request = {
            "room_version": "org.dunmore.weft.2",
            "preset": "public_chat",
            "creation_content": {"additional_creators": [owners[1].user_id]},
            "power_level_content_override": {"users": levels},
        }
        self.room_id = owners[0].send_request("POST", "/createRoom", request)["room_id"]
        owners[1].join_room(self.room_id, owners[0])
        require_success(await self.nio.client.join(self.room_id))
        await self.js_sdk.send_request("join_room", room_id=self.room_id)
        await self.wait_for_levels(levels)
        stale_content = await self.read_with_nio()

        self.run_cluster_command("cut", "0", "1")
        await self.js_sdk.send_request("set_levels", room_id=self.room_id, levels={"@a:x": 50, "@b:x": 40})
        await self.write_with_nio(stale_content, {"@c:x": 30})
        self.run_cluster_command("heal")
        levels |= {"@a:x": 50, "@b:x": 40, "@c:x": 30}
        await self.wait_for_levels(levels)

        await self.write_with_nio(stale_content, {"@d:x": 20})
        await self.js_sdk.send_request("set_levels", room_id=self.room_id, levels={"@c:x": 10})
        levels |= {"@c:x": 10, "@d:x": 20}
        await self.wait_for_levels(levels)

        self.run_cluster_command("cut", "0", "1")
        await self.js_sdk.send_request("set_levels", room_id=self.room_id, levels={"@a:x": 60})
        await self.write_with_nio(await self.read_with_nio(), {"@b:x": 70})
        for owner, user_id in zip(owners, [nio_id, sdk_id]):
            content = owner.send_request("GET", f"/rooms/{self.room_id}/state/{LEVELS_TYPE}")
            owner.set_state(self.room_id, LEVELS_TYPE, {**content, "users": content["users"] | {user_id: 0}})
        self.run_cluster_command("heal")
        await self.wait_for_levels(levels | {sdk_id: 0, nio_id: 0})

        async def check_notices():
            sdk_text = str(await self.js_sdk.send_request("list_notices"))
            nio_text = str(await self.nio.list_timeline(self.room_id))
            return "(@a:x to 60) was canceled" in sdk_text and "(@b:x to 70) was canceled" in nio_text

        await wait_until("each client shows a notice of its canceled change", check_notices)
