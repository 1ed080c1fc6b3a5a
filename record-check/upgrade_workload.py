"""Room upgrades."""

from __future__ import annotations

import functools
import json
import re
import time
from typing import Any, Iterator

from checker import Checker
from connection import Json, quote_segment, wait_until
from workload import Plants, Session, Workload

NOTICE_FILTER = json.dumps({"room": {"timeline": {"types": ["m.room.message"], "limit": 100}, "state": {"types": []}}})

# The versions whose state is not made of registers.
RESOLVED_VERSIONS = ("12", "org.dunmore.weft.1")


class UpgradeWorkload(Workload):
    """Rooms of each version that are upgraded during the faults, beside bans, demotions, leaves and messages."""

    name = "upgrades"

    def set_up(self) -> None:
        self.sessions, self.targets = self.create_sessions("member"), self.create_sessions("target")
        self.data["rooms"] = []
        capabilities = self.sessions[0].require_success("GET", "/capabilities")["capabilities"]
        self.default_version = capabilities["m.room_versions"]["default"]
        for number, version in enumerate(
            [*RESOLVED_VERSIONS, "org.dunmore.weft.2", self.default_version, self.default_version]
        ):
            members = self.random.sample(self.sessions, self.random.randint(3, len(self.sessions)))
            while not any(member.server in self.recorder.stable_indexes for member in members):
                members = self.random.sample(self.sessions, len(members))
            targets = [self.targets[member.server] for member in self.random.sample(members, 3)]
            is_private = self.random.random() < 0.5
            room_id = self.create_shared_room(
                members + targets,
                room_version=version,
                topic=f"topic{number}",
                room_alias_name=f"upgrade{number}",
                preset="private_chat" if is_private else "public_chat",
                invite=[session.user_id for session in members[1:] + targets] * is_private,
                power_level_content_override={
                    "users": {member.user_id: 100 for member in members[1:3]} | {targets[1].user_id: 25},
                    "events": {"m.room.tombstone": 100},
                },
            )
            for member in members:
                member.require_success("PUT", f"/user/{member.user_id}/rooms/{room_id}/tags/u.kept", {})
            room = {
                "room_id": room_id,
                "version": version,
                "is_private": is_private,
                "topic": f"topic{number}",
                "alias": f"#upgrade{number}:{members[0].user_id.split(':')[1]}",
                "members": [member.user_id for member in members],
                "actions": [],
                "final": {},
            }
            self.data["rooms"].append(room)
            actions = [
                ("upgrade", members[0], None),
                ("ban", members[1], targets[0]),
                ("demote", members[2], targets[1]),
                ("leave", targets[2], targets[2]),
            ]
            actions += [("upgrade", members[1], None)] * (self.random.random() < 0.4)
            center_time = self.random.uniform(10, self.recorder.options.seconds - 10)
            for action in actions:
                self.recorder.start_thread(
                    self.run_action, room, max(0, center_time + self.random.uniform(-6, 6)), *action
                )

    def run_action(self, room: Json, delay: float, kind: str, session: Session, target: Session | None) -> None:
        wait_until(lambda: self.recorder.is_traffic_enabled, 600)
        time.sleep(delay)
        key, prefix = f"{self.name}{next(self.numbers)}", f"/rooms/{room['room_id']}"
        self.recorder.active_writers.add(key)
        action = {
            "kind": kind,
            "server": session.server,
            "target": target and target.user_id,
            "start_time": self.get_time(),
        }
        if kind == "demote" and target:
            status, response = session.retry_request("GET", f"{prefix}/state/m.room.power_levels/")
            if status == 200:
                status, response = session.retry_request(
                    "PUT",
                    f"{prefix}/state/m.room.power_levels/",
                    response | {"users": response["users"] | {target.user_id: 0}},
                )
        else:
            status, response = session.retry_request(
                "POST",
                f"{prefix}/{kind}",
                {"upgrade": {"new_version": self.default_version}, "ban": {"user_id": action["target"]}, "leave": {}}[
                    kind
                ],
            )
        room["actions"].append(action | {"status": status, "response": response, "end_time": self.get_time()})
        self.recorder.active_writers.discard(key)

    def read_view(self, session: Session, room: Json) -> Json:
        """Follows the tombstones from the original room, as a client would."""
        room_id = room["room_id"]
        view: Json = {"path": []}
        for _ in range(6):
            status, events = session.send_request("GET", f"/rooms/{room_id}/state")
            state = {(event["type"], event["state_key"]): event["content"] for event in events} if status == 200 else {}
            view["path"].append(room_id)
            view.update(
                room_id=room_id,
                topic=state.get(("m.room.topic", ""), {}).get("topic"),
                levels=state.get(("m.room.power_levels", ""), {}).get("users", {}),
                memberships={
                    key[1]: content["membership"] for key, content in state.items() if key[0] == "m.room.member"
                },
                join_rule=state.get(("m.room.join_rules", ""), {}).get("join_rule"),
            )
            view.setdefault("old", {"levels": view["levels"], "memberships": view["memberships"]})
            if not (room_id := state.get(("m.room.tombstone", ""), {}).get("replacement_room")):
                break
        view["noticed_ids"] = self.list_noticed_ids(session)
        view["alias_room_id"] = session.send_request("GET", "/directory/room/" + quote_segment(room["alias"]))[1].get(
            "room_id"
        )
        view["tags"] = list(
            session.send_request("GET", f"/user/{session.user_id}/rooms/{view['room_id']}/tags")[1].get("tags", {})
        )
        return view

    @staticmethod
    def list_noticed_ids(session: Session) -> list[str]:
        """Returns the targets that a server notice to the user names as missing from a replacement."""
        status, response = session.send_request("GET", "/sync?filter=" + quote_segment(NOTICE_FILTER))
        rooms = response.get("rooms", {}).get("join", {}).values() if status == 200 else []
        texts = [event["content"].get("body", "") for room in rooms for event in room["timeline"]["events"]]
        return [
            user_id for text in texts if "was replaced by" in text for user_id in re.findall(r"@target[^\s,)]+", text)
        ]

    def read_final(self) -> None:
        def is_settled() -> bool:
            for room in self.data["rooms"]:
                room["final"] = {
                    session.user_id: self.read_view(session, room)
                    for session in self.sessions
                    if session.user_id in room["members"]
                }
            return not any(True for room in self.data["rooms"] for _ in self.list_differences(room))

        wait_until(is_settled, 70, 3)

    @staticmethod
    def list_differences(room: Json) -> Iterator[tuple[Any, ...]]:
        if len({view["room_id"] for view in room["final"].values()}) > 1:
            yield "U1_members_in_different_rooms", {user_id: view["path"] for user_id, view in room["final"].items()}
        # A restriction that follows the tombstone, or cannot be repeated, must be named in a notice.
        noticed_ids = {user_id for view in room["final"].values() for user_id in view["noticed_ids"]}
        for user_id, view in room["final"].items():
            if any(view["memberships"].get(member) != "join" for member in room["members"]):
                yield "U2_member_not_moved", user_id, view["path"], view["memberships"]
                continue
            if view["topic"] != room["topic"] or view["join_rule"] != ("invite" if room["is_private"] else "public"):
                yield "U3_setting_not_copied", user_id, view["topic"], view["join_rule"]
            for target, membership in view["old"]["memberships"].items():
                is_banned = view["memberships"].get(target) == "ban"
                if (
                    membership != "ban"
                    and is_banned
                    or membership == "ban"
                    and not is_banned
                    and target not in noticed_ids
                ):
                    yield "U4_ban_not_copied", user_id, target, membership, view["memberships"].get(target), view[
                        "path"
                    ]
                elif membership == "join" and view["memberships"].get(target) != "join":
                    yield "U2_member_not_moved", user_id, target, view["memberships"].get(target), view["path"]
                if (
                    target.startswith("@target")
                    and view["levels"].get(target, 0) != view["old"]["levels"].get(target, 0)
                    and target not in noticed_ids
                    and room["version"] not in RESOLVED_VERSIONS
                ):
                    yield "U5_level_not_copied", user_id, target, view["levels"], view["old"]["levels"], view["path"]
            if view["alias_room_id"] != view["room_id"]:
                yield "U6_alias_not_moved", user_id, view["alias_room_id"], view["path"]
            if "u.kept" not in view["tags"]:
                yield "U7_tag_not_copied", user_id, view["path"]

    @staticmethod
    def check_record(checker: Checker, data: Json) -> None:
        for room in data["rooms"]:
            summary = (
                room["room_id"],
                room["version"],
                room["is_private"],
                [
                    (action["kind"], action["server"], action["status"], action["start_time"], action["end_time"])
                    for action in room["actions"]
                ],
            )
            for name, *details in UpgradeWorkload.list_differences(room):
                checker.add_finding(name, summary, *details)
            view = next(iter(room["final"].values()))
            for action in room["actions"]:
                if (
                    action["status"] == 200
                    and checker.is_durable(action["server"], action["start_time"], action["end_time"])
                    and (
                        action["kind"] == "upgrade"
                        and len(view["path"]) == 1
                        or action["kind"] == "ban"
                        and view["old"]["memberships"].get(action["target"]) != "ban"
                        and view["memberships"].get(action["target"]) != "ban"
                    )
                ):
                    checker.add_finding("U8_confirmed_action_lost", summary, action)

    @staticmethod
    def list_plants(server: int) -> Plants:
        def add_room(data: Json, actions: list[Json] | None = None, **changes: Any) -> None:
            view = {
                "room_id": "!new",
                "path": ["!old", "!new"],
                "memberships": {"@a": "join"},
                "topic": "t",
                "join_rule": "public",
                "levels": {},
                "alias_room_id": "!new",
                "tags": ["u.kept"],
                "noticed_ids": [],
                "old": {"memberships": {}, "levels": {}},
            }
            data["rooms"].append(
                {
                    "room_id": "!old",
                    "version": "org.dunmore.weft.2",
                    "is_private": False,
                    "topic": "t",
                    "members": ["@a"],
                    "actions": actions or [],
                    "final": {"@a": view | changes, "@b": view},
                }
            )

        view_changes: list[tuple[str, Json]] = [
            ("U1_members_in_different_rooms", {"room_id": "!other"}),
            ("U2_member_not_moved", {"memberships": {}}),
            ("U3_setting_not_copied", {"topic": None}),
            ("U4_ban_not_copied", {"old": {"memberships": {"@target": "ban"}, "levels": {}}}),
            ("U5_level_not_copied", {"old": {"memberships": {"@target": "leave"}, "levels": {"@target": 25}}}),
            ("U6_alias_not_moved", {"alias_room_id": "!old"}),
            ("U7_tag_not_copied", {"tags": []}),
            (
                "U8_confirmed_action_lost",
                {
                    "actions": [
                        {
                            "kind": "ban",
                            "target": "@target",
                            "server": server,
                            "status": 200,
                            "start_time": 0,
                            "end_time": 0,
                        }
                    ]
                },
            ),
        ]
        return [(name, functools.partial(add_room, **changes)) for name, changes in view_changes]
