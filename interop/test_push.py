"""A real ntfy receives mentions, also after a crash. Needs ntfy on PATH; conda-forge has it."""

import json
import re
import shutil
import socket
import subprocess
import time
import unittest
import urllib.request
import uuid
from pathlib import Path

from cluster_case import CONVERGENCE_SECONDS, WEFT, ClusterTestCase, wait_until
from sync_client import User


def find_free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def set_pusher(user, url):
    names = dict.fromkeys(("app_id", "app_display_name", "device_display_name", "lang"), "test")
    pusher = {"kind": "http", "pushkey": f"{url}/topic?up=1", "data": {"url": f"{url}/_matrix/push/v1/notify"}}
    user.send_request("POST", "/pushers/set", names | pusher)


def send_mention(sender, room_id, target):
    content = {"msgtype": "m.text", "body": "urgent", "m.mentions": {"user_ids": [target.user_id]}}
    return sender.send_request("PUT", f"/rooms/{room_id}/send/m.room.message/{uuid.uuid4()}", content)["event_id"]


def await_notification(topic_url, event_id):
    start_time = time.monotonic()
    with urllib.request.urlopen(f"{topic_url}/json?since=all", timeout=CONVERGENCE_SECONDS) as stream:
        while event_id not in json.loads(stream.readline()).get("message", ""):
            assert time.monotonic() < start_time + CONVERGENCE_SECONDS, f"ntfy has not received {event_id}"
    print(f"ntfy had the mention after {time.monotonic() - start_time:.3f} s")


@unittest.skipUnless(shutil.which("ntfy"), "ntfy is not on PATH")
class PushTest(ClusterTestCase):
    server_count = 1

    def start_server(self, config_file, port):
        """Runs the server outside the cluster's network namespace, whose loopback has no ntfy."""
        process = self.enterContext(subprocess.Popen([WEFT, "server", "--config", config_file]))
        self.addCleanup(process.kill)
        wait_until("the server listens", lambda: is_listening(port))
        return process

    def test_ntfy_receives_mentions(self):
        port, client_port = find_free_port(), find_free_port()
        url = f"http://127.0.0.1:{port}"
        config_file = Path(self.servers[0]["data_directory"]).parent / "weft.toml"
        self.run_cluster_command("kill", "0")
        config = re.sub(r"(?m)^\w+\.listen = .*\n", "", config_file.read_text())
        for table, table_port in (
            ("federation", find_free_port()),
            ("admin", find_free_port()),
            ("client", client_port),
        ):
            config += f'{table}.listen = "127.0.0.1:{table_port}"\n'
        config_file.write_text(f'{config}client.push_gateways = ["{url}"]\n')
        server = self.start_server(config_file, client_port)
        sender, target = (User(f"http://127.0.0.1:{client_port}", name) for name in ("sender", "target"))
        room_id = sender.send_request("POST", "/createRoom", {"preset": "public_chat"})["room_id"]
        target.join_room(room_id, sender)
        set_pusher(target, url)

        event_id = send_mention(sender, room_id, target)
        server.kill()
        server.wait()
        command = ["ntfy", "serve", "--listen-http", f"127.0.0.1:{port}", "--base-url", url]
        self.addCleanup(self.enterContext(subprocess.Popen(command)).terminate)
        wait_until("ntfy listens", lambda: is_listening(port))
        self.start_server(config_file, client_port)
        await_notification(f"{url}/topic", event_id)
        for _ in range(5):
            await_notification(f"{url}/topic", send_mention(sender, room_id, target))
