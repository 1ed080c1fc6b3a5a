"""The main workload: each user's random requests."""

from __future__ import annotations

import hashlib
import random
import time

from connection import Json
from event_graph import SEAL_TYPE
from reads import read_old_event, run_read
from recorder import Recorder
from rooms import create_room
from sends import complete_send, create_send, prepare_message
from users import Device, User


def run_traffic_loop(recorder: Recorder, user: User) -> None:
    generator = random.Random(f"{recorder.options.seed}{user.user_id}")
    mean_interval = generator.choice([0.08, 0.25, 1] if user.is_anchor else [0.15, 0.4, 1.5]) / recorder.options.rate
    confirmed: list[Json] = []
    while not recorder.is_stopped:
        time.sleep(generator.expovariate(1 / mean_interval))
        recorder.active_writers.add(user.user_id)
        if recorder.is_traffic_enabled and user.room_ids:
            run_operation(recorder, user, generator, confirmed)
        recorder.active_writers.discard(user.user_id)


def run_operation(recorder: Recorder, user: User, generator: random.Random, confirmed: list[Json]) -> None:
    device = user.devices[0]
    weights = {
        "message": 40,
        "state": 5,
        "redact_own": 3,
        "redact_other": 2,
        "repeat": 4,
        "receipt": 3,
        "account_data": 2,
        "upload": 0.5,
        "read": 8,
        "moderate": 4 * recorder.options.churn,
        "profile": 0.2,
        "relation": 8,
    }
    weights |= (
        {"levels": recorder.options.churn, "visibility": 0.5, "create": 0.05, "seal": recorder.options.seals}
        if user.is_anchor
        else {
            "join": 10 * recorder.options.churn,
            "leave": 3 * recorder.options.churn,
            "forget": recorder.options.forgets,
            "levels": recorder.options.churn,
            "join_rule": recorder.options.churn,
        }
    )
    kind = generator.choices(list(weights), list(weights.values()))[0]
    room_ids = [
        room_id for room_id in user.room_ids if user.is_anchor or kind in ("join", "forget") or room_id in device.joined
    ] or user.room_ids
    room_id = generator.choices(
        room_ids, [1 / (rank + 1) ** (1.5 if kind in ("message", "relation") else 0.5) for rank in range(len(room_ids))]
    )[0]
    recent = [event for event in list(device.recent[room_id]) if event.type != "m.room.create"]
    prefix = f"/rooms/{room_id}"
    guests = recorder.room_guests.get(room_id, recorder.guests)
    marker = f"m{next(recorder.numbers)}z"
    if kind == "message":
        send = complete_send(
            recorder,
            user,
            prepare_message(recorder, user, room_id, generator.choices([0, 2000, 60000], [300, 10, 1])[0]),
            generator.choice([25, 25, 1]),
        )
        if send["event_id"]:
            confirmed.append(send)
    elif kind == "relation" and (
        targets := [send for send in confirmed if send["room_id"] == room_id and "m.relates_to" not in send["body"]]
    ):
        relation_type = generator.choice(["m.thread", "m.thread", "m.replace", "m.reference", "m.annotation"])
        roots = recorder.thread_roots.setdefault(room_id, [])
        roots += [targets[-1]["event_id"]] * (len(roots) < 3 or generator.random() < 0.05)
        parent_id = (
            generator.choice(targets[:3] + targets[-3:])["event_id"]
            if relation_type == "m.replace"
            else generator.choice(roots)
        )
        complete_send(
            recorder,
            user,
            prepare_message(
                recorder,
                user,
                room_id,
                0,
                **{
                    "m.relates_to": {"rel_type": relation_type, "event_id": parent_id, "key": marker},
                    **(
                        {"m.new_content": {"msgtype": "m.text", "body": "edited"}}
                        if relation_type == "m.replace"
                        else {}
                    ),
                },
            ),
        )
    elif kind == "forget" and room_id not in device.joined:
        recorder.send_as(device, "POST", f"{prefix}/forget", {})
    elif kind == "state":
        key = generator.choice([str(generator.randrange(3)), marker])
        complete_send(
            recorder,
            user,
            create_send(
                recorder, user, room_id, "state", f"{prefix}/state/test.register/{key}", {"marker": marker}, marker
            ),
        )
    elif kind == "redact_own" and confirmed or kind == "redact_other" and recent:
        room_id, target_id = (
            (room_id, generator.choice(recent).event_id)
            if kind == "redact_other"
            else next((send["room_id"], send["event_id"]) for send in [generator.choice(confirmed)])
        )
        complete_send(
            recorder,
            user,
            create_send(
                recorder,
                user,
                room_id,
                "redaction",
                f"/rooms/{room_id}/redact/{target_id}/{marker}",
                {"marker": marker},
                marker,
            ),
        )
    elif kind == "repeat" and confirmed:
        send = generator.choice(confirmed[-generator.choice([3, 30, 1000]) :])
        start_time = recorder.get_time()
        status, response = recorder.send_as(device, "PUT", send["path"], send["body"])
        send["repeats"].append((status, response.get("event_id"), start_time, recorder.get_time()))
    elif kind == "receipt" and recent:
        event_id, start_time = generator.choice(recent).event_id, recorder.get_time()
        status, _ = recorder.send_as(device, "POST", f"{prefix}/receipt/m.read/{event_id}", {})
        recorder.record["receipts"].append((user.user_id, room_id, event_id, status, start_time))
    elif kind == "account_data":
        scope, event_type, start_time = (
            generator.choice(["", room_id]),
            f"test.data{generator.randrange(2)}",
            recorder.get_time(),
        )
        status, _ = recorder.send_as(
            device, "PUT", f"/user/{user.user_id}{prefix if scope else ''}/account_data/{event_type}", {"value": marker}
        )
        recorder.record["account_data"].append(
            (user.user_id, f"{scope}|{event_type}", marker, status, start_time, recorder.get_time())
        )
    elif kind == "upload":
        data, start_time = generator.randbytes(generator.choice([100, 70000, 600000])), recorder.get_time()
        status, response = recorder.send_as(device, "POST", "/_matrix/media/v3/upload", data)
        if status == 200:
            send = complete_send(
                recorder, user, prepare_message(recorder, user, room_id, msgtype="m.file", url=response["content_uri"])
            )
            recorder.record["uploads"].append(
                {
                    "uri": response["content_uri"],
                    "digest": hashlib.sha256(data).hexdigest(),
                    "send": send,
                    "time": start_time,
                }
            )
    elif kind == "read":
        run_read(
            recorder,
            device,
            room_id,
            generator.choice(["event", "context", "messages", "search", "joined_rooms", "state"]),
            generator,
        )
        if user.is_anchor and confirmed:
            read_old_event(
                recorder, device, generator.choice(confirmed), generator.choice(["event", "context", "search"])
            )
    elif kind == "moderate":
        action = generator.choice(
            ["invite", "invite", "invite", "kick", "kick", "ban", "unban", "unban", "unban", "unban"]
        )
        recorder.send_as(device, "POST", f"{prefix}/{action}", {"user_id": generator.choice(guests).user_id})
    elif kind == "levels":
        status, levels = recorder.send_as(device, "GET", f"{prefix}/state/m.room.power_levels/")
        if status == 200:
            levels["users"][generator.choice(guests).user_id] = generator.choice([0, 50])
            complete_send(
                recorder,
                user,
                create_send(
                    recorder,
                    user,
                    room_id,
                    "state",
                    f"{prefix}/state/m.room.power_levels/",
                    levels | {"marker": marker},
                    marker,
                ),
            )
    elif kind == "visibility" and room_id in recorder.record["restricted_rooms"]:
        recorder.send_as(
            device,
            "PUT",
            f"{prefix}/state/m.room.history_visibility/",
            {"history_visibility": generator.choice(["shared", "joined", "invited"])},
        )
    elif kind == "join_rule" and room_id in recorder.room_guests:
        recorder.send_as(
            device,
            "PUT",
            f"{prefix}/state/m.room.join_rules/",
            {"join_rule": generator.choice(["public", "public", "invite"])},
        )
    elif kind == "seal":
        recorder.send_as(
            device,
            "PUT",
            f"{prefix}/state/{SEAL_TYPE}/user:{generator.choice(guests).user_id}",
            generator.choice([{"sealed": True}, {}, {}]),
        )
    elif kind == "profile":
        recorder.send_as(device, "PUT", f"/profile/{user.user_id}/displayname", {"displayname": marker})
    elif kind == "create" and user.server not in recorder.rollback_indexes:
        create_room(recorder, [user.server], generator.choice(["public", "private"]))
    elif kind == "join":
        servers = recorder.room_anchors[room_id][:1] or [guest.server for guest in guests]
        # A join that reaches no member takes 15 s, so it does not block the user's other requests.
        recorder.start_thread(
            send_join,
            recorder,
            device,
            f"/join/{room_id}?" + "&".join(f"server_name=s{index}.weft.test" for index in servers),
        ).join(1)
    elif kind == "leave":
        recorder.send_as(device, "POST", f"{prefix}/leave", {})


def send_join(recorder: Recorder, device: Device, path: str) -> None:
    if device.name + path not in recorder.active_writers:
        recorder.active_writers.add(device.name + path)
        recorder.send_as(device, "POST", path, {}, 60)
        recorder.active_writers.discard(device.name + path)
