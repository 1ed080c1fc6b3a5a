"""History that arrived in large packs, whose rows point into the packs' text blocks, through each way of reading it."""

import random
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from cluster_case import SEED, WEFT, ClusterTestCase, await_convergence, await_event, create_clients, wait_until
from sync_client import Connection, map_bodies

GAP_EVENT_COUNT = 2400
SENDER_COUNT = 8
WORDS = ["water", "convoy", "ማህበር", "🚚", '"', "\\", "\n", "clinic", "17"]


def draw_content(generator):
    """A text of up to 2,048 bytes is read from a page of the block, and a longer one from its own key."""
    if generator.random() < 0.02:
        body = generator.choice("abc") * generator.choice([0, 2047, 2048, 2049, 16384, 60000])
    else:
        body = " ".join(generator.choices(WORDS, k=generator.randrange(20)))
    fields = [("msgtype", "m.text"), ("body", body), ("index", generator.randrange(1000))]
    return dict(generator.choice([fields[:2], fields[1::-1], fields]))


def send_gap(user, room_id, generator):
    """Returns the content of each sent message, by event ID."""
    prefix = generator.getrandbits(64)
    contents = [draw_content(generator) for _ in range(GAP_EVENT_COUNT)]

    def send_share(first_index):
        with closing(Connection(user.url, user.token)) as connection:
            path = f"/rooms/{room_id}/send/m.room.message/{prefix}-"
            return {
                connection.send_request("PUT", path + str(index), contents[index])["event_id"]: contents[index]
                for index in range(first_index, GAP_EVENT_COUNT, SENDER_COUNT)
            }

    with ThreadPoolExecutor(SENDER_COUNT) as executor:
        return {key: value for share in executor.map(send_share, range(SENDER_COUNT)) for key, value in share.items()}


class StorageTest(ClusterTestCase):
    server_count = 4

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        for server in range(2):
            config_file = cls.directory / "servers" / str(server) / "weft.toml"
            config_file.write_text("federation.erasure_quarantine_hours = 0.001\n" + config_file.read_text())
        cls.run_cluster_command("kill", "0-1")
        cls.run_cluster_command("start", "0-1")

    def run_operator_command(self, server, *arguments):
        config_file = self.directory / "servers" / str(server) / "weft.toml"
        subprocess.run([WEFT, *arguments, "--config", config_file], check=True, stdout=subprocess.DEVNULL)

    def test_received_packs_survive_a_backup_and_reach_late_joiners(self):
        generator = random.Random(SEED)
        users = self.register_users("user")
        room_id = self.create_public_room(users[:2], {users[1]: 50})
        clients = create_clients(users[:2])
        self.run_cluster_command("cut", "0", "1-3")
        sent = send_gap(users[0], room_id, generator) | send_gap(users[1], room_id, generator)
        self.run_cluster_command("heal")
        self.restart_servers("0")
        await_convergence(room_id, users[:2])
        for client in clients:
            client.sync_room(room_id)

        redacted_ids = set(generator.sample(list(sent), 40))
        for event_id in redacted_ids:
            users[1].redact_event(room_id, event_id)
        self.run_operator_command(1, "backup", self.directory / "backup")
        await_convergence(room_id, users[:2])
        self.run_cluster_command("kill", "0,1")
        shutil.rmtree(self.servers[1]["data_directory"])
        self.run_operator_command(1, "restore", self.directory / "backup")
        # Each joiner's only source is a server that received at least half of the history.
        for source, joiner in [(1, 2), (2, 3)]:
            self.run_cluster_command("start", str(source))
            users[joiner].join_room(room_id, users[source])
            self.run_cluster_command("kill", f"{source},{joiner}")
            self.run_operator_command(joiner, "verify")
        self.run_cluster_command("start", "0-3")
        await_convergence(room_id, users)

        history = self.assert_consistency(room_id, users, [c for c in clients if c.user is users[0]])
        expected_bodies = {key: content["body"] for key, content in sent.items() if key not in redacted_ids}
        for bodies in (map_bodies(history), clients[0].rooms[room_id].map_bodies()):
            self.assertEqual({key: body for key, body in bodies.items() if key in sent}, expected_bodies)
        expected_contents = sent | dict.fromkeys(redacted_ids, {})
        for server in range(self.server_count):
            exported = self.export_contents(server, room_id)
            self.assertEqual([key for key in sent.keys() - redacted_ids if exported.get(key) != sent[key]], [])
            wait_until(
                f"server {server} exports all content but the redacted",
                lambda: expected_contents.items() <= self.export_contents(server, room_id).items(),
            )

    def test_redaction_after_a_ban_erases_the_text_on_the_banned_server_too(self):
        users = self.register_users("user")[:3]
        room_id = self.create_public_room(users)
        event_id = users[1].send_message(room_id, "patient data")
        await_event(room_id, event_id, users)
        users[0].change_membership(room_id, "ban", users[1])
        users[0].redact_event(room_id, event_id)

        for server in range(3):
            wait_until(f"server {server} erases", lambda: self.export_contents(server, room_id)[event_id] == {})

    def test_server_that_was_removed_inside_a_gap_gets_nothing_after_its_removal(self):
        generator = random.Random(SEED)
        users = self.register_users("user")
        room_id = self.create_public_room(users)
        self.run_cluster_command("cut", "0", "1-3")
        permitted = send_gap(users[0], room_id, generator)
        users[0].change_membership(room_id, "ban", users[3])
        forbidden = send_gap(users[0], room_id, generator)
        # Server 3 follows the relays 1 and 2, which learn of the ban in the middle of their catch-up.
        self.run_cluster_command("cut", "0", "3")
        await_convergence(room_id, users[:3])
        self.restart_servers("1,2")
        self.run_cluster_command("heal")
        wait_until("server 3 learns of the ban", lambda: room_id not in users[3].list_joined_rooms())
        await_convergence(room_id, users[:3])

        exported_ids = self.export_contents(3, room_id).keys()
        self.assertEqual(len(permitted.keys() - exported_ids), 0)
        self.assertEqual(len(forbidden.keys() & exported_ids), 0)
