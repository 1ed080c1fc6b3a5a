"""The users and devices of the main workload, and what they record of an event."""

from __future__ import annotations

import collections
import random
import sys
import threading
from typing import NamedTuple

from cluster import Cluster
from connection import Json

FILTERS = {
    "gapless": None,
    "gapless_limit": {"room": {"timeline": {"limit": 5, "org.dunmore.weft.gapless": True}}},
    "partial": {"room": {"timeline": {"limit": 20}}},
    "lazy": {"room": {"state": {"lazy_load_members": True}}},
    "sliding": None,
    "sliding_range": None,
}


class Seen(NamedTuple):
    """The checked properties of an event in a response."""

    event_id: str
    type: str
    key: str | None
    redacts: str | None
    is_redacted: bool
    is_synthetic: bool
    position: int
    marker: str | None
    membership: str | None


def summarize_event(event: Json) -> Seen:
    unsigned, content = event.get("unsigned", {}), event["content"]
    return Seen(
        sys.intern(event["event_id"]),
        sys.intern(event["type"]),
        f"{event['type']}|{event['state_key']}" if "state_key" in event else None,
        event.get("redacts"),
        "redacted_because" in unsigned,
        "org.dunmore.weft.synthetic" in unsigned,
        unsigned.get("org.dunmore.weft.arrival_index", -1),
        content.get("marker"),
        content.get("membership"),
    )


class Device:
    """A login with its own /sync loop."""

    def __init__(self, user: User, device_id: str, mode: str, generator: random.Random, lag_seconds: float) -> None:
        self.user, self.device_id, self.mode, self.lag_seconds = user, device_id, mode, lag_seconds
        self.name = f"{user.user_id}/{device_id}"
        self.uses_state_after = generator.random() < 0.5 or mode.startswith("sliding")
        self.client = user.cluster.create_session(user.server, user.username, device_id)
        self.client.accepts_gzip = generator.random() < 0.5
        self.login_lock = threading.Lock()
        self.idle_time = 0.0
        self.joined: set[str] = set()
        self.recent: dict[str, collections.deque[Seen]] = collections.defaultdict(lambda: collections.deque(maxlen=300))
        self.record: Json = {
            "user_id": user.user_id,
            "server": user.server,
            "mode": mode,
            "is_anchor": user.is_anchor,
            "uses_state_after": self.uses_state_after,
            "updates": [],
            "account_data": {},
            "invites": set(),
        }

    def set_mode(self, mode: str) -> None:
        self.mode = self.record["mode"] = mode


class User:
    """
    An anchor never leaves its rooms and is never demoted. A guest joins, leaves, and is kicked, banned and demoted.
    """

    def __init__(self, cluster: Cluster, server: int, username: str, generator: random.Random) -> None:
        self.cluster, self.server, self.username = cluster, server, username
        self.is_anchor = username == "anchor"
        self.user_id = cluster.get_user_id(server, username)
        self.room_ids: list[str] = []
        self.devices = [
            Device(
                self,
                "MAIN",
                generator.choice(["gapless", "gapless", "gapless_limit", "partial", "sliding"]),
                generator,
                0,
            ),
            Device(self, "SECOND", generator.choice(list(FILTERS)), generator, generator.choice([2, 10, 30])),
        ]
