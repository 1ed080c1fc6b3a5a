"""The expected content of a room."""

from __future__ import annotations

from typing import Any

from connection import Json
from event_graph import REDACTION_TYPE, SEAL_TYPE, Graph, GraphEvent


class RoomModel:
    """What docs/spec/history.md derives from the graph of a room and from its current state."""

    def __init__(self, record: Json, room_id: str) -> None:
        room = record["rooms"][room_id]
        self.graph: Graph = room["graph"]
        self.servers = room["servers"]
        # Anchors are listed first. A room without a joined user has no reference, and only its past answers are
        # checked.
        reference = next((user for user in record["users"].values() if room_id in user["rooms"]), None)
        self.is_abandoned = reference is None
        self.final = reference["rooms"][room_id] if reference else {"history": [], "state": []}
        self.held = set(self.servers[reference["server"]]["log"] if reference else self.graph.events)
        self.order = self.graph.compute_order()
        self.ranks = {event_id: rank for rank, event_id in enumerate(self.order)}
        self.state = {event.key: event for event in self.final["state"]}
        events = self.graph.events
        self.seals = [
            events[event.event_id]
            for event in self.final["state"]
            if event.type == SEAL_TYPE and event.event_id in events and events[event.event_id].content.get("sealed")
        ]
        self.sealed_users = {
            str(event.state_key).removeprefix("user:") for event in events.values() if event.type == SEAL_TYPE
        }
        self.void = {event_id for event_id in self.held for seal in self.seals if self.is_void(events[event_id], seal)}
        # The effect of a guest's redaction of another server's event depends on resolution. It is taken from one
        # server.
        served = {event.event_id for event in self.final["history"]}
        self.unstable = {event_id for event_id, event in events.items() if event.sender in self.sealed_users}
        self.shown: set[str] = set()
        self.redacted = set(self.servers[reference["server"]]["erased"] if reference else ())
        self.redaction_targets = {
            event.content.get("redacts") for event in events.values() if event.type == REDACTION_TYPE
        }
        self.declines: dict[str, str] = {}
        for event in sorted(
            (events[event_id] for event_id in self.held if events[event_id].declined_id), key=lambda event: event.raw_id
        ):
            self.declines.setdefault(event.declined_id, event.event_id)
            self.unstable.add(event.event_id)
        self.shown.update(self.declines.values())
        for event_id in self.held:
            event = events[event_id]
            if not event.sender or not event.is_accepted or event_id in self.void:
                continue
            if event.type == REDACTION_TYPE:
                target = events[event.content["redacts"]]
                if not event.sender.startswith("@anchor") and event.sender != target.sender:
                    self.unstable.add(event_id)
                    if event_id not in served:
                        continue
                self.redacted.add(target.event_id)
            self.shown.add(event_id)
        # An edit is served like an erased event while its original is redacted.
        # The export of an erased edit has no relation, so the request supplies it.
        contents = {event_id: event.content for event_id, event in events.items()} | {
            send["event_id"]: send["body"]
            for send in record["sends"]
            if send["kind"] == "message" and send["event_id"] in events
        }
        self.original_ids = {
            event_id: relation["event_id"]
            for event_id, content in contents.items()
            if (relation := content.get("m.relates_to", {})).get("rel_type") == "m.replace"
        }
        self.directly_redacted = set(self.redacted)
        self.redacted |= self.find_edits(self.directly_redacted)
        self.redactable = self.redaction_targets | self.find_edits(self.redaction_targets)

    def find_edits(self, event_ids: set[Any]) -> set[str]:
        return {edit_id for edit_id, original_id in self.original_ids.items() if original_id in event_ids}

    def is_join_canceled(self, join: GraphEvent) -> bool:
        """Returns whether an anchor, who never loses that right, has kicked or banned the user concurrently."""
        graph = self.graph
        changes = [
            event
            for event_id in self.order
            if event_id in self.held
            and (event := graph.events[event_id]).is_accepted
            and (event.type, event.state_key) == (join.type, join.state_key)
        ]

        def is_removal(change: GraphEvent) -> bool:
            earlier = [
                other for other in changes if other is not change and graph.is_in_past(other.event_id, change.event_id)
            ]
            replaced = earlier[-1].content.get("membership") if earlier else None
            membership = change.content.get("membership")
            return membership == "ban" or membership == "leave" and replaced in ("invite", "join")

        return any(
            change.sender.startswith("@anchor")
            and not graph.is_in_past(change.event_id, join.event_id)
            and not graph.is_in_past(join.event_id, change.event_id)
            and is_removal(change)
            for change in changes
        )

    def is_void(self, event: GraphEvent, seal: GraphEvent) -> bool:
        ignored_id = seal.content.get("ignored_event")
        return (
            seal.state_key == "user:" + event.sender
            and not self.graph.is_in_past(event.event_id, seal.event_id)
            and not (ignored_id and self.graph.is_in_past(ignored_id, event.event_id))
        )


def remove_unexported_rooms(record: Json) -> list[Any]:
    """
    Removes each room that no server could export, because it has no model. Returns each one's ID, and the confirmed
    messages that some anchor cannot read.
    """
    removed = []
    for room_id in [room_id for room_id, room in record["rooms"].items() if not room["graph"].events]:
        histories = [
            {event.event_id for event in user["rooms"][room_id]["history"]}
            for user in record["users"].values()
            if user["is_anchor"] and room_id in user["rooms"]
        ]
        sent_ids = {
            send["event_id"]
            for send in record["sends"]
            if send["room_id"] == room_id
            and send["kind"] == "message"
            and send["event_id"]
            and send["server"] in record["stable_indexes"]
        }
        removed.append((room_id, [len(sent_ids - history) for history in histories]))
        del record["rooms"][room_id], record["room_anchors"][room_id]
        for key in ("sends", "reads"):
            record[key] = [entry for entry in record[key] if entry["room_id"] != room_id]
        record["uploads"] = [upload for upload in record["uploads"] if upload["send"]["room_id"] != room_id]
        record["old_reads"] = [read for read in record.get("old_reads", []) if read[2]["room_id"] != room_id]
        for entry in [*record["users"].values(), *record["devices"].values()]:
            entry.get("rooms", {}).pop(room_id, None)
            entry["invites"].discard(room_id)
            entry["joined_rooms"] = [other for other in entry.get("joined_rooms", []) if other != room_id]
            entry["updates"] = [update for update in entry.get("updates", []) if update["room_id"] != room_id]
    return removed
