"""Unmodified matrix-js-sdk with threadSupport shows threads that were written on both sides of a cut."""

import json
import subprocess
import uuid
from pathlib import Path

from cluster_case import CONVERGENCE_SECONDS, ClusterTestCase, await_convergence

SCRIPT = Path(__file__).resolve().parent / "dist" / "js-sdk-threads.js"


def send_child(user, room_id, relation_type, parent_id, body):
    message = {"msgtype": "m.text", "body": body}
    content = {**message, "m.new_content": message, "m.relates_to": {"rel_type": relation_type, "event_id": parent_id}}
    return user.send_request("PUT", f"/rooms/{room_id}/send/m.room.message/{uuid.uuid4()}", content)["event_id"]


class ThreadTest(ClusterTestCase):
    server_count = 2

    def test_sdk_shows_threads(self):
        users = self.register_users("user")
        room_id = self.create_public_room(users)
        old_root = users[0].send_message(room_id, "old root")
        send_child(users[0], room_id, "m.replace", send_child(users[0], room_id, "m.thread", old_root, "typo"), "fixed")
        users[0].redact_event(room_id, send_child(users[0], room_id, "m.thread", old_root, "redacted"))
        long_root = users[0].send_message(room_id, "long root")
        await_convergence(room_id, users)
        self.run_cluster_command("cut", "0", "1")
        for index in range(50):
            send_child(users[index % 2], room_id, "m.thread", long_root, f"long {index}")
        self.run_cluster_command("heal")
        await_convergence(room_id, users)

        reader = users[1]
        bodies = [event["content"].get("body", "") for event in reader.list_history(room_id)]
        command = ["node", SCRIPT, reader.url, reader.user_id, reader.token, room_id]
        threads = json.loads(subprocess.check_output(command, timeout=CONVERGENCE_SECONDS))
        expected = {
            old_root: {"length": 2, "bodies": ["old root", "fixed", "live reply"]},
            long_root: {"length": 51, "bodies": [body for body in bodies if body.startswith("long")] + ["live reply"]},
        }
        self.assertEqual(threads, expected, threads)
