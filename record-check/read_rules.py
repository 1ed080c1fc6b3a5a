"""Rules for the reads during the faults."""

from __future__ import annotations


from checker import Checker
from connection import RETRY_STATUSES


def check_reads(checker: Checker) -> None:
    for read in checker.record["reads"]:
        device, model = checker.record["devices"][read["device"]], checker.models[read["room_id"]]
        summary = (read["device"], read["kind"], read["room_id"], read["start_time"], read["end_time"], read["status"])
        ids = [event.event_id for event in read["events"]]
        ranks = [model.ranks[event_id] for event_id in ids if event_id in model.ranks]
        if read["kind"] in ("messages", "context") and any(first >= second for first, second in zip(ranks, ranks[1:])):
            checker.add_finding("C26_page_order", summary)
        if not device["is_anchor"] or read["status"] in RETRY_STATUSES:
            continue
        name = "R1_stale_read"
        known = [event_id for event_id in read["known"] if event_id in model.held and event_id not in model.unstable]
        if checker.has_rollback(device["server"], 0, read["end_time"]):
            name = (
                "D3_stale_read_after_rollback"
                if checker.is_recovered(device["server"], read["start_time"], read["end_time"])
                else "note_stale_read_after_rollback"
            )
        if read["kind"] == "joined_rooms":
            missing = set(read["room_ids"]) - set(read.get("joined_rooms", []))
        elif read["kind"] == "state":
            missing = {"m.room.member|" + device["user_id"]} - {event.key for event in read["events"]}
        elif read["kind"] == "messages":
            missing = {event_id for event_id in known if not ranks or model.ranks[event_id] > ranks[0]} - set(ids)
        elif read["kind"] == "search" and read["target"] in model.redactable:
            missing = set()
        else:
            missing = {
                event_id
                for event_id in known
                if event_id == read["target"]
                or read["kind"] == "context"
                and ranks
                and ranks[0] < model.ranks[event_id] < ranks[-1]
            } - set(ids)
        if missing:
            checker.add_finding(name, summary, len(missing), sorted(missing)[:2])


def check_old_reads(checker: Checker) -> None:
    for name, kind, send, status, events, start_time, end_time in checker.record.get("old_reads", []):
        model, event_id = checker.models[send["room_id"]], send["event_id"]
        if (
            event_id in model.shown
            and event_id not in model.redactable
            and checker.must_be_visible(send["server"], send["start_time"], send["end_time"], start_time, end_time)
            and not any(event.event_id == event_id and event.marker == send["marker"] for event in events)
        ):
            checker.add_finding(
                "R3_old_message_unreadable" + checker.get_suffix(send["server"], send["start_time"], end_time),
                name,
                kind,
                send["room_id"],
                event_id,
                send["end_time"],
                status,
                events,
                start_time,
                end_time,
            )
