"""HTTP connections that return failures as statuses, and the requests that all modules share."""

from __future__ import annotations

import gzip
import http.client
import json
import threading
import time
import urllib.parse
from typing import Any, Callable


Json = dict[str, Any]

CLIENT_PREFIX = "/_matrix/client/v3"

ADMIN_PREFIX = "/_weft/admin/v1"

SLIDING_PATH = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"

TRANSPORT_ERROR = 0

RETRY_STATUSES = (TRANSPORT_ERROR, 401, 429, 503, 507)


class Connection:
    """A keep-alive HTTP connection for each calling thread. A transport error has the status TRANSPORT_ERROR."""

    def __init__(self, url: str, prefix: str, token: str = "", accepts_gzip: bool = False) -> None:
        self.address = urllib.parse.urlsplit(url).netloc
        self.prefix = prefix
        self.token = token
        self.scheme = "Bearer"
        self.accepts_gzip = accepts_gzip
        self.thread_state = threading.local()

    def send_request(self, method: str, path: str, body: Any = None, timeout: float = 30) -> tuple[int, Any]:
        """
        A path that starts with /_ is absolute. A bytes body is sent unchanged; a non-JSON response is returned as
        bytes.
        """
        connection = getattr(self.thread_state, "connection", None) or http.client.HTTPConnection(self.address)
        self.thread_state.connection = connection
        connection.timeout = timeout
        is_reused = connection.sock is not None
        headers = {"Authorization": f"{self.scheme} {self.token}"} if self.token else {}
        if self.accepts_gzip:
            headers["Accept-Encoding"] = "gzip"
        payload = body if body is None or isinstance(body, bytes) else json.dumps(body, separators=(",", ":")).encode()
        try:
            if connection.sock:
                connection.sock.settimeout(timeout)
            connection.request(method, path if path.startswith("/_") else self.prefix + path, payload, headers)
            response = connection.getresponse()
            data = response.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            if is_reused and (method == "GET" or "/send/" in path) and isinstance(error, ConnectionError):
                return self.send_request(method, path, body, timeout)
            return TRANSPORT_ERROR, {"error": repr(error)}
        if response.getheader("Content-Encoding") == "gzip":
            data = gzip.decompress(data)
        content_type = (response.getheader("Content-Type") or "").split(";")[0]
        return response.status, json.loads(data) if content_type == "application/json" else data

    def require_success(self, method: str, path: str, body: Any = None, timeout: float = 60) -> Any:
        status, response = self.send_request(method, path, body, timeout)
        if status != 200:
            raise RuntimeError(f"{method} {self.address}{path[:160]} returned status {status}: {response}")
        return response


def quote_segment(text: str) -> str:
    return urllib.parse.quote(text, safe="")


def wait_until(condition: Callable[[], Any], timeout: float, interval: float = 0.2) -> float | None:
    """Returns the seconds until condition held, or None after timeout seconds."""
    start_time = time.monotonic()
    while not condition():
        if time.monotonic() - start_time > timeout:
            return None
        time.sleep(interval)
    return round(time.monotonic() - start_time, 2)


def join_room(client: Connection, room_id: str, via_index: int = 0) -> None:
    path = f"/join/{room_id}?server_name=s{via_index}.weft.test"
    if wait_until(lambda: client.send_request("POST", path, {}, 60)[0] == 200, 40) is None:
        client.require_success("POST", path, {})


def read_history(client: Connection, room_id: str, direction: str = "f", start: str = "", end: str = "") -> list[Json]:
    """Returns all pages of /messages from the token start to the token end, oldest event first."""
    events: list[Json] = []
    for _ in range(2000):
        page = client.require_success(
            "GET",
            f"/rooms/{room_id}/messages?dir={direction}&limit=1000"
            + (f"&from={start}" if start else "")
            + (f"&to={end}" if end else ""),
        )
        events += page["chunk"]
        if "end" not in page:
            return events if direction == "f" else events[::-1]
        start = page["end"]
    raise RuntimeError(f"/messages of {room_id} did not end after 2000 pages")


def read_pages(client: Connection, path: str, parameter: str = "from") -> list[Json]:
    events, query = [], ""
    for _ in range(500):
        page = client.require_success("GET", path + query)
        events += page["chunk"]
        if "next_batch" not in page:
            return events
        query = f"&{parameter}={quote_segment(page['next_batch'])}"
    raise RuntimeError(f"{path} did not end after 500 pages")
