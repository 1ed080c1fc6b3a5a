"""Times bundles in both directions across a cut, and then searches of the merged history. Needs root.

Server 0 is cut off from servers 1 and 2. Half of the lines of BODIES are sent on server 0, and half on server 1.
"""

import argparse
import http.client
import json
import statistics
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

from cluster_case import ClusterTestCase, await_event
from sync_client import User

SENDER_COUNT = 6
INDEXING_SECONDS = 40
RARE_WORDS = ["xylophonist", "مستوصفات", "ክሊኒኮች", "净水药片"]


def send_bodies(user: User, room_id: str, sender_index: int, bodies: list[str]) -> None:
    connection = http.client.HTTPConnection(urlsplit(user.url).netloc)
    for index, body in enumerate(bodies):
        path = f"/_matrix/client/v3/rooms/{room_id}/send/m.room.message/{sender_index}-{index}"
        content = json.dumps({"msgtype": "m.text", "body": body}).encode()
        connection.request("PUT", path, content, {"Authorization": f"Bearer {user.token}"})
        assert "event_id" in json.load(connection.getresponse())


def measure_millis(action: Callable[[], object]) -> float:
    start = time.monotonic()
    action()
    return round(1000 * (time.monotonic() - start), 1)


def measure_bundles(cluster: ClusterTestCase, users: list[User], room_id: str) -> None:
    for writer, recipient in ((0, 1), (1, 0), (0, 1)):
        last_event_id = users[writer].send_message(room_id, "last")
        path = cluster.directory / f"{time.monotonic()}.bundle"
        for server, arguments in ((writer, ["export", cluster.servers[recipient]["name"]]), (recipient, ["import"])):
            print(measure_millis(lambda: print(cluster.run_command(server, "bundle", *arguments, path), end="")), "ms")
        print("Server 2 has it after", measure_millis(lambda: await_event(room_id, last_event_id, users)), "ms")


def measure_searches(user: User) -> None:
    def search_once(word: str) -> None:
        count = user.search_messages(word)["count"]
        assert count == (1 if word in RARE_WORDS else 1000), f"{word} has {count} matches"

    for word in [*RARE_WORDS, "e"]:
        print(user.url, word, [measure_millis(lambda: search_once(word)) for _ in range(3)], "ms")


def measure_sends(searcher: User) -> None:
    sender = User(searcher.url, "sender")
    room_id = sender.send_request("POST", "/createRoom", {})["room_id"]
    for name, load in (("idle", lambda: time.sleep(0.2)), ("searching", lambda: searcher.search_messages("xylo"))):
        with ThreadPoolExecutor(1) as pool:
            last_load = [pool.submit(load) for _ in range(15)][-1]
            millis = []
            while not last_load.done():
                millis.append(measure_millis(lambda: sender.send_message(room_id, "live")))
        print(f"Sends while {name}: median {statistics.median(millis)} ms, maximum {max(millis)} ms")


def run_benchmark(bodies: list[str]) -> None:
    cluster = ClusterTestCase()
    users = [User(server["client_url"], "user") for server in cluster.servers]
    room_id = cluster.create_public_room(users)
    cluster.run_cluster_command("cut", "0", "1-2")
    users[0].send_message(room_id, " ".join(RARE_WORDS))
    with ProcessPoolExecutor(SENDER_COUNT) as pool:
        indexes = range(SENDER_COUNT)
        for task in [pool.submit(send_bodies, users[i % 2], room_id, i, bodies[i::SENDER_COUNT]) for i in indexes]:
            task.result()
    measure_bundles(cluster, users, room_id)
    for delay_seconds in (0, INDEXING_SECONDS):
        time.sleep(delay_seconds)
        print(f"After {delay_seconds} s and a restart:")
        cluster.restart_servers("0")
        users[0].list_joined_rooms()
        measure_searches(users[0])
    measure_sends(users[0])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bodies", metavar="BODIES", type=Path, help="a file with one message on each line")
    lines = parser.parse_args().bodies.read_text().splitlines()
    try:
        ClusterTestCase.setUpClass()
        run_benchmark(lines)
    finally:
        ClusterTestCase.doClassCleanups()
