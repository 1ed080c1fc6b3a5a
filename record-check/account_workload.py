"""Account data, profiles, revocations of access, registrations and rooms without another server."""

from __future__ import annotations

import collections
from typing import Any

from checker import Checker
from cluster import PASSWORD
from connection import TRANSPORT_ERROR, Json, join_room, quote_segment
from workload import Plants, Session, Workload


class AccountWorkload(Workload):
    """Last-write-wins rows of the server log, and one revocation of access for each disposable account."""

    name = "accounts"
    ROW_KINDS = ("displayname", "account_data", "tag", "push_rule", "alias", "directory", "device_name", "backup_key")
    REVOCATIONS = ("logout", "logout_all", "password", "delete_device", "reset_password", "suspend", "deactivate")

    def set_up(self) -> None:
        self.sessions = self.create_sessions("account")
        self.data.update(
            writes=[],
            reads=[],
            revocations=[],
            probes=[],
            rooms=[],
            registrations=[],
            final_rows=[],
            final_profiles=[],
            final_members=[],
        )
        self.room_id = self.create_shared_room(self.sessions)
        self.own_rooms = [
            session.require_success("POST", "/createRoom", {"preset": "public_chat"})["room_id"]
            for session in self.sessions
        ]
        self.versions = [
            session.require_success(
                "POST",
                "/room_keys/version",
                {"algorithm": "m.megolm_backup.v1.curve25519-aes-sha2", "auth_data": {"public_key": "key"}},
            )["version"]
            for session in self.sessions
        ]
        self.revoked: list[tuple[Json, Session]] = []
        for index in self.recorder.rollback_indexes or self.recorder.indexes[:2]:
            pool = []
            for kind in self.random.sample(self.REVOCATIONS, len(self.REVOCATIONS)):
                kept, ended = (
                    Session(self.recorder, index, f"disposable_{kind}", device_id, True)
                    for device_id in ("KEPT", "ENDED")
                )
                pool.append((kind, kept, ended))
                join_room(kept.client, self.room_id, 0)
            self.start_writer(self.revoke_access, self.recorder.options.seconds / 10, pool)
            self.start_writer(self.register_account, 12, index)
            self.start_writer(self.create_unshared_room, 8, self.sessions[index])
        for session in self.sessions:
            self.start_writer(self.access_row, 0.5 if session.server in self.recorder.rollback_indexes else 2, session)
        self.start_writer(self.probe_revocation, 0.15)

    def get_row_path(self, session: Session, kind: str, key: int) -> str:
        user_id, server_name = session.user_id, session.user_id.split(":")[1]
        return {
            "displayname": f"/profile/{user_id}/displayname",
            "account_data": f"/user/{user_id}/account_data/test.row{key}",
            "tag": f"/user/{user_id}/rooms/{self.room_id}/tags",
            "push_rule": f"/pushrules/global/content/rule{key}",
            "alias": "/directory/room/" + quote_segment(f"#alias{key}:{server_name}"),
            "directory": f"/directory/list/room/{self.own_rooms[session.server]}",
            "device_name": "/devices/MAIN",
            "backup_key": f"/room_keys/keys/{self.room_id}/session{key}?version={self.versions[session.server]}",
        }[kind]

    def read_row(self, session: Session, kind: str, key: int) -> tuple[int, Any]:
        status, response = session.send_request("GET", self.get_row_path(session, kind, key))
        if status != 200:
            return (200, None) if status == 404 else (status, None)
        return (
            status,
            {
                "displayname": lambda: response.get("displayname")
                if response.get("displayname") != "account"
                else None,
                "account_data": lambda: response["value"],
                "tag": lambda: response["tags"].get(f"u.tag{key}", {}).get("value"),
                "push_rule": lambda: response["pattern"],
                "alias": lambda: response["room_id"],
                "directory": lambda: "public" if response["visibility"] == "public" else None,
                "device_name": lambda: response.get("display_name"),
                "backup_key": lambda: response["session_data"]["value"],
            }[kind](),
        )

    def access_row(self, session: Session) -> None:
        kind = self.random.choice(self.ROW_KINDS)
        key = 0 if kind in ("displayname", "directory", "device_name") else self.random.randrange(4)
        row, start_time, number = (session.server, kind, key), self.get_time(), next(self.numbers)
        if self.random.random() < 0.5:
            status, value = self.read_row(session, kind, key)
            if status == 200:
                self.data["reads"].append((row, value, start_time, self.get_time()))
            return
        value = (
            None
            if kind in ("tag", "push_rule", "alias", "directory", "backup_key") and self.random.random() < 0.4
            else f"value{number}q"
        )
        value = value and {"alias": self.room_id, "directory": "public"}.get(kind, value)
        path = self.get_row_path(session, kind, key) + (f"/u.tag{key}" if kind == "tag" else "")
        body = {
            "displayname": {"displayname": value},
            "push_rule": {"pattern": value, "actions": ["notify"]},
            "alias": {"room_id": value},
            "directory": {"visibility": value or "private"},
            "device_name": {"display_name": value},
            "backup_key": {
                "first_message_index": 10**6 - number,
                "forwarded_count": 0,
                "is_verified": True,
                "session_data": {"value": value},
            },
        }.get(kind, {"value": value})
        is_deletion = value is None and kind != "directory"
        status, _ = session.send_request("DELETE" if is_deletion else "PUT", path, None if is_deletion else body, 60)
        if status in (200, TRANSPORT_ERROR, 503):
            self.data["writes"].append((row, value, status, start_time, self.get_time()))

    def revoke_access(self, pool: list[tuple[str, Session, Session]]) -> None:
        if not pool:
            return
        kind, kept, ended = pool.pop()
        admin = self.recorder.cluster.connect_admin(kept.server)
        authentication = {
            "type": "m.login.password",
            "identifier": {"type": "m.id.user", "user": kept.username},
            "password": PASSWORD,
        }
        start_time = self.get_time()
        status, _ = {
            "logout": lambda: ended.send_request("POST", "/logout", {}),
            "logout_all": lambda: kept.send_request("POST", "/logout/all", {}),
            "password": lambda: kept.send_request(
                "POST", "/account/password", {"new_password": PASSWORD + "2", "auth": authentication}
            ),
            "delete_device": lambda: kept.send_request("DELETE", "/devices/ENDED", {"auth": authentication}),
            "reset_password": lambda: admin.send_request(
                "POST", "/users/reset_password", {"username": kept.username, "password": PASSWORD + "2"}
            ),
            "suspend": lambda: admin.send_request("POST", "/users/suspend", {"username": kept.username}),
            "deactivate": lambda: admin.send_request("POST", "/users/deactivate", {"username": kept.username}),
        }[kind]()
        if status == 200:
            self.data["revocations"].append(
                {
                    "kind": kind,
                    "user_id": kept.user_id,
                    "server": kept.server,
                    "start_time": start_time,
                    "end_time": self.get_time(),
                }
            )
            self.revoked.append((self.data["revocations"][-1], ended))

    def probe_revocation(self) -> None:
        if self.revoked:
            revocation, session = self.random.choice(self.revoked)
            start_time = self.get_time()
            status, _ = session.send_request("GET", "/account/whoami", timeout=3)
            self.data["probes"].append((revocation["user_id"], status, start_time, self.get_time()))

    def log_in(self, server: int, username: str, password: str) -> int:
        return self.recorder.cluster.connect_client(server).send_request(
            "POST",
            "/login",
            {"type": "m.login.password", "identifier": {"type": "m.id.user", "user": username}, "password": password},
        )[0]

    def register_account(self, server: int) -> None:
        username, start_time = f"registered{next(self.numbers)}q", self.get_time()
        status, response = self.recorder.cluster.connect_client(server).send_request(
            "POST", "/register", {"username": username, "password": PASSWORD, "auth": {"type": "m.login.dummy"}}
        )
        if status == 200:
            self.data["registrations"].append(
                {
                    "username": username,
                    "server": server,
                    "token": response["access_token"],
                    "start_time": start_time,
                    "end_time": self.get_time(),
                }
            )

    def create_unshared_room(self, session: Session) -> None:
        """Creates a room without another server, with a message that cites an upload."""
        marker, start_time = f"room{next(self.numbers)}q", self.get_time()
        body = {"name": marker, "org.dunmore.weft.transaction_id": marker}
        status, response = session.retry_request("POST", "/createRoom", body)
        if status == 200:
            upload_status, upload = session.send_request(
                "POST", "/_matrix/media/v3/upload?filename=file", marker.encode() * 500
            )
            uri = upload["content_uri"] if upload_status == 200 else ""
            _, sent = session.retry_request(
                "PUT",
                f"/rooms/{response['room_id']}/send/m.room.message/{marker}",
                {"msgtype": "m.file", "body": marker, "url": uri},
            )
            self.data["rooms"].append(
                {
                    "server": session.server,
                    "room_id": response["room_id"],
                    "body": body,
                    "uri": uri,
                    "event_id": sent.get("event_id"),
                    "start_time": start_time,
                    "end_time": self.get_time(),
                }
            )

    def read_final(self) -> None:
        for row in sorted({write[0] for write in self.data["writes"]}):
            self.data["final_rows"].append((row, *self.read_row(self.sessions[row[0]], *row[1:])))
        for session in self.sessions:
            own_name = self.read_row(session, "displayname", 0)[1] or "account"
            reader = self.sessions[session.server - 1]
            member = reader.require_success("GET", f"/rooms/{self.room_id}/state/m.room.member/{session.user_id}")
            self.data["final_profiles"].append(
                (session.server, own_name, member.get("displayname") or "account", member["membership"])
            )
        members = self.sessions[0].require_success("GET", f"/rooms/{self.room_id}/joined_members")["joined"]
        for revocation, session in self.revoked:
            revocation.update(
                token_status=session.send_request("GET", "/account/whoami")[0],
                is_joined=session.user_id in members,
                old_password_status=self.log_in(session.server, session.username, PASSWORD),
                new_password_status=self.log_in(session.server, session.username, PASSWORD + "2"),
            )
        for registration in self.data["registrations"]:
            registration["token_status"] = self.recorder.cluster.connect_client(
                registration["server"], registration["token"]
            ).send_request("GET", "/account/whoami")[0]
            registration["password_status"] = self.log_in(registration["server"], registration["username"], PASSWORD)
        for room in self.data["rooms"]:
            session = self.sessions[room["server"]]
            room["is_listed"] = room["room_id"] in session.require_success("GET", "/joined_rooms")["joined_rooms"]
            room["event_status"] = session.send_request("GET", f"/rooms/{room['room_id']}/event/{room['event_id']}")[0]
            room["has_file"] = (
                not room["uri"]
                or session.send_request("GET", f"/_matrix/client/v1/media/download/{room['uri'][6:]}?timeout_ms=5000")[
                    1
                ]
                == room["body"]["name"].encode() * 500
            )
            room["repeated_id"] = session.send_request("POST", "/createRoom", room["body"])[1].get("room_id")

    @staticmethod
    def check_record(checker: Checker, data: Json) -> None:
        writes_by_row = collections.defaultdict(list)
        for write in data["writes"]:
            writes_by_row[write[0]].append(write)

        def list_permitted_values(row: Any, start_time: float, end_time: float, is_final: bool) -> list[Any]:
            values = [None]
            for _, value, status, write_start, write_end in writes_by_row[row]:
                if write_start <= end_time:
                    is_certain = (
                        status == 200
                        and write_end <= start_time
                        and (
                            checker.is_durable(row[0], write_start, write_end)
                            if is_final
                            else checker.must_be_visible(row[0], write_start, write_end, start_time, end_time)
                        )
                    )
                    values = [value] if is_certain else values + [value]
            return values

        for row, value, start_time, end_time in data["reads"]:
            if value not in list_permitted_values(row, start_time, end_time, False):
                checker.add_finding(
                    "A1_stale_account_row",
                    row,
                    value,
                    start_time,
                    end_time,
                    [write[1:] for write in writes_by_row[row] if write[3] < end_time][-3:],
                )
        for row, status, value in data["final_rows"]:
            if status != 200 or value not in list_permitted_values(row, 1e8, 1e8, True):
                checker.add_finding(
                    "A2_account_row_lost", row, status, value, [write[1:] for write in writes_by_row[row]][-4:]
                )
        for server, profile_name, member_name, membership in data["final_profiles"]:
            if profile_name != member_name or membership != "join":
                is_lost = any(
                    write[1] == member_name and not checker.is_durable(server, *write[3:])
                    for write in writes_by_row[server, "displayname", 0]
                )
                checker.add_finding(
                    "note_member_name_outlasts_lost_profile" if is_lost else "A3_member_event_differs_from_profile",
                    server,
                    profile_name,
                    member_name,
                    membership,
                    [write[1:] for write in writes_by_row[server, "displayname", 0]][-3:],
                )
        for revocation in data["revocations"]:
            server, kind, times = (
                revocation["server"],
                revocation["kind"],
                (revocation["start_time"], revocation["end_time"]),
            )
            for user_id, status, start_time, end_time in data["probes"]:
                if (
                    user_id == revocation["user_id"]
                    and status == 200
                    and checker.must_be_visible(server, *times, start_time, end_time)
                ):
                    checker.add_finding("A4_revoked_token_accepted", revocation, start_time, end_time)
            if checker.is_durable(server, *times):
                has_new_password, is_closed = kind in ("password", "reset_password"), kind in ("suspend", "deactivate")
                if (
                    revocation["token_status"] == 200
                    or (revocation["old_password_status"] == 200) == (has_new_password or is_closed)
                    or (revocation["new_password_status"] == 200) != has_new_password
                    or revocation["is_joined"] == (kind == "deactivate")
                ):
                    checker.add_finding("A5_revocation_lost", revocation)
        for registration in data["registrations"]:
            if checker.is_durable(registration["server"], registration["start_time"], registration["end_time"]) and {
                registration["token_status"],
                registration["password_status"],
            } != {200}:
                checker.add_finding(
                    "A6_registration_lost", {key: value for key, value in registration.items() if key != "token"}
                )
        for room in data["rooms"]:
            if room["event_id"] and checker.is_durable(room["server"], room["start_time"], room["end_time"]):
                if not room["is_listed"] or room["event_status"] != 200:
                    checker.add_finding("A7_unshared_room_lost", room)
                elif not room["has_file"]:
                    checker.add_finding("A8_unshared_upload_lost", room)
                if room["repeated_id"] != room["room_id"]:
                    checker.add_finding(
                        "A9_repeated_create_room_differs" + checker.get_suffix(room["server"], room["start_time"]), room
                    )

    @staticmethod
    def list_plants(server: int) -> Plants:
        row, times = (server, "planted", 0), {"server": server, "start_time": 0, "end_time": 0}
        room = times | {
            "event_id": "$e",
            "room_id": "!r",
            "repeated_id": "!r",
            "is_listed": True,
            "event_status": 200,
            "has_file": True,
        }
        revocation = times | {
            "kind": "logout",
            "user_id": "@p",
            "token_status": 401,
            "old_password_status": 200,
            "new_password_status": 403,
            "is_joined": True,
        }
        return [
            (
                "A1_stale_account_row",
                lambda data: (data["writes"].append((row, "new", 200, 0, 0)), data["reads"].append((row, None, 1, 1))),
            ),
            (
                "A2_account_row_lost",
                lambda data: (
                    data["writes"].append((row, "new", 200, 0, 0)),
                    data["final_rows"].append((row, 200, None)),
                ),
            ),
            (
                "A3_member_event_differs_from_profile",
                lambda data: data["final_profiles"].append((server, "new", "old", "join")),
            ),
            (
                "A4_revoked_token_accepted",
                lambda data: (data["revocations"].append(revocation), data["probes"].append(("@p", 200, 1, 1))),
            ),
            ("A5_revocation_lost", lambda data: data["revocations"].append(revocation | {"token_status": 200})),
            (
                "A6_registration_lost",
                lambda data: data["registrations"].append(times | {"token_status": 401, "password_status": 200}),
            ),
            ("A7_unshared_room_lost", lambda data: data["rooms"].append(room | {"is_listed": False})),
            ("A8_unshared_upload_lost", lambda data: data["rooms"].append(room | {"has_file": False})),
            ("A9_repeated_create_room_differs", lambda data: data["rooms"].append(room | {"repeated_id": "!other"})),
        ]
