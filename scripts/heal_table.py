"""Turns the output directories of heal_sampler into the table of where the time of the first heal went."""

import bisect
import gzip
import json
import math
import re
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path

from heal_sampler import COUNTERS_BY_METRIC

STORED_SHARES = (0.1, 0.5, 0.95)
SECONDS_BEFORE_HEAL = 10
LAST_SERVER_COUNT = 8


@dataclass
class Series:
    """The counters of one server and its host over time. Time 0 is the heal, on that host's clock."""

    points_by_name: dict[str, list[tuple[float, float]]] = field(default_factory=lambda: defaultdict(list))

    def add_value(self, name: str, seconds: float, value: float) -> None:
        points = self.points_by_name[name]
        if not points or seconds > points[-1][0]:
            points.append((seconds, value))

    def get_value(self, name: str, seconds: float) -> float:
        """Interpolates between the two nearest samples."""
        points = self.points_by_name[name]
        index = bisect.bisect(points, (seconds, math.inf))
        if index == 0:
            return 0
        if index == len(points):
            return points[-1][1]
        (first_seconds, first), (second_seconds, second) = points[index - 1], points[index]
        return first + (second - first) * (seconds - first_seconds) / (second_seconds - first_seconds)

    def get_increase(self, name: str, end_seconds: float, start_seconds: float = 0) -> float:
        return self.get_value(name, end_seconds) - self.get_value(name, start_seconds)

    def count_stored_events(self, end_seconds: float) -> float:
        # The first metrics that show the end are read up to a second after it.
        return self.get_increase("events", end_seconds + 1)

    def find_progress_seconds(self, share: float, end_seconds: float) -> float:
        expected_count = share * self.count_stored_events(end_seconds)
        times = (step / 10 for step in range(int(end_seconds * 10) + 12))
        reached = next(seconds for seconds in times if self.get_increase("events", seconds) >= expected_count)
        return min(reached, end_seconds)

    def split_loop_seconds(self, end_seconds: float) -> dict[str, float]:
        def get_seconds(name: str) -> float:
            return self.get_increase(name, end_seconds) / 1000

        states = {
            "computing": get_seconds("loop") - get_seconds("loop_kernel"),
            "in the kernel": get_seconds("loop_kernel"),
            "on disk": get_seconds("loop_disk"),
            "stopped for a collection": get_seconds("gc") + get_seconds("gc_wait"),
            "waiting for a core": get_seconds("loop_wait"),
        }
        idle_seconds = end_seconds - sum(states.values())
        return {**states, "idle": idle_seconds, "(the commit thread on disk)": get_seconds("commit_disk")}


def find_heal_time(directory: Path) -> float:
    """Returns the Unix time of the step that follows the first heal."""
    log_file = directory / "runner.log"
    match = re.search(r'"do":\s*"heal".*\n(?:.*\n)*?(\S+) .* step \d+: ', log_file.read_text())
    if match is None:
        raise ValueError(f"{log_file} has no step after a heal")
    return float(match[1])


def read_series(directories: list[Path]) -> dict[int, Series]:
    series_by_index: dict[int, Series] = defaultdict(Series)
    for directory in directories:
        heal_time = find_heal_time(directory)
        with gzip.open(directory / "samples.jsonl.gz", "rt") as lines:
            for sample in map(json.loads, lines):
                for index, counters in sample["servers"].items():
                    for name, value in {**counters, **sample["host"]}.items():
                        read_time = counters["metrics_time"] if name in COUNTERS_BY_METRIC.values() else sample["time"]
                        series_by_index[int(index)].add_value(name, read_time - heal_time, value)
    return series_by_index


def get_percentile(values: list[float], percent: int) -> float:
    return sorted(values)[math.ceil(len(values) * percent / 100) - 1]


def print_phases(series: dict[int, Series], ends: dict[int, float]) -> None:
    print(f"{len(ends)} servers. Seconds until 50%, 90% and all of them:")
    phases = {
        f"have stored {share:.0%}": [series[index].find_progress_seconds(share, end) for index, end in ends.items()]
        for share in STORED_SHARES
    }
    for phase, times in {**phases, "serve everything": list(ends.values())}.items():
        print(f"  {phase:28}" + "".join(f"{get_percentile(times, percent):8.1f}" for percent in (50, 90, 100)))


def print_loop_states(series: dict[int, Series], ends: dict[int, float]) -> None:
    bulk_seconds = get_percentile(list(ends.values()), 90)
    totals: Counter[str] = Counter()
    for index, end in ends.items():
        totals.update(series[index].split_loop_seconds(min(end, bulk_seconds)))
    total_seconds = sum(min(end, bulk_seconds) for end in ends.values())
    print("The event loops, each until it had finished or 90% had:")
    for state, seconds in totals.items():
        print(f"  {state:28}{seconds / total_seconds:8.1%}")


def print_counters(series: dict[int, Series], ends: dict[int, float]) -> None:
    print("Milliseconds of threads, and counts: the median a second before the heal; the median and the most in it")
    for name in ("loop", "gc", "jit", "commit", "other", "events", "received", "sent", "handshakes"):
        before = statistics.median(series[index].get_increase(name, 0, -SECONDS_BEFORE_HEAL) for index in ends)
        during = [series[index].get_increase(name, end) for index, end in ends.items()]
        cells = (before / SECONDS_BEFORE_HEAL, statistics.median(during), max(during))
        print(f"  {name:28}" + "".join(f"{cell:12.0f}" for cell in cells))
    peer_count = statistics.median(series[index].get_value("peers", end) for index, end in ends.items())
    print(f"Connections of the median server: {peer_count:.0f}")


def print_last_servers(series: dict[int, Series], ends: dict[int, float]) -> None:
    print("The median and the last servers: index, end, MB in and out, host's steal and idle share, loop's seconds")
    ranking = sorted(ends, key=ends.__getitem__)
    for index in [ranking[len(ranking) // 2], *ranking[-LAST_SERVER_COUNT:]]:
        received, sent, steal, idle, ticks = (
            series[index].get_increase(name, ends[index]) for name in ("received", "sent", "steal", "idle", "ticks")
        )
        cells = [ends[index], received / 1e6, sent / 1e6, steal / ticks, idle / ticks]
        cells += series[index].split_loop_seconds(ends[index]).values()
        print(f"  {index:4}" + "".join(f"{cell:8.2f}" for cell in cells))


def print_table(directories: list[Path], min_event_count: int) -> None:
    """Covers the servers that stored at least min_event_count events in the heal."""
    report_files = [file for directory in directories for file in directory.glob("report.json")]
    if len(report_files) != 1:
        raise ValueError(f"the directories have {len(report_files)} files named report.json, expected 1")
    report = json.loads(report_files[0].read_text())
    series = read_series(directories)
    heal = report["awaits"][0]
    ends = {
        int(index): seconds
        for index, seconds in heal["server_seconds"].items()
        if int(index) in series and series[int(index)].count_stored_events(seconds) >= min_event_count
    }
    if not ends:
        raise ValueError(f"no server stored {min_event_count} events in the heal; lower --min-events")
    for print_part in (print_phases, print_loop_states, print_counters, print_last_servers):
        print_part(series, ends)
    for name in ("seconds", "audit_seconds", "client_catch_up_seconds", "host_cpu_percent", "host_steal_percent"):
        print(name, heal[name])
    for name in ("confirm_latency_ms", "delivery_latency_ms", "setup_seconds", "peak_rss_mib"):
        print(name, report[name])
