"""Sends a multiple of a server's disk budget through it, and pages back to the first message.

Server 0 has the budget, server 1 is a member without one, and servers 2 and 3 are the archives.
"""

import argparse
import base64
import json
import random
import subprocess
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster_case import WEFT, await_convergence
from sync_client import User

SENDER_COUNT = 32
MEBIBYTE = 1 << 20


def run_cluster_command(directory: Path, *arguments: str) -> None:
    subprocess.run([WEFT, "cluster", *arguments, "--dir", directory], check=True, stdout=subprocess.DEVNULL)


def get_used_bytes(server: dict[str, str]) -> int:
    headers = {"Authorization": f"Bearer {server['admin_token']}"}
    request = urllib.request.Request(f"{server['admin_url']}/_weft/admin/v1/status", headers=headers)
    with urllib.request.urlopen(request) as response:
        return json.load(response)["storage"]["used_bytes"]


def configure_storage(server: dict[str, str], settings: str) -> None:
    with open(Path(server["data_directory"]).parent / "weft.toml", "a") as file:
        file.write(f"\n[storage]\n{settings}\n")


def send_messages(user: User, room_id: str, rate: float, seconds: int) -> list[tuple[str, float]]:
    """Returns each text with its latency from the scheduled time. The texts are random, with a median of 64 bytes."""
    results = []
    start_time = time.monotonic()
    for index in range(round(rate * seconds)):
        due_time = start_time + (index + random.random()) / rate
        time.sleep(max(0.0, due_time - time.monotonic()))
        text = base64.b64encode(random.randbytes(8 + round(random.lognormvariate(3.7, 0.8)))).decode()
        user.send_message(room_id, text)
        results.append((text, time.monotonic() - due_time))
    return results


def run_benchmark(servers: list[dict[str, str]], options: argparse.Namespace) -> None:
    users = [User(servers[index % 2]["client_url"], f"user{index}") for index in range(SENDER_COUNT)]
    room_id = users[0].send_request("POST", "/createRoom", {"preset": "public_chat"})["room_id"]
    for user in users[1:]:
        user.join_room(room_id, users[0])
    results: list[tuple[str, float]] = []
    peak_bytes = 0
    start_time = time.monotonic()
    with ThreadPoolExecutor(SENDER_COUNT) as pool:
        while get_used_bytes(servers[1]) < options.multiple * options.budget_mib * MEBIBYTE:
            futures = [pool.submit(send_messages, user, room_id, options.rate / SENDER_COUNT, 20) for user in users]
            while not all(future.done() for future in futures):
                peak_bytes = max(peak_bytes, get_used_bytes(servers[0]))
                time.sleep(0.5)
            results += [result for future in futures for result in future.result()]
            print(len(results), "messages; MiB:", [get_used_bytes(server) >> 20 for server in servers], flush=True)
    latencies = sorted(latency for _, latency in results)
    print(f"{len(results) / (time.monotonic() - start_time):.0f} messages a second; peak {peak_bytes >> 20} MiB")
    print(
        "confirm p50, p99, max in ms:",
        [round(1000 * latencies[int(share * (len(latencies) - 1))]) for share in (0.5, 0.99, 1)],
    )
    await_convergence(room_id, users[:2])
    for name, user in (("with the budget", users[0]), ("without", users[1])):
        start_time = time.monotonic()
        texts = {event["content"].get("body") for event in user.list_history(room_id)}
        assert all(text in texts for text, _ in results), f"the history of {user.user_id} lacks a message"
        print(f"paged to the first message in {time.monotonic() - start_time:.1f} s {name}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--budget-mib", type=int, default=48)
    parser.add_argument("--multiple", type=float, default=5)
    parser.add_argument("--rate", type=float, default=400)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        run_cluster_command(directory, "up", "--servers", "4")
        try:
            servers = json.loads((directory / "cluster.json").read_text())["servers"]
            run_cluster_command(directory, "kill", "0,2,3")
            archive_names = [server["name"] for server in servers[2:]]
            configure_storage(servers[0], f"budget_mib = {options.budget_mib}\narchives = {archive_names}")
            for server in servers[2:]:
                configure_storage(server, f"archive_clients = ['{servers[0]['name']}']")
            run_cluster_command(directory, "start", "0,2,3")
            run_benchmark(servers, options)
        finally:
            run_cluster_command(directory, "down")


if __name__ == "__main__":
    main()
