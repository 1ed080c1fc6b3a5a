"""Sends events with transaction IDs, and records each outcome."""

from __future__ import annotations

import base64
import itertools
import json
import os
import socket
import threading
import time
from typing import Any

from connection import CLIENT_PREFIX, RETRY_STATUSES, Json, wait_until
from recorder import Recorder
from users import User

SEARCH_WORD_COUNT = 40


def create_send(recorder: Recorder, user: User, room_id: str, kind: str, path: str, body: Json, marker: str) -> Json:
    recent = user.devices[0].recent[room_id]
    return {
        "user_id": user.user_id,
        "server": user.server,
        "room_id": room_id,
        "kind": kind,
        "marker": marker,
        "path": path,
        "body": body,
        "event_id": None,
        "repeats": [],
        "start_time": recorder.get_time(),
        "attempts": 0,
        "status": None,
        "observed": next((event.event_id for event in list(recent)[::-1]), None),
    }


def complete_send(recorder: Recorder, user: User, send: Json, timeout: float = 25) -> Json:
    """Retries with the same transaction ID until a definite response."""
    recorder.record["sends"].append(send)
    while not recorder.is_stopped:
        send["attempts"] += 1
        status, response = recorder.send_as(user.devices[0], "PUT", send["path"], send["body"], timeout)
        if status not in RETRY_STATUSES or send["kind"] == "state":
            send.update(status=status, event_id=response.get("event_id"), error=response.get("error"))
            break
        time.sleep(0.1)
    send["end_time"] = recorder.get_time()
    return send


def prepare_message(recorder: Recorder, user: User, room_id: str, padding: int = 0, **content: Any) -> Json:
    marker = f"m{next(recorder.numbers)}z"
    body = {
        "msgtype": "m.text",
        "body": f"{marker} word{int(marker[1:-1]) % SEARCH_WORD_COUNT}z "
        + base64.b16encode(os.urandom(padding // 2)).decode(),
        "marker": marker,
        **content,
    }
    return create_send(
        recorder, user, room_id, "message", f"/rooms/{room_id}/send/m.room.message/{marker}", body, marker
    )


def send_bulk(recorder: Recorder, user: User, room_id: str, event_count: int) -> None:
    """Sends event_count messages in pipelined batches of 30."""
    client = user.devices[0].client
    host, port = client.address.split(":")
    recorder.active_writers.add(f"bulk{threading.get_ident()}")
    padding = recorder.random.choice([100, 400] if recorder.archives else [0, 0, 100, 900])
    for _ in range(event_count // 30):
        sends = [prepare_message(recorder, user, room_id, padding) for _ in range(30)]
        try:
            with socket.create_connection((host, int(port)), 25) as connection, connection.makefile("rb") as reader:
                connection.sendall(
                    "".join(
                        f"PUT {CLIENT_PREFIX}{send['path']} HTTP/1.1\r\nHost: weft\r\n"
                        f"Authorization: Bearer {client.token}\r\n"
                        f"Content-Length: {len(body)}\r\n\r\n{body}"
                        for send in sends
                        for body in [json.dumps(send["body"], separators=(",", ":"))]
                    ).encode()
                )
                for send in sends:
                    lines = list(itertools.takewhile(bytes.strip, iter(reader.readline, b"")))
                    length = next(int(line[15:]) for line in lines if line.lower().startswith(b"content-length:"))
                    response = json.loads(reader.read(length))
                    if lines[0].split()[1] == b"200":
                        send.update(status=200, event_id=response["event_id"], end_time=recorder.get_time(), attempts=1)
                        recorder.record["sends"].append(send)
        except (OSError, StopIteration, ValueError):
            pass
        recorder.record["request_count"] += len(sends)
        for send in sends:
            if send["status"] is None:
                complete_send(recorder, user, send)
    recorder.active_writers.discard(f"bulk{threading.get_ident()}")


def repeat_send(recorder: Recorder, send: Json) -> None:
    """Repeats a confirmed send until a definite response, for at most 30 s."""
    device = next(user.devices[0] for user in recorder.users if user.user_id == send["user_id"])
    start_time = recorder.get_time()
    recorder.active_writers.add(send["marker"])

    def is_answered() -> bool:
        status, response = recorder.send_as(device, "PUT", send["path"], send["body"])
        if status not in RETRY_STATUSES:
            send["repeats"].append((status, response.get("event_id"), start_time, recorder.get_time()))
        return status not in RETRY_STATUSES

    wait_until(is_answered, 30, 0.15)
    recorder.active_writers.discard(send["marker"])
