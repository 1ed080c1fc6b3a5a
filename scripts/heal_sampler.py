"""Runs one host's part of a scenario, and records the counters of that host and its servers.

The output directory gets runner.log, whose lines begin with the Unix time, and samples.jsonl.gz.
Host 0 adds report.json.
"""

import gzip
import json
import os
import re
import socket
import subprocess
import sys
import threading
import time
import tomllib
from collections import Counter
from contextlib import suppress
from pathlib import Path

INTERVAL_SECONDS = 0.5
METRICS_TIMEOUT_SECONDS = 5
SAMPLES_PER_PROCESS_SCAN = 10
MILLISECONDS_PER_TICK = 1000 // os.sysconf("SC_CLK_TCK")
COUNTERS_BY_METRIC = {
    "events": "events",
    "federation_received_bytes_total": "received",
    "federation_sent_bytes_total": "sent",
    "federation_handshakes_total": "handshakes",
    "peers_connected": "peers",
}
GROUPS_BY_THREAD_NAME = {
    "weft-loop": "loop",
    "weft-commit": "commit",
    "VM Thread": "gc",
    "C1 Compiler": "jit",
    "C2 Compiler": "jit",
}


class ServerSampler(threading.Thread):
    """Polls the metrics in a thread of its own, because a busy server answers late."""

    def __init__(self, process_directory: Path, config_file: Path) -> None:
        super().__init__(daemon=True)
        self.process_directory = process_directory
        self.index = int(config_file.parent.name)
        host, port = tomllib.loads(config_file.read_text())["admin"]["listen"].split(":")
        self.address = (host, int(port))
        self.metrics: dict[str, float] = {}
        self.disk_milliseconds: Counter[str] = Counter()

    def run(self) -> None:
        while self.process_directory.exists():
            with suppress(OSError, KeyError):
                self.metrics = self.read_metrics()
            time.sleep(1 - time.time() % 1)

    def read_metrics(self) -> dict[str, float]:
        with socket.create_connection(self.address, METRICS_TIMEOUT_SECONDS) as connection:
            connection.sendall(b"GET /metrics HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
            text = connection.makefile(encoding="utf-8").read()
        values = dict(re.findall(r"^weft_(\w+) (\S+)$", text, re.MULTILINE))
        counters = {counter: int(float(values[metric])) for metric, counter in COUNTERS_BY_METRIC.items()}
        return {**counters, "metrics_time": round(time.time(), 2)}

    def read_counters(self) -> dict[str, float]:
        """Returns the last metrics, and the cumulative milliseconds of each group of threads."""
        counters: Counter[str] = Counter()
        for directory in (self.process_directory / "task").iterdir():
            try:
                status, schedule = (directory / "stat").read_text(), (directory / "schedstat").read_text().split()
            except (FileNotFoundError, ProcessLookupError):
                continue
            name, _, remainder = status.partition("(")[2].rpartition(")")
            fields = remainder.split()
            group = next((group for prefix, group in GROUPS_BY_THREAD_NAME.items() if name.startswith(prefix)), "other")
            counters[group] += int(schedule[0]) // 1_000_000
            if group in ("loop", "gc"):
                counters[f"{group}_wait"] += int(schedule[1]) // 1_000_000
            if group == "loop":
                counters["loop_kernel"] += int(fields[12]) * MILLISECONDS_PER_TICK
            if fields[0] == "D" and group in ("loop", "commit"):
                self.disk_milliseconds[f"{group}_disk"] += int(INTERVAL_SECONDS * 1000)
        return {**counters, **self.disk_milliseconds, **self.metrics}


class HostSampler(threading.Thread):
    def __init__(self, run_directory: Path, output_file: Path) -> None:
        super().__init__()
        self.run_directory = run_directory
        self.output_file = output_file
        self.servers: dict[Path, ServerSampler] = {}
        self.is_stopped = threading.Event()

    def run(self) -> None:
        # A saturated machine would otherwise delay the samples.
        os.nice(-10)
        with gzip.open(self.output_file, "wt") as output:
            sample_count = 0
            while not self.is_stopped.wait(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS):
                if sample_count % SAMPLES_PER_PROCESS_SCAN == 0:
                    self.add_new_servers()
                sample_count += 1
                print(json.dumps(self.take_sample(), separators=(",", ":")), file=output)

    def add_new_servers(self) -> None:
        for directory in set(Path("/proc").glob("[0-9]*")) - set(self.servers):
            with suppress(OSError, ValueError):
                arguments = (directory / "cmdline").read_text().split("\0")
                config_file = Path(arguments[arguments.index("--config") + 1])
                if arguments[0].endswith("java") and config_file.is_relative_to(self.run_directory):
                    self.servers[directory] = ServerSampler(directory, config_file)
                    self.servers[directory].start()

    def take_sample(self) -> dict[str, object]:
        counters_by_index = {}
        for server in self.servers.values():
            with suppress(OSError):
                counters_by_index[server.index] = server.read_counters()
        ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
        host = {"ticks": sum(ticks), "idle": ticks[3] + ticks[4], "steal": ticks[7]}
        return {"time": round(time.time(), 2), "host": host, "servers": counters_by_index}


def run_scenario(output_directory: Path, scenario_file: str, options: list[str]) -> int:
    """Returns the exit code of the runner."""
    output_directory.mkdir(parents=True, exist_ok=True)
    launcher = Path(__file__).resolve().parent.parent / "weft"
    report_file = output_directory / "report.json"
    command = [str(launcher), "scenario", "run", scenario_file, "--report", str(report_file), *options]
    sampler = None
    try:
        with (
            subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as runner,
            (output_directory / "runner.log").open("w") as log,
        ):
            for line in runner.stdout or []:
                print(f"{time.time():.3f}", line, end="", file=log, flush=True)
                print(line, end="", file=sys.stderr)
                if line.startswith("run directory "):
                    run_directory = Path(line.removeprefix("run directory ").strip())
                    sampler = HostSampler(run_directory, output_directory / "samples.jsonl.gz")
                    sampler.start()
    finally:
        if sampler:
            sampler.is_stopped.set()
            sampler.join()
    return runner.returncode
