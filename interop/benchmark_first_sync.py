"""Measures the first /sync of a client that was offline during a heal (docs/spec/history.md).

Arguments: the number of messages on each side of the split.
"""

import gzip
import json
import random
import selectors
import socket
import sys
import time
import urllib.parse
import urllib.request
from concurrent.futures import ProcessPoolExecutor

from cluster_case import ClusterTestCase, await_convergence
from sync_client import User

CONNECTION_COUNT = 64
TOPIC_INTERVAL = 2000
NEWEST_TEXT = "the newest message"
SYNC_FILTER = urllib.parse.quote(
    json.dumps({"room": {"timeline": {"limit": 20}, "state": {"lazy_load_members": True}}})
)
LINK_BYTES_PER_SECOND = 125_000


def fill_room(user: User, room_id: str, message_count: int) -> None:
    """Keeps one request in flight on each connection. A response is short enough to arrive in one read."""
    address = urllib.parse.urlsplit(user.url)
    words = ["".join(random.choices("abcdefghiklmnoprstu", k=random.randint(2, 9))) for _ in range(5000)]
    sent_count = 0

    def send_event(connection: socket.socket) -> None:
        nonlocal sent_count
        sent_count += 1
        text = " ".join(random.choices(words, k=random.randint(1, 23)))
        path, body = f"send/m.room.message/{sent_count}", f'{{"msgtype":"m.text","body":"{text}"}}'
        if sent_count % TOPIC_INTERVAL == 0:
            path, body = "state/m.room.topic", f'{{"topic":"{text}"}}'
        connection.sendall(
            f"PUT /_matrix/client/v3/rooms/{room_id}/{path} HTTP/1.1\r\nHost: weft\r\n"
            f"Authorization: Bearer {user.token}\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
        )

    with selectors.DefaultSelector() as selector:
        for _ in range(CONNECTION_COUNT):
            connection = socket.create_connection((address.hostname, address.port or 80))
            selector.register(connection, selectors.EVENT_READ, connection)
            send_event(connection)
        while selector.get_map():
            for key, _ in selector.select():
                response = key.data.recv(4096)
                if not (response.startswith(b"HTTP/1.1 200") and response.endswith(b"}")):
                    raise OSError(f"a send returned {response!r}")
                if sent_count < message_count:
                    send_event(key.data)
                else:
                    selector.unregister(key.data)
                    key.data.close()


def read_url(url: str, token: str, data: bytes | None = None) -> tuple[int, bytes]:
    """Returns the size of the body as transferred, and the decoded body."""
    request = urllib.request.Request(url, data, {"Authorization": f"Bearer {token}", "Accept-Encoding": "gzip"})
    with urllib.request.urlopen(request, timeout=120) as response:
        body = response.read()
        return len(body), gzip.decompress(body) if response.headers["Content-Encoding"] == "gzip" else body


def measure_first_sync(user: User, token: str) -> str:
    start_time = time.monotonic()
    byte_count = 0
    body = b""
    while NEWEST_TEXT.encode() not in body:
        url = f"{user.url}/_matrix/client/v3/sync?timeout=30000&since={token}&filter={SYNC_FILTER}"
        size, body = read_url(url, user.token)
        byte_count += size
        token = json.loads(body)["next_batch"]
    seconds = time.monotonic() - start_time
    return f"{seconds:.2f} s and {byte_count} bytes, which take {byte_count / LINK_BYTES_PER_SECOND:.2f} s at 1 Mbit/s"


class FirstSyncBenchmark(ClusterTestCase):
    server_count = 2

    def count_digests(self, room_id: str) -> int:
        bodies = [
            read_url(f"{server['admin_url']}/_weft/admin/v1/rooms/{room_id}", server["admin_token"])[1]
            for server in self.servers
        ]
        return len({json.loads(body)["events_digest"] for body in bodies})

    def measure_heal(self, message_count: int) -> None:
        writers = self.register_users("writer")
        readers = self.register_users("reader")
        room_id = self.create_public_room(writers + readers, {writers[1]: 50})
        await_convergence(room_id, writers)
        tokens = [reader.send_request("GET", f"/sync?filter={SYNC_FILTER}")["next_batch"] for reader in readers]
        self.run_cluster_command("cut", "0", "1")
        with ProcessPoolExecutor(2) as executor:
            list(executor.map(fill_room, writers, [room_id] * 2, [message_count] * 2))
            for writer in writers:
                writer.send_message(room_id, NEWEST_TEXT)
            self.run_cluster_command("heal")
            start_time = time.monotonic()
            while self.count_digests(room_id) > 1:
                time.sleep(0.1)
            print(f"heal: {time.monotonic() - start_time:.1f} s")
            for result in executor.map(measure_first_sync, readers, tokens):
                print(f"first sync: {result}")


if __name__ == "__main__":
    try:
        FirstSyncBenchmark.setUpClass()
        FirstSyncBenchmark("measure_heal").measure_heal(int(sys.argv[1]))
    finally:
        FirstSyncBenchmark.doClassCleanups()
