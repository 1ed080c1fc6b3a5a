"""Creates the rooms of the main workload."""

from __future__ import annotations


from connection import join_room
from recorder import Recorder


def create_room(recorder: Recorder, members: list[int], kind: str) -> str:
    users = [recorder.anchors[index] for index in members]
    status, response = recorder.send_as(
        users[0].devices[0],
        "POST",
        "/createRoom",
        {
            **({"room_version": recorder.options.room_version} if recorder.options.room_version else {}),
            "preset": "private_chat" if kind == "private" else "public_chat",
            "invite": [user.user_id for user in users[1:]] if kind == "private" else [],
            "power_level_content_override": {
                "users": {user.user_id: 60 for user in users[1:]},
                "invite": 0,
                "events": {"test.register": 0, "m.room.power_levels": 60, "m.room.history_visibility": 60},
            },
        },
    )
    if status != 200:
        return ""
    room_id = response["room_id"]
    for user in users[1:]:
        join_room(user.devices[0].client, room_id, members[0])
    recorder.room_anchors[room_id] = members
    for user in users + recorder.guests:
        user.room_ids.append(room_id)
    if kind == "restricted":
        recorder.record["restricted_rooms"].add(room_id)
    return room_id


def create_rooms(recorder: Recorder) -> None:
    count = len(recorder.indexes)
    for size, kind in [
        (count - 1, "public"),
        (max(3, count // 2), "public"),
        (3, "private"),
        (3, "restricted"),
        (2, "public"),
        (1, "public"),
    ]:
        members = recorder.random.sample(recorder.indexes, size)
        while set(members) <= set(recorder.rollback_indexes):
            members = recorder.random.sample(recorder.indexes, size)
        if not recorder.room_anchors:
            members = recorder.random.sample(recorder.evicting_indexes, len(recorder.evicting_indexes)) + [
                index for index in members if index not in recorder.evicting_indexes
            ]
            members = members[:size] if set(members[:size]) & set(recorder.stable_indexes) else members
        create_room(recorder, members, kind)
    # A planted fault needs an uncontested state event of an anchor in the first room.
    room_id, members = next(iter(recorder.room_anchors.items()))
    recorder.anchors[members[0]].devices[0].client.require_success(
        "PUT", f"/rooms/{room_id}/state/test.register/setup", {}
    )
    for _ in range(recorder.options.guest_rooms):
        create_guest_room(recorder)


def create_guest_room(recorder: Recorder) -> None:
    """Creates a room without an anchor, which all its members may leave."""
    guests = recorder.random.sample(recorder.guests, recorder.random.randint(2, 4))
    room_id = (
        guests[0]
        .devices[0]
        .client.require_success(
            "POST",
            "/createRoom",
            {
                "preset": "public_chat",
                "power_level_content_override": {
                    "users": {guest.user_id: recorder.random.choice([0, 50, 70, 90]) for guest in guests[1:]},
                    "invite": 0,
                    "events": {"test.register": 0, "m.room.power_levels": 50, "m.room.join_rules": 50},
                },
            },
        )["room_id"]
    )
    join_room(guests[1].devices[0].client, room_id, guests[0].server)
    recorder.room_anchors[room_id], recorder.room_guests[room_id] = [], guests
    for guest in guests:
        guest.room_ids.append(room_id)
