#!/usr/bin/env python3
"""Checks that servers on other machines keep every message that they confirmed, while you cut their power.

  durability.py send RECORD SECONDS NAME=URL...   chats in one room, and records each event that was confirmed or shown
  durability.py verify RECORD own|all             reads the history back from each server

The servers need open registration and no rate limit. "own" requires each server to hold what it confirmed or showed,
which proves durability while the servers are cut off from each other. "all" requires everything everywhere, in one
order. Both continue each server's /sync, which must deliver every expected message exactly once.
"""

import json
import sys
import time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from sync_client import Connection

SENDERS_PER_SERVER = 8


def send_messages(client: Connection, room_id: str, sender_index: int, deadline: float) -> list[str]:
    """Repeats each transaction until it is confirmed, and returns the event IDs."""
    event_ids: list[str] = []
    while time.monotonic() < deadline:
        transaction_id = f"{sender_index}-{len(event_ids)}"
        try:
            path = f"/rooms/{room_id}/send/m.room.message/{transaction_id}"
            event_ids.append(
                client.send_request("PUT", path, {"msgtype": "m.text", "body": transaction_id})["event_id"]
            )
        except OSError:
            time.sleep(0.2)
    return event_ids


def sync_messages(client: Connection, server: dict[str, Any], timeout_ms: int) -> bool:
    """Appends one response's message IDs to server["synced_ids"], and returns whether it had any event."""
    response = client.send_request("GET", f"/sync?timeout={timeout_ms}&since={urllib.parse.quote(server['since'])}")
    server["since"] = response["next_batch"]
    rooms = response.get("rooms", {}).get("join", {}).values()
    events = [event for room in rooms for event in room.get("timeline", {}).get("events", [])]
    server["synced_ids"] += [event["event_id"] for event in events if event["type"] == "m.room.message"]
    return len(events) > 0


def follow_sync(server: dict[str, Any], deadline: float) -> None:
    client = Connection(server["url"], server["token"])
    while time.monotonic() < deadline:
        try:
            sync_messages(client, server, 1000)
        except OSError:
            time.sleep(0.2)


def record_sends(record_file: Path, seconds: float, urls: dict[str, str]) -> None:
    servers: list[dict[str, Any]] = []
    room_id = ""
    for url in urls.values():
        registration = {"username": f"user{time.time_ns()}", "auth": {"type": "m.login.dummy"}}
        client = Connection(url, Connection(url).send_request("POST", "/register", registration)["access_token"])
        if room_id:
            client.send_request("POST", f"/join/{room_id}?via={next(iter(urls))}", {})
        else:
            room_id = client.send_request("POST", "/createRoom", {"preset": "public_chat"})["room_id"]
        since = client.send_request("GET", "/sync")["next_batch"]
        servers.append({"url": url, "token": client.token, "since": since, "event_ids": [], "synced_ids": []})
    deadline = time.monotonic() + seconds
    senders = servers * SENDERS_PER_SERVER
    with ThreadPoolExecutor(len(senders) + len(servers)) as executor:
        syncs = executor.map(follow_sync, servers, [deadline] * len(servers))
        futures = [
            executor.submit(send_messages, Connection(server["url"], server["token"]), room_id, index, deadline)
            for index, server in enumerate(senders)
        ]
        for server, future in zip(senders, futures, strict=True):
            server["event_ids"] += future.result()
        list(syncs)
    record_file.write_text(json.dumps({"room_id": room_id, "servers": servers}))


def read_messages(client: Connection, room_id: str) -> list[Any]:
    events: list[Any] = []
    page = {"end": ""}
    while "end" in page:
        start = f"&from={urllib.parse.quote(page['end'])}" if page["end"] else ""
        page = client.send_request("GET", f"/rooms/{room_id}/messages?dir=b&limit=1000{start}")
        events += page["chunk"]
    return [event for event in events if event["type"] == "m.room.message"]


def verify_record(record_file: Path, require_all: bool) -> bool:
    record = json.loads(record_file.read_text())
    all_ids = {event_id for server in record["servers"] for event_id in server["event_ids"]}
    histories: set[tuple[str, ...]] = set()
    passed = True
    for server in record["servers"]:
        client = Connection(server["url"], server["token"])
        events = read_messages(client, record["room_id"])
        history = tuple(event["event_id"] for event in events)
        histories.add(history)
        expected_ids = set(server["synced_ids"]) | (all_ids if require_all else set(server["event_ids"]))
        while sync_messages(client, server, 0):
            pass
        missing_count = len(expected_ids - (set(history) & set(server["synced_ids"])))
        repeated_count = len(events) - len({event["content"]["body"] for event in events})
        repeated_count += len(server["synced_ids"]) - len(set(server["synced_ids"]))
        print(f"{server['url']}: {len(expected_ids)} expected, {missing_count} missing, {repeated_count} repeated")
        passed = passed and len(expected_ids) > 0 and missing_count == 0 and repeated_count == 0
    print(f"{len(histories)} distinct histories")
    return passed and (len(histories) == 1 or not require_all)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["send", record_name, duration, *pairs] if pairs:
            record_sends(Path(record_name), float(duration), dict(pair.split("=", 1) for pair in pairs))
        case ["verify", record_name, "own" | "all" as scope]:
            sys.exit(0 if verify_record(Path(record_name), scope == "all") else 1)
        case _:
            sys.exit(__doc__)
