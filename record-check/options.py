"""The command line of record_check.py, and the defaults that depend on a seed."""

import argparse
import secrets
from pathlib import Path

from fault_schedule import FAULT_KINDS
from workloads import WORKLOADS


def parse_options(description: str | None) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("seeds", type=int, nargs="*", metavar="SEED")
    parser.add_argument("--new-seeds", type=int, default=0, metavar="COUNT", help="adds runs with random seeds")
    parser.add_argument("--servers", type=int, default=0, help="default: 6 to 8, by seed")
    parser.add_argument("--seconds", type=float, default=120, help="duration of the fault phase")
    parser.add_argument("--rollbacks", type=int, default=-1, help="1 adds restores, wipes and damage; default: by seed")
    parser.add_argument(
        "--lost-keys", type=int, default=-1, help="number of losses of a disk with its key; default: by seed"
    )
    parser.add_argument(
        "--archives", type=int, default=-1, help="number of archives; eviction needs 2; default: by seed"
    )
    parser.add_argument("--archive-faults", action="store_true", help="always rolls back the first archive")
    parser.add_argument("--evicting-servers", type=int, default=3, help="number of servers with a budget of 2 MiB")
    parser.add_argument(
        "--quarantine-seconds", type=int, default=9, help="the erasure quarantine; 0 keeps the default of 7 days"
    )
    parser.add_argument(
        "--forgets",
        type=float,
        default=0,
        help="weight of /forget, which lets a server delete a room; a message has 40",
    )
    parser.add_argument("--room-version", help="of the main workload; default: the server's")
    parser.add_argument("--workloads", default=",".join(WORKLOADS), help="default: %(default)s")
    parser.add_argument(
        "--faults",
        nargs="+",
        default=[],
        choices=FAULT_KINDS,
        metavar="KIND",
        help="repeats these faults in place of the default mix: %(choices)s",
    )
    parser.add_argument("--bulks", type=int, default=1, help="number of gaps above 4,096 events")
    parser.add_argument("--rate", type=float, default=1, help="factor on the request rate")
    parser.add_argument("--churn", type=float, default=1, help="factor on the share of membership changes")
    parser.add_argument("--guest-rooms", type=int, default=0, help="number of small rooms that all members may leave")
    parser.add_argument("--cut-seconds", type=float, default=5, help="maximum time from a cut to the next fault")
    parser.add_argument(
        "--seals", type=float, default=0, help="weight of manual seals and their lifting; a message has 40"
    )
    parser.add_argument(
        "--topology", action="store_true", help="adds sites, servers behind NAT, latency and a rate limit"
    )
    parser.add_argument(
        "--own-disks", type=int, default=-1, help="1 adds power losses and full disks; default: by seed"
    )
    parser.add_argument("--hostile", metavar="BEHAVIOR", help="adds a hostile member to the first room")
    parser.add_argument(
        "--earlier-release",
        type=Path,
        metavar="DIRECTORY",
        help="starts the servers with this output of `weft build`, and upgrades one after another during the faults",
    )
    parser.add_argument(
        "--save", type=Path, help="directory for SEED.pickle, the record, and SEED.servers, the servers' logs"
    )
    parser.add_argument("--load", type=Path, help="checks a pickled record, and starts no cluster")
    options = parser.parse_args()
    options.seeds += [secrets.randbelow(10**6) for _ in range(options.new_seeds)]
    if bool(options.seeds) == bool(options.load):
        parser.error("expected either seeds (SEED, --new-seeds) or --load")
    if 0 < options.servers < 5:
        parser.error(f"--servers is {options.servers}, expected at least 5")
    if options.earlier_release and (options.hostile or options.own_disks > 0):
        parser.error("--earlier-release excludes --hostile and --own-disks 1, which need the current lab")
    return options


def apply_seed(options: argparse.Namespace, seed: int) -> argparse.Namespace:
    """Returns the options of one run."""
    result = argparse.Namespace(**vars(options), seed=seed)
    result.servers = options.servers or 6 + seed % 3
    result.rollbacks = int(seed % 4 > 0) if options.rollbacks < 0 else options.rollbacks
    result.lost_keys = seed % 2 * result.rollbacks if options.lost_keys < 0 else options.lost_keys
    result.archives = 2 * (seed % 3 > 0) if options.archives < 0 else options.archives
    result.own_disks = int(seed % 5 > 1 and not options.earlier_release) if options.own_disks < 0 else options.own_disks
    return result
