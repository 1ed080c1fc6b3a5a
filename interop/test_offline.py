"""A server behind a cut gets messages and a deactivation from bundles, and matrix-js-sdk searches them."""

import json
import subprocess
from pathlib import Path

from cluster_case import CONVERGENCE_SECONDS, ClusterTestCase, await_convergence, await_event, create_clients
from sync_client import User

SCRIPT = Path(__file__).resolve().parent / "dist" / "js-sdk-search.js"


def search_with_sdk(user, term):
    command = ["node", SCRIPT, user.url, user.user_id, user.token, term]
    return json.loads(subprocess.check_output(command, timeout=CONVERGENCE_SECONDS))


class OfflineTest(ClusterTestCase):
    def test_bundles(self):
        users = self.register_users("user")
        leaver = User(users[0].url, "leaver")
        leaver.send_request("PUT", f"/profile/{leaver.user_id}/displayname", {"displayname": "医院司机"})
        room_id = self.create_public_room([*users, leaver])
        clients = create_clients(users)
        self.assertEqual(search_with_sdk(users[2], "医院"), {"bodies": [], "userIds": [leaver.user_id]})

        self.run_cluster_command("cut", "0", "1-2")
        bodies = [f"医院需要{index}箱水" for index in range(12)]
        for body in bodies:
            leaver.send_message(room_id, body)
        leaver.redact_event(room_id, leaver.send_message(room_id, "医院的病人"))
        reply_id = users[2].send_message(room_id, "وصلنا إلى المستشفى")
        self.run_command(0, "user", "deactivate", "leaver")
        self.restart_servers("0")
        self.assertRaisesRegex(OSError, "M_UNKNOWN_TOKEN", leaver.list_joined_rooms)
        last_id = users[0].send_message(room_id, "last")

        self.transfer_bundle(0, 1)
        self.restart_servers("1")
        await_event(room_id, last_id, users)
        await_event(room_id, reply_id, users[1:])
        self.assertEqual(search_with_sdk(users[2], "医院"), {"bodies": bodies[::-1], "userIds": []})
        self.assertIn("(0 already held)", self.transfer_bundle(1, 0))
        self.assertEqual(search_with_sdk(users[0], "مستشفي")["bodies"], ["وصلنا إلى المستشفى"])

        self.run_cluster_command("heal")
        await_convergence(room_id, users)
        self.assert_consistency(room_id, users, clients)
