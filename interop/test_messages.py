"""What happens to single messages and pagination tokens across a split."""

import json
import random
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

from cluster_case import SEED, ClusterTestCase, await_convergence, create_clients
from sync_client import map_bodies

STRINGS = [
    "",
    "\0",
    "\\",
    '"',
    "\n\r\t",
    "\x7f\u2028",
    "\ufeff\ufffd\uffff",
    "🚚",
    "e\u0301é",
    "</script>",
    '"},{"body":"',
]
NUMBERS = [0, -1, 2**53 - 1, -(2**53) + 1, 0.5, 1e300, 5e-324]


def draw_value(generator, depth):
    kind = generator.randrange(5 if depth < 4 else 3)
    if kind == 0:
        return "".join(generator.choices(STRINGS, k=generator.choice([1, 3, 40])))
    if kind == 1:
        return generator.choice(NUMBERS)
    if kind == 2:
        return generator.choice([None, True, False])
    values = [draw_value(generator, depth + 1) for _ in range(generator.randrange(4))]
    return values if kind == 3 else {generator.choice(STRINGS): value for value in values}


def draw_content(generator):
    """Most contents resemble a text message, whose form a pack may store apart from its body."""
    fields = [("msgtype", "m.text"), ("body", draw_value(generator, 3)), ("unsigned", draw_value(generator, 0))]
    return dict(generator.choice([fields[:2], fields[:2], fields[1::-1], fields, fields[2:], []]))


class MessageTest(ClusterTestCase):
    def test_unusual_events_cross_a_heal_unchanged(self):
        generator = random.Random(SEED)
        users = self.register_users("user")
        room_id = self.create_public_room(users, {user: 50 for user in users[1:]})
        clients = create_clients(users)
        contents = [draw_content(generator) for _ in range(400)]
        contents += [{"body": "x" * (65536 - len('{"body":""}'))}] * 3 + [json.loads('{"a":' * 63 + "{}" + "}" * 63)]
        names = ["m.room.message"] * 6 + ["t" * 255, "ማህበር/ 🚚", "%2F?#", "\0"]
        expected = {}
        self.run_cluster_command("cut", "0", "1", "2")
        for index, content in enumerate(contents):
            event_type, state_key = generator.choice(names), generator.choice([None, None, None, *names[-4:]])
            kind, suffix = ("send", str(index)) if state_key is None else ("state", state_key)
            path = "/".join(urllib.parse.quote(segment, safe="") for segment in (kind, event_type, suffix))
            event_id = generator.choice(users).send_request("PUT", f"/rooms/{room_id}/{path}", content)["event_id"]
            expected[event_id] = event_type, state_key, content
        self.restart_servers("0")
        self.run_cluster_command("heal")
        await_convergence(room_id, users)
        self.restart_servers("1")

        for events in [user.list_history(room_id) for user in users] + [c.sync_room(room_id).timeline for c in clients]:
            actual = {event["event_id"]: (event["type"], event.get("state_key"), event["content"]) for event in events}
            for event_id, fields in expected.items():
                self.assertEqual(actual.get(event_id), fields)
        for client in clients:
            self.assertEqual(client.rooms[room_id].state, users[0].get_state(room_id))

    def test_concurrent_retries_create_one_event(self):
        users = self.register_users("user")
        room_id = self.create_public_room(users)

        def send_transaction(index):
            path = f"/rooms/{room_id}/send/m.room.message/{index}"
            return users[1].send_request("PUT", path, {"body": f"transaction {index}"})["event_id"]

        event_ids = set()
        for _ in range(2):
            self.restart_servers("1")
            with ThreadPoolExecutor(16) as executor:
                event_ids |= set(executor.map(send_transaction, sorted(list(range(20)) * 8)))
        await_convergence(room_id, users)
        bodies = map_bodies(users[0].list_history(room_id))
        self.assertEqual(len(event_ids), 20)
        self.assertEqual({event_id for event_id, body in bodies.items() if body != "barrier"}, event_ids)

    def test_pagination_token_survives_late_events_and_a_restart(self):
        users = self.register_users("user")
        room_id, reader = self.create_public_room(users), users[0]
        self.run_cluster_command("cut", "0", "1", "2")
        for index in range(90):
            users[index % len(users)].send_message(room_id, str(index))
        page = reader.send_request("GET", f"/rooms/{room_id}/messages?dir=b&limit=15")
        self.restart_servers("0")
        self.run_cluster_command("heal")
        await_convergence(room_id, users)

        earlier, later = [
            reader.send_request(
                "GET", f"/rooms/{room_id}/messages?dir={direction}&limit=1000&from={urllib.parse.quote(page['end'])}"
            )["chunk"]
            for direction in "bf"
        ]
        self.assertEqual(earlier[::-1] + later, reader.list_history(room_id))
        self.assertEqual(later[0]["event_id"], page["chunk"][-1]["event_id"])
