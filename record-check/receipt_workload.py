"""Read receipts between servers."""

from __future__ import annotations


from checker import Checker
from cluster import parse_server_index
from connection import Json, wait_until
from workload import Plants, Session, Workload


class ReceiptWorkload(Workload):
    """
    Public and private receipts in a room with one writer, so that every server has the same log order of messages.
    """

    name = "receipts"

    def set_up(self) -> None:
        self.sessions = self.create_sessions("reader")
        self.writer = Session(self.recorder, self.recorder.stable_indexes[0], "writer")
        self.room_id = self.create_shared_room([self.writer, *self.sessions])
        self.data.update(indexes={}, posts=[], observations=[], final={}, client_final={})
        self.latest: dict[int, str] = {}
        self.start_writer(self.send_message, 0.3)
        for session in self.sessions:
            self.recorder.start_thread(self.observe_receipts, session)
            self.start_writer(self.post_receipt, self.random.choice([1, 4, 20]), session)

    def send_message(self) -> None:
        number = next(self.numbers)
        status, response = self.writer.retry_request(
            "PUT", f"/rooms/{self.room_id}/send/m.room.message/t{number}", {"msgtype": "m.text", "body": str(number)}
        )
        if status == 200:
            self.data["indexes"][response["event_id"]] = number

    def list_receipts(self, response: Json) -> list[tuple[int, str, str]]:
        room = response.get("rooms", {}).get("join", {}).get(self.room_id, {})
        return [
            (parse_server_index(user_id), kind, event_id)
            for event in room.get("ephemeral", {}).get("events", [])
            if event["type"] == "m.receipt"
            for event_id, kinds in event["content"].items()
            for kind, users in kinds.items()
            for user_id in users
            if user_id.startswith("@reader")
        ]

    def observe_receipts(self, session: Session) -> None:
        held = self.data["client_final"][session.server] = {}
        for _, response in self.iterate_syncs(session, self.random.choice([0, 0, 5])):
            for event in (
                response.get("rooms", {}).get("join", {}).get(self.room_id, {}).get("timeline", {}).get("events", [])
            ):
                if event["type"] == "m.room.message":
                    self.latest[session.server] = event["event_id"]
            for subject, kind, event_id in self.list_receipts(response):
                self.data["observations"].append((session.server, subject, kind, event_id, self.get_time()))
                if kind == "m.read":
                    held[subject] = event_id

    def post_receipt(self, session: Session) -> None:
        if event_id := self.latest.get(session.server):
            kind, start_time = self.random.choice(["m.read", "m.read", "m.read.private"]), self.get_time()
            status, _ = session.send_request("POST", f"/rooms/{self.room_id}/receipt/{kind}/{event_id}", {})
            self.data["posts"].append((session.server, kind, event_id, status, start_time, self.get_time()))

    def read_final(self) -> None:
        def is_converged() -> bool:
            self.data["final"] = {
                session.server: {
                    subject: event_id
                    for subject, kind, event_id in self.list_receipts(session.require_success("GET", "/sync"))
                    if kind == "m.read"
                }
                for session in self.sessions
            }
            return all(receipts == self.data["final"][0] for receipts in self.data["final"].values())

        wait_until(is_converged, 60, 3)
        self.wait_for_idle_syncs()

    @staticmethod
    def check_record(checker: Checker, data: Json) -> None:
        indexes = data["indexes"]
        last_seen: dict[tuple[int, int], tuple[int, float]] = {}
        for observation in data["observations"]:
            server, subject, kind, event_id, seen_time = observation
            index = indexes.get(event_id, -1)
            if kind != "m.read":
                if server != subject:
                    checker.add_finding("T1_private_receipt_shared", observation)
                continue
            if index > max(
                (
                    indexes.get(post[2], 10**9)
                    for post in data["posts"]
                    if post[:2] == (subject, kind) and post[4] <= seen_time
                ),
                default=-1,
            ):
                checker.add_finding("T2_receipt_beyond_read", observation)
            if index < last_seen.get((server, subject), (-1, 0))[0] and not any(
                checker.has_rollback(other, 0, seen_time) for other in (server, subject)
            ):
                checker.add_finding("T3_receipt_moved_backward", observation, index, last_seen[server, subject])
            last_seen[server, subject] = index, seen_time
        for server, receipts in data["final"].items():
            for subject in data["final"]:
                posts = [post for post in data["posts"] if post[:2] == (subject, "m.read") and post[3] == 200]
                index = indexes.get(receipts.get(subject), -1)
                certain = [post for post in posts if not checker.has_rollback(subject, post[4])] or [
                    post for post in posts[-1:] if checker.is_durable(subject, post[4], post[5])
                ]
                if certain and index < indexes.get(certain[-1][2], -1):
                    checker.add_finding(
                        "T4_receipt_lost", server, subject, index, indexes.get(certain[-1][2]), certain[-1][3:]
                    )
                elif receipts.get(subject) != data["final"][subject].get(subject):
                    checker.add_finding(
                        "T5_receipts_differ",
                        server,
                        subject,
                        index,
                        indexes.get(data["final"][subject].get(subject)),
                        posts[-1:],
                    )
                elif subject in receipts and data["client_final"][server].get(subject) != receipts[subject]:
                    checker.add_finding(
                        "T6_client_receipt_differs" + checker.get_suffix(server),
                        server,
                        subject,
                        indexes.get(data["client_final"][server].get(subject)),
                        index,
                    )

    @staticmethod
    def list_plants(server: int) -> Plants:
        def add_receipts(data: Json, posted: str, *observed: str) -> None:
            data["indexes"].update({"$first": 10**7, "$second": 10**7 + 1})
            data["posts"].append((server, "m.read", posted, 200, 0, 0))
            data["observations"] += [(server, server, "m.read", event_id, 1) for event_id in observed]

        def replace_final(data: Json, is_everywhere: bool) -> None:
            data["indexes"]["$planted"] = 10**7
            for receipts in data["final"].values() if is_everywhere else [data["final"][server]]:
                receipts[server] = "$planted"

        return [
            (
                "T1_private_receipt_shared",
                lambda data: data["observations"].append((server, server + 1, "m.read.private", "$e", 1)),
            ),
            ("T2_receipt_beyond_read", lambda data: add_receipts(data, "$first", "$second")),
            ("T3_receipt_moved_backward", lambda data: add_receipts(data, "$second", "$second", "$first")),
            ("T4_receipt_lost", lambda data: add_receipts(data, "$second")),
            ("T5_receipts_differ", lambda data: replace_final(data, False)),
            ("T6_client_receipt_differs", lambda data: replace_final(data, True)),
        ]
