"""Measures attachments over a satellite link between two sites of three servers. Prints a line of JSON for each run.

Workloads: "heal" has no files, "pending" is the same heal with 500 MB requested during the split, and "transfer" has
one site read a file while messages flow. Needs root.
"""

import argparse
import hashlib
import json
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster_case import WEFT, await_convergence
from media_client import download_file, upload_file
from sync_client import User

LOAD = {"do": "load", "rate": 20}
FINISH = [{"do": "load", "rate": 0}, {"do": "await_convergence", "timeout_s": 60}]


def create_scenario(options, workload):
    steps = [{"do": "wait", "seconds": 30}]
    if workload == "transfer":
        steps += [LOAD, {"do": "wait", "seconds": 15}, {"do": "wait", "seconds": 35}]
    else:
        steps.append({"do": "cut", "groups": ["0-2", "3-5"]})
        for servers in ("0-2", "3-5"):
            steps.append({"do": "fill", "room": "all", "servers": servers, "events": options.events, "rate": 4000})
        steps += [LOAD, {"do": "wait", "seconds": 3}, {"do": "heal"}, {"do": "await_convergence", "timeout_s": 300}]
    return {
        "name": f"media-{workload}",
        "seed": 5,
        "servers": 6,
        "users": 60,
        "sites": {"west": "0-2", "east": "3-5"},
        "label_sites": not options.no_site_labels,
        "links": [{"between": ["west", "east"], "rtt_ms": 600, "mbit_s": options.mbit_s, "loss_percent": 0.1}],
        "rooms": [{"name": "all", "count": 1, "servers": 6, "users": 60, "weight": 1}],
        "traffic": json.loads((WEFT.parent / "scenarios" / "heal-satellite.json").read_text())["traffic"],
        "steps": steps + FINISH,
    }


def share_files(servers, content, file_count):
    """Returns a user on each server, and the URIs of the files that the first has sent to all."""
    users = [User(server["client_url"], "media") for server in servers]
    room_id = users[0].send_request("POST", "/createRoom", {"preset": "public_chat"})["room_id"]
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda user: user.join_room(room_id, users[0]), users[1:]))
    uris = [upload_file(users[0], content) for _ in range(file_count)]
    for index, uri in enumerate(uris):
        message = {"msgtype": "m.file", "body": "file", "url": uri}
        users[0].send_request("PUT", f"/rooms/{room_id}/send/m.room.message/{index}", message)
    await_convergence(room_id, users)
    return users, uris


def read_link_bytes(servers):
    """Returns the IP bytes that have entered the link emulator, in both directions."""
    rows = [line.split() for line in Path(f"/proc/{servers[0]['pid']}/net/dev").read_text().splitlines()[2:]]
    return sum(int(row[9]) for row in rows if row[0].startswith("link"))


def measure_transfer(servers, readers, uri, content):
    def time_download(user):
        start_time = time.monotonic()
        status, body = download_file(user, uri, timeout_millis=120_000)
        if body != content:
            raise AssertionError(f"status {status}, SHA-256 {hashlib.sha256(body).hexdigest()}")
        return round(time.monotonic() - start_time, 2)

    start_bytes = read_link_bytes(servers)
    with ThreadPoolExecutor() as executor:
        seconds = list(executor.map(time_download, readers))
    return {"seconds": seconds, "link_copies": round((read_link_bytes(servers) - start_bytes) / len(content), 3)}


def run_workload(options, workload, directory):
    scenario_file, report_file = directory / "scenario.json", directory / "report.json"
    scenario_file.write_text(json.dumps(create_scenario(options, workload)))
    command = [WEFT, "scenario", "run", scenario_file, "--report", report_file, "--no-checker", "--concurrent-fills"]
    content = os.urandom(int(options.mbit_s * 2_000_000) if workload == "transfer" else 50_000_000)
    result = {"workload": workload}
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as runner:
        for line in runner.stdout or []:
            if line.startswith("run directory"):
                run_directory = Path(line.split()[-1])
            elif "step 0:" in line:
                servers = json.loads(next(run_directory.rglob("cluster.json")).read_text())["servers"]
                users, uris = share_files(servers, content, 10 if workload == "pending" else 1)
            elif "step 3:" in line and workload == "transfer":
                result |= measure_transfer(servers, users[3:], uris[0], content)
            elif "step 2:" in line and workload == "pending":
                statuses = [download_file(user, uri, timeout_millis=0)[0] for user in users[3:] for uri in uris]
                result["pending_request_count"] = statuses.count(504)
    report = json.loads(report_file.read_text())
    if workload == "transfer":
        result["step_latency_ms"] = report["step_latency_ms"]
    else:
        result |= {name: report["awaits"][0][name] for name in ("seconds", "cut_bytes")}
    return result | {name: report[name] for name in ("peak_rss_mib", "violations")}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+", choices=["heal", "pending", "transfer"])
    parser.add_argument("--events", type=int, default=100_000, help="the events that each side writes in the split")
    parser.add_argument("--mbit-s", type=float, default=10, help='the link\'s rate; "transfer" sends 16 s of it')
    parser.add_argument("--no-site-labels", action="store_true")
    options = parser.parse_args()
    for workload in options.workloads:
        with tempfile.TemporaryDirectory(prefix="weft-media-") as directory:
            print(json.dumps(run_workload(options, workload, Path(directory))), flush=True)


if __name__ == "__main__":
    main()
