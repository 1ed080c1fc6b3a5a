"""The lab's hostile server as a member of the first room."""

from __future__ import annotations

import contextlib
from pathlib import Path
from typing import Iterator

from connection import join_room
from recorder import Recorder


@contextlib.contextmanager
def run_attack(recorder: Recorder) -> Iterator[None]:
    """Does nothing without --hostile. After the context, the server behaves like an honest one."""
    if not recorder.options.hostile:
        yield
        return
    cluster, index = recorder.cluster, recorder.cluster.server_count
    room_id, members = next(iter(recorder.room_anchors.items()))
    join_room(cluster.create_session(index, "hostile"), room_id, members[0])
    start_file = Path(cluster.get_config_path(index)).with_name("start-attacks")
    start_file.with_suffix(".new").write_text(room_id)
    start_file.with_suffix(".new").rename(start_file)
    yield
    start_file.unlink()
