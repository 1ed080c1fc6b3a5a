"""Measures a real ntfy and a bridge in a heal (docs/reference/push.md). Needs ntfy on PATH.

Arguments: the number of messages on the far side of the split.
"""

import json
import subprocess
import sys
import threading
import time

from benchmark_first_sync import fill_room
from cluster_case import await_convergence
from test_application_services import BridgeTestCase
from test_push import send_mention, set_pusher

NTFY_ADDRESS = "127.0.0.1:8090"
NTFY_URL = f"http://{NTFY_ADDRESS}"
MENTION_INTERVAL_SECONDS = 0.25
QUIET_SECONDS = 10


class AlertBenchmark(BridgeTestCase):
    server_count = 2

    def start_ntfy(self) -> dict[str, float]:
        """Returns the arrival time of each notification by its event ID, which a thread keeps up to date."""
        limit = ["--visitor-request-limit-exempt-hosts", "127.0.0.1"]
        self.start_process("ntfy", "serve", "--listen-http", NTFY_ADDRESS, "--base-url", NTFY_URL, *limit)
        command = ["curl", "--silent", "--no-buffer", "--retry", "10", "--retry-connrefused", f"{NTFY_URL}/topic/json"]
        stream = self.start_process(*command, stdout=subprocess.PIPE).stdout
        stream.readline()
        arrival_times = {}

        def read_notifications():
            for message in map(json.loads, stream):
                if "message" in message:
                    arrival_times[json.loads(message["message"])["notification"]["event_id"]] = time.monotonic()

        threading.Thread(target=read_notifications, daemon=True).start()
        return arrival_times

    def measure_heal(self, message_count: int) -> None:
        self.register_bridge(f'client.push_gateways = ["{NTFY_URL}"]')
        arrival_times = self.start_ntfy()
        self.start_bridge()
        near, far = self.register_users("writer")
        reader = self.register_users("reader")[0]
        room_id = self.create_public_room([near, far, reader], {far: 50})
        phone_id = f"@sms_1:{self.servers[0]['name']}"
        near.send_request("POST", f"/rooms/{room_id}/invite", {"user_id": phone_id})
        self.await_join(phone_id)
        await_convergence(room_id, [near, far])
        set_pusher(reader, NTFY_URL)
        self.run_cluster_command("cut", "0", "1")
        gap_mention_id = send_mention(far, room_id, reader)
        fill_room(far, room_id, message_count)
        last_id = far.send_message(room_id, "last")
        earlier_ids = set(arrival_times)

        self.run_cluster_command("heal")
        start_time = time.monotonic()
        send_times = {}
        heal_seconds = None
        with self.event_file.open() as bridged_events:
            while last_id not in bridged_events.read():
                send_time = time.monotonic()
                send_times[send_mention(near, room_id, reader)] = send_time
                if heal_seconds is None and near.find_event(room_id, last_id):
                    heal_seconds = time.monotonic() - start_time
                time.sleep(MENTION_INTERVAL_SECONDS)
        print(f"heal: {heal_seconds:.1f} s; the bridge had the gap after {time.monotonic() - start_time:.1f} s")
        time.sleep(QUIET_SECONDS)
        event_ids = [event["event_id"] for event in self.list_bridged_events()]
        print(f"the bridge got {len(event_ids)} events, {len(event_ids) - len(set(event_ids))} of them twice")
        delays = sorted(arrival_times[event_id] - send_time for event_id, send_time in send_times.items())
        print(f"{len(delays)} live mentions: median {delays[len(delays) // 2]:.2f} s, maximum {delays[-1]:.2f} s")
        other_count = len(arrival_times.keys() - send_times.keys() - earlier_ids - {gap_mention_id})
        print(f"the gap's mention arrived: {gap_mention_id in arrival_times}; other notifications: {other_count}")


if __name__ == "__main__":
    benchmark = AlertBenchmark("measure_heal")
    try:
        AlertBenchmark.setUpClass()
        benchmark.measure_heal(int(sys.argv[1]))
    finally:
        benchmark.doCleanups()
        AlertBenchmark.doClassCleanups()
