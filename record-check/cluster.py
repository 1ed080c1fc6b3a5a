"""A lab cluster: its processes, network, data directories and admin API."""

from __future__ import annotations

import functools
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, Iterable

from connection import ADMIN_PREFIX, CLIENT_PREFIX, Connection, Json

PASSWORD = "record-check-password"
CHECKOUT = Path(__file__).resolve().parent.parent
# Makes each server log its routes.
JAVA_OPTIONS = "-Dorg.slf4j.simpleLogger.log.org.dunmore.weft.server.http.Router=debug"


class Cluster:
    """A lab cluster in a new temporary directory. Leaving the context stops it and deletes the directory."""

    def __init__(
        self, server_count: int, has_own_disks: bool, hostile_behavior: str | None, earlier_release: Path | None
    ) -> None:
        """A hostile server follows the server_count honest ones. All servers start with earlier_release, if given."""
        self.server_count = server_count
        self.up_arguments = ["--servers", str(server_count + bool(hostile_behavior))] + ["--own-disks"] * has_own_disks
        if hostile_behavior:
            self.up_arguments += ["--hostile", f"{server_count}={hostile_behavior}"]
        self.earlier_release = earlier_release
        self.outdated_indexes = set(range(server_count)) if earlier_release else set()
        self.directory = Path(tempfile.mkdtemp(prefix="weft-record-"))
        self.servers: list[Json] = []
        self.created_accounts: set[tuple[int, str]] = set()

    def __enter__(self) -> Cluster:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
        try:
            self.run_command("up", *self.up_arguments, launcher=self.get_server_launcher(0))
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        call_weft("cluster", "down", "--dir", str(self.directory))
        shutil.rmtree(self.directory, ignore_errors=True)

    def run_command(self, command: str, *arguments: str, launcher: str = "") -> None:
        run_weft("cluster", command, "--dir", str(self.directory), *arguments, launcher=launcher)
        self.servers = json.loads((self.directory / "cluster.json").read_text())["servers"]

    def get_server_launcher(self, index: int) -> str:
        return f"{self.earlier_release}/weft" if index in self.outdated_indexes else get_launcher()

    def start_servers(self, indexes: list[int]) -> None:
        for launcher in {self.get_server_launcher(index) for index in indexes}:
            selected = [index for index in indexes if self.get_server_launcher(index) == launcher]
            self.run_command("start", format_indexes(selected), launcher=launcher)

    def cut_network(self, *groups: Iterable[int], is_one_way: bool = False) -> None:
        self.run_command("cut", *(["--one-way"] if is_one_way else []), *map(format_indexes, groups))

    def connect_admin(self, index: int) -> Connection:
        return Connection(self.servers[index]["admin_url"], ADMIN_PREFIX, self.servers[index]["admin_token"])

    def connect_client(self, index: int, token: str = "") -> Connection:
        return Connection(self.servers[index]["client_url"], CLIENT_PREFIX, token)

    def create_session(self, index: int, username: str, device_id: str = "DEVICE") -> Connection:
        """
        Logs in. The token is empty if that fails. An account is created only once, because creating it again after a
        data loss sets its password, which ends the logins that have not returned yet.
        """
        if (index, username) not in self.created_accounts:
            self.connect_admin(index).require_success("POST", "/users", {"username": username, "password": PASSWORD})
            self.created_accounts.add((index, username))
        _, response = self.connect_client(index).send_request(
            "POST",
            "/login",
            {
                "type": "m.login.password",
                "identifier": {"type": "m.id.user", "user": username},
                "password": PASSWORD,
                "device_id": device_id,
            },
            10,
        )
        return self.connect_client(index, response.get("access_token", ""))

    def get_user_id(self, index: int, username: str) -> str:
        return f"@{username}:{self.servers[index]['name']}"

    def get_config_path(self, index: int) -> str:
        return str(self.directory / f"servers/{index}/weft.toml")

    def read_log(self, index: int) -> str:
        return (self.directory / f"servers/{index}/server.log").read_text(errors="replace")

    def create_backup(self, index: int, may_lack_uploads: bool) -> Path:
        """Runs `weft backup` on the running server at index. Exit status 3 is accepted only if may_lack_uploads."""
        path = self.directory / f"backup-{index}-{time.monotonic_ns()}"
        arguments = ("backup", "--config", self.get_config_path(index), str(path))
        accepted_statuses = (0, 3) if may_lack_uploads else (0,)
        run_weft(*arguments, launcher=self.get_server_launcher(index), accepted_statuses=accepted_statuses)
        return path

    def copy_disk(self, index: int) -> Path:
        """Copies the data directory while the process is stopped by SIGSTOP, as a snapshot of a virtual disk would."""
        path = self.directory / f"disk-{index}-{time.monotonic_ns()}"
        os.kill(self.servers[index]["pid"], signal.SIGSTOP)
        try:
            time.sleep(0.2)
            shutil.copytree(self.servers[index]["data_directory"], path)
        finally:
            os.kill(self.servers[index]["pid"], signal.SIGCONT)
        return path

    def replace_data(self, index: int, snapshot: Path | None) -> None:
        """Restores snapshot on the killed server at index, or deletes its data directory if snapshot is None."""
        if snapshot and snapshot.name.startswith("backup-"):
            run_weft(
                "restore",
                "--config",
                self.get_config_path(index),
                str(snapshot),
                launcher=self.get_server_launcher(index),
            )
            return
        shutil.rmtree(self.servers[index]["data_directory"])
        if snapshot:
            shutil.copytree(snapshot, self.servers[index]["data_directory"])

    def get_digests(self, room_id: str, indexes: Iterable[int]) -> dict[int, tuple[Any, ...]]:
        digests: dict[int, tuple[Any, ...]] = {}
        for index in indexes:
            status, room = self.connect_admin(index).send_request("GET", f"/rooms/{room_id}", timeout=10)
            digests[index] = (
                status,
                room.get("event_count"),
                room.get("events_digest", "")[:12],
                room.get("state_digest", "")[:12],
            )
        return digests

    def read_export(self, room_id: str, index: int) -> list[bytes] | None:
        status, data = self.connect_admin(index).send_request("GET", f"/rooms/{room_id}/export", timeout=60)
        return [line for line in data.splitlines() if b'"event_id"' in line] if status == 200 else None


@functools.cache
def get_launcher() -> str:
    """Builds at most once, so that an edit of the sources does not change the release within a run."""
    release = os.environ.get("WEFT_RELEASE") or subprocess.check_output([CHECKOUT / "weft", "build"], text=True)
    return f"{release.strip()}/weft"


def call_weft(*arguments: str, input_text: str = "", launcher: str = "") -> subprocess.CompletedProcess[str]:
    environment = os.environ | ({"JDK_JAVA_OPTIONS": JAVA_OPTIONS} if arguments[0] == "cluster" else {})
    return subprocess.run(
        [launcher or get_launcher(), *arguments],
        input=input_text,
        env=environment,
        capture_output=True,
        text=True,
        check=False,
        timeout=240,
    )


def run_weft(*arguments: str, launcher: str = "", accepted_statuses: tuple[int, ...] = (0,)) -> str:
    """Returns the output, and raises unless the exit status is in accepted_statuses."""
    result = call_weft(*arguments, launcher=launcher)
    if result.returncode not in accepted_statuses:
        raise RuntimeError(
            f"weft {arguments} exited with {result.returncode}: {(result.stdout + result.stderr)[-1500:]}"
        )
    return result.stdout


def parse_server_index(user_id: str) -> int:
    return int(re.findall(r":s(\d+)\.", user_id)[0])


def format_indexes(indexes: Iterable[int]) -> str:
    return ",".join(map(str, sorted(indexes)))
