#!/usr/bin/env python3
"""Prints a scenario with one hub and many camps of one server, which are online in turn and never all together."""

import argparse
import json
import random

SEED_SERVER_COUNT = 3
LOAD_SECONDS = 10
UPLINK_MBIT_S = (0.064, 0.096, 0.128, 0.192, 0.256)


def format_indexes(indexes: list[int]) -> str:
    return ",".join(map(str, indexes))


def create_scenario(options: argparse.Namespace) -> dict[str, object]:
    generator = random.Random(options.seed)
    # The runner takes the first server of each third as a seed, and seeds belong at the hub.
    hub = sorted(
        index % SEED_SERVER_COUNT * options.servers // SEED_SERVER_COUNT + index // SEED_SERVER_COUNT
        for index in range(options.hub_servers)
    )
    camps = [index for index in range(options.servers) if index not in hub]
    group_count = options.groups
    uplinks = []
    for index in camps:
        rate = generator.choice(UPLINK_MBIT_S)
        uplinks.append(
            {
                "site": f"camp-{index}",
                "rtt_ms": generator.randrange(600, 901, 10),
                "down_mbit_s": 4 * rate,
                "up_mbit_s": rate,
                "loss_percent": generator.choice((0, 0.5, 1)),
            }
        )
    return {
        "name": f"camps-{options.servers}",
        "seed": options.seed,
        "servers": options.servers,
        "users": 10 * options.servers,
        "sites": {"hub": format_indexes(hub)} | {f"camp-{index}": str(index) for index in camps},
        "uplinks": uplinks,
        "rooms": [
            {"name": "direct", "count": options.rooms - options.rooms // 20, "servers": 2, "users": 2, "weight": 0.8},
            {"name": "team", "count": options.rooms // 20, "servers": [3, 6], "users": [6, 14], "weight": 0.2},
        ],
        "traffic": {
            "room_zipf": 0.5,
            "sender_zipf": 1.0,
            "body_bytes": {"median": 55, "p99": 450},
            "text": "megolm",
            "state_change_percent": 0,
        },
        "steps": [
            {"do": "cut", "groups": [format_indexes(hub), *map(str, camps)]},
            # The simulator sends the messages of a fill one after another.
            {"do": "load", "rate": options.messages / LOAD_SECONDS},
            {"do": "wait", "seconds": LOAD_SECONDS},
            {"do": "load", "rate": 0},
            {
                "do": "await_delivery",
                "groups": [format_indexes(camps[first::group_count]) for first in range(group_count)],
                "contact_s": options.contact_seconds,
                "pause_s": 10,
                "max_contacts": 3 * group_count,
            },
        ],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--seed", type=int, default=1, help="determines the uplinks, rooms and messages")
    parser.add_argument("--servers", type=int, default=1000, help="all servers")
    parser.add_argument("--hub-servers", type=int, default=48, help="the servers that are always online")
    parser.add_argument("--rooms", type=int, default=20_000, help="95%% of them are direct chats")
    parser.add_argument("--messages", type=int, default=50_000, help="written while all camps are offline")
    parser.add_argument("--groups", type=int, default=2, help="the groups of camps that take turns")
    parser.add_argument("--contact-seconds", type=float, default=30, help="the length of a turn")
    print(json.dumps(create_scenario(parser.parse_args())))


if __name__ == "__main__":
    main()
