"""The promises of docs/history.md that a run record cannot show, on real servers that are cut off and killed."""

import json
import os
import random
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from sync_client import RequestError, SyncClient, User, is_synthetic, map_bodies

WEFT = Path(__file__).resolve().parent.parent / "weft"
SERVER_COUNT = 3
CONVERGENCE_SECONDS = 60
SEED = int(os.environ.get("WEFT_TEST_SEED", "1"))
SEAL = "org.dunmore.weft.seal"
BAN_LABEL = "org.dunmore.weft.concurrent_with_ban"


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


class PromiseTest(unittest.TestCase):
    urls: list[str]
    directory: Path

    @classmethod
    def run_cluster_command(cls, *arguments):
        subprocess.run([WEFT, "cluster", *arguments, "--dir", cls.directory], check=True, stdout=subprocess.DEVNULL)

    @classmethod
    def setUpClass(cls):
        cls.directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="weft-promises-")))
        cls.run_cluster_command("up", "--servers", str(SERVER_COUNT))
        cls.addClassCleanup(cls.run_cluster_command, "down")
        cls.urls = [
            server["client_url"] for server in json.loads((cls.directory / "cluster.json").read_text())["servers"]
        ]

    def setUp(self):
        self.addCleanup(self.run_cluster_command, "heal")

    def restart_servers(self, servers):
        self.run_cluster_command("kill", servers)
        self.run_cluster_command("start", servers)

    def register_users(self, role):
        """Returns one new user on each server."""
        return [User(url, f"{self._testMethodName}_{role}") for url in self.urls]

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

    def test_history_visibility_across_split(self):
        observers, readers = self.register_users("observer"), self.register_users("reader")
        author, reader, outsider = observers[0], readers[1], readers[2]
        phases = ["before invite", "concurrent with join", "invited", "joined", "after kick"]
        readable_phases = {
            "world_readable": phases[:4],
            "shared": phases[:4],
            "invited": phases[1:4],
            "joined": phases[3:4],
        }
        messages = {}
        for visibility in readable_phases:
            room_id = self.create_public_room(observers)
            author.set_state(room_id, "m.room.history_visibility", {"history_visibility": visibility})
            event_ids = {phases[0]: author.send_message(room_id, phases[0])}
            author.change_membership(room_id, "invite", reader)
            event_ids["invited"] = author.send_message(room_id, "invited")
            await_convergence(room_id, observers)
            messages[visibility] = room_id, event_ids
        clients = create_clients([reader])

        self.run_cluster_command("cut", "0", "1-2")
        for room_id, event_ids in messages.values():
            reader.join_room(room_id, author)
            event_ids[phases[1]] = author.send_message(room_id, phases[1])
        sync_clients(clients)
        self.restart_servers("1")
        self.run_cluster_command("heal")

        for visibility, (room_id, event_ids) in messages.items():
            await_convergence(room_id, observers)
            event_ids["joined"] = author.send_message(room_id, "joined")
            author.change_membership(room_id, "kick", reader)
            event_ids["after kick"] = author.send_message(room_id, "after kick")
            await_convergence(room_id, observers)
            with self.subTest(visibility):
                expected = set(readable_phases[visibility])
                is_public = visibility == "world_readable"
                self.assertEqual(set(map_bodies(reader.list_history(room_id)).values()) - {"barrier"}, expected)
                for client in clients:
                    room = client.sync_room(room_id)
                    self.assertEqual(room.section, "leave")
                    self.assertEqual(set(room.map_bodies().values()) - {"barrier"}, expected)
                for phase, event_id in event_ids.items():
                    self.assertEqual(bool(reader.find_event(room_id, event_id)), is_public or phase in expected, phase)
                    self.assertEqual(bool(outsider.find_event(room_id, event_id)), is_public, phase)

    def test_invites_across_split(self):
        inviter, invitee, withdrawn = self.register_users("user")
        room_id = inviter.send_request("POST", "/createRoom", {"preset": "private_chat"})["room_id"]
        invitee_client, withdrawn_client = SyncClient(invitee, False), SyncClient(withdrawn, False)
        inviter.change_membership(room_id, "invite", withdrawn)
        wait_until("the first invite arrives", lambda: withdrawn_client.sync_room(room_id).section == "invite")

        self.run_cluster_command("cut", "0", "1-2")
        inviter.change_membership(room_id, "invite", invitee)
        inviter.change_membership(room_id, "kick", withdrawn)
        event_id = inviter.send_message(room_id, "during the split")
        self.restart_servers("0-2")
        self.assertEqual(invitee_client.sync_room(room_id).section, "")
        self.run_cluster_command("heal")

        wait_until("the second invite arrives", lambda: invitee_client.sync_room(room_id).section == "invite")
        invitee.send_request("POST", f"/rooms/{room_id}/join", {})
        self.assertIn(event_id, invitee_client.sync_room(room_id).map_bodies())
        wait_until("the first invite ends", lambda: withdrawn_client.sync_room(room_id).section == "leave")
        with self.assertRaises(RequestError) as refusal:
            withdrawn.join_room(room_id, inviter)
        self.assertEqual(refusal.exception.status, 403)
        self.assertIsNone(withdrawn.find_event(room_id, event_id))

    def test_redactions_and_seals_across_split(self):
        observers, users = self.register_users("observer"), self.register_users("user")
        creator, banned, sealed = observers[0], users[1], users[2]
        room_id = self.create_public_room(observers + users, {banned: 50})
        clients = create_clients(observers + users)
        redacted_id, retained_id = [creator.send_message(room_id, body) for body in ("redacted", "retained")]
        sealed.send_message(room_id, "before the seal")
        await_convergence(room_id, observers)

        self.run_cluster_command("cut", "0", "1-2")
        creator.redact_event(room_id, redacted_id)
        creator.change_membership(room_id, "ban", banned)
        creator.set_state(room_id, SEAL, {"sealed": True}, "user:" + sealed.user_id)
        banned.redact_event(room_id, retained_id)
        banned.set_state(room_id, "m.room.topic", {"topic": "loses in resolution"})
        labelled_id = banned.send_message(room_id, "labelled")
        void_id = sealed.send_message(room_id, "void")
        await_convergence(room_id, observers[1:])
        sync_clients(clients)
        self.assertIn(void_id, clients[2].rooms[room_id].map_bodies())
        self.restart_servers("0,2")
        self.run_cluster_command("heal")
        await_convergence(room_id, observers)

        history = self.assert_consistency(room_id, observers, clients)
        self.assertEqual(set(map_bodies(history).values()), {"barrier", "retained", "before the seal", "labelled"})
        self.assertEqual([event["event_id"] for event in history if BAN_LABEL in event["unsigned"]][-1], labelled_id)
        self.assertNotIn(("m.room.topic", ""), creator.get_state(room_id))
        creator.set_state(room_id, SEAL, {}, "user:" + sealed.user_id)
        await_event(room_id, void_id, observers)

    def test_random_moderation_under_faults(self):
        generator = random.Random(SEED)
        observers, moderators, members = [self.register_users(role) for role in ("observer", "moderator", "member")]
        users = observers + moderators + members
        levels = {observer: 100 for observer in observers[1:]} | {moderator: 50 for moderator in moderators}
        room_id = self.create_public_room(users, levels)
        clients = create_clients(users)
        message_ids = [observers[0].send_message(room_id, "first")]
        observer_message_ids = set(message_ids)

        def send_message(actor, _target):
            message_ids.append(actor.send_message(room_id, f"message {len(message_ids)}"))
            if actor in observers:
                observer_message_ids.add(message_ids[-1])

        def change_level(actor, target):
            content = actor.send_request("GET", f"/rooms/{room_id}/state/m.room.power_levels")
            content["users"][target.user_id] = generator.choice([0, 50, 60])
            actor.set_state(room_id, "m.room.power_levels", content)

        actions = [send_message] * 6 + [
            change_level,
            lambda actor, target: actor.change_membership(room_id, generator.choice(["kick", "ban"]), target),
            lambda actor, target: actor.change_membership(room_id, generator.choice(["unban", "invite"]), target),
            lambda actor, target: actor.change_membership(room_id, "unban", target),
            lambda actor, target: target.join_room(room_id, observers[0]),
            lambda actor, target: target.join_room(room_id, observers[0]),
            lambda actor, target: actor.set_state(room_id, "org.example.key", {"n": 1}, str(generator.randrange(40))),
            lambda actor, target: actor.redact_event(room_id, generator.choice(message_ids[-30:])),
            lambda actor, target: actor.set_state(
                room_id, SEAL, {"sealed": generator.random() < 0.4}, "user:" + target.user_id
            ),
        ]
        for command in (["cut", "0", "1", "2"], ["cut", "--one-way", "1", "0,2"], ["cut", "0", "2"], ["heal"]):
            self.run_cluster_command(*command)
            for index in range(300):
                try:
                    generator.choice(actions)(generator.choice(users), generator.choice(moderators + members))
                except RequestError as error:
                    self.assertIn(error.status, (403, 404), error)
                generator.choice(clients).sync_once()
                if index == 150:
                    self.restart_servers(str(generator.randrange(SERVER_COUNT)))
        await_convergence(room_id, observers)

        history = self.assert_consistency(room_id, observers, clients)
        self.assertTrue(any("redacted_because" in event["unsigned"] for event in history))
        self.assertEqual(observer_message_ids - {event["event_id"] for event in history}, set())
        for client in clients:
            if client.user in observers:
                received_ids = {event["event_id"] for event in client.rooms[room_id].timeline}
                self.assertEqual(observer_message_ids - received_ids, set(), client.user.user_id)
