"""Devices of matrix-js-sdk chat under seeded splits, restarts, logins, logouts, invites and leaves.

A message must be readable on each device whose login and membership could reach the sender's server. Its key must not
go to a device whose logout or leave could. WEFT_TEST_SEED selects another sequence of steps.
"""

import copy
import random
import sys
from collections.abc import Callable
from dataclasses import dataclass, field

from cluster_case import SEED, ClusterTestCase, wait_until
from crypto_devices import SdkDevice
from replicated_values import ReplicatedValues
from sync_client import Event, User
from test_encryption import ENCRYPTION, PASSWORD

STEP_COUNT = 90
USERS_PER_SERVER = 2
MAX_DEVICES_PER_USER = 2
ROOM_COUNT = 2


@dataclass(eq=False)
class Account:
    user: User
    server: int
    devices: list[SdkDevice] = field(default_factory=list)
    all_device_ids: list[str] = field(default_factory=list)

    def is_cross_signed(self, device):
        return device.device_id == self.all_device_ids[0]


@dataclass
class Message:
    body: str
    event: Event
    server: int
    device: SdkDevice
    reader_ids: set[str]


class EncryptionFaultTest(ClusterTestCase):
    def setUp(self):
        super().setUp()
        self.random = random.Random(SEED)
        self.groups = [set(range(self.server_count))]
        self.logins = ReplicatedValues()
        self.memberships = ReplicatedValues()
        self.messages = []
        self.inviters = {}
        self.shared_messages = {}
        self.accounts = [
            Account(User(server["client_url"], f"user{index}", PASSWORD), server_index)
            for server_index, server in enumerate(self.servers)
            for index in range(USERS_PER_SERVER)
        ]
        for account in self.accounts:
            self.log_in(account)
            account.devices[0].run_command("createCrossSigningKeys")
        self.creators_by_room = {}
        for creator in self.random.sample(self.accounts, ROOM_COUNT):
            request = {"initial_state": [ENCRYPTION], "power_level_content_override": {"invite": 0}}
            room_id = creator.user.send_request("POST", "/createRoom", request)["room_id"]
            self.creators_by_room[room_id] = creator
            self.memberships.write_value((room_id, creator), "join", creator.server)

    def get_reachable_servers(self, account):
        return next(group for group in self.groups if account.server in group)

    def list_members(self, membership):
        """Returns the pairs of a room and an account that has a device."""
        pairs = [(room_id, account) for room_id in self.creators_by_room for account in self.accounts]
        return [pair for pair in pairs if pair[1].devices and self.memberships.get_latest_value(pair) == membership]

    def receive_memberships(self, room_id, account, member):
        return self.memberships.receive_writes((room_id, member), account.server, self.get_reachable_servers(account))

    def await_recipients(self, room_id, sender, device):
        """Returns the IDs for which `device` must encrypt, and those for which it must not, once the SDK agrees."""
        required_ids, forbidden_ids = set(), set()
        for member in self.accounts:
            memberships = self.receive_memberships(room_id, sender, member)
            if memberships == {None}:
                forbidden_ids |= {member.user.user_id, *member.all_device_ids}
            elif None not in memberships:
                required_ids.add(member.user.user_id)
                for device_id in member.all_device_ids:
                    logins = self.logins.receive_writes(device_id, sender.server, self.get_reachable_servers(sender))
                    if len(logins) == 1:
                        (required_ids if True in logins else forbidden_ids).add(device_id)

        def list_mismatches():
            recipient_ids = set(device.run_command("listRecipients", room_id) or [])
            return {"missing": required_ids - recipient_ids, "unexpected": forbidden_ids & recipient_ids}

        try:
            wait_until("the SDK knows the recipients", lambda: not any(list_mismatches().values()))
        except TimeoutError:
            self.fail(f"device {device.device_id} has wrong recipients in {room_id}: {list_mismatches()}")
        return required_ids, forbidden_ids

    def assert_decryption(self, account, device):
        servers = self.get_reachable_servers(account)
        messages = [each for each in self.messages if device.device_id in each.reader_ids and each.server in servers]
        events, bodies = [message.event for message in messages], [message.body for message in messages]
        try:
            wait_until("all room keys arrive", lambda: all(device.decrypt_events(events)))
        finally:
            self.assertEqual(device.decrypt_events(events), bodies, f"on device {device.device_id}")

    def log_in(self, account):
        user = copy.copy(account.user)
        login = {"type": "m.login.password", "user": user.user_id, "password": PASSWORD}
        user.token = user.send_request("POST", "/login", login)["access_token"]
        device = SdkDevice(user)
        self.addCleanup(device.close_client)
        account.devices.append(device)
        account.all_device_ids.append(device.device_id)
        self.logins.write_value(device.device_id, True, account.server)
        return f"{user.user_id} logs in on {device.device_id}"

    def log_out(self, account):
        device = account.devices.pop(self.random.randrange(len(account.devices)))
        self.assert_decryption(account, device)
        device.user.send_request("POST", "/logout", {})
        device.process.kill()
        self.logins.write_value(device.device_id, None, account.server)
        return f"{account.user.user_id} logs out on {device.device_id}"

    def send_message(self, room_id, sender):
        device = self.random.choice(sender.devices)
        required_ids, forbidden_ids = self.await_recipients(room_id, sender, device)
        body = f"message {len(self.messages)}"
        event_id, key_recipient_ids = device.run_command("sendMessage", room_id, body)
        self.assertEqual(forbidden_ids.intersection(key_recipient_ids), set(), f"removed devices got the key of {body}")
        event = sender.user.find_event(room_id, event_id)
        self.messages.append(Message(body, event, sender.server, device, required_ids))
        return f"{sender.user.user_id} sends {body} on {device.device_id} in {room_id}, key to {key_recipient_ids}"

    def invite_user(self, room_id, inviter, invitee):
        device = self.random.choice(inviter.devices)
        self.await_recipients(room_id, inviter, device)
        if self.receive_memberships(room_id, inviter, invitee) != {None}:
            return f"{inviter.user.user_id} cannot know that {invitee.user.user_id} has left {room_id}"
        status = device.run_command("inviteUser", room_id, invitee.user.user_id)
        # Beyond a split, an invite needs the invitee's fallback key, which may not have arrived.
        self.assertIn(status, [200] if invitee.server in self.get_reachable_servers(inviter) else [200, 502])
        if status == 200:
            self.memberships.write_value((room_id, invitee), "invite", inviter.server)
            self.inviters[room_id, invitee] = inviter
            shares_history = inviter.is_cross_signed(device) and invitee.server in self.get_reachable_servers(inviter)
            self.shared_messages[room_id, invitee] = [
                each
                for each in self.messages
                if shares_history and each.device is device and each.event["room_id"] == room_id
            ]
        return f"{inviter.user.user_id} invites {invitee.user.user_id} to {room_id}: status {status}"

    def join_room(self, room_id, invitee):
        device = invitee.devices[0]
        wait_until(
            f"{invitee.user.user_id} is invited to {room_id}",
            lambda: device.run_command("getMembership", room_id) == "invite",
        )
        device.run_command("joinRoom", room_id)
        self.memberships.write_value((room_id, invitee), "join", invitee.server)
        # The SDK refuses shared keys if their sender has logged out before it could verify that device.
        shared_messages = [
            each
            for each in self.shared_messages[room_id, invitee]
            if invitee.is_cross_signed(device) and each.device in self.inviters[room_id, invitee].devices
        ]
        for message in shared_messages:
            message.reader_ids.add(device.device_id)
        if shared_messages:
            self.assert_decryption(invitee, device)
        return f"{invitee.user.user_id} joins {room_id} with the keys of {len(shared_messages)} earlier messages"

    def leave_room(self, room_id, member):
        member.user.leave_room(room_id)
        for device in member.devices:
            wait_until("the SDK shows the leave", lambda: device.run_command("getMembership", room_id) != "join")
        self.memberships.write_value((room_id, member), None, member.server)
        return f"{member.user.user_id} leaves {room_id}"

    def isolate_server(self, server):
        self.groups = [{server}, set(range(self.server_count)) - {server}]
        self.run_cluster_command("cut", *(",".join(map(str, group)) for group in self.groups))
        return f"server {server} is cut off"

    def heal_network(self):
        self.groups = [set(range(self.server_count))]
        self.run_cluster_command("heal")
        return "the network heals"

    def restart_server(self, server):
        self.restart_servers(str(server))
        return f"server {server} restarts"

    def can_join_room(self, room_id, invitee):
        inviter = self.inviters[room_id, invitee]
        is_inviter_joined = self.memberships.get_latest_value((room_id, inviter)) == "join"
        return len(self.groups) == 1 or (is_inviter_joined and inviter.server in self.get_reachable_servers(invitee))

    def run_random_step(self) -> str:
        members = self.list_members("join")
        servers = [(server,) for server in range(self.server_count)]
        invites = [
            (room_id, inviter, invitee)
            for room_id, inviter in members
            for invitee in self.accounts
            if self.memberships.get_latest_value((room_id, invitee)) is None
        ]
        # Each entry has a weight, a step and the arguments with which it can run now.
        steps: list[tuple[int, Callable[..., str], list]] = [
            (12, self.send_message, members),
            (5, self.invite_user, invites),
            (6, self.join_room, [pair for pair in self.list_members("invite") if self.can_join_room(*pair)]),
            (1, self.leave_room, [pair for pair in members if pair not in self.creators_by_room.items()]),
            (3, self.log_in, [(each,) for each in self.accounts if len(each.devices) < MAX_DEVICES_PER_USER]),
            (2, self.log_out, [(each,) for each in self.accounts if each.devices]),
            (2, self.isolate_server, servers),
            (2, self.heal_network, [()] if len(self.groups) > 1 else []),
            (1, self.restart_server, servers),
        ]
        weights = [weight if choices else 0 for weight, _, choices in steps]
        _, run_step, choices = self.random.choices(steps, weights)[0]
        return run_step(*self.random.choice(choices))

    def test_random_faults(self):
        for index in range(STEP_COUNT):
            print(f"seed {SEED}, step {index}: {self.run_random_step()}", file=sys.stderr)
        self.heal_network()
        for room_id, invitee in self.list_members("invite"):
            self.join_room(room_id, invitee)
        for room_id, member in self.list_members("join"):
            self.send_message(room_id, member)
        for account in self.accounts:
            for device in account.devices:
                self.assert_decryption(account, device)
