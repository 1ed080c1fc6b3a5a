"""The base of the feature workloads. Each has its own users, part of the record, rules and planted faults."""

from __future__ import annotations

import abc
import base64
import itertools
import random
import time
from typing import Any, Callable, Iterator

from checker import Checker
from connection import TRANSPORT_ERROR, Json, join_room, wait_until
from recorder import Recorder

TRANSIENT_STATUSES = (TRANSPORT_ERROR, 429, 503, 507)

Plants = list[tuple[str, Callable[[Json], Any]]]


def retry_transient_failures(
    recorder: Recorder, send_request: Callable[[], tuple[int, Any]], timeout: float
) -> tuple[int, Any]:
    """Repeats send_request until a definite response, or for timeout seconds."""
    deadline = time.monotonic() + timeout
    while True:
        status, response = send_request()
        if status not in TRANSIENT_STATUSES or recorder.is_stopped or time.monotonic() > deadline:
            return status, response
        time.sleep(0.25)


class Session:
    """A login of one user. Status 401 is recorded, and followed by a new login unless is_disposable is set."""

    def __init__(
        self, recorder: Recorder, server: int, username: str, device_id: str = "MAIN", is_disposable: bool = False
    ) -> None:
        self.recorder, self.server, self.username, self.device_id, self.is_disposable = (
            recorder,
            server,
            username,
            device_id,
            is_disposable,
        )
        self.user_id = recorder.cluster.get_user_id(server, username)
        self.name = f"{self.user_id}/{device_id}"
        self.client = recorder.cluster.create_session(server, username, device_id)

    def send_request(self, method: str, path: str, body: Any = None, timeout: float = 30) -> tuple[int, Any]:
        start_time = self.recorder.get_time()
        status, response = self.client.send_request(method, path, body, timeout)
        self.recorder.record["request_count"] += 1
        if status not in (200, TRANSPORT_ERROR) and not self.is_disposable or status >= 500:
            self.recorder.record["requests"].append(
                (
                    self.name,
                    start_time,
                    self.recorder.get_time(),
                    method,
                    path,
                    str(body)[:120],
                    status,
                    str(response)[:200],
                )
            )
        if status == 401 and not self.is_disposable:
            self.client.token = (
                self.recorder.cluster.create_session(self.server, self.username, self.device_id).token
                or self.client.token
            )
        return status, response

    def retry_request(self, method: str, path: str, body: Any = None, timeout: float = 200) -> tuple[int, Any]:
        """The request must be idempotent."""
        return retry_transient_failures(self.recorder, lambda: self.send_request(method, path, body, 70), timeout)

    def require_success(self, method: str, path: str, body: Any = None) -> Any:
        status, response = self.retry_request(method, path, body, 60)
        if status != 200:
            raise RuntimeError(f"{self.name}: {method} {path[:160]} returned status {status}: {response}")
        return response


class Workload(abc.ABC):
    name = ""

    def __init__(self, recorder: Recorder) -> None:
        self.recorder, self.get_time = recorder, recorder.get_time
        self.random = random.Random(f"{recorder.options.seed}{self.name}")
        self.numbers = itertools.count()
        self.data: Json = recorder.record["workloads"].setdefault(self.name, {})
        self.idle_times: dict[str, float] = {}

    @abc.abstractmethod
    def set_up(self) -> None:
        """Creates the users and rooms, and starts the threads."""

    def finish_faults(self) -> None:
        """Runs after the random faults, while the traffic continues. The last heal follows."""

    @abc.abstractmethod
    def read_final(self) -> None:
        """Adds the state after the last heal to self.data."""

    @staticmethod
    @abc.abstractmethod
    def check_record(checker: Checker, data: Json) -> None:
        """Adds the findings in data to checker."""

    @staticmethod
    @abc.abstractmethod
    def list_plants(server: int) -> Plants:
        """Returns each rule with a function that makes data violate it. The server at that index has lost no data."""

    def create_sessions(self, username: str, **options: Any) -> list[Session]:
        return [Session(self.recorder, index, username, **options) for index in self.recorder.indexes]

    def create_device_keys(self, session: Session) -> Json:
        return {
            "device_keys": {
                "user_id": session.user_id,
                "device_id": session.device_id,
                "algorithms": ["m.olm.v1.curve25519-aes-sha2"],
                "signatures": {},
                "keys": {
                    f"{algorithm}:{session.device_id}": base64.b64encode(self.random.randbytes(32)).decode().rstrip("=")
                    for algorithm in ("curve25519", "ed25519")
                },
            }
        }

    def start_writer(self, function: Callable[..., Any], mean_interval: float, *arguments: Any) -> None:
        """Calls function at exponential intervals while traffic is enabled."""

        def run_loop() -> None:
            key = f"{self.name}{next(self.numbers)}"
            while not self.recorder.is_stopped:
                time.sleep(min(self.random.expovariate(1 / mean_interval), 4 * mean_interval))
                self.recorder.active_writers.add(key)
                try:
                    if self.recorder.is_traffic_enabled:
                        function(*arguments)
                finally:
                    self.recorder.active_writers.discard(key)

        self.recorder.start_thread(run_loop)

    def iterate_syncs(self, session: Session, lag_seconds: float = 0) -> Iterator[tuple[float, Json]]:
        """Yields (request time, response) of /sync, and discards 2% of the responses as lost."""
        since = ""
        self.idle_times[session.name] = 0
        while not self.recorder.is_stopped:
            request_time = self.get_time()
            status, response = session.send_request(
                "GET", "/sync?use_state_after=true&timeout=1500" + (f"&since={since}" if since else "")
            )
            time.sleep(0.2)
            if status == 200 and (not since or self.recorder.is_draining or self.random.random() > 0.02):
                yield request_time, response
                since = response["next_batch"]
                if not any(response.get("rooms", {}).values()) and not response.get("to_device", {}).get("events"):
                    self.idle_times[session.name] = request_time
                if lag_seconds and self.random.random() < 0.2:
                    wait_until(lambda: self.recorder.is_draining, self.random.expovariate(1 / lag_seconds), 0.3)

    def wait_for_idle_syncs(self) -> None:
        start_time = self.get_time()
        wait_until(lambda: all(idle_time > start_time for idle_time in self.idle_times.values()), 30)

    def create_shared_room(self, sessions: list[Session], **options: Any) -> str:
        room_id = sessions[0].require_success("POST", "/createRoom", {"preset": "public_chat", **options})["room_id"]
        for session in sessions[1:]:
            join_room(session.client, room_id, sessions[0].server)
        return room_id
