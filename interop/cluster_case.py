"""A test case with a cluster of real servers, and the assertions that its tests share."""

import base64
import json
import os
import shutil
import subprocess
import tempfile
import time
import unittest
import urllib.request
import uuid
from pathlib import Path

from sync_client import SyncClient, User, is_synthetic, map_bodies

WEFT = Path(__file__).resolve().parent.parent / "weft"
CONVERGENCE_SECONDS = 60
SEED = int(os.environ.get("WEFT_TEST_SEED", "1"))


def wait_until(description, check_condition):
    deadline = time.monotonic() + CONVERGENCE_SECONDS
    while not check_condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"not true after {CONVERGENCE_SECONDS} s: {description}")
        time.sleep(0.1)


def await_event(room_id, event_id, users):
    for user in users:
        wait_until(f"{user.user_id} reads {event_id}", lambda: user.find_event(room_id, event_id))


def await_convergence(room_id, users):
    """A message depends on all that its server holds, so the second round covers the merge events of the first."""
    for _ in range(2):
        for event_id in [user.send_message(room_id, "barrier") for user in users]:
            await_event(room_id, event_id, users)


def create_clients(users):
    clients = [SyncClient(user, use_state_after) for user in users for use_state_after in (False, True)]
    sync_clients(clients)
    return clients


def sync_clients(clients):
    for client in clients:
        client.sync_room("")


def list_portable_history(user, room_id):
    """Returns the history without the properties that may differ among servers."""
    events = user.list_history(room_id)
    for event in events:
        for rendering in (event, event["unsigned"].get("redacted_because", {})):
            for name in ("org.dunmore.weft.arrival_index", "transaction_id"):
                rendering.get("unsigned", {}).pop(name, None)
    return events


class ClusterTestCase(unittest.TestCase):
    server_count = 3
    is_cut = False
    servers: list[dict[str, str]]
    directory: Path

    @classmethod
    def run_cluster_command(cls, *arguments):
        subprocess.run([WEFT, "cluster", *arguments, "--dir", cls.directory], check=True, stdout=subprocess.DEVNULL)
        cls.is_cut = {"cut": True, "heal": False}.get(arguments[0], cls.is_cut)

    @classmethod
    def setUpClass(cls):
        cls.directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="weft-promises-")))
        cls.run_cluster_command("up", "--servers", str(cls.server_count))
        cls.addClassCleanup(cls.run_cluster_command, "down")
        cls.servers = json.loads((cls.directory / "cluster.json").read_text())["servers"]

    def setUp(self):
        if self.is_cut:
            self.run_cluster_command("heal")

    def run_command(self, server, *arguments):
        """Returns the output of an operator's command on the server with the index `server`."""
        config_file = Path(self.servers[server]["data_directory"]).parent / "weft.toml"
        return subprocess.check_output([WEFT, *arguments, "--config", config_file], text=True)

    def transfer_bundle(self, writer, recipient):
        path = self.directory / f"{uuid.uuid4()}.bundle"
        self.run_command(writer, "bundle", "export", self.servers[recipient]["name"], path)
        return self.run_command(recipient, "bundle", "import", path)

    def restart_servers(self, servers):
        self.run_cluster_command("kill", servers)
        self.run_cluster_command("start", servers)

    def copy_disk(self, server, is_restore):
        """Restarts a server, and meanwhile takes a snapshot of its data directory or restores the last one."""
        paths = [self.servers[server]["data_directory"], self.directory / f"snapshot-{server}"]
        source, target = paths[::-1] if is_restore else paths
        self.run_cluster_command("kill", str(server))
        shutil.rmtree(target, ignore_errors=True)
        shutil.copytree(source, target)
        self.run_cluster_command("start", str(server))

    def open_admin_path(self, server, path):
        url = f"{self.servers[server]['admin_url']}/_weft/admin/v1{path}"
        headers = {"Authorization": f"Bearer {self.servers[server]['admin_token']}"}
        return urllib.request.urlopen(urllib.request.Request(url, headers=headers), timeout=60)

    def export_contents(self, server, room_id):
        with self.open_admin_path(server, f"/rooms/{room_id}/export") as response:
            lines = [json.loads(line) for line in response]
        return {
            line["event_id"]: json.loads(base64.b64decode(line["content"]) or "{}")
            for line in lines
            if "content" in line
        }

    def register_users(self, role):
        """Returns one new user on each server."""
        return [User(server["client_url"], f"{self._testMethodName}_{role}") for server in self.servers]

    def create_public_room(self, users, levels=None):
        override = {"users": {user.user_id: level for user, level in (levels or {}).items()}}
        request = {"preset": "public_chat", "power_level_content_override": override}
        room_id = users[0].send_request("POST", "/createRoom", request)["room_id"]
        for user in users[1:]:
            user.join_room(room_id, users[0])
        await_convergence(room_id, users)
        return room_id

    def assert_consistency(self, room_id, observers, clients):
        """All servers serve one state and history; each joined client holds that state and shows nothing erased."""
        state = observers[0].get_state(room_id)
        history = list_portable_history(observers[0], room_id)
        for observer in observers[1:]:
            self.assertEqual(observer.get_state(room_id), state)
            self.assertEqual(list_portable_history(observer, room_id), history)
        members = observers[0].send_request("GET", f"/rooms/{room_id}/joined_members")["joined"]
        for client in clients:
            description = f"{client.user.user_id}, use_state_after={client.use_state_after}"
            room = client.sync_room(room_id)
            self.assertEqual(room.section == "join", client.user.user_id in members, description)
            if client.user in observers:
                self.assertEqual(room.state, state, description)
                self.assertEqual(room.map_bodies().items() - map_bodies(history).items(), set(), description)
                event_ids = [event["event_id"] for event in room.timeline if not is_synthetic(event)]
                self.assertEqual(len(event_ids), len(set(event_ids)), description)
            elif room.section == "join":
                self.assertEqual(room.state.items() & state.items(), state.items(), description)
        return history
