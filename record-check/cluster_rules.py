"""Rules for processes, logs, convergence, the exported graphs and state resolution."""

from __future__ import annotations

import collections
import re
from typing import Any

from checker import Checker
from cluster import parse_server_index
from connection import SLIDING_PATH
from event_graph import LEVELS_TYPE, REDACTION_TYPE, SEAL_TYPE
from room_model import RoomModel

# The time in which a server must notice that space was freed.
DISK_RESUME_SECONDS = 5
POST_READ_PATHS = (SLIDING_PATH, "/search", "/keys/query", "/publicRooms")


def check_logs(checker: Checker) -> None:
    """A stack trace is expected only after damage, or for a write to a disk that a fault has filled."""
    filled_indexes = {fault["servers"][0] for fault in checker.record["faults"] if fault["kind"] == "full_disk"}
    is_disk_full = False
    for index, line in checker.record["log_errors"]:
        is_frame = re.search(r"^\s+at ", line)
        if not is_frame:
            is_disk_full = index in filled_indexes and "No space left on device" in line
        is_damaged = any(fault["kind"] == "damage_both" for fault in checker.rollbacks[index])
        checker.add_finding(
            "R1_logged_exception" if is_frame and not is_damaged and not is_disk_full else "note_log", index, line
        )


def is_refused_by_full_disk(checker: Checker, request: tuple[Any, ...]) -> bool:
    """Returns whether status 507 answered a write or a download while a fault had filled that server's disk."""
    name, start_time, end_time, method, path, _, status, _ = request
    return (
        status == 507
        and (method != "GET" or "/media/" in path)
        and not any(read_path in path for read_path in POST_READ_PATHS)
        and any(
            fault["kind"] == "full_disk"
            and fault["servers"] == [parse_server_index(name)]
            and fault["start_time"] <= end_time
            and start_time <= fault["end_time"] + DISK_RESUME_SECONDS
            for fault in checker.record["faults"]
        )
    )


def must_keep_room(model: RoomModel, index: int, has_short_quarantine: bool) -> bool:
    """
    Returns whether the server at index has or had a member. After its quarantine, a server deletes a room in which a
    heal has canceled all its joins (docs/reference/disk-space.md).
    """
    return any(
        event.content.get("membership") == "join"
        and parse_server_index(event.sender) == index
        and not (has_short_quarantine and model.is_join_canceled(event))
        for event in (model.graph.events[event_id] for event_id in model.held)
    )


def check_cluster(checker: Checker) -> None:
    for result in checker.record["convergences"]:
        if result["seconds"] is None:
            checker.add_finding("B4_no_convergence", result["label"], result["divergence"], result["later_seconds"])
    if not checker.record["is_stable"]:
        checker.add_finding("B4_graph_keeps_changing")
    for name in checker.record.get("busy_devices", []):
        checker.add_finding("K2_sync_never_idle", name)
    for request in checker.record["requests"]:
        if (
            request[6] >= 500
            and request[6] not in (502, 503, 504)
            and not is_refused_by_full_disk(checker, request)
            or request[6] == 400
            and "/sync" in request[4]
            and not (SLIDING_PATH in request[4] and "M_UNKNOWN_POS" in request[7])
        ):
            checker.add_finding("R1_server_error", request)
        elif request[6] == 401:
            checker.add_finding("R2_replicated_login_lost", request)
    for entry in checker.record["exits"]:
        checker.add_finding("R4_process_ended", *entry)
    check_logs(checker)
    for index, status in checker.record["statuses"].items():
        for throttle in status.get("throttles", []):
            if throttle["server_name"] != checker.record["hostile_name"]:
                checker.add_finding("S10_honest_server_throttled", index, throttle)
        if status.get("recovery", {}).get("recovering"):
            checker.add_finding("R5_still_recovering", index, status["recovery"])
    for room_id, model in checker.models.items():
        for seal in (
            event for event in model.graph.events.values() if event.type == SEAL_TYPE and event.content.get("automatic")
        ):
            sealed_index = parse_server_index(str(seal.state_key))
            checker.add_finding(
                "note_seal_after_rollback" if checker.rollbacks[sealed_index] else "C31_honest_user_sealed",
                room_id,
                seal.state_key,
                seal.timestamp / 1000 - checker.record["start_wall"],
                len(model.void),
            )
        for event in model.graph.events.values():
            if not event.has_valid_hashes:
                checker.add_finding("B2_invalid_hash", room_id, event.event_id)
            if not event.is_accepted:
                checker.add_finding("C13_honest_event_rejected", room_id, event.event_id, event.type, event.sender)
            if event.event_id not in model.held and event.sender:
                checker.add_finding(
                    "B4_event_not_delivered" + checker.get_room_suffix(room_id),
                    room_id,
                    event.event_id,
                    event.sender,
                    event.type,
                    event.content.get("membership"),
                    event.timestamp / 1000 - checker.record["start_wall"],
                    [index for index, server in model.servers.items() if event.event_id in server["log"]],
                )
            if event.type == REDACTION_TYPE and event.event_id in model.shown:
                target = model.graph.events[event.content["redacts"]]
                for index in checker.record["room_anchors"][room_id]:
                    is_due = (
                        event.sender == target.sender
                        or checker.record["options"]["quarantine_seconds"]
                        and event.sender.startswith("@anchor")
                    )
                    if (
                        is_due
                        and target.sender.startswith("@anchor")
                        and target.event_id not in model.servers[index]["erased"]
                    ):
                        checker.add_finding(
                            "C43_not_erased",
                            room_id,
                            index,
                            target.event_id,
                            target.sender,
                            event.sender,
                            event.timestamp / 1000 - checker.record["start_wall"],
                        )
        # An origin erases an edit only after the erasure of its original.
        erased_ids = {event_id for server in model.servers.values() for event_id in server["erased"]}
        erasable_ids = model.redaction_targets | model.find_edits(erased_ids & model.redaction_targets)
        for index, server in model.servers.items():
            if (
                not server["log"]
                and must_keep_room(model, index, bool(checker.record["options"]["quarantine_seconds"]))
                and (index, room_id) not in checker.forgotten
                and not model.is_abandoned
            ):
                checker.add_finding("D6_room_not_returned", room_id, index)
            for event_id in server["erased"] - erasable_ids:
                if not checker.record["rooms"][room_id]["graph"].events[event_id].sender or not any(
                    checker.rollbacks.values()
                ):
                    checker.add_finding("C46_erased_without_redaction", room_id, index, event_id)


def check_resolution(checker: Checker) -> None:
    """Checks that uncontested changes stay in the state, and that an anchor's latest ban beats concurrent joins."""
    for room_id, model in checker.models.items():
        graph, events_by_key = model.graph, collections.defaultdict(list)
        for event_id in [] if model.is_abandoned else model.order:
            event = graph.events[event_id]
            if event.state_key is not None and event.is_accepted and event_id in model.held:
                events_by_key[f"{event.type}|{event.state_key}"].append(event)
        states = [event for events in events_by_key.values() for event in events]
        for key, events in events_by_key.items():
            latest = [
                event
                for event in events
                if not any(other is not event and graph.is_in_past(event.event_id, other.event_id) for other in events)
            ]
            current = model.state.get(key)
            for event in latest:
                if (
                    event.type == LEVELS_TYPE
                    or current
                    and current.event_id in (event.event_id, model.declines.get(event.event_id))
                ):
                    continue
                summary = (
                    room_id,
                    key,
                    event.event_id,
                    event.sender,
                    event.content.get("membership"),
                    current and (current.event_id, current.membership),
                )
                if (
                    event.content.get("membership") == "ban"
                    and event.sender.startswith("@anchor")
                    and current
                    and current.membership == "join"
                ):
                    checker.add_finding("C24_ban_lost_to_join", summary)
                is_contested = any(
                    not graph.is_in_past(other.event_id, event.event_id)
                    and not graph.is_in_past(event.event_id, other.event_id)
                    for other in states
                )
                if len(latest) == 1 and event.type == "test.register" and event.sender.startswith("@anchor"):
                    checker.add_finding("C23_latest_change_lost", summary)
                elif len(latest) == 1 and not is_contested:
                    checker.add_finding("C23_uncontested_change_lost", summary)
