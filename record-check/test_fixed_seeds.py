"""The runs of `./weft test record-check`. They run at the same time, each on a cluster of its own."""

import subprocess
import sys
import unittest

from cluster import CHECKOUT
from expected_failures import EXPECTED_FAILURES

OUTPUT_DIRECTORY = CHECKOUT / "build/test/record-check"
# Large gaps, eviction, lost keys and damage are left to longer runs: on a busy machine their duration has no useful
# bound.
COMMON_ARGUMENTS = "--servers 5 --seconds 70 --rate 0.5 --bulks 0 --archives 0 --lost-keys 0"
SPLIT_SEED, DATA_LOSS_SEED, DISK_SEED = 4, 3, 104
ARGUMENTS_BY_SEED = {
    SPLIT_SEED: "--rollbacks 0 --own-disks 0 --faults cut kill bundle cut pause heal terminate purge",
    DATA_LOSS_SEED: "--rollbacks 1 --own-disks 0 --faults connected_wipe cut connected_restore cut kill snapshot",
    DISK_SEED: "--rollbacks 0 --own-disks 1 --hostile forge --faults cut power_loss heal full_disk power_loss",
}


class FixedSeedsTest(unittest.TestCase):
    processes: dict[int, subprocess.Popen[bytes]] = {}

    @classmethod
    def setUpClass(cls) -> None:
        OUTPUT_DIRECTORY.mkdir(parents=True, exist_ok=True)
        for seed, arguments in ARGUMENTS_BY_SEED.items():
            command = [sys.executable, "record_check.py", str(seed), "--save", str(OUTPUT_DIRECTORY)]
            command += f"{COMMON_ARGUMENTS} {arguments}".split()
            with open(OUTPUT_DIRECTORY / f"{seed}.output", "w") as output:
                cls.processes[seed] = cls.enterClassContext(subprocess.Popen(command, stdout=output, stderr=output))

    def assert_run_passes(self, seed: int) -> None:
        exit_status = self.processes[seed].wait()
        output = (OUTPUT_DIRECTORY / f"{seed}.output").read_text()
        self.assertEqual(exit_status, 0, output)
        print(output)

    def test_splits_and_crashes(self) -> None:
        self.assert_run_passes(SPLIT_SEED)

    def test_data_losses(self) -> None:
        self.assert_run_passes(DATA_LOSS_SEED)

    def test_power_losses_and_full_disks_beside_a_hostile_server(self) -> None:
        self.assert_run_passes(DISK_SEED)


class ExpectedFailuresTest(unittest.TestCase):
    def test_each_names_a_known_issue(self) -> None:
        known_issues = (CHECKOUT / "docs/known-issues.md").read_text()
        for finding, issue in EXPECTED_FAILURES.items():
            is_known = f"| {issue} |" in known_issues or (CHECKOUT / issue).is_file()
            self.assertTrue(is_known, f"{finding} names {issue}, which is neither a known issue nor a file")
