"""Selects the faults of a run and their times."""

from __future__ import annotations

import time
from typing import Iterator

from data_faults import create_snapshot, roll_back_server
from disk_faults import cut_power, fill_disk
from network_faults import (
    begin_fault,
    cut_network,
    cut_randomly,
    exchange_bundles,
    heal_network,
    interrupt_servers,
    record_exits,
)
from recorder import REPLICATION_SECONDS, Recorder
from sends import send_bulk

DEFAULT_KINDS = "cut cut cut heal heal kill kill terminate pause bundle purge".split()
# A kind that starts with connected_ follows a time without faults, so all earlier writes must outlast it.
DEFAULT_DATA_KINDS = (
    "snapshot snapshot restore restore wipe connected_rollback connected_rollback damage_one damage_both quiet quiet"
).split()
DEFAULT_DISK_KINDS = "power_loss power_loss full_disk".split()
OPTIONAL_KINDS = "bulk replace_key connected_restore connected_wipe".split()
FAULT_KINDS = sorted({*DEFAULT_KINDS, *DEFAULT_DATA_KINDS, *DEFAULT_DISK_KINDS, *OPTIONAL_KINDS})


def run_bulk_split(recorder: Recorder) -> None:
    """Builds a large gap on one or both sides of a cut, and interrupts servers while the gap is imported."""
    room_id, members = recorder.random.choice(
        list(recorder.room_anchors.items())[: 4 : 1 if recorder.random.random() < 0.3 else 4]
    )
    senders = recorder.random.sample(members, 2)
    others = recorder.random.sample(
        [index for index in recorder.indexes if index not in senders], len(recorder.indexes) - 2
    )
    groups = [[senders[0], *others[::2]], [senders[1], *others[1::2]]]
    cut_network(recorder, groups)
    counts = [recorder.random.choice([4300, 8500, 9500]), recorder.random.choice([300, 1200, 4300, 8500])]
    recorder.log_progress(f"bulk {room_id[:8]} {senders} {counts}")
    threads = [
        recorder.start_thread(send_bulk, recorder, recorder.anchors[index], room_id, count)
        for index, count in zip(senders, counts)
    ]
    if recorder.random.random() < 0.4:
        time.sleep(recorder.random.uniform(0.5, 3))
        interrupt_servers(recorder, [senders[0]], "kill", 0)
    for thread in threads:
        thread.join(60)
    if recorder.random.random() < 0.7:
        heal_network(recorder)
    else:
        cut_network(recorder, [groups[0][1:], groups[1]])
    time.sleep(recorder.random.uniform(0.2, 3))
    if recorder.rollback_indexes and recorder.random.random() < 0.4:
        create_snapshot(recorder, recorder.random.choice(recorder.rollback_indexes))
    else:
        interrupt_servers(recorder, recorder.random.sample(members, 2), "kill", 0)


def replace_key(recorder: Recorder, index: int) -> None:
    """Does nothing while a server log is locked."""
    recorder.snapshots[index] = [path for path in recorder.snapshots[index] if path.name.startswith("backup-")]
    faults = recorder.record["faults"]
    if not any(fault["kind"] == "locked_log" and fault["end_time"] > recorder.get_time() for fault in faults):
        fault = begin_fault(recorder, "replace_key", [index])
        recorder.operator.replace_key(index)
        fault["end_time"] = recorder.get_time()


def upgrade_server(recorder: Recorder) -> None:
    index = recorder.random.choice(sorted(recorder.cluster.outdated_indexes))
    recorder.log_progress(f"upgrade [{index}]")
    record_exits(recorder)
    recorder.cluster.outdated_indexes.remove(index)
    interrupt_servers(recorder, [index], recorder.random.choice(["terminate", "kill"]), 2)


def inject_fault(recorder: Recorder, kind: str) -> None:
    index = recorder.random.choice(recorder.rollback_indexes or [0])
    if kind == "replace_key":
        replace_key(recorder, index)
    elif kind == "bundle":
        exchange_bundles(recorder)
    elif kind == "purge":
        result = recorder.operator.run_server_command(index, "erase")
        recorder.log_progress(f"purge [{index}] {result[:80]}")
    elif kind == "quiet":
        heal_network(recorder)
        time.sleep(REPLICATION_SECONDS + 2)
    elif kind == "bulk":
        run_bulk_split(recorder)
    elif kind == "cut":
        cut_randomly(recorder)
        time.sleep(recorder.random.uniform(0, recorder.options.cut_seconds))
    elif kind == "heal":
        heal_network(recorder)
    elif kind in ("kill", "terminate", "pause"):
        indexes = recorder.random.sample(recorder.indexes, recorder.random.choice([1, 1, 2, 3]))
        interrupt_servers(recorder, indexes, kind, recorder.random.uniform(0, 6))
    elif kind == "power_loss":
        indexes = recorder.random.sample(recorder.indexes, recorder.random.choice([1, 2, len(recorder.indexes)]))
        cut_power(recorder, indexes, recorder.random.uniform(0, 3))
    elif kind == "full_disk":
        fill_disk(recorder, recorder.random.choice(recorder.indexes), recorder.random.uniform(3, 9))
    elif kind == "snapshot":
        create_snapshot(recorder, index)
    elif kind.startswith("connected_"):
        inject_fault(recorder, "quiet")
        if kind == "connected_rollback":
            kind = recorder.random.choice(["restore", "restore", "wipe", "damage_both"])
        roll_back_server(recorder, index, kind.removeprefix("connected_"))
        time.sleep(5)
    else:
        roll_back_server(recorder, index, kind)


def iterate_kinds(recorder: Recorder) -> Iterator[str]:
    """Repeats the option --faults in its order, or else the default mix in a new order each time."""
    kinds = (
        DEFAULT_KINDS
        + DEFAULT_DATA_KINDS * recorder.options.rollbacks
        + DEFAULT_DISK_KINDS * recorder.options.own_disks
    )
    while True:
        yield from recorder.options.faults or recorder.random.sample(kinds, len(kinds))


def run_faults(recorder: Recorder) -> None:
    for index in recorder.rollback_indexes:
        create_snapshot(recorder, index)
    start_time, seconds = recorder.get_time(), recorder.options.seconds

    def draw_times(count: int, first_fraction: float, last_fraction: float) -> list[float]:
        return sorted(
            start_time + recorder.random.uniform(first_fraction, last_fraction) * seconds for _ in range(count)
        )

    key_loss_times = draw_times(recorder.options.lost_keys, 0.1, 0.8)
    bulk_times = draw_times(recorder.options.bulks, 0, 0.2 if recorder.archives else 0.7)
    upgrade_times = draw_times(len(recorder.cluster.outdated_indexes), 0.1, 0.9)
    kinds = iterate_kinds(recorder)
    while recorder.get_time() < start_time + seconds or upgrade_times:
        if upgrade_times and recorder.get_time() > upgrade_times[0]:
            upgrade_times.pop(0)
            upgrade_server(recorder)
        elif bulk_times and recorder.get_time() > bulk_times[0]:
            bulk_times.pop(0)
            run_bulk_split(recorder)
        elif key_loss_times and recorder.get_time() > key_loss_times[0]:
            key_loss_times.pop(0)
            roll_back_server(recorder, recorder.rollback_indexes[0], "lost_key")
        else:
            inject_fault(recorder, next(kinds))
        time.sleep(recorder.random.uniform(0.1, 2))
