"""Two real servers without an address, and a third that relays for them."""

import os
import re
import time

from cluster_case import ClusterTestCase, await_event
from sync_client import SyncClient
from test_invites import await_section


class RelayTest(ClusterTestCase):
    def test_direct_chat_between_servers_behind_nat(self):
        paths = sorted(self.directory.glob("servers/*/weft.toml"))
        relay_addresses = re.findall(r"addresses = (.*)", paths[0].read_text())[0]
        for path in paths[1:]:
            config = re.sub(r"addresses = .*", "addresses = []", path.read_text())
            path.write_text(re.sub(r"seeds = .*", f"seeds = {relay_addresses}", config))
        self.restart_servers("1,2")
        # At the first restart each still has the other's former address.
        _, inviter, invitee = self.register_users("user")
        inviter.send_request("GET", f"/profile/{invitee.user_id}")
        self.restart_servers("1,2")

        room_id = inviter.send_request("POST", "/createRoom", {"invite": [invitee.user_id]})["room_id"]
        event_ids = [inviter.send_message(room_id, os.urandom(30_000).hex()) for _ in range(40)]
        await_section(SyncClient(invitee, False), room_id, "invite")
        invitee.join_room(room_id, inviter)
        await_event(room_id, event_ids[-1], [invitee])

        self.run_cluster_command("kill", "0")
        event_id = invitee.send_message(room_id, "without the relay")
        time.sleep(1)
        self.assertIsNone(inviter.find_event(room_id, event_id))
        self.run_cluster_command("start", "0")
        await_event(room_id, event_id, [inviter])
