"""The promises of docs/spec/history.md that a run record cannot show, on real servers that are cut off and killed."""

import random

from cluster_case import SEED, ClusterTestCase, await_convergence, await_event, create_clients, sync_clients, wait_until
from sync_client import RequestError, SyncClient, map_bodies

SEAL = "org.dunmore.weft.seal"
BAN_LABEL = "org.dunmore.weft.concurrent_with_ban"


class PromiseTest(ClusterTestCase):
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

    def test_invite_declined_in_split(self):
        inviter, invitee, _ = self.register_users("user")
        client = SyncClient(invitee, False)
        room_id = inviter.send_request("POST", "/createRoom", {"preset": "trusted_private_chat"})["room_id"]
        inviter.change_membership(room_id, "invite", invitee)
        wait_until("the invite arrives", lambda: client.sync_room(room_id).section == "invite")

        self.run_cluster_command("cut", "0", "1-2")
        invitee.leave_room(room_id)
        self.assertEqual(client.sync_room(room_id).section, "leave")
        self.restart_servers("1")
        self.run_cluster_command("heal")
        path = f"/rooms/{room_id}/state/m.room.member/{invitee.user_id}"
        wait_until("the room has the leave", lambda: inviter.send_request("GET", path)["membership"] == "leave")
        self.assertEqual(client.sync_room(room_id).section, "leave")

        inviter.change_membership(room_id, "invite", invitee)
        wait_until("the second invite arrives", lambda: client.sync_room(room_id).section == "invite")
        invitee.join_room(room_id, inviter)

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
        labeled_id = banned.send_message(room_id, "labeled")
        void_id = sealed.send_message(room_id, "void")
        await_convergence(room_id, observers[1:])
        sync_clients(clients)
        self.assertIn(void_id, clients[2].rooms[room_id].map_bodies())
        self.restart_servers("0,2")
        self.run_cluster_command("heal")
        await_convergence(room_id, observers)

        history = self.assert_consistency(room_id, observers, clients)
        self.assertEqual(set(map_bodies(history).values()), {"barrier", "retained", "before the seal", "labeled"})
        self.assertEqual([event["event_id"] for event in history if BAN_LABEL in event["unsigned"]][-1], labeled_id)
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
                    self.restart_servers(str(generator.randrange(self.server_count)))
        await_convergence(room_id, observers)

        history = self.assert_consistency(room_id, observers, clients)
        self.assertTrue(any("redacted_because" in event["unsigned"] for event in history))
        self.assertEqual(observer_message_ids - {event["event_id"] for event in history}, set())
        for client in clients:
            if client.user in observers:
                received_ids = {event["event_id"] for event in client.rooms[room_id].timeline}
                self.assertEqual(observer_message_ids - received_ids, set(), client.user.user_id)
