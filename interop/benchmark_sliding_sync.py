"""Measures sliding sync for a user with many rooms (docs/reference/sliding-sync.md).

Arguments: the number of rooms.
"""

import json
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from benchmark_first_sync import SYNC_FILTER, read_url
from cluster_case import ClusterTestCase
from sync_client import User

SLIDING_PATH = "/unstable/org.matrix.simplified_msc3575/sync"
STATE_NAMES = ("name", "avatar", "topic", "encryption", "canonical_alias", "power_levels", "create", "join_rules")
REQUIRED_STATE = [[f"m.room.{name}", ""] for name in STATE_NAMES] + [["m.room.member", key] for key in ("$LAZY", "$ME")]


def create_room(user: User, index: int) -> str:
    room_id: str = user.send_request("POST", "/createRoom", {"name": f"Room {index}"})["room_id"]
    for _ in range(1 + index % 5):
        user.send_message(room_id, f"message {uuid.uuid4()}")
    return room_id


def create_request(room_count: int) -> bytes:
    config = {
        "ranges": [[0, room_count - 1]],
        "timeline_limit": 1,
        "required_state": REQUIRED_STATE,
        "filters": {"not_room_types": ["m.space"]},
    }
    extensions = {name: {"enabled": True} for name in ("account_data", "receipts", "typing")}
    return json.dumps({"lists": {"all": config}, "extensions": extensions}).encode()


def measure_request(label: str, user: User, path: str, data: bytes | None) -> str:
    start_time = time.monotonic()
    size, body = read_url(f"{user.url}/_matrix/client{path}", user.token, data)
    millis = (time.monotonic() - start_time) * 1000
    response = json.loads(body)
    room_count = len(response["rooms"].get("join", response["rooms"]))
    print(f"{label}: {millis:.0f} ms, {room_count} rooms, {size} bytes with gzip, {len(body)} without")
    return response.get("pos", "")


class SlidingSyncBenchmark(ClusterTestCase):
    server_count = 1

    def measure_rooms(self, room_count: int) -> None:
        [user] = self.register_users("user")
        with ThreadPoolExecutor(8) as executor:
            room_ids = list(executor.map(create_room, [user] * room_count, range(room_count)))
        for _ in range(3):
            position = measure_request("first screen", user, SLIDING_PATH, create_request(20))
        for room_id in room_ids[:3]:
            user.send_message(room_id, "live")
            position = measure_request("one message", user, f"{SLIDING_PATH}?pos={position}", create_request(20))
        measure_request("all rooms", user, f"{SLIDING_PATH}?pos={position}", create_request(room_count))
        measure_request("initial /sync", user, f"/v3/sync?filter={SYNC_FILTER}", None)
        for delay_seconds in (0, 5):
            self.restart_servers("0")
            time.sleep(delay_seconds)
            for _ in range(2):
                label = f"first screen {delay_seconds} s after a restart"
                measure_request(label, user, SLIDING_PATH, create_request(20))


if __name__ == "__main__":
    try:
        SlidingSyncBenchmark.setUpClass()
        SlidingSyncBenchmark("measure_rooms").measure_rooms(int(sys.argv[1]))
    finally:
        SlidingSyncBenchmark.doClassCleanups()
