#!/usr/bin/env python3
"""Writes the archive that UpgradeTest opens: data and a backup of an earlier release.

Usage: create-upgrade-fixture.py LAUNCHER_OF_THAT_RELEASE OUTPUT.zip [--damage]

The archive also holds that release's responses, and the keys of its throwaway federation.
--damage adds two rooms that the release with data format 5 damages by itself.
"""

import http.client
import json
import resource
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
import zipfile
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

LAUNCHER = sys.argv[1]
PASSWORD = "fixture-password"
MESSAGE_COUNT = 1200
IS_DAMAGED = "--damage" in sys.argv[3:]
SEGMENT_ROW_COUNT = 256
SAMPLE_WINDOW = 1024


def run_weft(*arguments: object) -> None:
    subprocess.run([LAUNCHER, *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def wait_until(condition: Callable[[], object]) -> None:
    for _ in range(600):
        with suppress(OSError):
            if condition():
                return
        time.sleep(0.1)
    raise TimeoutError("condition is still false after 60 s")


def find_free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


class Server:
    def __init__(self, root: Path, name: str, seeds: list[str]) -> None:
        self.directory = root / name
        self.config = self.directory / "weft.toml"
        self.addresses = {kind: find_free_address() for kind in ("federation", "client", "admin")}
        self.token = ""
        options = [f"--{kind}-listen={address}" for kind, address in self.addresses.items()]
        options += [f"--seed={seed}" for seed in seeds]
        run_weft("init", name, "--dir", self.directory, *options)
        run_weft("federation", "sign", "--dir", root / "root", self.directory / "server.csr")
        settings = 'registration = "open"\nrate_limit = false'
        self.config.write_text(self.config.read_text().replace('registration = "closed"', settings))

    def start_process(self, stack: ExitStack) -> None:
        self.process = subprocess.Popen([LAUNCHER, "server", "--config", self.config])
        stack.callback(self.process.kill)
        wait_until(lambda: self.send_request("GET", "/login"))

    def stop_process(self) -> None:
        self.process.terminate()
        self.process.wait()

    def send_request(self, method: str, path: str, body: object = None, admin: bool = False) -> Any:
        url = f"http://{self.addresses['client']}/_matrix/client/v3{path}"
        token = self.token
        if admin:
            url = f"http://{self.addresses['admin']}/_weft/admin/v1{path}"
            token = (self.directory / "admin.token").read_text().strip()
        data = None if body is None else json.dumps(body).encode()
        headers = {"Authorization": f"Bearer {token}"}
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(urllib.request.Request(url, data, headers, method=method)) as response:
            return json.load(response)

    def register_user(self, name: str) -> None:
        body = {"username": name, "password": PASSWORD, "auth": {"type": "m.login.dummy"}}
        self.token = self.send_request("POST", "/register", body)["access_token"]

    def create_room(self, **body: object) -> Any:
        return self.send_request("POST", "/createRoom", body)["room_id"]

    def send_message(self, room_id: str, text: str) -> Any:
        path = f"/rooms/{room_id}/send/m.room.message/{text[:20]}"
        return self.send_request("PUT", path, {"msgtype": "m.text", "body": text})["event_id"]

    def get_summary(self, room_id: str) -> Any:
        return self.send_request("GET", f"/rooms/{room_id}", admin=True)


def damage_branch_index(server: Server, stack: ExitStack) -> Any:
    """Returns a room whose appends failed half way, because zstd could not be loaded for its first full segment."""
    room_id = server.create_room(preset="public_chat")
    for index in range(server.get_summary(room_id)["event_count"], SEGMENT_ROW_COUNT - 1):
        server.send_message(room_id, f"before-{index}")
    connection = http.client.HTTPConnection(server.addresses["client"])
    headers = {"Authorization": f"Bearer {server.token}"}
    connection.request("GET", "/_matrix/client/v3/account/whoami", headers=headers)
    connection.getresponse().read()
    limits = resource.prlimit(server.process.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(server.process.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    for index in range(SAMPLE_WINDOW):
        path = f"/_matrix/client/v3/rooms/{room_id}/send/m.room.message/failed-{index}"
        connection.request("PUT", path, "{}", headers)
        response = connection.getresponse()
        response.read()
        if response.status != 500:
            raise RuntimeError(f"send {index} got status {response.status}, expected 500")
        resource.prlimit(server.process.pid, resource.RLIMIT_NOFILE, limits)
    server.stop_process()
    server.start_process(stack)
    server.send_message(room_id, "after-restart")
    return room_id


def create_block_with_remnant(origin: Server, member: Server) -> tuple[Any, Any]:
    """Returns a room whose text block on member holds a remnant, and the ID of a message in that block."""
    room_id = origin.create_room(preset="public_chat")
    state_id = origin.send_request("PUT", f"/rooms/{room_id}/state/m.room.message", {"body": "state"})["event_id"]
    redact_event(origin, origin, room_id, state_id)
    message_ids = [origin.send_message(room_id, f"block-{i}") for i in range(SEGMENT_ROW_COUNT)]
    member.send_request("POST", f"/join/{room_id}?via=south", {})
    return room_id, message_ids[7]


def redact_event(sender: Server, observer: Server, room_id: str, event_id: str) -> None:
    """Returns when observer has the redaction and its proof."""
    event_count = sender.get_summary(room_id)["event_count"]
    sender.send_request("PUT", f"/rooms/{room_id}/redact/{event_id}/1", {})
    wait_until(lambda: observer.get_summary(room_id)["event_count"] >= event_count + 2)


def zero_remnant(origin: Server, member: Server, room_id: str, message_id: str, stack: ExitStack) -> None:
    """A backup scrubs the block, and then fails to verify it."""
    origin.start_process(stack)
    redact_event(origin, member, room_id, message_id)
    origin.stop_process()
    command = [LAUNCHER, "backup", str(member.directory / "failed"), "--config", str(member.config)]
    if "not a remnant" not in subprocess.run(command, check=False, capture_output=True, text=True).stderr:
        raise RuntimeError("the scrub left the remnant intact")


def write_history(root: Path, stack: ExitStack) -> dict[str, object]:
    """Fills the data directory of the server north, and returns the expected responses."""
    run_weft("federation", "create", "--dir", root / "root")
    north = Server(root, "north", [])
    south = Server(root, "south", [north.addresses["federation"]])
    for server, user in ((north, "alice"), (south, "bob")):
        server.start_process(stack)
        server.register_user(user)
    damaged_room_ids = []
    if IS_DAMAGED:
        damaged_room_ids.append(damage_branch_index(north, stack))
        block_room_id, block_message_id = create_block_with_remnant(south, north)
        damaged_room_ids.append(block_room_id)
    room_id = south.create_room(preset="public_chat", name="Old")
    remote_ids = [south.send_message(room_id, f"remote-{i}") for i in range(MESSAGE_COUNT)]
    north.send_request("POST", f"/join/{room_id}?via=south", {})
    local_ids = [north.send_message(room_id, f"local-{i}") for i in range(300)]
    north.send_message(room_id, "long-" * 4000)
    south.send_request("PUT", f"/rooms/{room_id}/redact/{remote_ids[7]}/1", {})
    south.send_request("PUT", f"/rooms/{room_id}/state/m.room.topic", {"topic": "Water"})
    south.send_request("POST", f"/rooms/{room_id}/ban", {"user_id": "@mallory:south"})
    invited_room_id = south.create_room(invite=["@alice:north"])
    private_room_id = north.create_room(room_alias_name="private", invite=["@carol:east"])
    north.send_request("PUT", f"/rooms/{room_id}/redact/{local_ids[7]}/1", {})
    north.send_request("PUT", "/profile/@alice:north/displayname", {"displayname": "Alice"})
    north.send_request("PUT", "/user/@alice:north/account_data/org.example", {"value": 1})
    north.send_request("POST", f"/rooms/{room_id}/receipt/m.read/{local_ids[-1]}", {})
    definition = {"room": {"timeline": {"limit": 5}}}
    filter_id = north.send_request("POST", "/user/@alice:north/filter", definition)["filter_id"]
    wait_until(lambda: north.get_summary(room_id) == south.get_summary(room_id))
    wait_until(lambda: north.send_request("GET", "/sync")["rooms"].get("invite"))
    south.stop_process()
    sync_token = north.send_request("GET", "/sync")["next_batch"]
    unsynced_event_id = north.send_message(room_id, "after-token")
    page = north.send_request("GET", f"/rooms/{room_id}/messages?dir=b&limit=20")
    paths = [
        "/joined_rooms",
        "/devices",
        "/profile/@alice:north",
        "/directory/room/%23private:north",
        "/user/@alice:north/account_data/org.example",
        f"/user/@alice:north/filter/{filter_id}",
        f"/rooms/{room_id}/members",
        f"/rooms/{room_id}/state/m.room.topic",
        f"/rooms/{room_id}/state/m.room.power_levels",
        f"/rooms/{private_room_id}/members",
        f"/rooms/{room_id}/messages?dir=b&limit=20",
        f"/rooms/{room_id}/messages?dir=b&limit=5&from={page['end']}",
        f"/rooms/{room_id}/messages?dir=f&limit=20",
        f"/rooms/{room_id}/event/{local_ids[7]}",
    ]
    responses = {path: north.send_request("GET", path) for path in paths}
    summary = north.get_summary(room_id)
    run_weft("backup", root / "backup", "--config", north.config)
    if IS_DAMAGED:
        zero_remnant(south, north, block_room_id, block_message_id, stack)
    # This write stays in the write-ahead log.
    north.send_request("PUT", "/user/@alice:north/account_data/org.example.late", {"value": 2})
    north.stop_process()
    return {
        "access_token": north.token,
        "password": PASSWORD,
        "room_id": room_id,
        "invited_room_id": invited_room_id,
        "private_room_id": private_room_id,
        "damaged_room_ids": damaged_room_ids,
        "sync_token": sync_token,
        "unsynced_event_id": unsynced_event_id,
        "receipt_event_id": local_ids[-1],
        "summary": summary,
        "responses": responses,
    }


def main() -> None:
    with ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        (root / "expected.json").write_text(json.dumps(write_history(root, stack)))
        with zipfile.ZipFile(sys.argv[2], "w", zipfile.ZIP_DEFLATED) as archive:
            for file in sorted(root.rglob("*")):
                if file.is_file() and not file.is_relative_to(root / "south"):
                    archive.write(file, file.relative_to(root))


if __name__ == "__main__":
    main()
