"""Power losses and full disks. Neither may destroy a confirmed write. Both need a file system for each server."""

from __future__ import annotations

import errno
import os
import shutil
import time
from pathlib import Path

from cluster import format_indexes
from network_faults import begin_fault, record_exits
from recorder import Recorder


def cut_power(recorder: Recorder, indexes: list[int], seconds: float) -> None:
    record_exits(recorder)
    fault = begin_fault(recorder, "power_loss", indexes, round(seconds, 1))
    recorder.cluster.run_command("power-off", format_indexes(indexes))
    time.sleep(seconds)
    recorder.cluster.start_servers(indexes)
    fault["end_time"] = recorder.get_time()


def fill_disk(recorder: Recorder, index: int, seconds: float) -> None:
    mount_directory = Path(recorder.cluster.servers[index]["data_directory"]).parent
    if not mount_directory.is_mount():
        raise RuntimeError(f"{mount_directory} is not a file system of its own, so it must not be filled")
    fault = begin_fault(recorder, "full_disk", [index], round(seconds, 1))
    filler_path = mount_directory / "filler"
    with open(filler_path, "wb") as filler:
        try:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(mount_directory).total)
        except OSError as error:
            if error.errno != errno.ENOSPC:
                raise
    time.sleep(seconds)
    filler_path.unlink()
    # Without the sync, a later power loss restores filler_path, and the disk stays full for the rest of the run.
    directory_descriptor = os.open(mount_directory, os.O_RDONLY)
    try:
        os.fsync(directory_descriptor)
    finally:
        os.close(directory_descriptor)
    fault["end_time"] = recorder.get_time()
