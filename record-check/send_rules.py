"""Rules for confirmed, repeated and refused sends, uploads and delivery times."""

from __future__ import annotations

import collections

from checker import Checker
from connection import RETRY_STATUSES
from event_graph import LEVELS_TYPE

DELIVERY_TIMEOUT_SECONDS = 15


def check_sends(checker: Checker) -> None:
    witnesses: dict[str, set[int]] = collections.defaultdict(set)
    for device in checker.record["devices"].values():
        for update in device["updates"]:
            if not checker.has_rollback(device["server"], update.get("request_time", 0)):
                for event in update.get("events", []):
                    if not event.is_synthetic and event.event_id not in checker.models[update["room_id"]].graph.events:
                        witnesses[event.event_id].add(device["server"])
    for event_id, servers in witnesses.items():
        checker.add_finding("D5_shown_event_lost", event_id, servers)
    ids_by_marker = collections.defaultdict(set)
    for model in checker.models.values():
        for event in model.graph.events.values():
            ids_by_marker[event.content.get("marker") if event.type != "m.room.power_levels" else None].add(
                event.event_id
            )
    for send in checker.record["sends"]:
        model, server, event_id = checker.models[send["room_id"]], send["server"], send["event_id"]
        summary = (
            send["user_id"],
            send["room_id"],
            send["marker"],
            event_id,
            send["start_time"],
            send.get("end_time"),
            send["attempts"],
        )
        last_time = max([send.get("end_time", 1e9)] + [repeat[3] for repeat in send["repeats"]])
        is_rolled_back = checker.has_rollback(server, send["start_time"], last_time)
        ids = (
            ids_by_marker[send["marker"]] | {event_id} | {repeat[1] for repeat in send["repeats"]}
        ) & model.graph.events.keys()
        if len(ids) > 1:
            second_time = (
                sorted(model.graph.events[other].timestamp for other in ids)[1] / 1000 - checker.record["start_wall"]
            )
            checker.add_finding(
                "note_duplicate_after_forget"
                if (server, send["room_id"]) in checker.forgotten
                else "K5_duplicate_event"
                if not is_rolled_back
                else "C8_duplicate_after_lost_key"
                if checker.has_new_key(server, send["start_time"], last_time)
                else "C8_duplicate_after_restore_over_data"
                if not checker.find_loss(server, send["start_time"], last_time)
                else "C8_duplicate_after_connected_rollback"
                if checker.is_recovery_connected(server, send["start_time"], second_time + 3)
                else "note_duplicate_after_rollback",
                summary,
                second_time,
                send["repeats"],
            )
        for status, repeat_id, _, end_time in [] if (server, send["room_id"]) in checker.forgotten else send["repeats"]:
            if (
                status not in RETRY_STATUSES
                and repeat_id != event_id
                and not checker.has_rollback(server, send["start_time"], end_time)
            ):
                checker.add_finding("K5_repeat_differs", summary, status, repeat_id)
            elif (
                status in (403, 404)
                and event_id in model.servers[server]["log"]
                and checker.has_rollback(server, send["start_time"], end_time)
                and checker.is_recovery_connected(server, send["start_time"], end_time)
            ):
                checker.add_finding(
                    "C8_repeat_refused_after_lost_key"
                    if checker.has_new_key(server, send["start_time"], end_time)
                    else "C8_repeat_refused_after_connected_rollback",
                    summary,
                    send["kind"],
                    status,
                    end_time,
                )
        if event_id and event_id not in model.held:
            checker.add_finding(
                "note_lost_by_rollback"
                if not checker.is_durable(server, send["start_time"], send["end_time"])
                else "B1_confirmed_event_lost" + checker.get_room_suffix(send["room_id"]),
                summary,
            )
        elif event_id:
            event = model.graph.events[event_id]
            if (
                event.sender != send["user_id"]
                or not event.is_erased
                and any(
                    event.content.get(key) != value
                    for key, value in send["body"].items()
                    if event.type != LEVELS_TYPE or key == "marker"
                )
            ):
                checker.add_finding("B1_content_differs", summary)
            if (
                send["observed"] in model.held
                and not model.graph.is_in_past(send["observed"], event_id)
                and not checker.has_rollback(server, 0, send["end_time"])
            ):
                checker.add_finding("P2_dependency_missing", summary, send["observed"])
        elif send["status"] in (403, 404) and send["kind"] == "message":
            if send["user_id"].startswith("@anchor"):
                checker.add_finding(
                    "B3_send_refused"
                    if not checker.has_rollback(server, 0, send["end_time"])
                    else "D3_send_refused_after_rollback",
                    summary,
                    send["error"],
                )
            if ids and not is_rolled_back:
                checker.add_finding("K5_refused_send_stored", summary)
    for upload in checker.record["uploads"]:
        send = upload["send"]
        model = checker.models[send["room_id"]]
        if "download" in upload and send["event_id"] in model.shown:
            status, digest = upload["download"][1:]
            is_uploader = send["user_id"] == f"@anchor:s{upload['download'][0]}.weft.test"
            if status == 200 and digest != upload["digest"]:
                checker.add_finding("K26_wrong_bytes", upload)
            elif (
                status == 200
                and send["event_id"] in model.redacted
                and len(ids_by_marker[send["marker"]] - {send["event_id"]}) == 0
                and not is_uploader
            ):
                checker.add_finding("K26_redacted_file_served", upload)
            elif (
                status != 200
                and send["event_id"] not in model.redacted
                and not checker.find_loss(send["server"], upload["time"])
            ):
                checker.add_finding(
                    "note_slow_download"
                    if status == 504 and not checker.record.get("has_direct_links", True)
                    else "K25_upload_unavailable",
                    upload["uri"],
                    send["user_id"],
                    send["room_id"],
                    upload["time"],
                    upload["download"],
                )


def check_delivery(checker: Checker) -> None:
    """
    Checks that an anchor's message reaches the anchors of directly linked servers within DELIVERY_TIMEOUT_SECONDS.
    """
    for name, device in checker.record["devices"].items():
        if not device["is_anchor"] or not name.endswith("/MAIN") or not device["mode"].startswith("gapless"):
            continue
        times: dict[str, float] = {}
        for update in device["updates"]:
            for event in update.get("events", []):
                times.setdefault(event.event_id, update["time"])
        for send in checker.record["sends"]:
            if (
                send["event_id"] in times
                and send["kind"] == "message"
                and send["user_id"].startswith("@anchor")
                and times[send["event_id"]] > send["end_time"] + DELIVERY_TIMEOUT_SECONDS
                and checker.is_in_contact(
                    send["server"], device["server"], send["start_time"], send["end_time"] + DELIVERY_TIMEOUT_SECONDS
                )
            ):
                checker.add_finding(
                    "B3_late_delivery"
                    if checker.record.get("has_direct_links", True)
                    else "note_late_delivery_behind_nat",
                    name,
                    send["user_id"],
                    send["room_id"],
                    send["end_time"],
                    times[send["event_id"]],
                )
