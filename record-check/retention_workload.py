"""Expiry of messages by m.room.retention."""

from __future__ import annotations

import collections
import json

from checker import Checker
from connection import Json, quote_segment, wait_until
from workload import Plants, Session, Workload


class RetentionWorkload(Workload):
    """A room whose messages expire during the run."""

    name = "retention"
    LIFETIME_SECONDS = 20
    TOLERANCE_SECONDS = 10

    def set_up(self) -> None:
        self.sessions = self.create_sessions("expiry")
        self.room_id = self.create_shared_room(self.sessions, topic="kept")
        self.sessions[0].require_success(
            "PUT", f"/rooms/{self.room_id}/state/m.room.retention/", {"max_lifetime": self.LIFETIME_SECONDS * 1000}
        )
        self.data.update(sends={}, reads=[], final={})
        for session in self.sessions:
            self.start_writer(self.send_message, 2, session)
            self.start_writer(self.read_messages, 0.8, session)

    def send_message(self, session: Session) -> None:
        marker = f"expiring{next(self.numbers)}q"
        self.data["sends"][marker] = self.get_time()
        session.retry_request(
            "PUT", f"/rooms/{self.room_id}/send/m.room.message/{marker}", {"msgtype": "m.text", "body": marker}
        )

    def read_markers(self, session: Session, kind: str) -> set[str] | None:
        if kind == "search":
            status, response = session.send_request(
                "POST",
                "/search",
                {"search_categories": {"room_events": {"search_term": "expiring", "filter": {"limit": 100}}}},
            )
            events = (
                [hit["result"] for hit in response["search_categories"]["room_events"]["results"]]
                if status == 200
                else []
            )
        elif kind == "sync":
            status, response = session.send_request(
                "GET", "/sync?filter=" + quote_segment(json.dumps({"room": {"timeline": {"limit": 200}}}))
            )
            events = (
                response.get("rooms", {}).get("join", {}).get(self.room_id, {}).get("timeline", {}).get("events", [])
                if status == 200
                else []
            )
        else:
            status, response = session.send_request("GET", f"/rooms/{self.room_id}/messages?dir=b&limit=1000")
            events = response["chunk"] if status == 200 else []
        return {event["content"]["body"] for event in events if "body" in event["content"]} if status == 200 else None

    def read_messages(self, session: Session) -> None:
        kind, start_time = self.random.choice(["messages", "messages", "search", "sync"]), self.get_time()
        if (markers := self.read_markers(session, kind)) is not None:
            self.data["reads"].append((session.server, kind, markers, start_time, self.get_time()))

    def read_final(self) -> None:
        def is_expired() -> bool:
            self.data["final"] = {
                session.server: (
                    set().union(*(self.read_markers(session, kind) or () for kind in ("messages", "search", "sync"))),
                    session.send_request("GET", f"/rooms/{self.room_id}/state/m.room.topic/")[1].get("topic"),
                )
                for session in self.sessions
            }
            return not any(markers for markers, _ in self.data["final"].values())

        wait_until(is_expired, self.LIFETIME_SECONDS + self.TOLERANCE_SECONDS, 2)

    @staticmethod
    def check_record(checker: Checker, data: Json) -> None:
        lifetime = RetentionWorkload.LIFETIME_SECONDS
        first_times: dict[int, dict[str, float]] = collections.defaultdict(dict)
        hidden_times: dict[int, dict[str, float]] = collections.defaultdict(dict)
        for server, kind, markers, start_time, end_time in data["reads"]:
            for marker in markers:
                first_time = first_times[server].setdefault(marker, end_time)
                if not checker.has_rollback(server, data["sends"][marker], end_time):
                    if marker in hidden_times[server]:
                        checker.add_finding(
                            "E1_expired_message_shown_again",
                            server,
                            kind,
                            marker,
                            first_time,
                            hidden_times[server][marker],
                            start_time,
                        )
                    elif (
                        start_time - first_time - checker.get_downtime(server, first_time, start_time)
                        > lifetime + RetentionWorkload.TOLERANCE_SECONDS
                    ):
                        checker.add_finding("E2_message_hidden_late", server, kind, marker, first_time, start_time)
            for marker, first_time in first_times[server].items() if kind == "messages" else ():
                if (
                    marker not in markers
                    and marker not in hidden_times[server]
                    and not checker.has_rollback(server, first_time - 5, end_time)
                ):
                    hidden_times[server][marker] = end_time
                    if end_time < data["sends"][marker] + lifetime:
                        checker.add_finding(
                            "E3_message_hidden_early" + checker.get_suffix(server, 0, end_time),
                            server,
                            marker,
                            data["sends"][marker],
                            first_time,
                            end_time,
                        )
        for server, (markers, topic) in data["final"].items():
            if markers or topic != "kept":
                checker.add_finding("E4_final_retention_differs", server, len(markers), sorted(markers)[:3], topic)

    @staticmethod
    def list_plants(server: int) -> Plants:
        def add_reads(data: Json, *reads: tuple[bool, float]) -> None:
            data["sends"]["planted"] = 1e4
            data["reads"] += [
                (server, "messages", {"planted"} if is_shown else set(), 1e4 + delay, 1e4 + delay)
                for is_shown, delay in reads
            ]

        return [
            ("E1_expired_message_shown_again", lambda data: add_reads(data, (True, 1), (False, 22), (True, 23))),
            ("E2_message_hidden_late", lambda data: add_reads(data, (True, 1), (True, 50))),
            ("E3_message_hidden_early", lambda data: add_reads(data, (True, 1), (False, 5))),
            ("E4_final_retention_differs", lambda data: data["final"].update({server: ({"planted"}, "kept")})),
        ]
