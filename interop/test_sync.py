"""Windows for matrix-js-sdk on a slow link, and /sync after a server has lost its disk."""

import asyncio
import json
import os
import time
import unittest
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import test_interop
from cluster_case import ClusterTestCase, await_event, wait_until
from sync_client import Connection, SyncClient

LATE_EVENT_COUNT = int(os.environ.get("WEFT_TEST_LATE_EVENT_COUNT", "3000"))
SENDER_THREAD_COUNT = 8
LINK_BYTES_PER_SECOND = 125_000
MAX_DOWNLOAD_BYTES = 100_000


class SlowLink:
    """A TCP proxy to `url` that passes 1 Mbit/s on each connection, and counts the bytes of both directions."""

    def __init__(self, url):
        self.target = urllib.parse.urlsplit(url)
        self.byte_count = 0

    async def handle_connection(self, client_reader, client_writer):
        server_reader, server_writer = await asyncio.open_connection(self.target.hostname, self.target.port)
        with suppress(ConnectionError, asyncio.CancelledError):
            await asyncio.gather(
                self.copy_bytes(client_reader, server_writer), self.copy_bytes(server_reader, client_writer)
            )

    async def copy_bytes(self, reader, writer):
        with closing(writer):
            while chunk := await reader.read(4096):
                await asyncio.sleep(len(chunk) / LINK_BYTES_PER_SECOND)
                self.byte_count += len(chunk)
                writer.write(chunk)


def send_late_messages(user, room_id):
    def send_share(first_index):
        with closing(Connection(user.url, user.token)) as connection:
            for index in range(first_index, LATE_EVENT_COUNT, SENDER_THREAD_COUNT):
                content = {"msgtype": "m.text", "body": f"late message {index}"}
                connection.send_request("PUT", f"/rooms/{room_id}/send/m.room.message/{index}", content)

    with ThreadPoolExecutor(SENDER_THREAD_COUNT) as executor:
        list(executor.map(send_share, range(SENDER_THREAD_COUNT)))


class SyncTest(ClusterTestCase, unittest.IsolatedAsyncioTestCase):
    server_count = 2

    async def test_js_sdk_skips_to_the_newest_message(self):
        local_user, sender = self.register_users("user")
        link = SlowLink(local_user.url)
        proxy = await asyncio.start_server(link.handle_connection, "127.0.0.1")
        self.addCleanup(proxy.close)
        sdk = test_interop.JsSdkClient()
        await sdk.start_process(f"http://127.0.0.1:{proxy.sockets[0].getsockname()[1]}")
        self.addAsyncCleanup(sdk.stop_process)
        room_id = await sdk.send_request("create_room", invitee=sender.user_id)
        sender.join_room(room_id, local_user)
        sender.change_membership(room_id, "invite", local_user)
        sender.send_message(room_id, "before the cut")
        await sdk.send_request("await_message", room_id=room_id, body="before the cut")
        local_user.join_room(room_id, sender)

        self.run_cluster_command("cut", "0", "1")
        await asyncio.to_thread(send_late_messages, sender, room_id)
        newest_id = sender.send_message(room_id, "newest")
        link.byte_count = 0
        heal_command = asyncio.create_task(asyncio.to_thread(self.run_cluster_command, "heal"))
        await asyncio.to_thread(await_event, room_id, newest_id, [local_user])
        heal_time = time.monotonic()
        window = await sdk.send_request("await_message", room_id=room_id, body="newest")
        print(json.dumps({"seconds_after_heal": round(time.monotonic() - heal_time, 2), "bytes": link.byte_count}))
        await heal_command

        self.assertLess(link.byte_count, MAX_DOWNLOAD_BYTES)
        timeline = await sdk.send_request("page_back", room_id=room_id)
        self.assertGreater(len(timeline), len(window))
        expected = sender.send_request("GET", f"/rooms/{room_id}/messages?dir=b&limit={len(timeline)}")["chunk"]
        self.assertEqual([event_id for event_id, _ in timeline], [event["event_id"] for event in reversed(expected)])

    def test_kick_during_an_outage_reaches_a_client_of_a_restored_server(self):
        moderator, member = self.register_users("user")
        room_id = self.create_public_room([moderator, member])
        self.copy_disk(1, is_restore=False)
        client = SyncClient(member, False)
        client.sync_room(room_id)
        self.run_cluster_command("cut", "0", "1")
        last_id = moderator.send_message(room_id, "last")
        moderator.change_membership(room_id, "kick", member)
        self.copy_disk(1, is_restore=True)
        self.run_cluster_command("heal")
        wait_until("the server has the kick", lambda: room_id not in member.list_joined_rooms())

        room = client.sync_room(room_id)
        self.assertEqual(room.section, "leave")
        self.assertEqual(room.timeline[-2]["event_id"], last_id)
        self.assertEqual(room.timeline[-1]["sender"], moderator.user_id)
