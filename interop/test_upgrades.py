"""Real servers move their members to an upgraded private room after a cut, a restart, a restore and a bundle."""

import re

from cluster_case import ClusterTestCase, await_convergence, await_event, wait_until
from sync_client import User

OLD_VERSION = "12"
TOMBSTONE_KEY = ("m.room.tombstone", "")


def create_private_room(users, additional_creators=()):
    request = {
        "room_version": OLD_VERSION,
        "invite": [user.user_id for user in users[1:]],
        "creation_content": {"additional_creators": [user.user_id for user in additional_creators]},
    }
    room_id = users[0].send_request("POST", "/createRoom", request)["room_id"]
    for user in users[1:]:
        user.join_room(room_id, users[0])
    await_convergence(room_id, users)
    return room_id


def upgrade_room(user, room_id):
    version = user.send_request("GET", "/capabilities")["capabilities"]["m.room_versions"]["default"]
    return user.send_request("POST", f"/rooms/{room_id}/upgrade", {"new_version": version})["replacement_room"]


def await_members(room_id, users):
    for user in users:
        wait_until(f"{user.user_id} is in {room_id}", lambda: room_id in user.list_joined_rooms())


def get_membership(reader, room_id, user):
    return reader.send_request("GET", f"/rooms/{room_id}/state/m.room.member/{user.user_id}")["membership"]


class UpgradeTest(ClusterTestCase):
    def test_operator_upgrade_by_bundle(self):
        users = self.register_users("user")
        room_id = create_private_room(users)
        self.run_cluster_command("cut", "0", "1-2")
        output = self.run_command(0, "room", "upgrade", room_id)
        (new_id,) = re.findall(r"New room: (\S+)", output)
        event_id = users[0].send_message(new_id, "carried")

        self.transfer_bundle(0, 1)
        await_members(new_id, users)
        await_event(new_id, event_id, users)

    def test_restored_servers_keep_later_decisions(self):
        users = self.register_users("user")
        leaver = User(users[1].url, "leaver")
        room_id = create_private_room([*users, leaver])
        for server in (0, 1):
            self.copy_disk(server, is_restore=False)
        new_id = upgrade_room(users[0], room_id)
        await_members(new_id, [*users, leaver])
        leaver.leave_room(new_id)
        users[0].set_state(new_id, "m.room.join_rules", {"join_rule": "public"})
        await_convergence(new_id, users)
        state = users[2].get_state(new_id)

        for server in (0, 1):
            self.copy_disk(server, is_restore=True)
        await_members(new_id, users)
        await_convergence(new_id, users)
        self.assertEqual([user.get_state(new_id) for user in users], [state] * len(users))

    def test_concurrent_upgrades_and_a_ban_on_a_third_side(self):
        users = self.register_users("user")
        target = User(users[0].url, "target")
        room_id = create_private_room([*users, target], users[1:])
        self.run_cluster_command("cut", "0", "1", "2")
        new_ids = [upgrade_room(user, room_id) for user in users[:2]]
        self.assertNotEqual(*new_ids)
        event_ids = {key: user.send_message(key, "in the split") for user, key in zip(users, [*new_ids, room_id])}
        users[2].change_membership(room_id, "ban", target)
        self.restart_servers("0-2")

        self.run_cluster_command("heal")
        for key, event_id in event_ids.items():
            await_members(key, users)
            await_event(key, event_id, users)

        def list_open_rooms():
            return [key for key in new_ids if TOMBSTONE_KEY not in users[2].get_state(key)]

        wait_until("one room remains", lambda: len(list_open_rooms()) == 1)
        (open_id,) = list_open_rooms()
        wait_until("the ban is copied", lambda: get_membership(users[0], open_id, target) == "ban")
        await_convergence(open_id, users)
