"""The state that all threads of a run share."""

from __future__ import annotations

import argparse
import collections
import itertools
import random
import threading
import time
import traceback
from typing import Any, Callable

from callback_server import CallbackServer
from cluster import Cluster
from connection import TRANSPORT_ERROR, Json
from server_operator import Operator
from users import Device, User

REPLICATION_SECONDS = 6


class Recorder:
    """Generates traffic and faults, and builds the record that Checker judges."""

    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        self.cluster, self.options = cluster, options
        self.random = random.Random(options.seed)
        self.start_time = time.monotonic()
        self.indexes = list(range(cluster.server_count))
        self.rollback_indexes = self.random.sample(self.indexes, self.random.randint(2, 3)) if options.rollbacks else []
        self.stable_indexes = [index for index in self.indexes if index not in self.rollback_indexes]
        self.operator = Operator(cluster)
        self.callback_server = CallbackServer(cluster)
        self.configure_servers()
        self.anchors = [User(cluster, index, "anchor", self.random) for index in self.indexes]
        # Several planted faults need a gapless device on a server that loses no data.
        self.anchors[self.stable_indexes[0]].devices[0].set_mode("gapless")
        self.guests = [User(cluster, index, "guest", self.random) for index in self.indexes]
        self.guests += [User(cluster, index, "guest2", self.random) for index in self.random.sample(self.indexes, 2)]
        self.users = self.anchors + self.guests
        self.devices = [device for user in self.users for device in user.devices]
        self.room_anchors: dict[str, list[int]] = {}
        self.room_guests: dict[str, list[User]] = {}
        self.snapshots: dict[int, list[Any]] = collections.defaultdict(list)
        self.numbers = itertools.count()
        self.thread_roots: dict[str, list[str]] = {}
        self.is_traffic_enabled = self.is_draining = self.is_stopped = False
        self.active_writers: set[str] = set()
        self.open_cut: Json | None = None
        self.record: Json = {
            "seed": options.seed,
            "start_wall": time.time() - self.get_time(),
            "sends": [],
            "requests": [],
            "faults": [],
            "reads": [],
            "receipts": [],
            "account_data": [],
            "uploads": [],
            "convergences": [],
            "harness_errors": [],
            "rooms": {},
            "users": {},
            "devices": {device.name: device.record for device in self.devices},
            "log_errors": [],
            "restricted_rooms": set(),
            "room_anchors": self.room_anchors,
            "request_count": 0,
            "has_direct_links": not options.topology,
            "workloads": {},
            "options": vars(options),
            "stable_indexes": self.stable_indexes,
            "archives": self.archives,
            "evicting_indexes": self.evicting_indexes,
            "exits": [],
            "hostile_name": cluster.servers[-1]["name"] if options.hostile else None,
        }

    def configure_servers(self) -> None:
        """The first of two archives may be rolled back, and --archive-faults ensures that."""
        self.archives = self.stable_indexes[: self.options.archives]
        if (
            self.rollback_indexes
            and self.options.archives
            and (self.options.archive_faults or self.options.archives > 1 and self.random.random() < 0.5)
        ):
            self.archives[0] = self.rollback_indexes[-1]
        candidates = [
            index for index in self.rollback_indexes[:2] + self.stable_indexes[::-1] if index not in self.archives
        ]
        self.evicting_indexes = candidates[: self.options.evicting_servers] if self.archives else []
        common_settings = f"client.push_gateways = {[self.callback_server.url]}\n"
        if self.options.quarantine_seconds:
            common_settings += f"federation.erasure_quarantine_hours = {self.options.quarantine_seconds / 3600}\n"
        settings = dict.fromkeys(range(len(self.cluster.servers)), common_settings)
        for index in self.indexes:
            settings[index] += self.operator.register_service(index, self.callback_server.url)
        archive_names = [self.cluster.servers[index]["name"] for index in self.archives]
        evicting_names = [self.cluster.servers[index]["name"] for index in self.evicting_indexes]
        for index in self.evicting_indexes:
            settings[index] += f"storage.budget_mib = 2\nstorage.archives = {archive_names}\n"
        for index in self.archives:
            settings[index] += f"storage.archive_clients = {evicting_names}\n"
        print(f"rollback_indexes={self.rollback_indexes} archives={self.archives} evicting={self.evicting_indexes}")
        self.operator.reconfigure_cluster(
            settings, bool(self.options.lost_keys) or "replace_key" in self.options.faults
        )

    def get_time(self) -> float:
        return round(time.monotonic() - self.start_time, 3)

    def log_progress(self, text: str) -> None:
        print(f"{self.get_time():6.1f} {text}")

    def start_thread(self, target: Callable[..., Any], *arguments: Any) -> threading.Thread:
        def run_target() -> None:
            try:
                target(*arguments)
            except Exception:
                self.record["harness_errors"].append(traceback.format_exc())

        thread = threading.Thread(target=run_target, daemon=True)
        thread.start()
        return thread

    def send_as(self, device: Device, method: str, path: str, body: Any = None, timeout: float = 25) -> tuple[int, Any]:
        """Sends one request. After status 401, which follows a rollback, logs in again with the same device ID."""
        token, start_time = device.client.token, self.get_time()
        status, response = device.client.send_request(method, path, body, timeout)
        self.record["request_count"] += 1
        if status not in (200, TRANSPORT_ERROR) or (method != "GET" and "/send/" not in path and "/sync" not in path):
            self.record["requests"].append(
                (
                    device.name,
                    start_time,
                    self.get_time(),
                    method,
                    path,
                    None if isinstance(body, bytes) else str(body)[:120],
                    status,
                    str(response)[:200],
                )
            )
        if status == 401:
            with device.login_lock:
                if device.client.token == token:
                    user = device.user
                    device.client.token = (
                        self.cluster.create_session(user.server, user.username, device.device_id).token or token
                    )
        return status, response
