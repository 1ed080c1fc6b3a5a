"""Backups, restores, wipes, damaged files and lost keys."""

from __future__ import annotations

import itertools
import random
import shutil
import time
from pathlib import Path
from typing import Any

from network_faults import begin_fault, record_exits
from reads import run_read
from recorder import Recorder
from sends import repeat_send


def create_snapshot(recorder: Recorder, index: int) -> None:
    has_rollback = any("kill_time" in fault and fault["servers"] == [index] for fault in recorder.record["faults"])
    snapshot = (
        recorder.cluster.create_backup(index, may_lack_uploads=has_rollback)
        if recorder.random.random() < 0.5
        else recorder.cluster.copy_disk(index)
    )
    recorder.log_progress(f"snapshot {snapshot.name}")
    recorder.snapshots[index].append(snapshot)


def damage_files(recorder: Recorder, index: int, includes_mirror: bool) -> list[Any]:
    directory, damage = Path(recorder.cluster.servers[index]["data_directory"]), []
    paths = [
        path
        for path in sorted(directory.iterdir())
        if path.is_file() and path.stat().st_size and (directory / "mirror" / f"{path.name}.copy").exists()
    ]
    paths = paths or [path for path in sorted(directory.glob("*.sst")) if includes_mirror]
    for path in recorder.random.sample(paths, min(len(paths), recorder.random.randint(1, 2))):
        kind, fraction = (
            recorder.random.choice(["bit", "zeros", "zeros", "truncation", "deletion"]),
            recorder.random.random(),
        )
        damage.append((path.name, path.stat().st_size, kind, round(fraction, 3)))
        for target in [path] + [directory / "mirror" / f"{path.name}.copy"] * includes_mirror:
            data = bytearray(target.read_bytes()) if target.exists() else bytearray()
            if data:
                offset = int(len(data) * fraction)
                data[offset : offset + 8192] = (
                    bytes([data[offset] ^ 1]) + data[offset + 1 : offset + 8192]
                    if kind == "bit"
                    else bytes(len(data[offset : offset + 8192]))
                )
                target.unlink() if kind == "deletion" else target.write_bytes(
                    data[:offset] if kind == "truncation" else data
                )
    return damage


def run_operator_loop(recorder: Recorder) -> None:
    while not recorder.is_stopped:
        time.sleep(1.5)
        for index in recorder.rollback_indexes:
            if len(recorder.operator.recovery_keys[index]) > 1 and recorder.operator.recover_log(index):
                recorder.log_progress(f"key recover [{index}]")
                for fault in recorder.record["faults"]:
                    if fault["kind"] == "locked_log" and fault["servers"] == [index]:
                        fault["end_time"] = min(fault["end_time"], recorder.get_time())


def roll_back_server(recorder: Recorder, index: int, kind: str) -> None:
    record_exits(recorder)
    snapshot = (
        recorder.random.choice(recorder.snapshots[index])
        if recorder.snapshots[index] and (kind == "restore" or kind == "lost_key" and recorder.random.random() < 0.4)
        else None
    )
    if kind == "lost_key":
        recorder.snapshots[index] = [path for path in recorder.snapshots[index] if path.name.startswith("backup-")]
        snapshot = snapshot if snapshot in recorder.snapshots[index] else None
    elif kind == "restore":
        kind = (
            "wipe"
            if not snapshot
            else "snapshot_rollback"
            if snapshot.name.startswith("disk-")
            else recorder.random.choice(["restore", "restore_without_data"])
        )
    fault = begin_fault(recorder, kind, [index], snapshot.name if snapshot else "")
    recorder.cluster.run_command("kill", str(index))
    if kind != "damage_one":
        fault["kill_time"] = recorder.get_time()
    if kind.startswith("damage"):
        fault["detail"] = damage_files(recorder, index, kind == "damage_both")
        print("      ", fault["detail"])
    else:
        if kind == "lost_key":
            recorder.operator.issue_key(index)
            begin_fault(recorder, "locked_log", [index])
        if snapshot and kind in ("lost_key", "restore_without_data"):
            recorder.cluster.replace_data(index, None)
        recorder.cluster.replace_data(index, snapshot)
        for path in Path(recorder.cluster.servers[index]["data_directory"]).parent.glob("data.before-restore-*"):
            shutil.rmtree(path)
    time.sleep(recorder.random.choice([0, 0, 4]))
    sends = [
        send
        for send in recorder.record["sends"]
        if send["server"] == index and send["event_id"] and send["kind"] != "state"
    ][-200:]
    for send in recorder.random.sample(sends, min(len(sends), 25)):
        recorder.start_thread(repeat_send, recorder, send)
    recorder.cluster.start_servers([index])
    fault["end_time"] = recorder.get_time()
    anchor = recorder.anchors[index]
    recorder.send_as(anchor.devices[0], "GET", "/account/whoami")
    for room_id, read_kind in itertools.product(anchor.room_ids, ["event", "messages", "joined_rooms"]):
        recorder.start_thread(
            run_read, recorder, anchor.devices[0], room_id, read_kind, random.Random(recorder.random.random())
        )
