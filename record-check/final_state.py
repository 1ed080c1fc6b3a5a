"""Waits for convergence after the last heal, and reads what each server and user then has."""

from __future__ import annotations

import hashlib
import json
import random
import sys
import time
from typing import Any

from connection import TRANSPORT_ERROR, Connection, Json, quote_segment, read_history, read_pages, wait_until
from event_graph import Graph, GraphEvent
from recorder import Recorder
from sends import SEARCH_WORD_COUNT
from users import summarize_event

CONVERGENCE_TIMEOUT_SECONDS = 60
MAX_COUNT_RESPONSES = 30


def normalize_event(event: Json) -> Json:
    """Returns event without the properties that may differ among servers, users and devices."""
    if isinstance(event, dict):
        return {
            key: normalize_event(value)
            for key, value in event.items()
            if key not in ("org.dunmore.weft.arrival_index", "transaction_id", "age", "current_user_participated")
        }
    return event


def read_joined_rooms(recorder: Recorder) -> dict[str, list[str]]:
    return {
        user.user_id: sorted(
            set(recorder.send_as(user.devices[0], "GET", "/joined_rooms")[1].get("joined_rooms", []))
            & recorder.room_anchors.keys()
        )
        for user in recorder.users
    }


def find_divergence(recorder: Recorder) -> dict[str, Any]:
    """Compares all servers that have a joined user, by their own state or by that of the room's first anchor."""
    joined_rooms, divergence = read_joined_rooms(recorder), {}
    for room_id, members in recorder.room_anchors.items():
        believers = {user.user_id for user in recorder.users if room_id in joined_rooms[user.user_id]}
        references = [recorder.anchors[index] for index in members] + [
            user for user in recorder.users if user.user_id in believers
        ]
        reference = references[0] if references else None
        joined = (
            recorder.send_as(reference.devices[0], "GET", f"/rooms/{room_id}/joined_members")[1].get("joined", {})
            if reference
            else {}
        )
        joined = {user_id for user_id in joined if user_id.partition(":")[2] != recorder.record["hostile_name"]}
        digests = recorder.cluster.get_digests(
            room_id, {user.server for user in recorder.users if user.user_id in believers | set(joined)} | set(members)
        )
        if len(set(digests.values())) > 1 or believers != set(joined):
            divergence[room_id] = {
                "digests": digests,
                "only_by_own_server": believers - set(joined),
                "only_by_anchor": set(joined) - believers,
            }
    return divergence


def measure_convergence(recorder: Recorder, label: str) -> None:
    seconds = wait_until(lambda: not find_divergence(recorder), CONVERGENCE_TIMEOUT_SECONDS, 0.7)
    result: Json = {
        "label": label,
        "seconds": seconds,
        "divergence": find_divergence(recorder) if seconds is None else {},
    }
    if seconds is None:
        result["later_seconds"] = wait_until(lambda: not find_divergence(recorder), 45, 2)
        result["statuses"] = {
            index: recorder.cluster.connect_admin(index).send_request("GET", "/status")[1] for index in recorder.indexes
        }
    recorder.record["convergences"].append(result)
    recorder.log_progress(f"convergence {label} {seconds}")


def read_all_digests(recorder: Recorder) -> list[Any]:
    return [recorder.cluster.get_digests(room_id, recorder.indexes) for room_id in recorder.room_anchors]


def read_unread_counts(client: Connection, response: Json) -> dict[str, int]:
    """Returns each room's notification_count, after the responses that complete those of an initial sync."""
    counts: dict[str, Json] = {}
    for _ in range(MAX_COUNT_RESPONSES):
        for room_id, room in response.get("rooms", {}).get("join", {}).items():
            counts[room_id] = room["unread_notifications"]
        if not any("org.dunmore.weft.partial_counts" in value for value in counts.values()):
            break
        response = client.require_success("GET", f"/sync?timeout=1000&since={response['next_batch']}")
    return {room_id: value["notification_count"] for room_id, value in counts.items()}


def read_final_state(recorder: Recorder) -> None:
    for room_id in recorder.room_anchors:
        graph, servers = Graph(), {}
        for index in recorder.indexes:
            rows = [json.loads(line) for line in recorder.cluster.read_export(room_id, index) or []]
            for row in rows:
                if row["event_id"] not in graph.events:
                    graph.add_event(GraphEvent(row))
            servers[index] = {
                "log": [sys.intern(row["event_id"]) for row in rows],
                "erased": {row["event_id"] for row in rows if "erasure" in row},
                "rejected": {row["event_id"] for row in rows if row["verdict"] != "accepted"},
            }
        recorder.record["rooms"][room_id] = {"graph": graph, "servers": servers}
    joined_rooms = read_joined_rooms(recorder)
    forms: dict[str, Json] = {}
    for user in recorder.users:
        client = user.devices[0].client
        response = client.require_success("GET", "/sync")
        initial = response.get("rooms", {})
        result: Json = {
            "server": user.server,
            "is_anchor": user.is_anchor,
            "joined_rooms": joined_rooms[user.user_id],
            "rooms": {},
            "invites": set(initial.get("invite", {})) & recorder.room_anchors.keys(),
            "unread": read_unread_counts(client, response),
            "account_data": {},
        }
        recorder.record["users"][user.user_id] = result
        for room_id in joined_rooms[user.user_id]:
            if room_id not in recorder.room_anchors:
                continue
            events = read_history(client, room_id, recorder.random.choice("fb"))
            history = [summarize_event(event) for event in events]
            result["rooms"][room_id] = {
                "history": history,
                "state": [summarize_event(event) for event in client.require_success("GET", f"/rooms/{room_id}/state")],
                "searches": [],
            }
            if user.is_anchor:
                result["rooms"][room_id].update(
                    read_derived_views(recorder, client, room_id, events, forms.setdefault(room_id, {}))
                )
            markers = [
                send["marker"]
                for send in recorder.record["sends"]
                if send["room_id"] == room_id and send["kind"] == "message"
            ]
            for marker in recorder.random.sample(markers, min(len(markers), 6)):
                response = client.require_success(
                    "POST",
                    "/search",
                    {"search_categories": {"room_events": {"search_term": marker, "filter": {"rooms": [room_id]}}}},
                )
                result["rooms"][room_id]["searches"].append(
                    (
                        marker,
                        {hit["result"]["event_id"] for hit in response["search_categories"]["room_events"]["results"]},
                    )
                )
        for key in {write[1] for write in recorder.record["account_data"] if write[0] == user.user_id}:
            scope, event_type = key.split("|")
            result["account_data"][key] = client.send_request(
                "GET", f"/user/{user.user_id}{'/rooms/' + scope if scope else ''}/account_data/{event_type}"
            )[1].get("value")


def read_derived_views(
    recorder: Recorder, client: Connection, room_id: str, events: list[Json], forms: dict[str, Json]
) -> Json:
    """
    Reads relations, threads, members and a paged search, and compares each event's form with that of the first server.
    """
    prefix, word = f"/_matrix/client/v1/rooms/{room_id}", f"word{recorder.random.randrange(SEARCH_WORD_COUNT)}z"
    hits, query = [], ""
    for _ in range(200):
        page = client.require_success(
            "POST",
            "/search" + query,
            {"search_categories": {"room_events": {"search_term": word, "filter": {"rooms": [room_id], "limit": 100}}}},
        )["search_categories"]["room_events"]
        hits += [hit["result"]["event_id"] for hit in page["results"]]
        if not page.get("next_batch"):
            break
        query = "?next_batch=" + quote_segment(page["next_batch"])
    shown_ids = {event["event_id"] for event in events}
    return {
        "form_differences": [
            (form, forms[form["event_id"]])
            for form in map(normalize_event, events)
            if forms.setdefault(form["event_id"], form) != form
        ][:3],
        "word_search": (hits, [event["event_id"] for event in events if word in str(event["content"].get("body"))]),
        "children": [
            (
                event["event_id"],
                event["content"]["m.relates_to"]["rel_type"],
                event["content"]["m.relates_to"]["event_id"],
            )
            for event in events
            if "m.relates_to" in event["content"]
        ],
        "thread_counts": {
            event["event_id"]: thread["count"]
            for event in events
            if (thread := event["unsigned"].get("m.relations", {}).get("m.thread"))
        },
        "threads": [event["event_id"] for event in read_pages(client, f"{prefix}/threads?limit=7")],
        "relations": {
            root_id: [event["event_id"] for event in read_pages(client, f"{prefix}/relations/{root_id}?dir=f&limit=20")]
            for root_id in recorder.thread_roots.get(room_id, [])[:4]
            if root_id in shown_ids
        },
        "members": {event["event_id"] for event in client.require_success("GET", f"/rooms/{room_id}/members")["chunk"]},
    }


def download_upload(recorder: Recorder, upload: Json) -> None:
    if not recorder.room_anchors[upload["send"]["room_id"]]:
        return
    index = random.Random(upload["uri"]).choice(recorder.room_anchors[upload["send"]["room_id"]])
    for _ in range(20):
        status, data = (
            recorder.anchors[index]
            .devices[0]
            .client.send_request(
                "GET", f"/_matrix/client/v1/media/download/{upload['uri'][6:]}?timeout_ms=60000", timeout=70
            )
        )
        if status not in (TRANSPORT_ERROR, 429, 503):
            break
        time.sleep(1)
    upload["download_time"] = recorder.get_time()
    upload["download"] = (index, status, hashlib.sha256(data).hexdigest() if status == 200 else data)
