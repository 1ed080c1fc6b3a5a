"""Applies all rules to a record."""

from __future__ import annotations

from checker import Checker
from cluster_rules import check_cluster, check_resolution
from connection import Json
from read_rules import check_old_reads, check_reads
from room_model import remove_unexported_rooms
from send_rules import check_delivery, check_sends
from sync_rules import check_device
from user_rules import check_users
from workloads import WORKLOADS


def check_workloads(checker: Checker) -> None:
    for name, data in checker.record["workloads"].items():
        WORKLOADS[name].check_record(checker, data)


def check_all(record: Json) -> Checker:
    """Returns a checker with all findings. Removes the rooms that no server could export from record."""
    unexported_rooms = remove_unexported_rooms(record)
    checker = Checker(record)
    for entry in unexported_rooms:
        checker.add_finding("D7_room_not_exportable", *entry)
    check_cluster(checker)
    check_sends(checker)
    check_reads(checker)
    check_users(checker)
    check_delivery(checker)
    check_resolution(checker)
    check_old_reads(checker)
    check_workloads(checker)
    for name, device in checker.record["devices"].items():
        check_device(checker, name, device)
    return checker
