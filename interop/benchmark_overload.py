"""Measures one user's send latency on a new server while other clients overload it from the same address.

Needs root and 20,000 open files. Exits with 1 if a request of that user fails or a send exceeds MAX_SEND_MILLIS.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import subprocess
import sys
import tempfile
import time
import uuid
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote, urlsplit

from cluster_case import WEFT
from sync_client import User

MAX_SEND_MILLIS = 250
MAX_READ_SECONDS = 1
RETRY_SECONDS = 1


@dataclass
class Load:
    """Each connection repeats the request that build_request returns for its index."""

    connection_count: int
    build_request: Callable[[int], bytes]
    reads_responses: bool = True


def encode_request(user: User | None, method: str, path: str, body: object = None) -> bytes:
    content = "" if body is None else json.dumps(body, separators=(",", ":"))
    authorization = f"Authorization: Bearer {user.token}\r\n" if user else ""
    head = f"{method} /_matrix/client/v3{path} HTTP/1.1\r\nHost: weft\r\n{authorization}"
    return f"{head}Content-Length: {len(content)}\r\n\r\n{content}".encode()


def create_room(user: User, request: object = None) -> str:
    return user.send_request("POST", "/createRoom", request or {"visibility": "public", "name": "Depot"})["room_id"]


def create_filled_room(user: User, message_count: int, message_bytes: int) -> str:
    room_id = create_room(user)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda _: user.send_message(room_id, os.urandom(message_bytes // 2).hex()), range(message_count)))
    return room_id


def create_sync_path(user: User, filter_index: int) -> str:
    """Returns a long poll whose stored filter has nearly the maximum size, in 3,000 short strings."""
    types = [chr(65 + index // 26) + chr(97 + index % 26) for index in range(250)]
    section = {"types": types, "not_types": types, "limit": filter_index + 1}
    room = {name: section for name in ("timeline", "state", "ephemeral", "account_data")}
    request = {"room": room | section, "account_data": section}
    filter_id = user.send_request("POST", f"/user/{user.user_id}/filter", request)["filter_id"]
    return f"/sync?timeout=300000&filter={filter_id}&since={user.send_request('GET', '/sync')['next_batch']}"


def create_loads(url: str) -> dict[str, Load]:
    users = [User(url, f"user{index}") for index in range(30)]
    user, member = users[0], User(url, "member")
    long_room, large_room = create_filled_room(user, 9000, 40), create_filled_room(user, 40, 60_000)
    for other in users[1:]:
        other.join_room(long_room, user)
    state_room = create_room(user)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(create_room, [member] * 1000))
        list(pool.map(lambda key: user.set_state(state_room, "a", {"a": "x" * 200}, str(key)), range(5000)))
    sync_paths = [create_sync_path(users[index % 30], index // 30) for index in range(30 * 8)]

    def repeat_request(connection_count: int, sender: User | None, method: str, path: str, body: object = None) -> Load:
        request = encode_request(sender, method, path, body)
        return Load(connection_count, lambda _: request)

    def get_scan_path(patterns: list[str]) -> str:
        return f"/rooms/{long_room}/messages?dir=b&filter={quote(json.dumps({'types': patterns}), safe='*')}"

    page_path = f"/rooms/{long_room}/messages?dir=b&limit=1000"
    large_page = encode_request(user, "GET", f"/rooms/{large_room}/messages?dir=b&limit=1000")
    upload = encode_request(None, "POST", "/login", "x" * 250_000)[:-1]
    chunks = b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + b"1\r\nx\r\n" * 200_000 + b"0\r\n\r\n"
    name_path = f"/profile/{member.user_id}/displayname"
    initial_state = [{"type": "a", "state_key": str(index), "content": {"a": "x" * 2000}} for index in range(100)]
    return {
        "idle": Load(0, lambda _: b""),
        "long_polls": Load(30 * 128, lambda index: encode_request(users[index % 30], "GET", sync_paths[index % 240])),
        "unfinished_uploads": Load(500, lambda _: upload),
        "unread_responses": Load(100, lambda _: large_page * 10, reads_responses=False),
        "messages": repeat_request(3000, user, "GET", page_path),
        "messages_30_users": Load(3000, lambda index: encode_request(users[index % 30], "GET", page_path)),
        "refused_wildcards": repeat_request(100, user, "GET", get_scan_path(["*" * 16_000 + "x"])),
        "accepted_wildcards": repeat_request(100, user, "GET", get_scan_path([f"*e*{n}*" for n in range(160)])),
        "name_changes": Load(20, lambda _: encode_request(member, "PUT", name_path, {"displayname": uuid.uuid4().hex})),
        "initial_syncs": repeat_request(128, member, "GET", "/sync"),
        "room_state": repeat_request(3000, user, "GET", f"/rooms/{state_room}/state"),
        "directory": repeat_request(1000, user, "GET", "/publicRooms"),
        "new_rooms": repeat_request(20, user, "POST", "/createRoom", {"initial_state": initial_state}),
        "large_json": repeat_request(200, user, "POST", "/keys/upload", {"a": [{}] * 80_000}),
        "one_byte_chunks": Load(200, lambda _: chunks),
        "idle_connections": Load(17_000, lambda _: b""),
    }


async def run_connection(url: str, load: Load, index: int, outcomes: Counter[str]) -> None:
    address = urlsplit(url)
    while True:
        writer = None
        try:
            reader, writer = await asyncio.open_connection(address.hostname, address.port)
            while True:
                writer.write(load.build_request(index))
                if not load.reads_responses:
                    await asyncio.Future()
                status = await read_response(reader)
                outcomes[status] += 1
                await asyncio.sleep(RETRY_SECONDS if status == "429" else 0)
        except (OSError, asyncio.IncompleteReadError):
            outcomes["closed"] += 1
        finally:
            if writer:
                writer.transport.abort()
        await asyncio.sleep(RETRY_SECONDS)


async def read_response(reader: asyncio.StreamReader) -> str:
    """Discards the body and returns the status."""
    head = (await reader.readuntil(b"\r\n\r\n")).decode().split()
    if "content-length:" in head:
        await reader.readexactly(int(head[head.index("content-length:") + 1]))
    else:
        while len(await reader.readexactly(int(await reader.readuntil(b"\r\n"), 16) + 2)) > 2:
            pass
    return head[1]


def measure_sends(user: User, room_id: str, seconds: float) -> tuple[list[float], list[str]]:
    """Returns sorted latencies in milliseconds, and errors. Every tenth send has 60 kB, and is followed by a read."""
    latencies: list[float] = []
    errors = []
    deadline = time.monotonic() + seconds
    while (start := time.monotonic()) < deadline:
        is_large = len(latencies) % 10 == 0
        try:
            user.send_message(room_id, os.urandom(30_000 if is_large else 20).hex())
            latencies.append(1000 * (time.monotonic() - start))
            if is_large:
                user.send_request("GET", "/sync")
                if (elapsed_seconds := time.monotonic() - start) > MAX_READ_SECONDS:
                    errors.append(f"a send and a /sync took {elapsed_seconds:.1f} s")
        except OSError as error:
            errors.append(str(error)[-100:])
        time.sleep(0.11)
    return sorted(latencies), errors


async def run_load(url: str, load: Load, user: User, room_id: str, seconds: float) -> tuple[bool, str]:
    """Returns whether the target is met, and a description of the measurement."""
    outcomes: Counter[str] = Counter()
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
        measurement = asyncio.wrap_future(pool.submit(measure_sends, user, room_id, seconds))
        tasks = [asyncio.create_task(run_connection(url, load, n, outcomes)) for n in range(load.connection_count)]
        latencies, errors = await measurement
        for task in tasks:
            task.cancel()
    median, maximum = (latencies[len(latencies) // 2], latencies[-1]) if latencies else (0, 0)
    summary = f"{len(latencies)} sends, median {median:.0f} ms, max {maximum:.0f} ms, {len(errors)} errors"
    return not errors and maximum <= MAX_SEND_MILLIS, f"{summary} {errors[:1]}; load {dict(outcomes)}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("loads", nargs="*", help="names of loads; default: all")
    parser.add_argument("--weft", default=WEFT, help="the launcher of the version to measure")
    parser.add_argument("--seconds", type=float, default=8, help="duration of each load")
    parser.add_argument("--no-rate-limit", action="store_true", help="set client.rate_limit = false")
    arguments = parser.parse_args()
    failure_count = 0
    with tempfile.TemporaryDirectory(prefix="weft-overload-") as directory:

        def run_cluster_command(*command: str) -> None:
            subprocess.run([arguments.weft, "cluster", *command, "--dir", directory], check=True, capture_output=True)

        run_cluster_command("up", "--servers", "1")
        try:
            cluster_file, config_file = Path(directory, "cluster.json"), Path(directory, "servers/0/weft.toml")
            url = json.loads(cluster_file.read_text())["servers"][0]["client_url"]
            loads, user = create_loads(url), User(url, "observer")
            room_id = create_room(user)
            if not arguments.no_rate_limit:
                config_file.write_text(config_file.read_text().replace("rate_limit = false", "rate_limit = true"))
            for name in arguments.loads or loads:
                run_cluster_command("kill", "0")
                run_cluster_command("start", "0")
                measure_sends(user, room_id, 0.5)
                passed, summary = asyncio.run(run_load(url, loads[name], user, room_id, arguments.seconds))
                status_file = Path(f"/proc/{json.loads(cluster_file.read_text())['servers'][0]['pid']}/status")
                status = status_file.read_text().split() if status_file.exists() else []
                memory = f"{int(status[status.index('VmHWM:') + 1]) >> 10} MiB" if "VmHWM:" in status else "exited"
                print(f"{'ok' if passed else 'FAILED'} {name}: {summary}; server {memory}", flush=True)
                failure_count += not passed
        finally:
            run_cluster_command("down")
    return min(failure_count, 1)


if __name__ == "__main__":
    sys.exit(main())
