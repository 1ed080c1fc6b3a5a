"""Rules for what a device's sync responses add up to."""

from __future__ import annotations

import collections
import itertools
from typing import Any

from checker import Checker
from connection import Json
from event_graph import LEVELS_TYPE, REDACTION_TYPE
from room_model import RoomModel


def check_device(checker: Checker, name: str, device: Json) -> None:
    user = checker.record["users"][device["user_id"]]
    segments: dict[str, list[list[Json]]] = collections.defaultdict(list)
    for update in device["updates"]:
        if update["section"] != "invite":
            if update["is_new"]:
                segments[update["room_id"]].append([])
            segments[update["room_id"]][-1].append(update)
    joined = {room_id for room_id, entries in segments.items() if entries[-1][-1]["section"] == "join"}
    suffix = "_after_rollback" if checker.rollbacks[device["server"]] else ""
    for room_id in joined ^ set(user["joined_rooms"]):
        checker.add_finding(
            "K18_joined_rooms_differ" + suffix,
            name,
            room_id,
            "client lists it" if room_id in joined else "client lacks it",
        )
    for room_id in device["invites"] ^ user["invites"]:
        member = checker.models[room_id].state.get("m.room.member|" + device["user_id"])
        is_lost = suffix and room_id in device["invites"] and member and member.membership == "invite"
        checker.add_finding(
            "note_client_keeps_lost_invite" if is_lost else "C36_client_invites_differ" + suffix,
            name,
            room_id,
            "client lists it" if room_id in device["invites"] else "client lacks it",
        )
    for key, value in user["account_data"].items():
        if value and device["account_data"].get(key) != value and key.split("|")[0] in joined | {""}:
            checker.add_finding(
                "K21_account_data_not_synced" + suffix, name, key, value, device["account_data"].get(key)
            )
    for room_id, entries in segments.items():
        for updates in entries:
            is_current = updates is entries[-1] and room_id in joined and room_id in user["rooms"]
            check_segment(checker, name, device, room_id, updates, user["rooms"][room_id] if is_current else None)
            if is_current and room_id in user["unread"] and updates[-1]["unread"] != user["unread"][room_id]:
                checker.add_finding(
                    "K20_client_unread_differs" + suffix, name, room_id, updates[-1]["unread"], user["unread"][room_id]
                )


def is_resumed_before_leave(checker: Checker, device: Json, update: Json, last_missing_position: int) -> bool:
    """
    Returns whether update, the first after a rejoin, continues the timeline of an earlier membership that a rollback
    has reopened, and the missing events precede both the end of that timeline and update.
    """
    earlier_updates = [
        other
        for other in device["updates"]
        if other["room_id"] == update["room_id"] and other["section"] != "invite" and other["time"] < update["time"]
    ]
    return (
        bool(earlier_updates and update["events"])
        and not update["limited"]
        and checker.has_rollback(device["server"], earlier_updates[-1]["request_time"], update["time"])
        and last_missing_position < update["events"][0].position
        and any(event.position >= last_missing_position for other in earlier_updates for event in other["events"])
    )


def check_segment(
    checker: Checker, name: str, device: Json, room_id: str, updates: list[Json], final: Json | None
) -> None:
    """Replays the updates from a room's first window to its leave section or to the end of the run."""
    model, server = checker.models[room_id], device["server"]
    is_rolled_back = checker.has_rollback(server, updates[0]["request_time"] - 60, updates[-1]["time"])
    suffix = "_after_rollback" if is_rolled_back else ""
    summary = (name, device["mode"], "state_after" if device["uses_state_after"] else "state", room_id)
    # Sliding sync names the present membership while a departed user's pages continue, so a leave does not end the
    # state.
    state: dict[str, str] = checker.sliding_states[name, room_id] if device["mode"].startswith("sliding") else {}
    if updates[0]["is_initial"]:
        state.clear()
    held: dict[str, bool] = {}
    delivered: dict[str, int] = {}
    backfilled: set[str] = set()
    retracted: set[str] = set()
    has_open_gap, is_sliding = False, device["mode"].startswith("sliding")
    may_reload = device["mode"] != "gapless_limit" and (
        is_rolled_back or any("redacts" in model.graph.events[event_id].content for event_id in model.unstable)
    )
    for update in updates:
        events = [event for event in update["events"] if not event.is_synthetic]
        if update["is_reload"] and not may_reload:
            checker.add_finding("D4_reload_without_canceled_redaction", summary, update["time"])
        if update["limited"] and not update["is_new"] and device["mode"].startswith("gapless"):
            # A page is limited if the user rejoined before the last page of an earlier membership.
            has_rejoined = (
                sum(
                    event.state_key == device["user_id"] and event.content.get("membership") == "join"
                    for event in model.graph.events.values()
                )
                > 1
                and not device["is_anchor"]
            )
            checker.add_finding(
                "note_limited_after_rejoin" if has_rejoined else "D4_limited_without_partial_view" + suffix,
                summary,
                update["time"],
            )
        if update["section"] == "leave" and is_sliding:
            events = events[:-1]
        elif update["section"] == "leave":
            last = update["events"][-1] if update["events"] else None
            if last and last.is_synthetic and last.redacts and events:
                checker.add_finding("note_synthetic_redaction_follows_leave", summary, update["time"])
                last = events[-1]
            if not last or last.key != "m.room.member|" + device["user_id"] or last.membership == "join":
                checker.add_finding("K18_leave_without_member_event", summary, update["time"], last)
            events = events[:-1]
        for event in update["state"] + ([] if device["uses_state_after"] else update["events"]):
            if event.key and event.is_synthetic and event.type != LEVELS_TYPE:
                state.pop(event.key, None)
            elif event.key:
                state[event.key] = event.event_id
        retracted.update(event.redacts for event in update["events"] if event.redacts)
        for event in events:
            if event.event_id in delivered and not is_rolled_back and not update["is_initial"]:
                checker.add_finding("K15_event_repeated", summary, update["time"], event)
            delivered.setdefault(event.event_id, len(delivered))
        had_open_gap = (
            has_open_gap
            or any(
                earlier.get("is_late_fill")
                for earlier in itertools.takewhile(lambda other: other is not update, updates)
            )
            if "bounded_ids" in update
            else False
        )
        has_open_gap |= update["limited"] and update["backfill"] is None
        for event in update["backfill"] or []:
            if (
                "bounded_ids" in update
                and not update.get("is_late_fill")
                and not had_open_gap
                and event.event_id not in update["bounded_ids"]
                and event.event_id not in held
                and event.event_id not in model.unstable
            ):
                checker.add_finding("K21_gap_fill_incomplete_after_rollback", summary, update["time"], event)
            if (
                (event.event_id in backfilled or event.event_id in delivered)
                and not checker.rollbacks[server]
                and device["is_anchor"]
                and not is_sliding
            ):
                checker.add_finding("K15_backfill_repeats_event", summary, update["time"], event)
            backfilled.add(event.event_id)
        for event in events + (update["backfill"] or []):
            held[event.event_id] = held.get(event.event_id, False) or event.is_redacted
    if device["mode"].startswith("gapless"):
        check_causal_order(checker, summary, model, delivered, suffix)
        if (
            not checker.has_rollback(server, updates[0]["request_time"])
            and not is_rolled_back
            and room_id not in checker.record["restricted_rooms"]
        ):
            positions = [
                event.position
                for update in updates[1:]
                for event in update["events"][: -1 if update["section"] == "leave" else None]
                if not event.is_synthetic
            ]
            first = max((event.position for event in updates[0]["events"]), default=min(positions, default=0))
            removals = [
                position
                for position, event_id in enumerate(model.servers[server]["log"])
                if model.graph.events[event_id].state_key == device["user_id"]
                and model.graph.events[event_id].content.get("membership") != "join"
            ]
            first = 10**9 if (server, room_id) in checker.forgotten else max([first] + removals)
            skipped = [
                event_id
                for event_id in model.servers[server]["log"][first + 1 : max(positions, default=0)]
                if event_id in model.shown
                and event_id not in model.unstable
                and event_id not in delivered
                and event_id not in backfilled
            ]
            if skipped and updates[0]["events"]:
                checker.add_finding("K15_page_skips_event", summary, updates[0]["time"], len(skipped), skipped[:2])
    if final is None:
        return
    missing = [
        event for event in final["history"] if event.event_id not in held and event.event_id not in model.unstable
    ]
    if has_open_gap:
        checker.add_finding(
            "K22_backfill_failed" + suffix,
            summary,
            [update.get("backfill_error") for update in updates if update["limited"] and update["backfill"] is None],
        )
    elif missing and (not is_sliding or updates[0]["is_initial"]):
        is_resumed = is_resumed_before_leave(checker, device, updates[0], max(event.position for event in missing))
        checker.add_finding(
            "K15_rejoin_not_limited_after_rollback" if is_resumed else "K15_event_missed" + suffix,
            summary,
            len(missing),
            missing[0],
            missing[-1].position,
        )
    # A client removes an edit with its original, unless the edit has a redaction of its own.
    retracted |= (
        model.find_edits(retracted | {event_id for event_id in held if held[event_id]}) - model.directly_redacted
    )
    for event_id, is_redacted in held.items():
        event = model.graph.events.get(event_id)
        if (
            event
            and not is_redacted
            and event_id not in retracted
            and event.type != "m.room.create"
            and (
                event_id in model.redacted
                or event_id in model.void
                and event.state_key is None
                and event.type != REDACTION_TYPE
            )
        ):
            is_unreadable = (
                not any(other.redacts == event_id for other in final["history"])
                and event_id not in model.void
                and room_id in checker.record["restricted_rooms"]
            )
            checker.add_finding(
                "K17_unreadable_redaction_missed" if is_unreadable else "K17_redaction_missed" + suffix,
                summary,
                event_id,
                event.type,
                event.sender,
                event.timestamp / 1000 - checker.record["start_wall"],
            )
    expected = {event.key: event.event_id for event in final["state"]}
    for key in state.keys() | expected.keys():
        if state.get(key) != expected.get(key) and not (
            device["mode"] == "lazy" and key not in state and key.startswith("m.room.member|")
        ):
            is_lost = key in state and state[key] not in model.graph.events
            checker.add_finding(
                "note_client_keeps_lost_state"
                if is_lost and key not in expected
                else "K19_lazy_member_stale_after_rollback"
                if suffix and device["mode"] == "lazy" and key.startswith("m.room.member|")
                else "K16_state_differs" + suffix,
                summary,
                key,
                state.get(key),
                expected.get(key),
                "lost" if is_lost else "",
            )


def check_causal_order(
    checker: Checker, summary: Any, model: RoomModel, delivered: dict[str, int], suffix: str
) -> None:
    """Checks that no event is first delivered after one of its descendants."""
    clock: dict[int, int] = {}
    for event_id in delivered:
        event = model.graph.events.get(event_id)
        if event:
            if clock.get(event.chain, 0) >= event.sequence and event_id not in model.unstable and not suffix:
                checker.add_finding("B2_ancestor_after_descendant", summary, event_id)
                return
            for chain, sequence in event.clock.items():
                if clock.get(chain, 0) < sequence:
                    clock[chain] = sequence
