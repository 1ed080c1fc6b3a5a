"""The conditions under which a rule excuses a response."""

import unittest

from checker import Checker
from cluster_rules import DISK_RESUME_SECONDS, is_refused_by_full_disk
from connection import SLIDING_PATH

FULL_DISK = {"kind": "full_disk", "servers": [1], "start_time": 10, "end_time": 20}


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
