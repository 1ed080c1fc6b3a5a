#!/usr/bin/env python3
"""Usage: measure-live-cpu.py RELEASE_DIRECTORY SCENARIO_FILE STEP_INDEX [RUN_OPTION...]

Runs a scenario on this machine, and prints the CPU time of each server in one step, divided by the messages confirmed
in that step, with the step's latencies. So every server should be in nearly every room. Needs root.
"""

import json
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path


def read_cpu_micros(pid: int) -> float:
    return sum(int((task / "schedstat").read_text().split()[0]) for task in Path(f"/proc/{pid}/task").iterdir()) / 1000


def measure_step(
    release_directory: str, scenario_file: str, step_index: int, options: list[str], report_file: str
) -> list[float]:
    """Returns the microseconds for which each server ran in the step."""
    command = [f"{release_directory}/weft", "scenario", "run", scenario_file, "--report", report_file, *options]
    samples: list[list[float]] = []
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as runner:
        assert runner.stdout
        for line in runner.stdout:
            print(line, end="", file=sys.stderr, flush=True)
            if line.startswith("run directory "):
                cluster_file = Path(line.split()[2], "cluster", "cluster.json")
            elif f"] step {step_index}:" in line or f"] step {step_index + 1}:" in line:
                samples.append(
                    [read_cpu_micros(server["pid"]) for server in json.loads(cluster_file.read_text())["servers"]]
                )
    if runner.returncode or len(samples) != 2:
        sys.exit(f"the run exited with {runner.returncode} after {len(samples)} of 2 samples of step {step_index}")
    return [end - start for start, end in zip(*samples)]


def main() -> None:
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as directory:
        report_file = f"{directory}/report.json"
        micros = measure_step(sys.argv[1], sys.argv[2], int(sys.argv[3]), sys.argv[4:], report_file)
        latencies = json.loads(Path(report_file).read_text())["step_latency_ms"][sys.argv[3]]
    costs = sorted(round(value / latencies["confirm"]["count"]) for value in micros)
    print(
        f"by server {costs}; confirm p99 {latencies['confirm']['p99']} ms; "
        f"delivery p50 {latencies['delivery']['p50']} ms, p99 {latencies['delivery']['p99']} ms; "
        f"mean {statistics.mean(costs):.0f} µs an event"
    )


main()
