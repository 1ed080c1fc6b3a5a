#!/usr/bin/env python3
"""Prints a scenario of random faults under load, which depends on the seed alone.

Usage: generate_scenario.py SEED > random.json
"""

import json
import random
import sys
from collections.abc import Iterable
from typing import Any

Step = dict[str, Any]
FAULT_COUNT = 18
BEHAVIORS = (
    "missing_parents fork_flood state_fork_flood forge replay withhold trickle false_summary backdate_after_ban "
    "request_flood"
).split()
AWAIT: Step = {"do": "await_convergence", "timeout_s": 90}


def format_servers(servers: Iterable[int]) -> str:
    return ",".join(map(str, sorted(servers)))


class FaultSchedule:
    """Appends faults that are valid after the earlier ones. Hostile servers are cut off, but never stopped."""

    def __init__(self, generator: random.Random, server_count: int, honest_servers: set[int]) -> None:
        self.generator = generator
        self.server_count = server_count
        self.running = set(honest_servers)
        self.stopped: dict[str, set[int]] = {"start": set(), "resume": set()}
        self.snapshots: set[int] = set()
        self.steps: list[Step] = []

    def draw_servers(self, candidates: Iterable[int], max_count: int) -> set[int]:
        servers = sorted(candidates)
        return set(self.generator.sample(servers, min(len(servers), self.generator.randint(1, max_count))))

    def add_server_step(self, action: str, servers: set[int]) -> None:
        if servers:
            self.steps.append({"do": action, "servers": format_servers(servers)})

    def stop_servers(self) -> None:
        action, undo_action = self.generator.choice([("kill", "start"), ("pause", "resume")])
        servers = self.draw_servers(self.running, 3)
        self.add_server_step(action, servers)
        if servers and action == "kill" and self.generator.random() < 0.5:
            self.steps[-1]["power_loss"] = True
        self.running -= servers
        self.stopped[undo_action] |= servers

    def run_stopped_servers(self) -> None:
        for action, servers in self.stopped.items():
            self.add_server_step(action, servers)
            self.running |= servers
            servers.clear()

    def change_disks(self) -> None:
        action = self.generator.choice(["snapshot_disk", "restore_disk", "restore_disk", "wipe_disk"])
        if action == "restore_disk" and not self.running & self.snapshots:
            action = "snapshot_disk"
        servers = self.draw_servers(self.running & self.snapshots if action == "restore_disk" else self.running, 2)
        for step_action in ("kill", action, "start"):
            self.add_server_step(step_action, servers)
        if action == "snapshot_disk":
            self.snapshots |= servers

    def cut_network(self) -> None:
        group_count = self.generator.randint(2, 4)
        # The servers of the extra group are left out, so they reach all.
        labels = [self.generator.randrange(3 * group_count + 1) // 3 for _ in range(self.server_count)]
        groups = [format_servers(i for i, label in enumerate(labels) if label == group) for group in range(group_count)]
        groups = [group for group in groups if group]
        if len(groups) > 1:
            self.steps.append({"do": "cut", "groups": groups, "one_way": self.generator.random() < 0.25})

    def block_pair(self) -> None:
        first = self.draw_servers(range(self.server_count), self.server_count // 2)
        second = self.draw_servers(set(range(self.server_count)) - first, self.server_count)
        self.steps.append({"do": "block", "pairs": [[format_servers(first), format_servers(second)]]})

    def heal_network(self) -> None:
        self.steps.append({"do": "heal"})

    def add_fault(self) -> None:
        faults = [self.stop_servers, self.run_stopped_servers, self.change_disks, self.cut_network]
        self.generator.choice(2 * faults + [self.change_disks, self.block_pair, self.heal_network])()
        self.steps.append({"do": "wait", "seconds": self.generator.choice([0.1, 0.1, 0.5, 1, 2, 4, 10])})


def generate_scenario(seed: int) -> dict[str, Any]:
    generator = random.Random(seed)
    server_count = generator.randint(4, 10)
    hostile_servers = generator.sample(range(server_count), generator.choice([0, 0, 1, server_count // 3]))
    schedule = FaultSchedule(generator, server_count, set(range(server_count)) - set(hostile_servers))
    for _ in range(FAULT_COUNT):
        schedule.add_fault()
    schedule.run_stopped_servers()
    # An await before the heal checks convergence through relays.
    last_steps = [{"do": "load", "rate": 0}, AWAIT, {"do": "heal"}, AWAIT]
    scenario: dict[str, Any] = {
        "name": f"random-{seed}",
        "seed": seed,
        "servers": server_count,
        "users": 12 * server_count,
        "hostile": [{"server": server, "behavior": generator.choice(BEHAVIORS)} for server in hostile_servers],
        "clock_skew_s": {str(generator.randrange(server_count)): generator.choice([-86400, -30, 45, 31536000])},
        "rooms": [
            {"name": "operations", "count": 1, "servers": server_count, "users": 8 * server_count, "weight": 0.5},
            {"name": "team", "count": 15, "servers": [2, 4], "users": [4, 12], "weight": 0.5},
        ],
        "traffic": {
            "room_zipf": 1.0,
            "sender_zipf": 1.1,
            "body_bytes": generator.choice([{"median": 55, "p99": 450}, {"median": 400, "p99": 20000}]),
            "text": generator.choice(["english", "multilingual", "random"]),
            "state_change_percent": generator.choice([1, 10, 30]),
            "retraction_percent": generator.choice([0, 30]),
        },
        "steps": [{"do": "load", "rate": generator.choice([20, 100, 200])}, *schedule.steps, *last_steps],
    }
    if generator.random() < 0.3:
        scenario["metered"] = format_servers(schedule.draw_servers(range(server_count), 3))
    if generator.random() < 0.5:
        half = server_count // 2
        scenario["sites"] = {"west": f"0-{half - 1}", "east": f"{half}-{server_count - 1}"}
        scenario["label_sites"] = generator.random() < 0.7
        link = {"rtt_ms": generator.choice([40, 600]), "mbit_s": 20, "loss_percent": generator.choice([0, 1])}
        scenario["links"] = [{"between": ["west", "east"], **link}]
    return scenario


if __name__ == "__main__":
    if len(sys.argv) != 2 or not sys.argv[1].isdecimal():
        sys.exit(__doc__)
    print(json.dumps(generate_scenario(int(sys.argv[1])), indent=1))
