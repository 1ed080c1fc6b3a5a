"""Runs /sync or sliding sync for a device, and records each update."""

from __future__ import annotations

import json
import random
import time
import urllib.parse

from connection import SLIDING_PATH, Json, read_history, wait_until
from recorder import Recorder
from users import FILTERS, Device, summarize_event


def run_sliding_loop(recorder: Recorder, device: Device, generator: random.Random) -> None:
    """
    If the first request of a new connection fails, the client shows the expired pos again, because a restart may lie
    between.
    """
    position = last_position = ""
    memberships: dict[str, str] = {}
    while not recorder.is_stopped:
        request_time = recorder.get_time()
        is_narrow = device.mode == "sliding_range" and not recorder.is_draining
        status, response = recorder.send_as(
            device,
            "POST",
            f"{SLIDING_PATH}?timeout=900" + (f"&pos={position}" if position else ""),
            {
                "lists": {
                    "all": {
                        "timeline_limit": 10,
                        "required_state": [["*", "*"]],
                        **({"ranges": [[0, 1]]} if is_narrow else {}),
                    }
                },
                "extensions": {"account_data": {"enabled": True}},
            },
        )
        if status != 200:
            position = "" if status == 400 and response.get("errcode") == "M_UNKNOWN_POS" else last_position
            time.sleep(0.15)
            continue
        if position and not recorder.is_draining and generator.random() < 0.02:
            continue
        account_data = response["extensions"].get("account_data", {})
        for room_id, events in [("", account_data.get("global", [])), *account_data.get("rooms", {}).items()]:
            device.record["account_data"].update(
                {f"{room_id}|{event['type']}": event["content"].get("value") for event in events}
            )
        for room_id, room in response["rooms"].items():
            if "invite_state" in room:
                device.record["invites"].add(room_id)
                device.record["updates"].append({"room_id": room_id, "section": "invite", "time": recorder.get_time()})
                continue
            memberships[room_id] = room.get("membership", memberships.get(room_id))
            record_update(
                recorder,
                device,
                room_id,
                "join" if memberships[room_id] == "join" else "leave",
                {
                    "timeline": {
                        "events": room.get("timeline", []),
                        "limited": room.get("limited", False),
                        "org.dunmore.weft.contiguous": room.get("org.dunmore.weft.contiguous", False),
                        "prev_batch": room.get("prev_batch"),
                    },
                    "state_after": {"events": room.get("required_state", [])},
                    "unread_notifications": room,
                    "initial": room.get("initial"),
                },
                last_position,
                request_time,
            )
        position = last_position = response["pos"]
        if not response["rooms"] and not is_narrow:
            device.idle_time = request_time
        time.sleep(0.12)
        wait_until(
            lambda: recorder.is_draining,
            generator.expovariate(1 / device.lag_seconds) if device.lag_seconds and generator.random() < 0.4 else 0,
            0.25,
        )


def run_sync_loop(recorder: Recorder, device: Device) -> None:
    generator = random.Random(f"{recorder.options.seed}{device.name}")
    if device.mode.startswith("sliding"):
        return run_sliding_loop(recorder, device, generator)
    since = ""
    query = f"/sync?use_state_after={str(device.uses_state_after).lower()}"
    if FILTERS[device.mode]:
        query += "&filter=" + urllib.parse.quote(json.dumps(FILTERS[device.mode]))
    while not recorder.is_stopped:
        request_time = recorder.get_time()
        status, response = recorder.send_as(
            device, "GET", query + "&timeout=900" + (f"&since={since}" if since else "")
        )
        if status != 200:
            time.sleep(0.15)
            continue
        if since and not recorder.is_draining and generator.random() < 0.02:
            continue  # A lost response: the client repeats the request with the same token.
        sections = response.get("rooms", {})
        for event in response.get("account_data", {}).get("events", []):
            device.record["account_data"]["|" + event["type"]] = event["content"].get("value")
        for room_id in sections.get("invite", {}):
            device.record["invites"].add(room_id)
            device.record["updates"].append({"room_id": room_id, "section": "invite", "time": recorder.get_time()})
        for section in ("leave", "join"):
            for room_id, room in sections.get(section, {}).items():
                record_update(recorder, device, room_id, section, room, since, request_time)
        since = response["next_batch"]
        if not any(sections.values()):
            device.idle_time = request_time
        delay = generator.expovariate(1 / device.lag_seconds) if device.lag_seconds and generator.random() < 0.4 else 0
        time.sleep(0.12)
        wait_until(lambda: recorder.is_draining, delay, 0.25)


def record_update(
    recorder: Recorder, device: Device, room_id: str, section: str, room: Json, since: str, request_time: float
) -> None:
    timeline = room.get("timeline", {})
    update = {
        "room_id": room_id,
        "section": section,
        "request_time": request_time,
        "time": recorder.get_time(),
        "since": since,
        # A contiguous timeline is checked as a page, so any event that it skips is a finding.
        "limited": timeline.get("limited", False) and not timeline.get("org.dunmore.weft.contiguous", False),
        "is_reload": timeline.get("org.dunmore.weft.contiguous", False),
        "prev_batch": timeline.get("prev_batch"),
        "is_new": room_id not in device.joined,
        "events": [summarize_event(event) for event in timeline.get("events", [])],
        "state": [
            summarize_event(event)
            for event in room.get("state_after" if device.uses_state_after else "state", {}).get("events", [])
        ],
        "unread": room.get("unread_notifications", {}).get("notification_count"),
        "backfill": None,
        "is_initial": room.get("initial"),
    }
    device.record["updates"].append(update)
    device.record["invites"].discard(room_id)
    (device.joined.add if section == "join" else device.joined.discard)(room_id)
    for event in room.get("account_data", {}).get("events", []):
        device.record["account_data"][f"{room_id}|{event['type']}"] = event["content"].get("value")
    recent = device.recent[room_id]
    if update["is_new"] or update["limited"] or section == "leave":
        recent.clear()
    if section == "join":
        recent.extend(event for event in update["events"][-300:] if not event.is_synthetic)
    if update["limited"] and not update["is_new"] and section == "join" and hash(since) % 2:
        fill_gap(recorder, device, update)


def fill_gap(recorder: Recorder, device: Device, update: Json) -> None:
    """Reads /messages from prev_batch back to the previous sync token, or to the start for a new room."""
    try:
        events = read_history(
            device.client, update["room_id"], "b", update["prev_batch"], "" if update["is_new"] else update["since"]
        )
        if not update["is_new"] and any(
            "kill_time" in fault and fault["servers"] == [device.user.server] for fault in recorder.record["faults"]
        ):
            # The unbounded read separates a wrong `to` bound from an event that no request returns.
            update["bounded_ids"] = {event["event_id"] for event in events}
            events = read_history(device.client, update["room_id"], "b", update["prev_batch"])
        update["backfill"], update["backfill_time"] = [summarize_event(event) for event in events], recorder.get_time()
    except RuntimeError as error:
        update["backfill_error"] = str(error)
