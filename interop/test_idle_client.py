"""matrix-js-sdk with Element Web's options repeats no request while idle, and alerts its user to messages."""

import json
import subprocess
from collections import Counter
from pathlib import Path

from cluster_case import ClusterTestCase

SCRIPT = Path(__file__).resolve().parent / "dist" / "idle-client.js"
MAX_REQUESTS_PER_PATH = 4
# The script causes 10 sync responses, by changing a tag.
MAX_SYNC_COUNT = 14


class IdleClientTest(ClusterTestCase):
    server_count = 1

    def test_idle_client_is_quiet(self):
        (sender,), (reader,) = self.register_users("sender"), self.register_users("reader")
        room_id = self.create_public_room([sender, reader])
        sender.send_message(room_id, "plain")
        mention = {"msgtype": "m.text", "body": "mention", "m.mentions": {"user_ids": [reader.user_id]}}
        sender.send_request("PUT", f"/rooms/{room_id}/send/m.room.message/mention", mention)
        device_id = reader.send_request("GET", "/account/whoami")["device_id"]

        command = ["node", SCRIPT, reader.url, reader.user_id, device_id, reader.token]
        report = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE, timeout=60).stdout)

        counts = Counter(path for path in report["requestPaths"] if "/tags/" not in path)
        self.assertLessEqual(counts.pop("/_matrix/client/v3/sync"), MAX_SYNC_COUNT)
        self.assertIn("/_matrix/client/v3/keys/query", counts)
        self.assertLessEqual(max(counts.values()), MAX_REQUESTS_PER_PATH, counts)
        self.assertIn({"body": "plain", "notify": True, "highlight": False}, report["alerts"])
        self.assertIn({"body": "mention", "notify": True, "highlight": True}, report["alerts"])
