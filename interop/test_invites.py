"""Invites between real servers: their withdrawal, and what the inviter learns of their delivery."""

import json
import urllib.request

from cluster_case import ClusterTestCase, wait_until
from sync_client import RequestError, SyncClient, User


def get_room_status(user, room_id):
    url = f"{user.url}/_weft/client/v1/rooms/{room_id}/status"
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {user.token}"})
    with urllib.request.urlopen(request) as response:
        return json.load(response)


def map_invite_states(user, room_id):
    return {invite["user_id"]: invite["state"] for invite in get_room_status(user, room_id)["undelivered_invites"]}


def await_section(client, room_id, section):
    wait_until(f"{client.user.user_id} has {section}", lambda: client.sync_room(room_id).section == section)


class InviteTest(ClusterTestCase):
    server_count = 2

    def test_withdrawal_reaches_a_server_whose_last_member_has_left(self):
        inviter, member = self.register_users("member")
        invitee = self.register_users("invitee")[1]
        client = SyncClient(invitee, False)
        room_id = self.create_public_room([inviter, member])
        inviter.change_membership(room_id, "invite", invitee)
        await_section(client, room_id, "invite")
        member.leave_room(room_id)

        inviter.change_membership(room_id, "kick", invitee)

        await_section(client, room_id, "leave")
        self.assertNotEqual(SyncClient(invitee, False).sync_room(room_id).section, "invite")

    def test_inviter_learns_of_mistyped_and_unregistered_users(self):
        inviter = self.register_users("inviter")[0]
        server = self.servers[1]
        user_id, mistyped_id = f"@newcomer:{server['name']}", "@newcomer:mistyped.test"
        request = {"preset": "trusted_private_chat", "invite": [user_id, mistyped_id]}
        room_id = inviter.send_request("POST", "/createRoom", request)["room_id"]
        with self.assertRaises(RequestError) as refusal:
            inviter.send_request("POST", f"/rooms/{room_id}/invite", {"user_id": f"@Newcomer:{server['name']}"})
        self.assertEqual(refusal.exception.status, 400)
        expected = {user_id: "unknown_user", mistyped_id: "unknown_server"}
        wait_until("both invites are listed", lambda: map_invite_states(inviter, room_id) == expected)
        unreachable = get_room_status(inviter, room_id)["unreachable"]
        self.assertEqual([entry["server"] for entry in unreachable], ["mistyped.test"])
        member = self.register_users("member")[1]
        inviter.change_membership(room_id, "invite", member)
        member.join_room(room_id, inviter)

        await_section(SyncClient(User(server["client_url"], "newcomer"), False), room_id, "invite")

        wait_until("one invite is listed", lambda: list(map_invite_states(inviter, room_id)) == [mistyped_id])
