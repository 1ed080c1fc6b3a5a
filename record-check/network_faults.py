"""Cuts, heals, signals and bundles. None of them changes stored data."""

from __future__ import annotations

import os
import signal
import time
from pathlib import Path
from typing import Any

from cluster import format_indexes
from connection import Json
from recorder import Recorder


def begin_fault(recorder: Recorder, kind: str, servers: list[int], detail: Any = "") -> Json:
    fault = {"kind": kind, "servers": servers, "detail": detail, "start_time": recorder.get_time(), "end_time": 1e9}
    recorder.record["faults"].append(fault)
    recorder.log_progress(f"{kind} {servers} {detail}")
    return fault


def cut_network(recorder: Recorder, groups: list[list[int]], is_one_way: bool = False) -> None:
    previous_cut, recorder.open_cut = recorder.open_cut, begin_fault(recorder, "cut", [], (groups, is_one_way))
    recorder.cluster.cut_network(*groups, is_one_way=is_one_way)
    if previous_cut:
        previous_cut["end_time"] = recorder.get_time()


def heal_network(recorder: Recorder) -> None:
    if recorder.open_cut:
        recorder.cluster.run_command("heal")
        recorder.log_progress("heal")
        recorder.open_cut["end_time"], recorder.open_cut = recorder.get_time(), None


def cut_randomly(recorder: Recorder) -> None:
    order = recorder.random.sample(recorder.indexes, len(recorder.indexes))
    kind = recorder.random.choice(["two_sides", "three_sides", "one_way", "non_transitive"])
    order = order[1:] if kind == "non_transitive" else order
    boundary = recorder.random.randint(1, len(order) - 2)
    first, second = order[:boundary], order[boundary:]
    cut_network(
        recorder, [first, second[::2], second[1::2]] if kind == "three_sides" else [first, second], kind == "one_way"
    )


def interrupt_servers(recorder: Recorder, indexes: list[int], kind: str, seconds: float) -> None:
    record_exits(recorder)
    fault = begin_fault(recorder, kind, indexes, round(seconds, 1))
    for index in indexes:
        os.kill(
            recorder.cluster.servers[index]["pid"],
            {"kill": signal.SIGKILL, "terminate": signal.SIGTERM, "pause": signal.SIGSTOP}[kind],
        )
    time.sleep(seconds)
    if kind == "pause":
        for index in indexes:
            os.kill(recorder.cluster.servers[index]["pid"], signal.SIGCONT)
    else:
        recorder.cluster.run_command("kill", format_indexes(indexes))
        recorder.cluster.start_servers(indexes)
    fault["end_time"] = recorder.get_time()


def record_exits(recorder: Recorder) -> None:
    """Records and restarts each server whose process has ended by itself."""
    for index, server in enumerate(recorder.cluster.servers):
        status_file = Path(f"/proc/{server['pid']}/stat")
        if not status_file.exists() or status_file.read_text().rpartition(")")[2].split()[0] == "Z":
            recorder.record["exits"].append((index, recorder.get_time(), recorder.cluster.read_log(index)[-1500:]))
            recorder.cluster.run_command("kill", str(index))
            recorder.cluster.start_servers([index])


def exchange_bundles(recorder: Recorder) -> None:
    """Carries a bundle across the open cut, and one back."""
    if not recorder.open_cut:
        cut_randomly(recorder)
        time.sleep(4)
    assert recorder.open_cut
    groups = [group for group in recorder.open_cut["detail"][0] if group]
    pair = [recorder.random.choice(group) for group in groups[:2]]
    for source, target in (pair, pair[::-1]):
        path = recorder.cluster.directory / f"bundle-{next(recorder.numbers)}"
        results = [
            recorder.operator.run_server_command(
                source,
                "bundle",
                "export",
                recorder.cluster.servers[target]["name"],
                str(path),
                "--certificate",
                str(recorder.cluster.directory / f"servers/{target}/server.crt"),
            )
        ]
        results += [recorder.operator.run_server_command(target, "bundle", "import", str(path))] * path.exists()
        recorder.record.setdefault("bundles", []).append((source, target, recorder.get_time(), results))
        outcomes = [result[:1] if result[0] == "0" else result for result in results]
        recorder.log_progress(f"bundle {source} to {target}: {outcomes}")
        path.unlink(missing_ok=True)
