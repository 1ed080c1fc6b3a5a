"""Reads events during the faults, and records each response."""

from __future__ import annotations

import random

from connection import RETRY_STATUSES, Json
from event_graph import REDACTION_TYPE
from recorder import Recorder
from users import Device, summarize_event


def run_read(recorder: Recorder, device: Device, room_id: str, kind: str, generator: random.Random) -> None:
    known = [event for event in list(device.recent[room_id]) if event.type != REDACTION_TYPE]
    messages = [event for event in known if event.marker and event.type == "m.room.message"]
    if not messages:
        return
    target = generator.choice(messages)
    read = {
        "device": device.name,
        "kind": kind,
        "room_id": room_id,
        "target": target.event_id,
        "start_time": recorder.get_time(),
        "known": [event.event_id for event in known],
        "events": [],
        "room_ids": list(device.user.room_ids),
    }
    if kind == "search":
        status, response = recorder.send_as(
            device, "POST", "/search", {"search_categories": {"room_events": {"search_term": target.marker}}}
        )
    else:
        status, response = recorder.send_as(
            device,
            "GET",
            {
                "event": f"/rooms/{room_id}/event/{target.event_id}",
                "context": f"/rooms/{room_id}/context/{target.event_id}?limit=40",
                "messages": f"/rooms/{room_id}/messages?dir=b&limit=80",
                "joined_rooms": "/joined_rooms",
                "state": f"/rooms/{room_id}/state",
            }[kind],
        )
    if status == 200 and kind == "joined_rooms":
        read["joined_rooms"] = response["joined_rooms"]
    elif status == 200:
        read["events"] = [
            summarize_event(event)
            for event in (
                [response]
                if kind == "event"
                else response
                if kind == "state"
                else response["chunk"][::-1]
                if kind == "messages"
                else response["events_before"][::-1] + [response["event"]] + response["events_after"]
                if kind == "context"
                else [result["result"] for result in response["search_categories"]["room_events"]["results"]]
            )
        ]
    recorder.record["reads"].append(read | {"status": status, "end_time": recorder.get_time()})


def read_old_event(recorder: Recorder, device: Device, send: Json, kind: str) -> None:
    """Reads an own message of any age, which may be evicted."""
    start_time, prefix = recorder.get_time(), f"/rooms/{send['room_id']}"
    if kind == "search":
        status, response = recorder.send_as(
            device, "POST", "/search", {"search_categories": {"room_events": {"search_term": send["marker"]}}}
        )
        events = (
            [hit["result"] for hit in response["search_categories"]["room_events"]["results"]] if status == 200 else []
        )
    else:
        status, response = recorder.send_as(device, "GET", f"{prefix}/{kind}/{send['event_id']}")
        events = [response.get("event", response)] if status == 200 else []
    if status not in RETRY_STATUSES:
        recorder.record.setdefault("old_reads", []).append(
            (
                device.name,
                kind,
                send,
                status,
                [summarize_event(event) for event in events],
                start_time,
                recorder.get_time(),
            )
        )
