"""The conditions under which a rule excuses a response."""

import unittest
from types import SimpleNamespace
from typing import Any

from checker import Checker
from cluster_rules import DISK_RESUME_SECONDS, is_refused_by_full_disk, must_keep_room
from connection import SLIDING_PATH
from event_graph import Graph
from room_model import RoomModel

FULL_DISK = {"kind": "full_disk", "servers": [1], "start_time": 10, "end_time": 20}
ANCHOR, GUEST = "@anchor:s0.weft.test", "@guest:s1.weft.test"


def is_excused(method: str = "PUT", path: str = "/send", server: int = 1, time: float = 15, status: int = 507) -> bool:
    faults = [FULL_DISK, {"kind": "pause", "servers": [2], "start_time": 10, "end_time": 20}]
    checker = Checker({"rooms": {}, "log_errors": [], "requests": [], "faults": faults})
    return is_refused_by_full_disk(checker, (f"@user:s{server}.weft.test", time, time, method, path, "", status, ""))


class FullDiskRuleTest(unittest.TestCase):
    def test_excuses_a_write_and_a_download_on_the_full_disk(self) -> None:
        self.assertTrue(is_excused())
        self.assertTrue(is_excused("GET", "/media/download"))
        self.assertTrue(is_excused(time=20 + DISK_RESUME_SECONDS))

    def test_excuses_no_read(self) -> None:
        self.assertFalse(is_excused("GET", "/sync"))
        for path in (SLIDING_PATH, "/search", "/keys/query", "/publicRooms"):
            self.assertFalse(is_excused("POST", path), path)

    def test_excuses_no_other_server_time_or_status(self) -> None:
        self.assertFalse(is_excused(server=2))
        self.assertFalse(is_excused(time=9))
        self.assertFalse(is_excused(time=21 + DISK_RESUME_SECONDS))
        self.assertFalse(is_excused(status=500))


def is_room_required(*changes: tuple[str, str, list[int]], has_short_quarantine: bool = True) -> bool:
    """Each change of the guest's membership has a sender, a membership, and the indexes of the changes it cites."""
    model = RoomModel.__new__(RoomModel)
    model.graph = Graph()
    for index, (sender, membership, cited) in enumerate(changes):
        event: Any = SimpleNamespace(type="m.room.member", state_key=GUEST, is_accepted=True, previous=None, sequence=1)
        event.event_id, event.sender, event.content = str(index), sender, {"membership": membership}
        event.cited, event.clock = [str(cited_index) for cited_index in cited], {}
        model.graph.add_event(event)
    model.order, model.held = list(model.graph.events), set(model.graph.events)
    return must_keep_room(model, 1, has_short_quarantine)


class DeletedRoomRuleTest(unittest.TestCase):
    JOIN = ((ANCHOR, "invite", list[int]()), (GUEST, "join", [0]))

    def test_excuses_a_join_with_a_concurrent_removal(self) -> None:
        self.assertFalse(is_room_required(*self.JOIN, (ANCHOR, "leave", [0])))
        self.assertFalse(is_room_required(*self.JOIN, (ANCHOR, "ban", [0])))

    def test_excuses_no_deletion_before_the_quarantine(self) -> None:
        self.assertTrue(is_room_required(*self.JOIN, (ANCHOR, "ban", [0]), has_short_quarantine=False))

    def test_excuses_no_former_or_later_member(self) -> None:
        self.assertTrue(is_room_required(*self.JOIN, (ANCHOR, "leave", [1])))
        self.assertTrue(is_room_required(*self.JOIN, (ANCHOR, "leave", [0]), (GUEST, "join", [1, 2])))

    def test_excuses_no_concurrent_unban_or_kick_by_a_guest(self) -> None:
        unbans = ((ANCHOR, "leave", [0]), (ANCHOR, "leave", [0]))
        self.assertTrue(is_room_required((ANCHOR, "ban", []), *unbans, (GUEST, "join", [1])))
        self.assertTrue(is_room_required(*self.JOIN, ("@guest:s0.weft.test", "leave", [0])))
