"""Has a site of three servers read a file over a satellite link while messages flow. Prints JSON. Needs root."""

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


def create_scenario(options):
    steps = [{"do": "wait", "seconds": 30}, LOAD, {"do": "wait", "seconds": 15}, {"do": "wait", "seconds": 35}]
    return {
        "name": "media-transfer",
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


def share_file(servers, content):
    """Returns a user on each server, and the URI of the file that the first has sent to all."""
    users = [User(server["client_url"], "media") for server in servers]
    room_id = users[0].send_request("POST", "/createRoom", {"preset": "public_chat"})["room_id"]
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda user: user.join_room(room_id, users[0]), users[1:]))
    uri = upload_file(users[0], content)
    message = {"msgtype": "m.file", "body": "file", "url": uri}
    users[0].send_request("PUT", f"/rooms/{room_id}/send/m.room.message/1", message)
    await_convergence(room_id, users)
    return users, uri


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


def run_benchmark(options, directory):
    scenario_file, report_file = directory / "scenario.json", directory / "report.json"
    scenario_file.write_text(json.dumps(create_scenario(options)))
    command = [WEFT, "scenario", "run", scenario_file, "--report", report_file, "--no-checker"]
    content = os.urandom(int(options.mbit_s * 2_000_000))
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as runner:
        for line in runner.stdout or []:
            if line.startswith("run directory"):
                run_directory = Path(line.split()[-1])
            elif "step 0:" in line:
                servers = json.loads(next(run_directory.rglob("cluster.json")).read_text())["servers"]
                users, uri = share_file(servers, content)
            elif "step 3:" in line:
                result = measure_transfer(servers, users[3:], uri, content)
    report = json.loads(report_file.read_text())
    return result | {name: report[name] for name in ("step_latency_ms", "peak_rss_mib", "violations")}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mbit-s", type=float, default=10, help="the rate of the link; the file takes 16 s of it")
    parser.add_argument("--no-site-labels", action="store_true")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="weft-media-") as directory:
        print(json.dumps(run_benchmark(options, Path(directory))))


if __name__ == "__main__":
    main()
