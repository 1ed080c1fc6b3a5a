"""Changes a record so that it violates one rule at a time, to show that the rules can fail."""

from __future__ import annotations

import copy
import functools
from typing import Any, Callable

from checker import Checker
from cluster_rules import check_cluster, check_resolution
from connection import Json
from read_rules import check_old_reads, check_reads
from send_rules import check_sends
from sync_rules import check_device
from user_rules import check_users
from users import Seen
from workloads import WORKLOADS

# The expected finding, and the dictionary, key and value of the change.
Plant = tuple[str, Json, str, Any]
UNKNOWN_EVENT = Seen("$unknown", "test.register", "m.room.create|", None, False, False, 0, None, None)


class PlantedFaults:
    """Selects a room, a message and a device of servers without a rollback, so that no fault excuses a change."""

    def __init__(self, baseline: Checker) -> None:
        self.record = record = baseline.record
        self.room_id, servers = next(iter(record["room_anchors"].items()))
        self.server = next(index for index in servers if not baseline.rollbacks[index])
        self.user_id = f"@anchor:s{self.server}.weft.test"
        self.model = baseline.models[self.room_id]
        self.history = record["users"][self.user_id]["rooms"][self.room_id]["history"]
        message_ids = self.model.shown - self.model.redactable - self.model.unstable
        self.send = next(
            send
            for send in record["sends"]
            if send["kind"] == "message" and send["event_id"] in message_ids and not baseline.rollbacks[send["server"]]
        )
        # The first two events of the update are a message and one of its descendants.
        self.device_name, self.device, self.update = next(
            (name, device, update)
            for name, device in record["devices"].items()
            if device["is_anchor"] and device["mode"].startswith("gapless") and not baseline.rollbacks[device["server"]]
            for update in device["updates"]
            if update["section"] == "join" and not update["is_new"] and len(update["events"]) > 1
            for model in [baseline.models[update["room_id"]]]
            if all(
                event.type == "m.room.message" and event.event_id not in model.unstable
                for event in update["events"][:2]
            )
            and model.graph.is_in_past(update["events"][0].event_id, update["events"][1].event_id)
        )

    def list_cluster_plants(self) -> list[Plant]:
        record, event = self.record, vars(self.model.graph.events[self.send["event_id"]])
        request = (self.device_name, 0, 0, "GET", "/sync", "")
        timeout: Json = {"label": "planted", "seconds": None, "divergence": {}, "later_seconds": None}
        return [
            ("B4_no_convergence", record, "convergences", [timeout]),
            ("B4_graph_keeps_changing", record, "is_stable", False),
            ("K2_sync_never_idle", record, "busy_devices", ["planted"]),
            ("R1_server_error", record, "requests", [(*request, 500, "")]),
            ("R1_server_error", record, "requests", [(self.device_name, 0, 0, "PUT", "/send", "", 507, "")]),
            ("R2_replicated_login_lost", record, "requests", [(*request, 401, "")]),
            ("R1_logged_exception", record, "log_errors", [(self.server, "\tat Planted.run")]),
            ("R4_process_ended", record, "exits", [(0, 0, "")]),
            ("R5_still_recovering", record, "statuses", {-1: {"recovery": {"recovering": True}}}),
            ("S10_honest_server_throttled", record, "statuses", {-1: {"throttles": [{"server_name": "planted"}]}}),
            ("B2_invalid_hash", event, "has_valid_hashes", False),
            ("C13_honest_event_rejected", event, "is_accepted", False),
            ("B4_event_not_delivered", vars(self.model), "held", self.model.held - {self.send["event_id"]}),
            ("D6_room_not_returned", self.model.servers[self.server], "log", []),
        ]

    def list_send_plants(self) -> list[Plant]:
        record, send = self.record, self.send
        refused_send = send | {"user_id": self.user_id, "event_id": None, "status": 403, "error": "", "repeats": []}
        upload = {"uri": "planted", "digest": "digest", "send": send, "time": 0}
        return [
            ("B1_confirmed_event_lost", send, "event_id", "$lost"),
            ("B1_content_differs", send, "body", {"body": "planted"}),
            ("K5_repeat_differs", send, "repeats", [(200, "$other", 0, 0)]),
            ("K5_duplicate_event", send, "repeats", [(200, self.history[0].event_id, 0, 0)]),
            ("P2_dependency_missing", send, "observed", self.history[-1].event_id),
            ("B3_send_refused", record, "sends", [refused_send]),
            ("K5_refused_send_stored", record, "sends", [refused_send]),
            ("D5_shown_event_lost", self.update, "events", [UNKNOWN_EVENT]),
            ("K26_wrong_bytes", record, "uploads", [upload | {"download": (self.server, 200, "other")}]),
            ("K25_upload_unavailable", record, "uploads", [upload | {"download": (self.server, 404, {})}]),
        ]

    def list_read_plants(self) -> list[Plant]:
        event_id = self.send["event_id"]
        read = {"device": self.device_name, "room_id": self.room_id, "start_time": 0, "end_time": 0, "status": 200}
        read |= {"target": event_id, "known": [event_id]}
        return [
            ("C26_page_order", self.record, "reads", [read | {"kind": "messages", "events": self.history[::-1]}]),
            ("R1_stale_read", self.record, "reads", [read | {"kind": "event", "events": []}]),
        ]

    def list_user_plants(self) -> list[Plant]:
        user, history = self.record["users"][self.user_id], self.history
        room = user["rooms"][self.room_id]
        hits, expected_hits = room["word_search"]
        return [
            ("P6_history_differs", room, "history", history[:5] + history[6:4:-1] + history[7:]),
            ("C29_redaction_differs", room, "history", [event._replace(is_redacted=False) for event in history]),
            ("P6_state_differs", room, "state", room["state"][1:]),
            ("K33_search_differs", room, "searches", [("m0z", {"$other"})]),
            ("K20_unread_count", user, "unread", {self.room_id: 10**6}),
            ("C36_stale_invite", user, "invites", {self.room_id}),
            ("P6_event_form_differs", room, "form_differences", [({"content": 1}, {"content": 2})]),
            ("K34_paged_search_differs", room, "word_search", (hits, expected_hits + ["$missing"])),
            ("K35_threads_differ", room, "threads", room["threads"] + ["$other"]),
            ("K36_relations_differ", room, "relations", {"$root": ["$other"]}),
            ("K37_members_differ", room, "members", set()),
        ]

    def list_device_plants(self) -> list[Plant]:
        device, update, events = self.device, self.update, self.update["events"]
        user = self.record["users"][device["user_id"]]
        last_update = [entry for entry in device["updates"] if entry["room_id"] == update["room_id"]][-1]
        without_redactions = [
            entry | {"events": [event for event in entry.get("events", []) if not event.redacts]}
            for entry in device["updates"]
        ]
        return [
            ("K15_event_missed", update, "events", events[1:]),
            ("K15_event_repeated", update, "events", events + events[:1]),
            ("K15_backfill_repeats_event", update, "backfill", events),
            ("B2_ancestor_after_descendant", update, "events", events[1::-1] + events[2:]),
            ("D4_limited_without_partial_view", update, "limited", True),
            ("K22_backfill_failed", update, "limited", True),
            ("K16_state_differs", last_update, "state", last_update["state"] + [UNKNOWN_EVENT]),
            ("K17_redaction_missed", device, "updates", without_redactions),
            ("K18_joined_rooms_differ", user, "joined_rooms", []),
            ("K20_client_unread_differs", last_update, "unread", 10**6),
            ("K21_account_data_not_synced", user, "account_data", {"|test.planted": "planted"}),
            ("C36_client_invites_differ", device, "invites", {update["room_id"]}),
        ]

    def list_plants_by_check(self) -> list[tuple[Callable[[Checker], None], list[Plant]]]:
        old_read: tuple[Any, ...] = (self.device_name, "event", self.send, 404, [], 1e6, 1e6)
        return [
            (check_cluster, self.list_cluster_plants()),
            (check_resolution, [("C23_latest_change_lost", vars(self.model), "state", {})]),
            (check_sends, self.list_send_plants()),
            (check_reads, self.list_read_plants()),
            (check_old_reads, [("R3_old_message_unreadable", self.record, "old_reads", [old_read])]),
            (check_users, self.list_user_plants()),
            (functools.partial(check_device, name=self.device_name, device=self.device), self.list_device_plants()),
        ]


def find_missed_plants(baseline: Checker) -> list[str]:
    """
    Plants faults in the record of baseline one at a time, and returns the names of the findings that did not appear.
    """
    record = baseline.record

    def is_found(finding: str, check: Callable[[Checker], None]) -> bool:
        checker = Checker(record, baseline.models)
        checker.forgotten = set()
        check(checker)
        return bool(set(map(repr, checker.findings[finding])) - set(map(repr, baseline.findings.get(finding, []))))

    missed = []
    for workload_name, data in record["workloads"].items():
        workload = WORKLOADS[workload_name]
        for finding, plant_fault in workload.list_plants(record["stable_indexes"][0]):
            changed_data = copy.deepcopy(data)
            plant_fault(changed_data)
            if not is_found(finding, functools.partial(workload.check_record, data=changed_data)):
                missed.append(finding)
    for check, plants in PlantedFaults(baseline).list_plants_by_check():
        for finding, container, key, value in plants:
            original, container[key] = container[key], value
            if not is_found(finding, check):
                missed.append(finding)
            container[key] = original
    return missed
