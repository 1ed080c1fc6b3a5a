"""Invites between real servers: their withdrawal, and what the inviter learns of their delivery."""

import json
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from cluster_case import ClusterTestCase, await_event, wait_until
from sync_client import Connection, RequestError, SyncClient, User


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

    def test_invite_to_a_room_of_over_5000_events_can_be_declined(self):
        inviter, invitee = self.register_users("user")
        room_id = inviter.send_request("POST", "/createRoom", {"preset": "public_chat"})["room_id"]
        senders = [self.register_users(f"sender{index}")[0] for index in range(10)]

        def send_messages(sender):
            sender.join_room(room_id, inviter)
            for index in range(500):
                sender.send_message(room_id, str(index))

        with ThreadPoolExecutor(len(senders)) as executor:
            list(executor.map(send_messages, senders))
        # The invitee's server keeps a copy that lacks the invite.
        invitee.join_room(room_id, inviter)
        await_event(room_id, invitee.send_message(room_id, "barrier"), [inviter])
        invitee.leave_room(room_id)

        def get_member():
            return inviter.send_request("GET", f"/rooms/{room_id}/state/m.room.member/{invitee.user_id}")

        wait_until("the inviter sees the leave", lambda: get_member()["membership"] == "leave")
        client = SyncClient(invitee, False)
        inviter.change_membership(room_id, "invite", invitee)
        await_section(client, room_id, "invite")

        invitee.leave_room(room_id)

        wait_until("the invite has ended", lambda: get_member()["membership"] == "leave")
        self.assertEqual(get_member(), {"membership": "leave"})
        invitee.join_room(room_id, inviter)
        wait_until("the inviter sees the join", lambda: get_member()["membership"] == "join")

    def test_inviter_learns_of_mistyped_and_unregistered_users(self):
        inviter = self.register_users("inviter")[0]
        server = self.servers[1]
        user_id, mistyped_id = f"@newcomer:{server['name']}", "@newcomer:mistyped.test"
        request = {"preset": "private_chat", "invite": [user_id, mistyped_id]}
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

    def test_only_the_operator_creates_an_invitee_who_has_a_level(self):
        inviter, member = self.register_users("trusting")[:2]
        server = self.servers[1]
        user_id = f"@trusted:{server['name']}"
        request = {"preset": "trusted_private_chat", "invite": [user_id, member.user_id]}
        room_id = inviter.send_request("POST", "/createRoom", request)["room_id"]
        member.join_room(room_id, inviter)
        wait_until("the invite is listed", lambda: map_invite_states(inviter, room_id) == {user_id: "unknown_user"})

        with self.assertRaisesRegex(RequestError, "M_USER_IN_USE"):
            User(server["client_url"], "trusted")
        account = {"username": "trusted", "password": "trusted-password"}
        headers = {"Authorization": f"Bearer {server['admin_token']}"}
        url = f"{server['admin_url']}/_weft/admin/v1/users"
        urllib.request.urlopen(urllib.request.Request(url, json.dumps(account).encode(), headers)).close()

        login = {"type": "m.login.password", "user": user_id, "password": account["password"]}
        token = member.send_request("POST", "/login", login)["access_token"]
        with closing(Connection(server["client_url"], token)) as connection:
            self.assertIn(room_id, connection.send_request("GET", "/sync")["rooms"]["invite"])
        wait_until("no invite is listed", lambda: not map_invite_states(inviter, room_id))
