"""The findings of a record, and what its faults excuse."""

from __future__ import annotations

import collections
import datetime
from typing import Any

from connection import Json
from recorder import REPLICATION_SECONDS
from room_model import RoomModel

LOSSY_KINDS = ("restore_without_data", "snapshot_rollback", "wipe", "lost_key", "damage_both", "rebuild")

RECOVERY_SECONDS = 12


class Checker:
    """Judges a record. Each finding has a name that starts with the ID of the promise, or with note_."""

    def __init__(self, record: Json, models: dict[str, RoomModel] | None = None) -> None:
        self.record = record
        self.findings: dict[str, list[Any]] = collections.defaultdict(list)
        self.models = models or {room_id: RoomModel(record, room_id) for room_id in record["rooms"]}
        self.rollbacks = collections.defaultdict(list)
        self.sliding_states: dict[tuple[str, str], dict[str, str]] = collections.defaultdict(dict)
        # A server may find damage long after the fault, so each rebuild is a rollback of its own.
        for index, line in (
            record["log_errors"] if not any(fault["kind"] == "rebuild" for fault in record["faults"]) else []
        ):
            if "the database was rebuilt" in line:
                rebuild_time = datetime.datetime.fromisoformat(line.split()[0]).timestamp() - record["start_wall"]
                record["faults"].append(
                    {
                        "kind": "rebuild",
                        "servers": [index],
                        "detail": "",
                        "start_time": rebuild_time - 3,
                        "kill_time": rebuild_time,
                        "end_time": rebuild_time + 1,
                    }
                )
        for fault in sorted(record["faults"], key=lambda fault: fault["start_time"]):
            if "kill_time" in fault:
                self.rollbacks[fault["servers"][0]].append(fault)
        self.quiet_periods, start_time = [], 0.0
        for fault in sorted(record["faults"], key=lambda fault: fault["start_time"]):
            self.quiet_periods.append((start_time, fault["start_time"]))
            start_time = max(start_time, fault["end_time"])
        self.quiet_periods.append((start_time, 2e9))
        self.forgotten = {
            (record["devices"][request[0]]["server"], request[4].split("/")[2])
            for request in record["requests"]
            if request[4].endswith("/forget") and request[6] != 400
        }

    def add_finding(self, name: str, *details: Any) -> None:
        self.findings[name].append(details)

    def has_quiet_period(self, start_time: float, end_time: float, seconds: float) -> bool:
        return any(min(end, end_time) - max(start, start_time) >= seconds for start, end in self.quiet_periods)

    def find_loss(self, server: int, start_time: float, end_time: float = 1e9) -> Json | None:
        """Returns the first rollback of server in that time that may destroy confirmed writes."""
        return next(
            (
                fault
                for fault in self.rollbacks[server]
                if fault["kind"] in LOSSY_KINDS and fault["start_time"] <= end_time and start_time <= fault["kill_time"]
            ),
            None,
        )

    def is_durable(self, server: int, start_time: float, end_time: float) -> bool:
        """
        Returns whether a write must survive: its disk did, or REPLICATION_SECONDS without any fault preceded the loss.
        """
        loss = self.find_loss(server, start_time)
        return not loss or self.has_quiet_period(end_time, loss["start_time"], REPLICATION_SECONDS)

    def is_recovered(self, server: int, start_time: float, end_time: float) -> bool:
        """
        Returns whether server has reached all others since each rollback before a request from start_time to end_time.
        """
        return all(
            self.has_quiet_period(fault["end_time"], start_time, RECOVERY_SECONDS)
            or not any(
                other is not fault and other["start_time"] <= end_time and other["end_time"] >= fault["start_time"] - 3
                for other in self.record["faults"]
            )
            for fault in self.rollbacks[server]
            if fault["start_time"] <= end_time
        )

    def must_be_visible(
        self, server: int, write_start: float, write_end: float, read_start: float, read_end: float
    ) -> bool:
        return write_end <= read_start and (
            not self.find_loss(server, write_start, read_end)
            or self.is_durable(server, write_start, write_end)
            and self.is_recovered(server, read_start, read_end)
        )

    def get_downtime(self, server: int, start_time: float, end_time: float) -> float:
        return sum(
            max(0, min(fault["end_time"], end_time) - max(fault["start_time"], start_time))
            for fault in self.record["faults"]
            if server in fault["servers"]
        )

    def get_suffix(self, server: int, start_time: float = 0, end_time: float = 1e9) -> str:
        return "_after_rollback" if self.has_rollback(server, start_time, end_time) else ""

    def get_room_suffix(self, room_id: str) -> str:
        return "" if self.record["room_anchors"][room_id] else "_in_guest_room"

    def has_new_key(self, server: int, start_time: float, end_time: float = 1e9) -> bool:
        return any(
            fault["kind"] in ("lost_key", "replace_key")
            and fault["servers"] == [server]
            and start_time <= fault["end_time"]
            and fault["start_time"] <= end_time
            for fault in self.record["faults"]
        )

    def has_rollback(self, server: int, start_time: float, end_time: float = 1e9) -> bool:
        return any(
            fault["start_time"] <= end_time and start_time <= fault["kill_time"] for fault in self.rollbacks[server]
        )

    def is_recovery_connected(self, server: int, start_time: float, end_time: float) -> bool:
        """
        Returns whether no other fault overlaps the time from the last rollback of server before end_time to end_time.
        """
        rollback = [fault for fault in self.rollbacks[server] if fault["start_time"] <= end_time][-1]
        return not any(
            fault is not rollback
            and fault["start_time"] <= end_time
            and fault["end_time"] >= min(start_time, rollback["start_time"]) - 3
            for fault in self.record["faults"]
        )

    def is_in_contact(self, first: int, second: int, start_time: float, end_time: float) -> bool:
        """Returns whether both servers ran, with a two-way link, from start_time to end_time."""
        for fault in self.record["faults"]:
            if fault["start_time"] <= end_time and fault["end_time"] >= start_time:
                sides = (
                    [
                        index
                        for server in (first, second)
                        for index, group in enumerate(fault["detail"][0])
                        if server in group
                    ]
                    if fault["kind"] == "cut"
                    else []
                )
                if first in fault["servers"] or second in fault["servers"] or len(set(sides)) > 1:
                    return False
        return True
