"""Rules for what each user reads after the last heal."""

from __future__ import annotations

import collections

from checker import Checker
from connection import Json


def check_users(checker: Checker) -> None:
    for user_id, user in checker.record["users"].items():
        for room_id, room in user["rooms"].items():
            model = checker.models[room_id]
            observed = [event.event_id for event in room["history"]]
            readable = (
                model.shown
                if user["is_anchor"] or room_id not in checker.record["restricted_rooms"]
                else model.shown & set(observed)
            )
            if observed != [event_id for event_id in model.order if event_id in readable]:
                checker.add_finding(
                    "P6_history_differs",
                    user_id,
                    room_id,
                    len(observed),
                    len(readable),
                    list(set(observed) ^ readable)[:3],
                )
            for event in room["history"]:
                stored = model.graph.events.get(event.event_id)
                if (
                    stored
                    and stored.type != "m.room.create"
                    and (
                        event.is_redacted != (event.event_id in model.redacted)
                        or event.is_redacted
                        and event.marker
                        or not event.is_redacted
                        and event.marker != stored.content.get("marker")
                    )
                ):
                    checker.add_finding("C29_redaction_differs", user_id, room_id, event)
            if {event.key: event.event_id for event in room["state"]} != {
                key: event.event_id for key, event in model.state.items()
            }:
                checker.add_finding("P6_state_differs", user_id, room_id)
            for marker, hits in room["searches"]:
                expected = {event.event_id for event in room["history"] if event.marker == marker}
                if hits != expected:
                    checker.add_finding("K33_search_differs", user_id, room_id, marker, hits, expected)
            check_unread(checker, user_id, user, room_id, observed)
            if "children" in room:
                check_derived_views(checker, user_id, room_id, room)
        for key, value in user["account_data"].items():
            writes = [write for write in checker.record["account_data"] if write[:2] == (user_id, key)]
            last_index = max((index for index, write in enumerate(writes) if write[3] == 200), default=None)
            if (
                last_index is not None
                and checker.is_durable(user["server"], writes[last_index][4], writes[last_index][5])
                and value not in [write[2] for write in writes[last_index:]]
            ):
                checker.add_finding("C1_account_data_lost", user_id, key, value, writes[last_index])
        for room_id, model in checker.models.items():
            member = model.state.get("m.room.member|" + user_id)
            is_invited = member is not None and member.membership == "invite"
            if is_invited != (room_id in user["invites"]) and not model.is_abandoned:
                checker.add_finding(
                    "C36_invite_missing" if is_invited else "C36_stale_invite", user_id, room_id, member
                )


def check_derived_views(checker: Checker, user_id: str, room_id: str, room: Json) -> None:
    if room["form_differences"]:
        checker.add_finding("P6_event_form_differs", user_id, room_id, room["form_differences"][0])
    if sorted(room["word_search"][0]) != sorted(room["word_search"][1]):
        checker.add_finding(
            "K34_paged_search_differs",
            user_id,
            room_id,
            *map(len, room["word_search"]),
            list(set(room["word_search"][0]) ^ set(room["word_search"][1]))[:3],
        )
    shown_ids = {event.event_id for event in room["history"]}
    counts = collections.Counter(
        parent_id
        for _, relation_type, parent_id in room["children"]
        if relation_type == "m.thread" and parent_id in shown_ids
    )
    if room["thread_counts"] != dict(counts) or sorted(room["threads"]) != sorted(counts):
        checker.add_finding(
            "K35_threads_differ",
            user_id,
            room_id,
            set(room["thread_counts"].items()) ^ set(counts.items()),
            set(room["threads"]) ^ set(counts),
        )
    for root_id, children in room["relations"].items():
        if children != [child[0] for child in room["children"] if child[2] == root_id]:
            checker.add_finding(
                "K36_relations_differ",
                user_id,
                room_id,
                root_id,
                len(children),
                set(children) ^ {child[0] for child in room["children"] if child[2] == root_id},
            )
    if room["members"] != {event.event_id for event in room["state"] if event.type == "m.room.member"}:
        checker.add_finding("K37_members_differ", user_id, room_id)


def check_unread(checker: Checker, user_id: str, user: Json, room_id: str, history: list[str]) -> None:
    """Checks the count against bounds, because the effect of a receipt in history order depends on indexing."""
    model = checker.models[room_id]
    events, log = model.graph.events, model.servers[user["server"]]["log"]
    positions = {event_id: position for position, event_id in enumerate(log)}
    receipts = [
        receipt
        for receipt in checker.record["receipts"]
        if receipt[:2] == (user_id, room_id) and receipt[2] in positions
    ]
    certain = [
        positions[receipt[2]]
        for receipt in receipts
        if receipt[3] == 200 and not checker.has_rollback(user["server"], receipt[4])
    ]
    own = [
        position
        for position, event_id in enumerate(log)
        if events[event_id].sender == user_id and events[event_id].type == "m.room.message"
    ]
    own_shown = [
        position
        for position in own
        if log[position] in model.shown
        and log[position] not in model.redacted
        and "m.relates_to" not in events[log[position]].content
    ]
    joins = [
        position
        for position, event_id in enumerate(log)
        if events[event_id].state_key == user_id and events[event_id].content.get("membership") == "join"
    ]
    counted = [
        event_id
        for event_id in history
        if event_id in positions
        and events[event_id].type == "m.room.message"
        and events[event_id].sender != user_id
        and event_id not in model.redacted
    ]
    # Messages are unread from the invite that a join accepts.
    entries = [
        position
        for position, event_id in enumerate(log)
        if events[event_id].state_key == user_id and events[event_id].content.get("membership") in ("invite", "join")
    ]
    upper_start = max(certain + entries[:1], default=0)
    lower_start = max([positions[receipt[2]] for receipt in receipts] + own + joins, default=0)
    receipt_rank = max((model.ranks[receipt[2]] for receipt in receipts), default=0)
    counted = [
        event_id
        for event_id in counted
        if events[event_id].content.get("m.relates_to", {}).get("rel_type") != "m.replace"
    ]
    invites = [
        event_id
        for event_id in history
        if event_id in positions
        and events[event_id].state_key == user_id
        and events[event_id].content.get("membership") == "invite"
    ]

    send_times = {send["event_id"]: send["start_time"] for send in checker.record["sends"]}
    returned_positions = {
        position for position in own_shown if checker.has_rollback(user["server"], send_times.get(log[position], 0))
    }

    def is_read_by_own_message(event_id: str) -> bool:
        """A rollback after an own message can put events before it that its server did not hold at the send."""
        return "m.relates_to" not in events[event_id].content and any(
            positions[event_id] <= position
            and (position not in returned_positions or model.graph.is_in_past(event_id, log[position]))
            for position in reversed(own_shown)
        )

    upper = sum(
        positions[event_id] > upper_start and not is_read_by_own_message(event_id) for event_id in counted + invites
    )
    lower = sum(
        positions[event_id] > lower_start and model.ranks[event_id] > receipt_rank and event_id not in model.redactable
        for event_id in counted
    )
    if room_id in user["unread"] and not lower <= user["unread"][room_id] <= upper:
        checker.add_finding("K20_unread_count", user_id, room_id, lower, user["unread"][room_id], upper)
