"""The phases of a run: setup, faults, heal and final reads."""

from __future__ import annotations

import re
import time
from concurrent.futures import ThreadPoolExecutor

from connection import Json, wait_until
from data_faults import run_operator_loop
from fault_schedule import run_faults
from final_state import download_upload, measure_convergence, read_all_digests, read_final_state
from hostile_member import run_attack
from network_faults import heal_network, record_exits
from recorder import Recorder
from rooms import create_rooms
from sync_loops import fill_gap, run_sync_loop
from traffic import UserTraffic
from workloads import WORKLOADS


def record_run(recorder: Recorder) -> Json:
    recorder.log_progress("users created")
    create_rooms(recorder)
    recorder.log_progress("rooms created")
    workloads = [WORKLOADS[name](recorder) for name in recorder.options.workloads.split(",") if name]
    with ThreadPoolExecutor() as executor:
        list(executor.map(lambda workload: workload.set_up(), workloads))
    measure_convergence(recorder, "setup")
    time.sleep(3)
    recorder.start_thread(run_operator_loop, recorder)
    sync_threads = [recorder.start_thread(run_sync_loop, recorder, device) for device in recorder.devices]
    for user in recorder.users:
        recorder.start_thread(UserTraffic(recorder, user).run_loop)
    recorder.is_traffic_enabled = True
    time.sleep(3)
    with run_attack(recorder):
        run_faults(recorder)
    for workload in workloads:
        workload.finish_faults()
    recorder.is_traffic_enabled = False
    heal_network(recorder)
    wait_until(lambda: not recorder.active_writers, 55)
    record_exits(recorder)
    measure_convergence(recorder, "heal")
    recorder.is_draining = True
    final_threads = []
    for workload in workloads:
        time.sleep(2)
        final_threads.append(recorder.start_thread(workload.read_final))
    time.sleep(recorder.options.quarantine_seconds + 4 if recorder.options.quarantine_seconds else 0)
    download_threads = [
        recorder.start_thread(download_upload, recorder, upload) for upload in recorder.record["uploads"][-60:]
    ]
    recorder.record["is_stable"] = False
    for _ in range(12):
        digests = read_all_digests(recorder)
        time.sleep(4)
        if digests != read_all_digests(recorder):
            continue
        idle_time = recorder.get_time()
        wait_until(lambda: all(device.idle_time > idle_time for device in recorder.devices), 40)
        recorder.record["busy_devices"] = [device.name for device in recorder.devices if device.idle_time <= idle_time]
        read_final_state(recorder)
        if digests == read_all_digests(recorder):
            recorder.record["is_stable"] = True
            break
    for thread in final_threads:
        thread.join(150)
    record_exits(recorder)
    recorder.is_stopped = True
    wait_until(lambda: not any(thread.is_alive() for thread in sync_threads + download_threads), 60)
    for device in recorder.devices:
        device.record["updates"] = [
            update for update in device.record["updates"] if update["room_id"] in recorder.record["rooms"]
        ]
        device.record["invites"] &= recorder.record["rooms"].keys()
        for room_id in device.joined & recorder.record["rooms"].keys():
            updates = [
                update
                for update in device.record["updates"]
                if update["room_id"] == room_id and update["section"] == "join"
            ]
            for update in updates[max(index for index, update in enumerate(updates) if update["is_new"]) :]:
                if update["limited"] and update["backfill"] is None:
                    update["is_late_fill"] = True
                    fill_gap(recorder, device, update)
    for index in recorder.indexes:
        recorder.record["log_errors"] += [
            (index, line[:260])
            for line in recorder.cluster.read_log(index).splitlines()
            if re.search(r"ERROR|SEVERE|WARN|Exception|^\s+at ", line)
        ]
        recorder.record.setdefault("statuses", {})[index] = recorder.cluster.connect_admin(index).send_request(
            "GET", "/status"
        )[1]
    recorder.log_progress("final state read")
    return recorder.record
