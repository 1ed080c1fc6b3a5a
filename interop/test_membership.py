"""Servers that enter and leave rooms under faults. In a scenario, every server keeps an observer in its rooms."""

import random
from concurrent.futures import ThreadPoolExecutor

from cluster_case import SEED, ClusterTestCase, await_convergence, await_event, create_clients, wait_until
from sync_client import RequestError, map_bodies

ROOM_COUNT = 12
ACTIONS_PER_PHASE = 12


class ChurningRoom:
    """A room with one user a server. All may moderate and leave, but the creator stays."""

    def __init__(self, users, room_id, generator):
        self.users = users
        self.room_id = room_id
        self.generator = generator
        self.confirmed_ids = set()
        self.log = []

    def apply_random_action(self):
        actor, target = self.generator.choice(self.users), self.generator.choice(self.users[1:])
        action = self.generator.choice(["send"] * 5 + ["join"] * 3 + ["leave", "kick", "ban", "unban", "invite"])
        try:
            if action == "send":
                self.confirmed_ids.add(actor.send_message(self.room_id, f"message {len(self.log)}"))
            elif action == "join":
                target.join_room(self.room_id, self.users[0])
            elif action == "leave":
                target.leave_room(self.room_id)
            else:
                actor.change_membership(self.room_id, action, target)
            self.log.append(f"{action} {actor.user_id} {target.user_id}")
        except RequestError as error:
            # A server that has left a room must reach a member to join again.
            if error.status not in ((403, 404, 502) if action == "join" else (403, 404)):
                raise

    def apply_phase(self):
        for _ in range(ACTIONS_PER_PHASE):
            self.apply_random_action()

    def check_client(self, client):
        """Whether the client agrees with the creator's server on its membership and, if joined, has every message."""
        members = self.users[0].send_request("GET", f"/rooms/{self.room_id}/joined_members")["joined"]
        is_joined = client.sync_room(self.room_id).section == "join"
        if is_joined and not self.confirmed_ids <= map_bodies(client.user.list_history(self.room_id)).keys():
            return False
        return is_joined == (client.user.user_id in members)


class MembershipTest(ClusterTestCase):
    server_count = 4

    def test_servers_enter_and_leave_under_faults(self):
        generator = random.Random(SEED)
        users = self.register_users("user")
        rooms = []
        for _ in range(ROOM_COUNT):
            room_id = self.create_public_room(users, {user: 50 + 10 * index for index, user in enumerate(users[1:])})
            rooms.append(ChurningRoom(users, room_id, random.Random(generator.random())))
        clients = create_clients(users)
        for _ in range(3):
            servers = [str(server) for server in generator.sample(range(self.server_count), self.server_count)]
            boundary = generator.randint(1, 2)
            self.run_cluster_command("cut", ",".join(servers[:boundary]), ",".join(servers[boundary:3]))
            with ThreadPoolExecutor(ROOM_COUNT) as executor:
                list(executor.map(ChurningRoom.apply_phase, rooms))
            generator.choice(clients).sync_once()
            self.restart_servers(generator.choice(servers))
        self.run_cluster_command("heal")

        for room in rooms:
            wait_until(f"the servers agree after {room.log}", lambda: all(map(room.check_client, clients)))

    def test_sides_meet_although_every_member_that_both_know_has_left(self):
        users = self.register_users("user")
        room_id = self.create_public_room(users[:2])
        self.run_cluster_command("cut", "0,2", "1,3")
        for departing, joining in (users[0::2], users[1::2]):
            joining.join_room(room_id, departing)
            await_convergence(room_id, [departing, joining])
            departing.leave_room(room_id)
        event_ids = [user.send_message(room_id, "during the split") for user in users[2:]]
        self.restart_servers("0-3")
        self.run_cluster_command("heal")
        for event_id in event_ids:
            await_event(room_id, event_id, users[2:])

    def test_restored_server_learns_its_later_memberships(self):
        users = self.register_users("user")[:2]
        creator, restored = users
        rejoined_room, left_room, kicked_room = [self.create_public_room(users) for _ in range(3)]
        restored.leave_room(rejoined_room)
        self.copy_disk(1, is_restore=False)
        restored.leave_room(left_room)
        creator.change_membership(kicked_room, "kick", restored)
        restored.join_room(rejoined_room, creator)
        expected_rooms = {rejoined_room, self.create_public_room(users), self.create_public_room(users[::-1])}
        await_convergence(rejoined_room, users)
        # A restore destroys an event that no other server has received.
        member_path = f"/rooms/{left_room}/state/m.room.member/{restored.user_id}"
        wait_until("the leave has arrived", lambda: creator.send_request("GET", member_path)["membership"] == "leave")
        self.copy_disk(1, is_restore=True)
        wait_until("the restored server has its rooms", lambda: restored.list_joined_rooms() == expected_rooms)

    def test_last_messages_of_a_departed_server_arrive(self):
        users = self.register_users("user")
        creator, departed, kicked = users[:3]
        room_id = self.create_public_room(users)
        self.run_cluster_command("cut", "0,3", "1", "2")
        creator.change_membership(room_id, "kick", kicked)
        event_ids = [user.send_message(room_id, "last message") for user in (departed, kicked)]
        for action in ("leave", "forget"):
            departed.send_request("POST", f"/rooms/{room_id}/{action}", {})
        self.restart_servers("1-2")
        self.run_cluster_command("kill", "0")
        self.addCleanup(self.run_cluster_command, "start", "0")
        self.run_cluster_command("heal")
        for event_id in event_ids:
            await_event(room_id, event_id, users[3:])
        wait_until("the kicked user leaves", lambda: not kicked.list_joined_rooms())
