"""Devices of unmodified matrix-js-sdk and matrix-nio with end-to-end encryption, behind one interface."""

import asyncio
import json
import select
import subprocess
import tempfile
from pathlib import Path

import nio

from cluster_case import CONVERGENCE_SECONDS, wait_until

SCRIPT = Path(__file__).resolve().parent / "dist" / "js-sdk-crypto.js"


class Device:
    def __init__(self, user):
        self.user = user
        self.device_id = user.send_request("GET", "/account/whoami")["device_id"]

    def count_one_time_keys(self):
        return self.user.send_request("POST", "/keys/upload", {})["one_time_key_counts"]["signed_curve25519"]


class SdkDevice(Device):
    """Syncs continuously, in a process of its own."""

    def __init__(self, user, sync_api="classic"):
        super().__init__(user)
        command = ["node", SCRIPT, user.url, user.user_id, self.device_id, user.token, sync_api]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        wait_until(f"{user.user_id} has uploaded keys", self.count_one_time_keys)

    def close_client(self):
        self.process.kill()
        self.process.communicate()

    def run_command(self, *command):
        assert self.process.stdout is not None
        print(json.dumps(command), file=self.process.stdin, flush=True)
        if not select.select([self.process.stdout], [], [], CONVERGENCE_SECONDS)[0]:
            raise TimeoutError(f"command {command[0]} took over {CONVERGENCE_SECONDS} s")
        return json.loads(self.process.stdout.readline())

    def send_messages(self, room_id, member_count, bodies):
        self.run_command("sendMessages", room_id, member_count, bodies)

    def decrypt_events(self, events):
        return self.run_command("decryptEvents", events)


class NioDevice(Device):
    """Syncs only before it sends or decrypts. It has no fallback key."""

    def __init__(self, user):
        super().__init__(user)
        self.runner = asyncio.Runner()
        self.store_directory = tempfile.TemporaryDirectory(prefix="weft-nio-")
        self.client = nio.AsyncClient(user.url, user.user_id, store_path=self.store_directory.name)
        self.client.restore_login(user.user_id, self.device_id, user.token)
        self.sync_client()

    def close_client(self):
        self.runner.run(self.client.close())
        self.runner.close()
        self.store_directory.cleanup()

    def run_request(self, request):
        response = self.runner.run(asyncio.wait_for(request, CONVERGENCE_SECONDS))
        if isinstance(response, nio.ErrorResponse):
            raise OSError(str(response))

    def sync_client(self):
        self.run_request(self.client.sync())
        if self.client.should_upload_keys:
            self.run_request(self.client.keys_upload())
        if self.client.should_query_keys:
            self.run_request(self.client.keys_query())

    def count_members(self, room_id):
        self.sync_client()
        return len(self.client.rooms[room_id].users) if room_id in self.client.rooms else 0

    def send_messages(self, room_id, member_count, bodies):
        wait_until(f"the room has {member_count} members", lambda: self.count_members(room_id) == member_count)
        for body in bodies:
            content = {"msgtype": "m.text", "body": body}
            self.run_request(self.client.room_send(room_id, "m.room.message", content, ignore_unverified_devices=True))

    def decrypt_events(self, events):
        self.sync_client()
        return [self.decrypt_event(event) for event in events]

    def decrypt_event(self, event):
        try:
            return self.client.decrypt_event(nio.Event.parse_event(event)).body
        except nio.EncryptionError:
            return None
