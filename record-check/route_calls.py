"""One request for each route of the client API and the admin API, in an order in which each can succeed."""

from __future__ import annotations

import base64
import struct
import zlib
from typing import Any, Callable

from cluster import PASSWORD
from connection import SLIDING_PATH, Json

# Takes a route, a body, and optionally query, expected_status and values for the route's parameters. Returns the
# response.
CallRoute = Callable[..., Any]
ROOM = "/rooms/{roomId}"
V1 = "/_matrix/client/v1"
WEFT = "/_weft/client/v1"


def create_png() -> bytes:
    def create_chunk(data: bytes) -> bytes:
        return struct.pack(">I", len(data) - 4) + data + struct.pack(">I", zlib.crc32(data))

    chunks = [b"IHDR" + struct.pack(">IIBBBBB", 1, 1, 8, 0, 0, 0, 0), b"IDAT" + zlib.compress(bytes(2)), b"IEND"]
    return b"\x89PNG\r\n\x1a\n" + b"".join(map(create_chunk, chunks))


def call_discovery_routes(call: CallRoute) -> None:
    for path in ("/_matrix/client/versions", "/capabilities", "/account/3pid", "/thirdparty/protocols", "/login"):
        call(f"GET {path}")
    call("GET /voip/turnServer", expected_status=403)
    call("GET /.well-known/matrix/client", is_absolute=True)
    call("GET /", is_absolute=True)
    call("GET /_weft/web/{version}/{name}", version="0", name="main.js")
    call(
        "GET /_weft/web/{version}/{directory}/{name}",
        version="0",
        directory="none",
        name="none.js",
        expected_status=404,
    )
    call("GET /_weft/crypto/{version}/{name}", version="0", name="none.js", expected_status=404)
    call(f"POST {V1}/appservice/{{serviceId}}/ping", {}, serviceId="none", expected_status=401)
    for name in ("boot", "joins", "servers", "urgent"):
        call(f"GET {WEFT}/{name}")


def call_profile_routes(call: CallRoute, values: Json) -> None:
    call("PUT /profile/{userId}/{field}", {"displayname": "Routes"}, field="displayname")
    call("GET /profile/{userId}")
    call("GET /profile/{userId}/{field}", field="displayname")
    call("DELETE /profile/{userId}/{field}", field="displayname")
    call("POST /user_directory/search", {"search_term": "routes"})
    alias = f"#routes:{values['serverName']}"
    call("PUT /directory/room/{alias}", {"room_id": values["roomId"]}, alias=alias)
    call("GET /directory/room/{alias}", alias=alias)
    call(f"GET {ROOM}/aliases")
    call("DELETE /directory/room/{alias}", alias=alias)
    call("PUT /directory/list/room/{roomId}", {"visibility": "public"})
    call("GET /directory/list/room/{roomId}")
    call("GET /publicRooms")
    call("POST /publicRooms", {})


def call_event_routes(call: CallRoute, values: Json) -> None:
    """Sets values["eventId"] to a message."""
    message = {"msgtype": "m.text", "body": "routes"}
    route = f"PUT {ROOM}/send/{{eventType}}/{{txnId}}"
    values["eventId"] = call(route, message, eventType="m.room.message", txnId="message").get("event_id")
    for path in (f"{ROOM}/state/{{eventType}}", f"{ROOM}/state/{{eventType}}/{{stateKey}}"):
        call(f"PUT {path}", {"value": 1}, eventType="test.state", stateKey="key")
        call(f"GET {path}", eventType="test.state", stateKey="key")
    for path in ("messages", "event/{eventId}", "context/{eventId}", "state", "members", "joined_members"):
        call(f"GET {ROOM}/{path}")
    for path in ("", "/{relType}", "/{relType}/{eventType}"):
        call(f"GET {V1}{ROOM}/relations/{{eventId}}{path}", relType="m.thread", eventType="m.room.message")
    for path in ("threads", "hierarchy"):
        call(f"GET {V1}{ROOM}/{path}")
    for path in ("ban", "status", "late", "unread", "holders/{eventId}", "acknowledgements/{eventId}", "backlog"):
        call(f"GET {WEFT}{ROOM}/{path}")
    call(f"GET {V1}{ROOM}/timestamp_to_event", query="ts=0&dir=f")
    call(f"GET {V1}/room_summary/{{roomId}}")
    for path in ("/summary/{roomId}", f"{ROOM}/summary"):
        call(f"GET /_matrix/client/unstable/im.nheko.summary{path}")
    for path in ("late_times", "readers"):
        call(f"GET {WEFT}{ROOM}/{path}", query="indexes=1")
    call(f"POST {WEFT}{ROOM}/seen", {"event_ids": [values["eventId"]]})
    call(f"GET {WEFT}/badges", query=f"rooms={values['roomId']}")
    call("POST /search", {"search_categories": {"room_events": {"search_term": "routes"}}})
    call(f"POST {SLIDING_PATH}", {"lists": {"all": {"timeline_limit": 1, "required_state": []}}})
    token = call("GET /sync").get("next_batch")
    call("GET /keys/changes", query=f"from={token}&to={token}")
    call(f"POST {ROOM}/receipt/{{receiptType}}/{{eventId}}", {}, receiptType="m.read")
    call(f"POST {ROOM}/read_markers", {"m.fully_read": values["eventId"]})
    call(f"PUT {ROOM}/typing/{{userId}}", {"typing": True, "timeout": 1000})
    call(f"PUT {ROOM}/redact/{{eventId}}/{{txnId}}", {}, txnId="redaction")


def call_membership_routes(call: CallRoute, values: Json) -> None:
    for action in ("ban", "unban", "invite", "kick"):
        call(f"POST {ROOM}/{action}", {"user_id": values["remote_user_id"]})
    call("GET /joined_rooms")
    call(f"POST {ROOM}/join", {})
    call("POST /join/{roomId}", {})
    call("POST /knock/{roomId}", {}, expected_status=403)
    room_id = call("POST /createRoom", {}).get("room_id")
    call(f"GET {WEFT}{ROOM}/upgrade", roomId=room_id, query=f"new_version={values['room_version']}")
    call(f"POST {ROOM}/upgrade", {"new_version": values["room_version"]}, roomId=room_id)
    for action in ("leave", "forget"):
        call(f"POST {ROOM}/{action}", {}, roomId=room_id)


def call_report_routes(call: CallRoute, call_admin: CallRoute, values: Json) -> None:
    """No moderator gets these reports, because a notice would add a room that no workload expects."""
    call(f"POST {ROOM}/report/{{eventId}}", {"reason": "routes"})
    call(f"POST {ROOM}/report", {"reason": "routes"}, roomId="!" + "A" * 43)
    call("POST /users/{userId}/report", {"reason": "routes"}, userId=values["remote_user_id"])
    call(f"GET {WEFT}{ROOM}/reports")
    call(f"POST {WEFT}{ROOM}/reports/{{reportId}}/close", {}, reportId=0)
    for report in call_admin("GET /_synapse/admin/v1/event_reports").get("event_reports", []):
        call_admin("DELETE /_synapse/admin/v1/event_reports/{reportId}", reportId=report["id"])
    for report in call_admin("GET /reports").get("reports", []):
        call_admin("POST /reports/{reportId}/close", {}, reportId=report["id"])


def call_user_data_routes(call: CallRoute) -> None:
    call("GET /user/{userId}/filter/{filterId}", filterId=call("POST /user/{userId}/filter", {}).get("filter_id"))
    for scope in ("", ROOM):
        call(f"PUT /user/{{userId}}{scope}/account_data/{{type}}", {"value": 1}, type="test.data")
        call(f"GET /user/{{userId}}{scope}/account_data/{{type}}", type="test.data")
    call(f"PUT /user/{{userId}}{ROOM}/tags/{{tag}}", {}, tag="u.routes")
    call(f"GET /user/{{userId}}{ROOM}/tags")
    call(f"DELETE /user/{{userId}}{ROOM}/tags/{{tag}}", tag="u.routes")
    rule_path, rule = "/pushrules/global/{kind}/{ruleId}", {"kind": "content", "ruleId": "routes"}
    bodies: list[tuple[str, Json]] = [
        ("", {"pattern": "routes", "actions": []}),
        ("/enabled", {"enabled": False}),
        ("/actions", {"actions": []}),
    ]
    for path, body in bodies:
        call(f"PUT {rule_path}{path}", body, **rule)
        call(f"GET {rule_path}{path}", **rule)
    call(f"DELETE {rule_path}", **rule)
    for path in ("/pushrules/", "/pushrules/global/", "/pushers"):
        call(f"GET {path}")
    call("POST /pushers/set", {"kind": None, "app_id": "test.routes", "pushkey": "routes"})


def call_key_routes(call: CallRoute, values: Json) -> None:
    user_id = values["userId"]
    call("POST /keys/upload", values["device_keys"])
    call("POST /keys/query", {"device_keys": {user_id: []}})
    call("POST /keys/claim", {"one_time_keys": {user_id: {"MAIN": "signed_curve25519"}}})
    key = base64.b64encode(bytes(32)).decode().rstrip("=")
    master_key = {"user_id": user_id, "usage": ["master"], "keys": {f"ed25519:{key}": key}}
    call("POST /keys/device_signing/upload", {"master_key": master_key})
    call("POST /keys/signatures/upload", {})
    messages = {"messages": {values["remote_user_id"]: {"MAIN": {"value": 1}}}}
    call("PUT /sendToDevice/{eventType}/{txnId}", messages, eventType="test.message", txnId="to_device")
    backup = {"algorithm": "m.megolm_backup.v1.curve25519-aes-sha2", "auth_data": {"public_key": key}}
    version = call("POST /room_keys/version", backup).get("version")
    call("GET /room_keys/version")
    call("GET /room_keys/version/{version}", version=version)
    call("PUT /room_keys/version/{version}", backup, version=version)
    session = {"first_message_index": 0, "forwarded_count": 0, "is_verified": True, "session_data": {}}
    room = {"sessions": {"routes": session}}
    for path, body in [
        ("", {"rooms": {values["roomId"]: room}}),
        ("/{roomId}", room),
        ("/{roomId}/{sessionId}", session),
    ]:
        for method in ("PUT", "GET", "DELETE"):
            call(
                f"{method} /room_keys/keys{path}",
                body if method == "PUT" else None,
                query=f"version={version}",
                sessionId="routes",
            )
    call("DELETE /room_keys/version/{version}", version=version)


def call_media_routes(call: CallRoute) -> None:
    media_id = call("POST /_matrix/media/v3/upload", create_png()).get("content_uri", "").rpartition("/")[2]
    for prefix, status in [(f"{V1}/media", 200), ("/_matrix/media/v3", 404)]:
        call(f"GET {prefix}/config")
        for path in (
            "download/{serverName}/{mediaId}",
            "download/{serverName}/{mediaId}/{fileName}",
            "thumbnail/{serverName}/{mediaId}",
        ):
            call(
                f"GET {prefix}/{path}",
                query="width=32&height=32",
                expected_status=status,
                mediaId=media_id,
                fileName="routes.png",
            )


def call_account_routes(call: CallRoute, values: Json) -> None:
    """Ends the login of `call`."""
    call("GET /register/available", query="username=routes_registered")
    call(f"GET {V1}/register/m.login.registration_token/validity", query="token=none")
    call("POST /register", {"username": "routes_registered", "password": PASSWORD, "auth": {"type": "m.login.dummy"}})
    login = {
        "type": "m.login.password",
        "identifier": {"type": "m.id.user", "user": values["userId"]},
        "password": PASSWORD,
    }
    call("POST /login", login | {"device_id": "SECOND"})
    call("GET /account/whoami")
    call("GET /devices")
    call("PUT /devices/{deviceId}", {"display_name": "routes"}, deviceId="SECOND")
    call("GET /devices/{deviceId}", deviceId="SECOND")
    call("DELETE /devices/{deviceId}", {"auth": login}, deviceId="SECOND")
    call("POST /delete_devices", {"auth": login, "devices": ["SECOND"]})
    call("POST /logout", {}, token=call("POST /login", login).get("access_token"))
    logout_body = call(f"GET {WEFT}/logout", token=call("POST /login", login).get("access_token"))
    call(f"POST {WEFT}/logout", logout_body)
    call("POST /account/password", {"auth": login, "new_password": PASSWORD + "2"})
    call("POST /logout/all", {})


def call_admin_account_routes(call: CallRoute, values: Json) -> None:
    account = {"username": "routes_created", "password": PASSWORD}
    call("POST /users/validate", account)
    call("POST /users", account)
    call("POST /users/confirm", {"username": account["username"]})
    call("GET /users")
    call("POST /users/join", {"username": account["username"], "room": values["roomId"]})
    for password_action, closing_action in [("reset_password", "suspend"), ("reactivate", "deactivate")]:
        call(f"POST /users/{password_action}", account)
        call(f"POST /users/{closing_action}", {"username": account["username"]})
    call("POST /registration_tokens/delete", {"token": call("POST /registration_tokens", {}).get("token")})


def call_admin_data_routes(call: CallRoute, values: Json) -> None:
    """The requests that would revoke a key or abandon data are refused, or find nothing to act on."""
    for path in ("/status", "/federation", ROOM, f"{ROOM}/export"):
        call(f"GET {path}")
    for path in ("/", "/federation", ROOM, "/status.css", "/metrics"):
        call(f"GET {path}", is_absolute=True)
    call(f"GET {ROOM}/salvaged", expected_status=404)
    call(f"POST {ROOM}/upgrade", {"dry_run": True, "force": True})
    call(f"POST {ROOM}/erase/{{eventId}}", {})
    call("POST /purges", {})
    call("POST /erasure_codes", {"code": "none"}, expected_status=400)
    call("POST /upload_erasures", {"user_id": "none", "before": "2000-01-01"}, expected_status=400)
    call("POST /revocations", {"revocation": base64.b64encode(bytes(96)).decode()}, expected_status=400)
    call("POST /server_log/reload_recovery_key", {})
    call("POST /server_log/unlock", {"recovery_key": "none"}, expected_status=400)
    call("POST /server_log/discard", {}, expected_status=404)
    call("POST /data_loss/accept", {}, expected_status=404)
    call("POST /withheld_rows/accept", {})


def call_operator_routes(call: CallRoute, values: Json) -> None:
    """The requests that would remove users or hide messages are refused, or are dry runs."""
    synapse_room, unknown_id = f"/_synapse/admin/v1{ROOM}", "!" + "A" * 43
    for path in ("/v1/server_version", "/v2/users", "/v1/rooms", f"/v1{ROOM}", f"/v1{ROOM}/members"):
        call(f"GET /_synapse/admin{path}")
    for path in ("/audit_log", f"{ROOM}/transcript", "/retirement"):
        call(f"GET {path}")
    call(f"POST {synapse_room}/make_room_admin", {"user_id": values["userId"]})
    call(f"PUT {synapse_room}/block", {"block": True}, roomId=unknown_id)
    call(f"DELETE {synapse_room}", {}, roomId=unknown_id, expected_status=404)
    call(f"POST {ROOM}/retire", {"servers": []}, expected_status=400)
    call("POST /retirement", {"dry_run": True})
    call("POST /containments", {"server_name": "none", "since_ts": 0}, expected_status=404)


def call_bundle_routes(call_writer: CallRoute, call_recipient: CallRoute, recipient_name: str) -> None:
    export_id = call_writer("POST /bundle_exports", {"server_name": recipient_name}).get("id")
    bundle = call_writer("GET /bundle_exports/{id}", id=export_id)
    call_writer("POST /bundle_exports/{id}/finish", {}, id=export_id)
    import_id = call_recipient("POST /bundle_imports", {}).get("id")
    for offset in range(0, len(bundle) if isinstance(bundle, bytes) else 0, 256 * 1024):
        call_recipient("POST /bundle_imports/{id}", bundle[offset : offset + 256 * 1024], id=import_id)
    call_recipient("POST /bundle_imports/{id}/finish", {}, id=import_id)
