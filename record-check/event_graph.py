"""Decodes exports, and computes ancestry and history order without any code of the server."""

from __future__ import annotations

import base64
import hashlib
import heapq
import json
import sys

from connection import Json

SEAL_TYPE = "org.dunmore.weft.seal"

REDACTION_TYPE = "m.room.redaction"

LEVELS_TYPE = "m.room.power_levels"


def encode_id(raw: bytes) -> str:
    return sys.intern("$" + base64.urlsafe_b64encode(raw).decode().rstrip("="))


class GraphEvent:
    """One decoded line of an export (docs/spec/protocol.md). declined_id is the invite that it declines, if any."""

    def __init__(self, row: Json) -> None:
        data = base64.b64decode(row["encoded"])
        offset = 65

        def read_bytes(length: int) -> bytes:
            nonlocal offset
            offset += length
            return data[offset - length : offset]

        def read_varint() -> int:
            value = shift = 0
            while True:
                byte = read_bytes(1)[0]
                value |= (byte & 127) << shift
                shift += 7
                if byte < 128:
                    return value

        self.raw_id = hashlib.sha256(data).digest()
        self.event_id = encode_id(self.raw_id)
        self.sequence = read_varint()
        previous = read_bytes(32)
        self.previous = encode_id(previous) if any(previous) else None
        self.cited = [encode_id(read_bytes(32)) for _ in range(read_varint())] + (
            [self.previous] if self.previous else []
        )
        self.sender = sys.intern(read_bytes(read_varint()).decode())
        self.type = sys.intern(read_bytes(read_varint()).decode())
        self.state_key = read_bytes(read_varint()).decode() if read_bytes(1)[0] else None
        self.timestamp = int.from_bytes(read_bytes(8), "big")
        content = base64.b64decode(row["content"])
        self.is_erased = "erasure" in row
        self.has_valid_hashes = self.event_id == row["event_id"] and (
            self.is_erased or hashlib.sha256(content).digest() == data[-32:]
        )
        self.content = json.loads(content) if content and self.sender else {}
        decline = json.loads(content or "{}").get("decline") if not self.sender else None
        self.declined_id = encode_id(base64.b64decode(decline)[:32]) if decline else ""
        self.is_accepted = row["verdict"] == "accepted"
        self.chain = -1
        self.clock: dict[int, int] = {}


class Graph:
    """The union of exports of one room, with vector clocks for ancestry queries."""

    def __init__(self) -> None:
        self.events: dict[str, GraphEvent] = {}
        self.chain_ends: list[str] = []

    def add_event(self, event: GraphEvent) -> None:
        previous = self.events.get(event.previous or "")
        if previous and self.chain_ends[previous.chain] == previous.event_id:
            event.chain = previous.chain
            self.chain_ends[event.chain] = event.event_id
        else:
            event.chain = len(self.chain_ends)
            self.chain_ends.append(event.event_id)
        for cited_id in event.cited:
            for chain, sequence in self.events[cited_id].clock.items():
                if event.clock.get(chain, 0) < sequence:
                    event.clock[chain] = sequence
        event.clock[event.chain] = event.sequence
        self.events[event.event_id] = event

    def is_in_past(self, event_id: str, descendant_id: str) -> bool:
        event = self.events[event_id]
        return self.events[descendant_id].clock.get(event.chain, 0) >= event.sequence

    def compute_order(self) -> list[str]:
        """Returns the history order of docs/spec/history.md."""
        missing_counts = {event_id: len(event.cited) for event_id, event in self.events.items()}
        children: dict[str, list[GraphEvent]] = {}
        for event in self.events.values():
            for cited_id in event.cited:
                children.setdefault(cited_id, []).append(event)
        heap = [(event.timestamp, event.raw_id, event.event_id) for event in self.events.values() if not event.cited]
        order = []
        while heap:
            event_id = heapq.heappop(heap)[2]
            order.append(event_id)
            for child in children.get(event_id, ()):
                missing_counts[child.event_id] -= 1
                if not missing_counts[child.event_id]:
                    heapq.heappush(heap, (child.timestamp, child.raw_id, child.event_id))
        return order
