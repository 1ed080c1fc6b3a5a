#!/usr/bin/python3
"""
Records clients' requests to real servers under random faults, and checks the record (docs/internals/record-check.md).
Needs root. Exit status: 1 after a violation, else 2 after an error of the harness or a missed planted fault, else 0.
"""

import argparse
import collections
import json
import pickle
import sys
import traceback

from checker import Checker
from cluster import Cluster
from connection import Json
from expected_failures import EXPECTED_FAILURES
from options import apply_seed, parse_options
from planted_faults import find_missed_plants
from recorder import Recorder
from recording import record_run
from rules import check_all
from topology import configure_topology

PASSED, VIOLATION, HARNESS_ERROR = 0, 1, 2


def create_record(options: argparse.Namespace) -> Json:
    with Cluster(options.servers, bool(options.own_disks), options.hostile, options.earlier_release) as cluster:
        proxy = configure_topology(cluster, options.seed) if options.topology else None
        recorder = None
        try:
            recorder = Recorder(cluster, options)
            record = record_run(recorder)
        finally:
            if recorder:
                recorder.is_stopped = True
                recorder.callback_server.shutdown()
                recorder.callback_server.server_close()
            if proxy:
                proxy.kill()
            if options.save:
                options.save.mkdir(parents=True, exist_ok=True)
                lines = [
                    f"s{index} {line}\n"
                    for index in range(options.servers)
                    for line in cluster.read_log(index).splitlines()
                ]
                (options.save / f"{options.seed}.servers").write_text("".join(lines))
    if options.save:
        (options.save / f"{options.seed}.pickle").write_bytes(pickle.dumps(record))
    return record


def print_findings(checker: Checker) -> None:
    for name, entries in sorted(checker.findings.items()):
        print(
            f"{name}: {len(entries)}" + (f" (expected: {EXPECTED_FAILURES[name]})" if name in EXPECTED_FAILURES else "")
        )
        for entry in entries[: 1 if name.startswith("note_") else 4]:
            print("    ", str(entry)[:700])


def judge_record(record: Json) -> int:
    """Prints the findings and one line of JSON with the totals, and returns the exit status."""
    checker = check_all(record)
    print_findings(checker)
    counts = {name: len(entries) for name, entries in checker.findings.items() if not name.startswith("note_")}
    violations = {name: count for name, count in counts.items() if name not in EXPECTED_FAILURES}
    missed_plants = find_missed_plants(checker)
    for error in record["harness_errors"][:3]:
        print(error)
    totals = {
        "seed": record["seed"],
        "violations": violations,
        "expected_failures": {name: count for name, count in counts.items() if name in EXPECTED_FAILURES},
        "missed_plants": missed_plants,
        "harness_errors": len(record["harness_errors"]),
        "requests": record["request_count"],
        "confirmed_sends": sum(bool(send["event_id"]) for send in record["sends"]),
        "bundles": len(record.get("bundles", [])),
        "evicted_events": sum(
            status.get("storage", {}).get("evicted_events", 0) for status in record["statuses"].values()
        ),
        "faults": collections.Counter(fault["kind"] for fault in record["faults"]),
        "heal_seconds": record["convergences"][-1]["seconds"],
    }
    print(json.dumps(totals))
    return VIOLATION if violations else HARNESS_ERROR if missed_plants or record["harness_errors"] else PASSED


def check_seed(options: argparse.Namespace, seed: int) -> int:
    print(f"seed {seed}")
    try:
        return judge_record(create_record(apply_seed(options, seed)))
    except Exception:
        traceback.print_exc()
        return HARNESS_ERROR


def main() -> int:
    options = parse_options(__doc__)
    if options.load:
        return judge_record(pickle.loads(options.load.read_bytes()))
    statuses = {seed: check_seed(options, seed) for seed in options.seeds}
    print(f"exit status by seed: {statuses}")
    return VIOLATION if VIOLATION in statuses.values() else max(statuses.values())


if __name__ == "__main__":
    sys.stdout = open(sys.stdout.fileno(), "w", buffering=1, closefd=False)
    sys.exit(main())
