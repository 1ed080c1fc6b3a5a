#!/usr/bin/env python3
"""Runs a scenario while sampling its servers, and prints where the time of its first heal went.

With --hosts, use "run" on each host, copy the output directories to one machine, and pass them all to "table".
"""

import argparse
import sys
from pathlib import Path

from heal_sampler import run_scenario
from heal_table import print_table


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--min-events",
        type=int,
        default=50_000,
        help="the table covers the servers that stored this many events in the heal (default: %(default)s)",
    )
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="runs the scenario as root; without --hosts, also prints the table")
    run.add_argument("output_directory", type=Path)
    run.add_argument("scenario_file")
    run.add_argument("run_options", nargs=argparse.REMAINDER, help='options of "scenario run"')
    commands.add_parser("table", help="prints the table").add_argument("output_directories", type=Path, nargs="+")
    arguments = parser.parse_args()
    try:
        if arguments.command == "table":
            print_table(arguments.output_directories, arguments.min_events)
            return 0
        exit_code = run_scenario(arguments.output_directory, arguments.scenario_file, arguments.run_options)
        if not any(option.startswith("--hosts") for option in arguments.run_options):
            print_table([arguments.output_directory], arguments.min_events)
        return exit_code
    except (OSError, ValueError) as error:
        print(f"profile-heal: {error}", file=sys.stderr)
        return 1


if __name__ == "__main__":
    sys.exit(main())
