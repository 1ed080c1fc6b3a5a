#!/usr/bin/env python3
"""Usage: profile-heal.py SCENARIO_FILE REPORT_FILE [RUN_OPTION...]

Runs a scenario on this machine, and prints where the time of its first heal went. Needs root and `ss`. It reads only
the kernel's counters, so the servers do no work for it.
"""

import json
import math
import os
import re
import subprocess
import sys
import threading
import time
import tomllib
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

SAMPLE_INTERVAL_SECONDS = 0.25
# A transfer begins and ends when it has reached these shares of its bytes.
BEGIN_SHARE, END_SHARE = 0.05, 0.95
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SOCKET_PATTERN = re.compile(r"([\d.]+)\]?:(\d+) +\S+")

# Cumulative seconds and bytes of one server, by name.
Counters = defaultdict[str, float]


@dataclass
class Sample:
    time: float
    servers: list[Counters]


class Sampler(threading.Thread):
    def __init__(self, cluster_directory: Path) -> None:
        super().__init__(daemon=True)
        servers = json.loads((cluster_directory / "cluster.json").read_text())["servers"]
        self.namespace = json.loads((cluster_directory / "launcher.json").read_text())["namespace"]
        self.pids = [server["pid"] for server in servers]
        self.indexes_by_address: dict[str, int] = {}
        self.indexes_by_client_port: dict[str, int] = {}
        for index, server in enumerate(servers):
            settings = tomllib.loads(next(Path(server["data_directory"]).parent.glob("*.toml")).read_text())
            self.indexes_by_address[settings["federation"]["listen"].split(":")[0]] = index
            self.indexes_by_client_port[settings["client"]["listen"].split(":")[1]] = index
        # Closed sockets and ended threads keep their last values.
        self.values: dict[tuple[int, str, str], float] = {}
        self.samples: list[Sample] = []
        self.is_stopped = threading.Event()

    def run(self) -> None:
        # A saturated machine would otherwise delay the samples.
        os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
        while not self.is_stopped.wait(SAMPLE_INTERVAL_SECONDS):
            start_time = time.monotonic()
            self.read_sockets()
            for index, pid in enumerate(self.pids):
                self.read_threads(index, pid, start_time - self.samples[-1].time if self.samples else 0)
            servers: list[Counters] = [defaultdict(float) for _ in self.pids]
            for (index, name, _), value in self.values.items():
                servers[index][name] += value
            self.samples.append(Sample((start_time + time.monotonic()) / 2, servers))

    def read_sockets(self) -> None:
        command = ["ss", "--net", self.namespace, "--tcp", "--info", "--numeric", "--oneline", "state", "established"]
        for line in subprocess.check_output(command, text=True).splitlines():
            if socket := SOCKET_PATTERN.search(line):
                for index, name, field in [
                    (self.indexes_by_address.get(socket[1]), "peer_bytes", "bytes_received"),
                    (self.indexes_by_client_port.get(socket[2]), "client_bytes", "bytes_acked"),
                ]:
                    if index is not None and (byte_count := re.search(rf"{field}:(\d+)", line)):
                        self.values[index, name, socket[0]] = int(byte_count[1])

    def read_threads(self, index: int, pid: int, interval_seconds: float) -> None:
        for directory in Path(f"/proc/{pid}/task").glob("*"):
            try:
                status, schedule = (directory / "stat").read_text(), (directory / "schedstat").read_text().split()
            except (FileNotFoundError, ProcessLookupError):
                continue
            name = re.sub(r"[-\d]+$", "", status[status.index("(") + 1 : status.rindex(")")])
            fields = status[status.rindex(")") + 2 :].split()
            self.values[index, f"running {name}", directory.name] = int(schedule[0]) / 1e9
            self.values[index, f"runnable {name}", directory.name] = int(schedule[1]) / 1e9
            self.values[index, f"kernel {name}", directory.name] = int(fields[12]) / TICKS_PER_SECOND
            if fields[0] == "D":
                key = (index, f"disk {name}", directory.name)
                self.values[key] = self.values.get(key, 0) + interval_seconds


class Profile:
    """The counters of each server over time. Time 0 is the heal."""

    def __init__(self, samples: list[Sample], heal_time: float) -> None:
        self.samples = [Sample(sample.time - heal_time, sample.servers) for sample in samples]

    def get_value(self, index: int, name: str, seconds: float) -> float:
        """Interpolates between the two nearest samples."""
        pairs = list(zip(self.samples, self.samples[1:]))
        before, after = next((pair for pair in pairs if pair[1].time >= seconds), pairs[-1])
        first, second = before.servers[index][name], after.servers[index][name]
        return first + (second - first) * (seconds - before.time) / (after.time - before.time)

    def get_increase(self, index: int, name: str, end_seconds: float, start_seconds: float = 0) -> float:
        return self.get_value(index, name, end_seconds) - self.get_value(index, name, start_seconds)

    def find_transfer_time(self, index: int, name: str, share: float, end_seconds: float) -> float:
        """Returns when the bytes above the rate before the heal reached `share` of those at `end_seconds`."""
        rate = self.get_increase(index, name, 0, self.samples[0].time) / -self.samples[0].time
        times = [end_seconds * step / 200 for step in range(201)]
        excesses = [self.get_increase(index, name, seconds) - rate * seconds for seconds in times]
        return next(seconds for seconds, excess in zip(times, excesses) if excess >= share * max(excesses))

    def split_loop_time(self, index: int, arrival_seconds: float, end_seconds: float) -> dict[str, float]:
        """Divides the time of a server's event loop until `end_seconds`."""

        def sum_increases(names: list[str], seconds: float = end_seconds) -> float:
            return sum(self.get_increase(index, name, seconds) for name in names)

        collection = ["running VM Thread", "runnable VM Thread"]
        busy = ["running weft-loop", "runnable weft-loop", "disk weft-loop", *collection]
        early_seconds = min(arrival_seconds, end_seconds)
        early_sleep_seconds = early_seconds - sum_increases(busy, early_seconds)
        return {
            "computing": sum_increases(["running weft-loop"]) - sum_increases(["kernel weft-loop"]),
            "in the kernel, mostly sending and receiving": sum_increases(["kernel weft-loop"]),
            "blocked on the disk": sum_increases(["disk weft-loop"]),
            "stopped for a collection": sum_increases(collection),
            "waiting for a core": sum_increases(["runnable weft-loop"]),
            "idle before the gap arrives": early_sleep_seconds,
            "idle after that": end_seconds - sum_increases(busy) - early_sleep_seconds,
            "(the commit thread is blocked on the disk)": sum_increases(["disk weft-commit"]),
        }


def get_percentile(values: list[float], percent: int) -> float:
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1]


def print_profile(profile: Profile, report_file: Path) -> None:
    report = json.loads(report_file.read_text())
    heal = report["awaits"][0]
    ends = {int(index): seconds for index, seconds in heal["server_seconds"].items()}
    # The other servers are not members of the room with the gap.
    gap_bytes = {index: profile.get_increase(index, "peer_bytes", ends[index]) for index in ends}
    members = [index for index in ends if gap_bytes[index] >= heal["body_bytes_compressed"] / 2]
    arrivals = {index: profile.find_transfer_time(index, "peer_bytes", BEGIN_SHARE, ends[index]) for index in members}
    client_seconds = heal["client_catch_up_seconds"]
    phases = {
        "The gap begins to arrive": list(arrivals.values()),
        "It has arrived": [profile.find_transfer_time(i, "peer_bytes", END_SHARE, ends[i]) for i in members],
        "The server serves it": [ends[index] for index in members],
        "A client has read it": [
            profile.find_transfer_time(index, "client_bytes", END_SHARE, client_seconds) for index in members
        ],
    }
    print(f"{len(members)} of {len(ends)} servers received the gap. Seconds until 50%, 90% and all of them:")
    for phase, times in phases.items():
        print(f"  {phase:28}" + "".join(f"{get_percentile(times, percent):8.2f}" for percent in (50, 90, 100)))

    bulk_seconds = get_percentile([ends[index] for index in members], 90)
    totals: Counter[str] = Counter()
    for index in members:
        totals.update(profile.split_loop_time(index, arrivals[index], min(ends[index], bulk_seconds)))
    total_seconds = sum(min(ends[index], bulk_seconds) for index in members)
    print("The event loops, each until it had finished or 90% had:")
    for state, seconds in totals.items():
        print(f"  {state:46}{seconds / total_seconds:7.1%}")

    names = {name for server in profile.samples[-1].servers for name in server if name.startswith("running ")}
    cpu_seconds = Counter({name: sum(profile.get_increase(i, name, bulk_seconds) for i in ends) for name in names})
    print("CPU seconds of all servers until then:", {name: round(value) for name, value in cpu_seconds.most_common(7)})

    print("The median server and the last five: index, end, arrival, MB received, and seconds in each state")
    ranking = sorted(members, key=ends.__getitem__)
    for index in [ranking[len(ranking) // 2], *ranking[-5:]]:
        states = profile.split_loop_time(index, arrivals[index], ends[index])
        cells = [ends[index], arrivals[index], gap_bytes[index] / 1e6, *states.values()]
        print(f"  {index:4}" + "".join(f"{cell:7.2f}" for cell in cells))
    for field in ("seconds", "cpu_seconds", "runner_cpu_seconds", "host_cpu_percent", "host_steal_percent"):
        print(field, heal[field])
    for field in ("confirm_latency_ms", "delivery_latency_ms"):
        print(field, report[field])


def main() -> int:
    if len(sys.argv) < 3:
        print(__doc__, file=sys.stderr)
        return 2
    steps = [step["do"] for step in json.loads(Path(sys.argv[1]).read_text())["steps"]]
    heal_index = steps.index("heal") if "heal" in steps else 0
    if heal_index == 0 or steps[heal_index - 1 : heal_index + 2] != ["wait", "heal", "await_convergence"]:
        print(f"{sys.argv[1]}: the first heal must follow a wait and precede an await_convergence", file=sys.stderr)
        return 2
    launcher = Path(__file__).resolve().parent.parent / "weft"
    command = [str(launcher), "scenario", "run", sys.argv[1], "--report", *sys.argv[2:]]
    sampler, heal_time, is_measured = None, 0.0, False
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as runner:
        for line in runner.stdout or []:
            print(line, end="", file=sys.stderr)
            if line.startswith("run directory "):
                cluster_directory = Path(line.removeprefix("run directory ").strip()) / "cluster"
            elif f"] step {heal_index - 1}: " in line:
                sampler = Sampler(cluster_directory)
                sampler.start()
            elif f"] step {heal_index + 1}: " in line:
                heal_time = time.monotonic()
            elif sampler and "] servers converged " in line:
                sampler.is_stopped.set()
                is_measured = True
    if sampler and is_measured:
        print_profile(Profile(sampler.samples, heal_time), Path(sys.argv[2]))
    return runner.returncode


if __name__ == "__main__":
    sys.exit(main())
