"""The main workload: each user's random requests."""

from __future__ import annotations

import hashlib
import random
import time
from typing import Any, Callable

from connection import Json
from event_graph import LEVELS_TYPE, SEAL_TYPE
from reads import read_old_event, run_read
from recorder import Recorder
from rooms import create_room
from sends import complete_send, create_send, prepare_message
from users import User


class UserTraffic:
    """The requests of one user. An operation takes a room ID, and does nothing if it has no target there."""

    def __init__(self, recorder: Recorder, user: User) -> None:
        self.recorder, self.user, self.device = recorder, user, user.devices[0]
        self.random = random.Random(f"{recorder.options.seed}{user.user_id}")
        self.confirmed: list[Json] = []

    def get_weights(self) -> dict[Callable[[str], None], float]:
        options = self.recorder.options
        weights: dict[Callable[[str], None], float] = {
            self.send_message: 40,
            self.set_state: 5,
            self.redact_own_message: 3,
            self.redact_recent_event: 2,
            self.repeat_send: 4,
            self.post_receipt: 3,
            self.set_account_data: 2,
            self.upload_file: 0.5,
            self.read_events: 8,
            self.moderate_guest: 4 * options.churn,
            self.set_profile: 0.2,
            self.send_relation: 8,
            self.set_level: options.churn,
        }
        if self.user.is_anchor:
            return weights | {self.set_visibility: 0.5, self.create_own_room: 0.05, self.set_seal: options.seals}
        return weights | {
            self.join_room: 10 * options.churn,
            self.leave_room: 3 * options.churn,
            self.forget_room: options.forgets,
            self.set_join_rule: options.churn,
        }

    def run_loop(self) -> None:
        recorder, user = self.recorder, self.user
        mean_interval = (
            self.random.choice([0.08, 0.25, 1] if user.is_anchor else [0.15, 0.4, 1.5]) / recorder.options.rate
        )
        weights = self.get_weights()
        while not recorder.is_stopped:
            time.sleep(self.random.expovariate(1 / mean_interval))
            recorder.active_writers.add(user.user_id)
            if recorder.is_traffic_enabled and user.room_ids:
                operation = self.random.choices(list(weights), list(weights.values()))[0]
                operation(self.select_room(operation))
            recorder.active_writers.discard(user.user_id)

    def select_room(self, operation: Callable[[str], None]) -> str:
        """Prefers the first rooms, most strongly for messages."""
        is_any_room = self.user.is_anchor or operation in (self.join_room, self.forget_room)
        room_ids = [room_id for room_id in self.user.room_ids if is_any_room or room_id in self.device.joined]
        room_ids = room_ids or list(self.user.room_ids)
        exponent = 1.5 if operation in (self.send_message, self.send_relation) else 0.5
        return self.random.choices(room_ids, [1 / (rank + 1) ** exponent for rank in range(len(room_ids))])[0]

    def select_recent_event(self, room_id: str) -> str | None:
        events = [event for event in list(self.device.recent[room_id]) if event.type != "m.room.create"]
        return self.random.choice(events).event_id if events else None

    def list_guests(self, room_id: str) -> list[User]:
        return self.recorder.room_guests.get(room_id, self.recorder.guests)

    def select_guest(self, room_id: str) -> str:
        return self.random.choice(self.list_guests(room_id)).user_id

    def create_marker(self) -> str:
        return f"m{next(self.recorder.numbers)}z"

    def send_request(self, method: str, path: str, body: Any = None) -> tuple[int, Any]:
        return self.recorder.send_as(self.device, method, path, body)

    def send_event(self, room_id: str, kind: str, path: str, content: Json, marker: str) -> None:
        send = create_send(
            self.recorder, self.user, room_id, kind, f"/rooms/{room_id}/{path}", content | {"marker": marker}, marker
        )
        complete_send(self.recorder, self.user, send)

    def send_content(self, room_id: str, content: Json) -> Json:
        return complete_send(self.recorder, self.user, prepare_message(self.recorder, self.user, room_id, **content))

    def send_message(self, room_id: str) -> None:
        padding = self.random.choices([0, 2000, 60000], [300, 10, 1])[0]
        send = prepare_message(self.recorder, self.user, room_id, padding)
        if complete_send(self.recorder, self.user, send, self.random.choice([25, 25, 1]))["event_id"]:
            self.confirmed.append(send)

    def send_relation(self, room_id: str) -> None:
        own_ids = [send["event_id"] for send in self.confirmed if send["room_id"] == room_id]
        if not own_ids:
            return
        relation_type = self.random.choice(["m.thread", "m.thread", "m.replace", "m.reference", "m.annotation"])
        is_edit = relation_type == "m.replace"
        roots = self.recorder.thread_roots.setdefault(room_id, [])
        if len(roots) < 3 or self.random.random() < 0.05:
            roots.append(own_ids[-1])
        parent_id = self.random.choice(own_ids[:3] + own_ids[-3:] if is_edit else roots)
        content: Json = {
            "m.relates_to": {"rel_type": relation_type, "event_id": parent_id, "key": self.create_marker()}
        }
        if is_edit:
            content["m.new_content"] = {"msgtype": "m.text", "body": "edited"}
        self.send_content(room_id, content)

    def set_state(self, room_id: str) -> None:
        marker = self.create_marker()
        state_key = self.random.choice([str(self.random.randrange(3)), marker])
        self.send_event(room_id, "state", f"state/test.register/{state_key}", {}, marker)

    def redact_event(self, room_id: str, event_id: str) -> None:
        marker = self.create_marker()
        self.send_event(room_id, "redaction", f"redact/{event_id}/{marker}", {}, marker)

    def redact_own_message(self, _: str) -> None:
        if self.confirmed:
            send = self.random.choice(self.confirmed)
            self.redact_event(send["room_id"], send["event_id"])

    def redact_recent_event(self, room_id: str) -> None:
        if event_id := self.select_recent_event(room_id):
            self.redact_event(room_id, event_id)

    def repeat_send(self, _: str) -> None:
        if self.confirmed:
            send = self.random.choice(self.confirmed[-self.random.choice([3, 30, 1000]) :])
            start_time = self.recorder.get_time()
            status, response = self.send_request("PUT", send["path"], send["body"])
            send["repeats"].append((status, response.get("event_id"), start_time, self.recorder.get_time()))

    def post_receipt(self, room_id: str) -> None:
        if event_id := self.select_recent_event(room_id):
            start_time = self.recorder.get_time()
            status, _ = self.send_request("POST", f"/rooms/{room_id}/receipt/m.read/{event_id}", {})
            self.recorder.record["receipts"].append((self.user.user_id, room_id, event_id, status, start_time))

    def set_account_data(self, room_id: str) -> None:
        scope, event_type = self.random.choice(["", room_id]), f"test.data{self.random.randrange(2)}"
        user_id, marker, start_time = self.user.user_id, self.create_marker(), self.recorder.get_time()
        path = f"/user/{user_id}{'/rooms/' + scope if scope else ''}/account_data/{event_type}"
        status, _ = self.send_request("PUT", path, {"value": marker})
        write = (user_id, f"{scope}|{event_type}", marker, status, start_time, self.recorder.get_time())
        self.recorder.record["account_data"].append(write)

    def upload_file(self, room_id: str) -> None:
        data, start_time = self.random.randbytes(self.random.choice([100, 70000, 600000])), self.recorder.get_time()
        status, response = self.send_request("POST", "/_matrix/media/v3/upload", data)
        if status == 200:
            uri, digest = response["content_uri"], hashlib.sha256(data).hexdigest()
            send = self.send_content(room_id, {"msgtype": "m.file", "url": uri})
            self.recorder.record["uploads"].append({"uri": uri, "digest": digest, "send": send, "time": start_time})

    def read_events(self, room_id: str) -> None:
        kind = self.random.choice(["event", "context", "messages", "search", "joined_rooms", "state"])
        run_read(self.recorder, self.device, room_id, kind, self.random)
        if self.user.is_anchor and self.confirmed:
            kind = self.random.choice(["event", "context", "search"])
            read_old_event(self.recorder, self.device, self.random.choice(self.confirmed), kind)

    def moderate_guest(self, room_id: str) -> None:
        action = self.random.choices(["invite", "kick", "ban", "unban"], [3, 2, 1, 4])[0]
        self.send_request("POST", f"/rooms/{room_id}/{action}", {"user_id": self.select_guest(room_id)})

    def set_level(self, room_id: str) -> None:
        status, levels = self.send_request("GET", f"/rooms/{room_id}/state/{LEVELS_TYPE}/")
        if status == 200:
            levels["users"][self.select_guest(room_id)] = self.random.choice([0, 50])
            self.send_event(room_id, "state", f"state/{LEVELS_TYPE}/", levels, self.create_marker())

    def set_visibility(self, room_id: str) -> None:
        if room_id in self.recorder.record["restricted_rooms"]:
            content = {"history_visibility": self.random.choice(["shared", "joined", "invited"])}
            self.send_request("PUT", f"/rooms/{room_id}/state/m.room.history_visibility/", content)

    def set_join_rule(self, room_id: str) -> None:
        if room_id in self.recorder.room_guests:
            content = {"join_rule": self.random.choice(["public", "public", "invite"])}
            self.send_request("PUT", f"/rooms/{room_id}/state/m.room.join_rules/", content)

    def set_seal(self, room_id: str) -> None:
        path = f"/rooms/{room_id}/state/{SEAL_TYPE}/user:{self.select_guest(room_id)}"
        self.send_request("PUT", path, self.random.choice([{"sealed": True}, {}, {}]))

    def set_profile(self, _: str) -> None:
        self.send_request("PUT", f"/profile/{self.user.user_id}/displayname", {"displayname": self.create_marker()})

    def create_own_room(self, _: str) -> None:
        if self.user.server not in self.recorder.rollback_indexes:
            create_room(self.recorder, [self.user.server], self.random.choice(["public", "private"]))

    def join_room(self, room_id: str) -> None:
        servers = self.recorder.room_anchors[room_id][:1] or [guest.server for guest in self.list_guests(room_id)]
        path = f"/join/{room_id}?" + "&".join(f"server_name=s{index}.weft.test" for index in servers)
        # A join that reaches no member takes 15 s, so it does not block the user's other requests.
        self.recorder.start_thread(self.send_join, path).join(1)

    def send_join(self, path: str) -> None:
        key = self.device.name + path
        if key not in self.recorder.active_writers:
            self.recorder.active_writers.add(key)
            self.recorder.send_as(self.device, "POST", path, {}, 60)
            self.recorder.active_writers.discard(key)

    def leave_room(self, room_id: str) -> None:
        self.send_request("POST", f"/rooms/{room_id}/leave", {})

    def forget_room(self, room_id: str) -> None:
        if room_id not in self.device.joined:
            self.send_request("POST", f"/rooms/{room_id}/forget", {})
