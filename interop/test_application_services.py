"""A bridge on unmodified matrix-appservice gets each message once and in order, across a split and losses of data."""

import json
import re
import shutil
import subprocess
import urllib.parse
import uuid
from contextlib import closing
from pathlib import Path

from cluster_case import ClusterTestCase, await_event, wait_until
from sync_client import Connection

SCRIPT = Path(__file__).resolve().parent / "dist" / "sms-bridge.js"


class BridgeTestCase(ClusterTestCase):
    """Server 0 has the bridge."""

    def register_bridge(self, *settings):
        server_directory = Path(self.servers[0]["data_directory"]).parent
        self.registration_file = server_directory / "sms.yaml"
        self.event_file = self.directory / "bridge-events.jsonl"
        self.event_file.touch()
        subprocess.run(["node", SCRIPT, "register", self.registration_file], check=True)
        with (server_directory / "weft.toml").open("a") as config:
            print('client.application_service_files = ["sms.yaml"]', *settings, sep="\n", file=config)
        self.restart_servers("0")

    def start_process(self, *command, stdout=None):
        """Runs `command` in the cluster's network namespace, so that the servers reach it on their loopback."""
        process_id = json.loads((self.directory / "cluster.json").read_text())["servers"][0]["pid"]
        command = ("nsenter", "--target", str(process_id), "--net", *command)
        process = self.enterContext(subprocess.Popen(command, stdout=stdout))
        self.addCleanup(process.kill)
        return process

    def start_bridge(self):
        url = self.servers[0]["client_url"]
        return self.start_process("node", SCRIPT, "run", self.registration_file, url, self.event_file)

    def list_bridged_events(self):
        return [json.loads(line) for line in self.event_file.read_text().split("\n")[:-1]]

    def list_bridged_bodies(self):
        return [event["content"]["body"] for event in self.list_bridged_events() if "body" in event["content"]]

    def await_body(self, body):
        wait_until(f"the bridge has {body}", lambda: body in self.list_bridged_bodies())

    def await_join(self, user_id):
        def has_join():
            return any(event["sender"] == user_id for event in self.list_bridged_events())

        wait_until(f"the bridge has joined {user_id}", has_join)


class ApplicationServiceTest(BridgeTestCase):
    def send_sms(self, room_id, phone_id, body):
        match = re.search(r"(?m)^as_token: '?(\w+)", self.registration_file.read_text())
        assert match is not None
        path = f"/rooms/{room_id}/send/m.room.message/{uuid.uuid4()}?user_id={phone_id}"
        with closing(Connection(self.servers[0]["client_url"], match[1])) as connection:
            return connection.send_request("PUT", path, {"msgtype": "m.text", "body": body})["event_id"]

    def test_bridge(self):
        self.register_bridge()
        near, far, _ = self.register_users("user")
        phone_id = f"@sms_1:{self.servers[0]['name']}"

        # The bridge is down, and its user has no account, when another server's invite arrives.
        room_id = far.send_request("POST", "/createRoom", {"preset": "public_chat", "invite": [phone_id]})["room_id"]
        self.restart_servers("0")
        bridge = self.start_bridge()
        self.await_join(phone_id)
        near.join_room(room_id, far)
        self.copy_disk(0, is_restore=False)

        self.run_cluster_command("cut", "0", "1-2")
        near.send_message(room_id, "near")
        sms_id = self.send_sms(room_id, phone_id, "sms")
        far_bodies = [f"far {index}" for index in range(500)]
        for body in far_bodies:
            far.send_message(room_id, body)
        far.redact_event(room_id, far.send_message(room_id, "secret"))
        self.await_body("sms")
        # A bridge that restarts forgets the last transaction ID, so its last transaction must be a state event.
        near.set_state(room_id, "m.room.member", {"membership": "join", "displayname": "Near"}, near.user_id)
        wait_until("the bridge has the name", lambda: "Near" in self.event_file.read_text())
        bridge.kill()
        near.send_message(room_id, "while down")
        self.run_cluster_command("heal")
        await_event(room_id, far.send_message(room_id, "healed"), [near])
        self.restart_servers("0")
        self.start_bridge()
        self.await_body("healed")
        self.assertEqual(far.find_event(room_id, sms_id)["sender"], phone_id)

        # The server log returns what the bridge has acknowledged: from a replica after a rollback, and after a wipe.
        for is_wipe in (False, True):
            self.await_replicas(near, room_id)
            if is_wipe:
                self.run_cluster_command("kill", "0")
                shutil.rmtree(self.servers[0]["data_directory"])
                self.run_cluster_command("start", "0")
            else:
                self.copy_disk(0, is_restore=True)
            far.send_message(room_id, f"wipe {is_wipe}")
            self.await_body(f"wipe {is_wipe}")
        await_event(room_id, self.send_sms(room_id, phone_id, "last"), [far])
        self.await_body("last")
        expected_bodies = ["near", "sms", "while down", *far_bodies, "healed", "wipe False", "wipe True", "last"]
        self.assertEqual(self.list_bridged_bodies(), expected_bodies)

        alias = urllib.parse.quote(f"#sms_2:{self.servers[0]['name']}")
        far.send_message(far.send_request("POST", f"/join/{alias}", {})["room_id"], "portal")
        self.await_body("portal")

    def await_replicas(self, user, room_id):
        """A later transaction shows that the earlier ones are acknowledged."""
        name = str(uuid.uuid4())
        user.set_state(room_id, "m.room.member", {"membership": "join", "displayname": name}, user.user_id)
        wait_until("the bridge has the name", lambda: name in self.event_file.read_text())

        def is_replicated():
            with self.open_admin_path(0, "/status") as response:
                replicas = json.load(response)["server_log"]["replicas"]
            return replicas and all(replica["current"] for replica in replicas)

        wait_until("the replicas have the server log", is_replicated)
