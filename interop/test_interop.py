"""Unmodified matrix-js-sdk and matrix-nio chat between two servers across a cut and a heal."""

import asyncio
import json
import unittest
from pathlib import Path

import nio

from cluster_case import ClusterTestCase

DIRECTORY = Path(__file__).resolve().parent
TIMEOUT_SECONDS = 60
PASSWORD = "interop test password"
PAGE_SIZE = 7
# More than either client's timeline limit, so that the heal needs a long or a paged sync.
SPLIT_MESSAGE_COUNT = 60


async def wait_until(description, check_condition):
    deadline = asyncio.get_running_loop().time() + TIMEOUT_SECONDS
    while not await check_condition():
        if asyncio.get_running_loop().time() > deadline:
            raise TimeoutError(f"not true after {TIMEOUT_SECONDS} s: {description}")
        await asyncio.sleep(0.1)


def require_success(response):
    if isinstance(response, nio.ErrorResponse):
        raise AssertionError(f"matrix-nio returned {response}")
    return response


class JsSdkClient:
    async def start_process(self, url):
        script = DIRECTORY / "dist" / "js-sdk-client.js"
        self.process = await asyncio.create_subprocess_exec(
            "node", script, url, "sdk", stdin=asyncio.subprocess.PIPE, stdout=asyncio.subprocess.PIPE
        )

    async def stop_process(self):
        if self.process.returncode is None:
            self.process.kill()
        await self.process.wait()

    async def send_request(self, action, **fields):
        assert self.process.stdin and self.process.stdout
        self.process.stdin.write(json.dumps({"action": action, **fields}).encode() + b"\n")
        line = await asyncio.wait_for(self.process.stdout.readline(), TIMEOUT_SECONDS)
        assert line, f"the matrix-js-sdk client exited in {action}"
        return json.loads(line)

    async def send_message(self, room_id, body):
        return await self.send_request("send_message", room_id=room_id, body=body)

    async def list_timeline(self, room_id):
        return await self.send_request("list_timeline", room_id=room_id)

    async def list_history(self, room_id):
        return await self.send_request("list_history", room_id=room_id)


class NioClient:
    def __init__(self, url):
        self.client = nio.AsyncClient(url, "nio", config=nio.AsyncClientConfig(max_timeouts=0))
        self.timeline = []

    async def log_in(self):
        require_success(await self.client.register("nio", PASSWORD))
        require_success(await self.client.login(PASSWORD))

    async def sync_once(self):
        response = require_success(await self.client.sync(timeout=100))
        for room in response.rooms.join.values():
            self.timeline += self.list_messages(room.timeline.events)

    async def check_invited(self, room_id):
        await self.sync_once()
        return room_id in self.client.invited_rooms

    async def send_message(self, room_id, body):
        content = {"msgtype": "m.text", "body": body}
        return require_success(await self.client.room_send(room_id, "m.room.message", content)).event_id

    async def list_timeline(self, _room_id):
        await self.sync_once()
        return self.timeline

    async def list_history(self, room_id):
        events, token = [], self.client.next_batch
        while token:
            page = require_success(await self.client.room_messages(room_id, token, limit=PAGE_SIZE))
            events += page.chunk
            token = page.end if page.chunk else None
        return self.list_messages(events[::-1])

    @staticmethod
    def list_messages(events):
        assert not [event for event in events if isinstance(event, (nio.BadEvent, nio.UnknownBadEvent))]
        return [[event.event_id, event.body] for event in events if isinstance(event, nio.RoomMessageText)]


class ClientPairTestCase(ClusterTestCase, unittest.IsolatedAsyncioTestCase):
    server_count = 2

    async def asyncSetUp(self):
        asyncio.get_running_loop().set_debug(False)
        self.js_sdk = JsSdkClient()
        await self.js_sdk.start_process(self.servers[0]["client_url"])
        self.addAsyncCleanup(self.js_sdk.stop_process)
        self.nio = NioClient(self.servers[1]["client_url"])
        self.addAsyncCleanup(self.nio.client.close)
        await self.nio.log_in()


class InteropTest(ClientPairTestCase):
    async def send_messages(self, client, bodies):
        return [[await client.send_message(self.room_id, body), body] for body in bodies]

    async def wait_for_timeline(self, client, expected):
        async def check_complete():
            return len(await client.list_timeline(self.room_id)) >= len(expected)

        await wait_until(f"{type(client).__name__} has {len(expected)} messages", check_complete)
        self.assertCountEqual(await client.list_timeline(self.room_id), expected)

    async def test_chat_across_cut_and_heal(self):
        clients = [self.js_sdk, self.nio]
        self.room_id = await self.js_sdk.send_request("create_room", invitee=self.nio.client.user_id)
        await wait_until("matrix-nio is invited", lambda: self.nio.check_invited(self.room_id))
        require_success(await self.nio.client.join(self.room_id))
        await self.nio.sync_once()

        before = []
        for sender, body in zip(clients, ["Water arrives at noon", "وصلت الشاحنة <b>🚚</b>"]):
            before += await self.send_messages(sender, [body])
            for client in clients:
                await self.wait_for_timeline(client, before)

        self.run_cluster_command("cut", "0", "1")
        branches = [
            await self.send_messages(client, [f"side {side}, message {index}" for index in range(SPLIT_MESSAGE_COUNT)])
            for side, client in enumerate(clients)
        ]
        for client, branch in zip(clients, branches):
            await self.wait_for_timeline(client, before + branch)

        self.run_cluster_command("heal")
        healed = before + branches[0] + branches[1]
        for client in clients:
            await self.wait_for_timeline(client, healed)
        after = await self.send_messages(self.nio, ["Both sides are back"])
        for client in clients:
            await self.wait_for_timeline(client, healed + after)

        history = await self.js_sdk.list_history(self.room_id)
        self.assertEqual(await self.nio.list_history(self.room_id), history)
        self.assertCountEqual(history, healed + after)
        for branch in branches:
            causal_order = before + branch + after
            self.assertEqual([message for message in history if message in causal_order], causal_order)
