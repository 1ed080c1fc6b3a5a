"""The server side of end-to-end encryption."""

from __future__ import annotations

import collections
import time
from typing import Any, Iterator

from checker import Checker
from connection import SLIDING_PATH, Json, wait_until
from workload import Plants, Session, Workload


class MailboxWorkload(Workload):
    """To-device messages, one-time keys and device lists of the members of one encrypted room."""

    name = "mailbox"

    def set_up(self) -> None:
        self.sessions = self.create_sessions("mailbox")
        self.data.update(
            sends=[],
            receptions=[],
            uploads={},
            claims=[],
            final_keys=[],
            tracked_keys={},
            device_changes=[],
            has_fallback={index: index % 3 != 2 for index in self.recorder.indexes},
        )
        self.extra_sessions: dict[int, list[Session]] = collections.defaultdict(list)
        for session in self.sessions:
            fallback = {
                "fallback_keys": {"signed_curve25519:fallback": {"key": "fallback", "fallback": True, "signatures": {}}}
            }
            session.require_success(
                "POST",
                "/keys/upload",
                self.create_device_keys(session) | (fallback if self.data["has_fallback"][session.server] else {}),
            )
            self.upload_keys(session, 20)
        self.room_id = self.create_shared_room(
            self.sessions,
            preset="private_chat",
            invite=[session.user_id for session in self.sessions[1:]],
            initial_state=[
                {"type": "m.room.encryption", "state_key": "", "content": {"algorithm": "m.megolm.v1.aes-sha2"}}
            ],
        )
        for session in self.sessions:
            self.recorder.start_thread(self.receive_messages, session, self.random.random() < 0.4)
            self.start_writer(self.send_messages, self.random.choice([0.2, 1]), session)
            self.start_writer(self.claim_key, 1, session)
            self.start_writer(self.change_devices, 12, session)

    def upload_keys(self, session: Session, key_count: int) -> None:
        """Uploads new keys once. A repeated upload after a claim would legitimately issue a key again."""
        names = [f"signed_curve25519:key{next(self.numbers)}" for _ in range(key_count)]
        self.data["uploads"].update(dict.fromkeys(names, session.server))
        session.send_request(
            "POST", "/keys/upload", {"one_time_keys": {name: {"key": name, "signatures": {}} for name in names}}
        )

    def iterate_sliding_syncs(self, session: Session) -> Iterator[tuple[float, Json]]:
        """
        Yields the extensions to_device and e2ee in the form of /sync. After an expired connection every user counts as
        changed.
        """
        position = since = ""
        while not self.recorder.is_stopped:
            request_time = self.get_time()
            status, response = session.send_request(
                "POST",
                f"{SLIDING_PATH}?timeout=1500" + (f"&pos={position}" if position else ""),
                {
                    "conn_id": "encryption",
                    "extensions": {
                        "to_device": {"enabled": True, **({"since": since} if since else {})},
                        "e2ee": {"enabled": True},
                    },
                },
            )
            time.sleep(0.2)
            if status == 400 and response.get("errcode") == "M_UNKNOWN_POS":
                position = ""
            elif status == 200 and (self.recorder.is_draining or self.random.random() > 0.02):
                extensions = response["extensions"]
                result = {"to_device": extensions.get("to_device", {}), **extensions.get("e2ee", {})}
                yield request_time, result if position else result | {
                    "device_lists": {"changed": [other.user_id for other in self.sessions]}
                }
                position, since = response["pos"], result["to_device"].get("next_batch", since)
                if not result["to_device"].get("events"):
                    self.idle_times[session.name] = request_time

    def receive_messages(self, session: Session, is_sliding: bool) -> None:
        tracked: Json = {"is_sliding": is_sliding, "devices": {}, "log": []}
        self.data["tracked_keys"][session.server] = tracked
        outdated = {other.user_id for other in self.sessions}
        self.idle_times[session.name] = 0
        for request_time, response in (
            self.iterate_sliding_syncs(session)
            if is_sliding
            else self.iterate_syncs(session, self.random.choice([0, 0, 6]))
        ):
            for event in response.get("to_device", {}).get("events", []):
                self.data["receptions"].append(
                    (session.server, event["sender"], event["content"]["number"], request_time, self.get_time())
                )
            if (
                response.get("device_one_time_keys_count", {"signed_curve25519": 99}).get("signed_curve25519", 0) < 10
                and self.recorder.is_traffic_enabled
            ):
                self.upload_keys(session, 10)
            outdated.update(response.get("device_lists", {}).get("changed", []))
            if outdated:
                status, keys = session.send_request(
                    "POST", "/keys/query", {"device_keys": {user_id: [] for user_id in outdated}}
                )
                for user_id in list(outdated) if status == 200 else []:
                    if user_id.split(":")[1] not in keys.get("failures", {}):
                        tracked["devices"][user_id] = sorted(keys["device_keys"].get(user_id, {}))
                        tracked["log"].append((self.get_time(), user_id, tracked["devices"][user_id]))
                        outdated.discard(user_id)

    def send_messages(self, session: Session) -> None:
        number, recipients = next(self.numbers), self.random.sample(
            self.sessions, self.random.choice([1, 2, len(self.sessions)])
        )
        send = {
            "server": session.server,
            "user_id": session.user_id,
            "number": number,
            "recipients": [other.server for other in recipients],
            "start_time": self.get_time(),
            "status": 0,
            "end_time": 1e8,
        }
        self.data["sends"].append(send)
        send["status"], _ = session.retry_request(
            "PUT",
            f"/sendToDevice/test.message/t{number}",
            {"messages": {other.user_id: {"MAIN": {"number": number}} for other in recipients}},
        )
        send["end_time"] = self.get_time()
        if self.random.random() < 0.3:
            session.send_request(
                "PUT",
                f"/rooms/{self.room_id}/send/m.room.encrypted/t{number}",
                {"algorithm": "m.megolm.v1.aes-sha2", "ciphertext": str(number)},
            )

    def claim_key(self, session: Session) -> None:
        owner, start_time = self.random.choice(self.sessions), self.get_time()
        status, response = session.send_request(
            "POST", "/keys/claim", {"one_time_keys": {owner.user_id: {"MAIN": "signed_curve25519"}}}
        )
        if status == 200:
            name = next(iter(response["one_time_keys"].get(owner.user_id, {}).get("MAIN", {})), None)
            self.data["claims"].append((session.server, owner.server, name, start_time, self.get_time()))

    def change_devices(self, session: Session) -> None:
        extras, start_time = self.extra_sessions[session.server], self.get_time()
        if extras and self.random.random() < 0.4:
            extra = extras.pop(self.random.randrange(len(extras)))
            kind, (status, _) = "logout", extra.send_request("POST", "/logout", {})
        else:
            extra = Session(self.recorder, session.server, session.username, f"EXTRA{next(self.numbers)}", True)
            kind, (status, _) = "login", extra.send_request("POST", "/keys/upload", self.create_device_keys(extra))
            extras += [extra] * (status == 200)
        self.data["device_changes"].append((session.server, extra.device_id, kind, status, start_time, self.get_time()))

    def read_final(self) -> None:
        self.wait_for_idle_syncs()
        expected = {
            (recipient, send["number"])
            for send in self.data["sends"]
            for recipient in send["recipients"]
            if send["status"] == 200
        }
        wait_until(
            lambda: expected <= {(reception[0], reception[2]) for reception in list(self.data["receptions"])}, 30, 1
        )
        self.data["final_tracked"] = {
            server: dict(tracked["devices"]) for server, tracked in self.data["tracked_keys"].items()
        }
        for session in self.sessions:
            keys = session.require_success(
                "POST", "/keys/query", {"device_keys": {other.user_id: [] for other in self.sessions}}
            )["device_keys"]
            self.data["final_keys"].append(
                {other.user_id: sorted(keys.get(other.user_id, {})) for other in self.sessions}
            )

    @staticmethod
    def check_record(checker: Checker, data: Json) -> None:
        sends = {send["number"]: send for send in data["sends"]}
        first_times: dict[tuple[int, int], float] = {}
        highest_numbers: dict[tuple[int, str], int] = {}
        for server, sender, number, _, end_time in data["receptions"]:
            send = sends.get(number)
            if not send or send["user_id"] != sender or server not in send["recipients"]:
                checker.add_finding("M1_to_device_invented", server, sender, number)
                continue
            is_rolled_back = any(checker.has_rollback(index, 0, end_time) for index in (server, send["server"]))
            if (server, number) in first_times:
                if not any(
                    checker.has_rollback(index, send["start_time"], end_time) for index in (server, send["server"])
                ):
                    checker.add_finding(
                        "note_to_device_repeated_after_earlier_rollback" if is_rolled_back else "M2_to_device_repeated",
                        server,
                        send,
                        first_times[server, number],
                        end_time,
                    )
            elif number < highest_numbers.get((server, sender), -1) and not any(
                checker.has_rollback(index, send["start_time"], end_time) for index in (server, send["server"])
            ):
                checker.add_finding(
                    "note_to_device_reordered_after_earlier_rollback" if is_rolled_back else "M3_to_device_reordered",
                    server,
                    send,
                    end_time,
                )
            first_times.setdefault((server, number), end_time)
            highest_numbers[server, sender] = max(number, highest_numbers.get((server, sender), -1))
        for send in data["sends"]:
            for server in send["recipients"] if send["status"] == 200 else []:
                if (server, send["number"]) not in first_times:
                    checker.add_finding(
                        "M4_to_device_lost"
                        if checker.is_durable(send["server"], send["start_time"], send["end_time"])
                        else "note_to_device_lost_with_origin",
                        server,
                        send,
                    )
        issued: dict[str, Any] = {}
        for claim in data["claims"]:
            server, owner, name, start_time, end_time = claim
            if name is None:
                if data["has_fallback"][owner]:
                    checker.add_finding(
                        "note_no_key_after_isolated_rollback"
                        if any(
                            checker.has_rollback(index, 0, end_time)
                            and not checker.is_recovery_connected(index, start_time, end_time)
                            for index in (server, owner)
                        )
                        else "M5_claim_without_key",
                        claim,
                    )
            elif not name.endswith(":fallback"):
                if data["uploads"].get(name) != owner:
                    checker.add_finding("M6_one_time_key_invented", claim)
                elif name in issued:
                    is_excused = not data["has_fallback"][owner] and any(
                        fault["kind"] == "snapshot_rollback" for fault in checker.rollbacks[owner]
                    )
                    checker.add_finding(
                        "note_key_reissued_after_snapshot" if is_excused else "M7_one_time_key_reissued",
                        issued[name],
                        claim,
                        data["has_fallback"][owner],
                    )
                issued[name] = claim
        for server, keys in enumerate(data["final_keys"]):
            for owner, user_id in enumerate(keys):
                expected = data["final_keys"][owner][user_id]
                if keys[user_id] != expected:
                    checker.add_finding("M8_device_keys_differ", server, user_id, keys[user_id], expected)
                elif data["final_tracked"][server].get(user_id) != expected:
                    checker.add_finding(
                        "M9_device_list_change_missed",
                        server,
                        data["tracked_keys"][server]["is_sliding"],
                        user_id,
                        data["final_tracked"][server].get(user_id),
                        expected,
                    )
        last_changes = {(change[0], change[1]): change for change in data["device_changes"]}
        for server, device_id, kind, status, start_time, end_time in last_changes.values():
            if (
                status == 200
                and checker.is_durable(server, start_time, end_time)
                and (device_id in list(data["final_keys"][server].values())[server]) != (kind == "login")
            ):
                checker.add_finding("M10_device_change_lost", server, device_id, kind, start_time)

    @staticmethod
    def list_plants(server: int) -> Plants:
        def add_messages(data: Json, numbers: list[int]) -> None:
            data["sends"] += [
                {
                    "server": server,
                    "user_id": "@p",
                    "number": 10**7 + number,
                    "recipients": [server],
                    "status": 200,
                    "start_time": 0,
                    "end_time": 0,
                }
                for number in (0, 1)
            ]
            data["receptions"] += [(server, "@p", 10**7 + number, 1, 1) for number in numbers]

        def add_claims(data: Json, names: list[str | None]) -> None:
            data["has_fallback"][server], data["uploads"]["planted"] = True, server
            data["claims"] += [(server, server, name, 0, 0) for name in names]

        return [
            ("M1_to_device_invented", lambda data: add_messages(data, [0, 1, 2])),
            ("M2_to_device_repeated", lambda data: add_messages(data, [0, 1, 1])),
            ("M3_to_device_reordered", lambda data: add_messages(data, [1, 0])),
            ("M4_to_device_lost", lambda data: add_messages(data, [0])),
            ("M5_claim_without_key", lambda data: add_claims(data, [None])),
            ("M6_one_time_key_invented", lambda data: add_claims(data, ["unknown"])),
            ("M7_one_time_key_reissued", lambda data: add_claims(data, ["planted", "planted"])),
            ("M8_device_keys_differ", lambda data: list(data["final_keys"][0].values())[1].append("PLANTED")),
            ("M9_device_list_change_missed", lambda data: data["final_tracked"][server].clear()),
            (
                "M10_device_change_lost",
                lambda data: data["device_changes"].append((server, "PLANTED", "login", 200, 0, 0)),
            ),
        ]
