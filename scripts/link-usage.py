#!/usr/bin/env python3
"""Prints the `link_usage` of the simulator report on standard input: kB by cause, with a column for each direction."""

import json
import sys
from typing import Any

COLUMN_WIDTH = 8


def print_row(label: str, cells: list[Any]) -> None:
    print(f"{label:20}" + "".join(f"{str(cell)[: COLUMN_WIDTH - 1]:>{COLUMN_WIDTH}}" for cell in cells))


def print_counts(counts_by_direction: list[dict[str, int]], indent: str) -> None:
    """Prints one row for each key that has 1 kB in some direction, in descending order of its total."""
    keys = {key for counts in counts_by_direction for key, byte_count in counts.items() if byte_count >= 1000}
    for key in sorted(keys, key=lambda key: -sum(counts.get(key, 0) for counts in counts_by_direction)):
        print_row(indent + key, [round(counts.get(key, 0) / 1000) for counts in counts_by_direction])


def main() -> None:
    for heal in json.load(sys.stdin)["awaits"]:
        directions = heal.get("link_usage")
        if directions:
            print(f"Heal of {heal['seconds']} s, flow floor {heal['flow_floor_seconds']} s")
            for field in ("from", "to", "mean_queue_ms"):
                print_row(field, [direction[field] for direction in directions])
            print_row("dropped", [round(direction["dropped_bytes"] / 1000) for direction in directions])
            print_counts([direction["bytes"] for direction in directions], "")
            print_counts([direction["control_bytes"] for direction in directions], "  ")


if __name__ == "__main__":
    main()
