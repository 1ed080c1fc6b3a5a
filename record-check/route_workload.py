"""Calls every route that a server has registered, during a cut and beside the other workloads."""

from __future__ import annotations

import base64
import functools
import re
import shutil
from pathlib import Path
from typing import Any

import route_calls
from checker import Checker
from connection import ADMIN_PREFIX, Connection, Json, quote_segment
from network_faults import cut_network
from workload import Plants, Session, Workload, retry_transient_failures


def normalize_route(route: str) -> str:
    return re.sub(r"\{\w+\}", "{}", route)


class RouteWorkload(Workload):
    name = "routes"

    def set_up(self) -> None:
        self.local, self.remote = (
            Session(self.recorder, index, "routes") for index in self.recorder.stable_indexes[:2]
        )
        capabilities = self.local.require_success("GET", "/capabilities")["capabilities"]
        self.values: Json = {
            "roomId": self.create_shared_room([self.local, self.remote]),
            "userId": self.local.user_id,
            "serverName": self.recorder.cluster.servers[self.local.server]["name"],
            "device_keys": self.create_device_keys(self.local),
            "remote_user_id": self.remote.user_id,
            "room_version": capabilities["m.room_versions"]["default"],
        }
        self.data.update(calls=[], registered_routes=[])

    def call_route(
        self,
        client: Connection,
        route: str,
        body: Any = None,
        *,
        query: str = "",
        expected_status: int = 200,
        is_absolute: bool = False,
        token: str = "",
        **parameters: Any,
    ) -> Any:
        """
        route is a method and a path pattern, which follows the prefix of client unless it starts with /_ or is_absolute
        is set.
        """
        method, pattern = route.split()
        pattern = pattern if is_absolute or pattern.startswith("/_") else client.prefix + pattern
        path = pattern.format(**{name: quote_segment(str(value)) for name, value in (self.values | parameters).items()})
        connection = Connection(f"http://{client.address}", "", token or client.token)
        if is_absolute and client.prefix == ADMIN_PREFIX:
            connection.scheme, connection.token = "Basic", base64.b64encode(f"admin:{client.token}".encode()).decode()
        status, response = retry_transient_failures(
            self.recorder, lambda: connection.send_request(method, f"{path}?{query}", body, 70), 60
        )
        self.data["calls"].append((f"{method} {pattern}", expected_status, status, str(response)[:200]))
        return response if status == 200 else {}

    def finish_faults(self) -> None:
        cluster, server = self.recorder.cluster, self.local.server
        local_side = [server] + [
            index for index in self.recorder.indexes[::2] if index not in (server, self.remote.server)
        ]
        cut_network(self.recorder, [local_side, [index for index in self.recorder.indexes if index not in local_side]])
        call = functools.partial(self.call_route, self.local.client)
        route_calls.call_discovery_routes(call)
        route_calls.call_profile_routes(call, self.values)
        route_calls.call_event_routes(call, self.values)
        route_calls.call_user_data_routes(call)
        route_calls.call_key_routes(call, self.values)
        route_calls.call_media_routes(call)
        call_admin, call_remote_admin = (
            functools.partial(self.call_route, cluster.connect_admin(index)) for index in (server, self.remote.server)
        )
        route_calls.call_bundle_routes(call_admin, call_remote_admin, cluster.servers[self.remote.server]["name"])
        route_calls.call_report_routes(call, call_admin, self.values)
        route_calls.call_admin_account_routes(call_admin, self.values)
        route_calls.call_admin_data_routes(call_admin, self.values)
        route_calls.call_operator_routes(call_admin, self.values)
        if checkpoint_name := call_admin("POST /checkpoints", {}).get("name"):
            shutil.rmtree(Path(cluster.servers[server]["data_directory"]) / checkpoint_name)
        route_calls.call_membership_routes(call, self.values)
        route_calls.call_account_routes(call, self.values)
        self.recorder.log_progress(f"{len(self.data['calls'])} routes called")

    def read_final(self) -> None:
        log = self.recorder.cluster.read_log(self.local.server)
        self.data["registered_routes"] = sorted(set(re.findall(r"Router - added the route (.+)", log)))
        if not self.data["registered_routes"]:
            raise RuntimeError(f"the log of server {self.local.server} names no route")

    @staticmethod
    def check_record(checker: Checker, data: Json) -> None:
        called_routes = {normalize_route(call[0]) for call in data["calls"]}
        for route in data["registered_routes"]:
            if normalize_route(route) not in called_routes:
                checker.add_finding("X1_route_not_called", route, "add it to route_calls.py")
        for route, expected_status, status, response in data["calls"]:
            if status != expected_status:
                checker.add_finding("X2_route_status_differs", route, expected_status, status, response)

    @staticmethod
    def list_plants(server: int) -> Plants:
        return [
            ("X1_route_not_called", lambda data: data["registered_routes"].append("GET /planted")),
            ("X2_route_status_differs", lambda data: data["calls"].append(("GET /planted", 200, 404, ""))),
        ]
