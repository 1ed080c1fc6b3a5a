"""A minimal Matrix client that applies /sync responses as docs/spec/history.md prescribes."""

import http.client
import json
import urllib.parse
import uuid
from contextlib import closing
from dataclasses import dataclass, field
from typing import Any

Event = dict[str, Any]
StateMap = dict[tuple[str, str], str]
REDACTION = "m.room.redaction"


class RequestError(OSError):
    def __init__(self, status: int, description: str) -> None:
        super().__init__(f"status {status}: {description}")
        self.status = status


def map_state(events: list[Event]) -> StateMap:
    return {(event["type"], event["state_key"]): event["event_id"] for event in events if "state_key" in event}


def is_synthetic(event: Event) -> bool:
    return bool(event.get("unsigned", {}).get("org.dunmore.weft.synthetic"))


class Connection:
    """One connection to a server's client API, which the next request reopens after a failure."""

    def __init__(self, url: str, token: str = "") -> None:
        self.url = url
        self.token = token
        self.http = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc, timeout=60)

    def send_request(self, method: str, path: str, body: object = None) -> Any:
        try:
            headers = {"Authorization": f"Bearer {self.token}"} if self.token else {}
            self.http.request(method, "/_matrix/client/v3" + path, None if body is None else json.dumps(body), headers)
            response = self.http.getresponse()
            content = json.load(response)
        except (OSError, http.client.HTTPException, json.JSONDecodeError) as error:
            self.close()
            raise OSError(f"{self.url} {method} {path}: {error}") from error
        if response.status != 200:
            raise RequestError(response.status, f"{self.url} {method} {path}: {content}")
        return content

    def close(self) -> None:
        self.http.close()


class User:
    """Each request has its own connection, so a user outlasts restarts and may be shared by threads."""

    def __init__(self, url: str, localpart: str, password: str | None = None) -> None:
        self.url = url
        self.token = ""
        request = {"username": localpart, "password": password, "auth": {"type": "m.login.dummy"}}
        account = self.send_request("POST", "/register", request)
        self.token = account["access_token"]
        self.user_id: str = account["user_id"]

    def send_request(self, method: str, path: str, body: object = None) -> Any:
        with closing(Connection(self.url, self.token)) as connection:
            return connection.send_request(method, path, body)

    def join_room(self, room_id: str, source: "User") -> None:
        self.send_request("POST", f"/join/{room_id}?via={source.user_id.split(':', 1)[1]}", {})

    def list_joined_rooms(self) -> set[str]:
        return set(self.send_request("GET", "/joined_rooms")["joined_rooms"])

    def leave_room(self, room_id: str) -> None:
        self.send_request("POST", f"/rooms/{room_id}/leave", {})

    def change_membership(self, room_id: str, action: str, target: "User") -> None:
        self.send_request("POST", f"/rooms/{room_id}/{action}", {"user_id": target.user_id})

    def send_message(self, room_id: str, body: str) -> str:
        path = f"/rooms/{room_id}/send/m.room.message/{uuid.uuid4()}"
        return self.send_request("PUT", path, {"msgtype": "m.text", "body": body})["event_id"]

    def redact_event(self, room_id: str, event_id: str) -> str:
        return self.send_request("PUT", f"/rooms/{room_id}/redact/{event_id}/{uuid.uuid4()}", {})["event_id"]

    def set_state(self, room_id: str, event_type: str, content: object, state_key: str = "") -> str:
        return self.send_request("PUT", f"/rooms/{room_id}/state/{event_type}/{state_key}", content)["event_id"]

    def get_state(self, room_id: str) -> StateMap:
        return map_state(self.send_request("GET", f"/rooms/{room_id}/state"))

    def find_event(self, room_id: str, event_id: str) -> Event | None:
        try:
            return self.send_request("GET", f"/rooms/{room_id}/event/{event_id}")
        except RequestError as error:
            if error.status != 404:
                raise
            return None

    def search_messages(self, term: str) -> dict[str, Any]:
        request = {"search_categories": {"room_events": {"search_term": term}}}
        return self.send_request("POST", "/search", request)["search_categories"]["room_events"]

    def list_history(self, room_id: str) -> list[Event]:
        """Pages backward through /messages, and returns the events in history order."""
        events: list[Event] = []
        query = ""
        while True:
            page = self.send_request("GET", f"/rooms/{room_id}/messages?dir=b&limit=97{query}")
            events += page["chunk"]
            if "end" not in page:
                return events[::-1]
            query = "&from=" + urllib.parse.quote(page["end"])


@dataclass
class SyncedRoom:
    section: str = ""
    state: StateMap = field(default_factory=dict)
    timeline: list[Event] = field(default_factory=list)

    def apply_state(self, events: list[Event]) -> None:
        for event in events:
            if "state_key" in event and is_synthetic(event) and "users" not in event["content"]:
                self.state.pop((event["type"], event["state_key"]), None)
            else:
                self.state.update(map_state([event]))

    def map_bodies(self) -> dict[str, str]:
        """Returns the body of each message that the client displays, by event ID."""
        redacted_ids = {event["redacts"] for event in self.timeline if event["type"] == REDACTION}
        return {key: body for key, body in map_bodies(self.timeline).items() if key not in redacted_ids}


def map_bodies(events: list[Event]) -> dict[str, str]:
    return {event["event_id"]: event["content"]["body"] for event in events if "body" in event["content"]}


class SyncClient:
    """One sync token of a user, and what its responses add up to."""

    def __init__(self, user: User, use_state_after: bool) -> None:
        self.user = user
        self.use_state_after = use_state_after
        self.since = ""
        self.rooms: dict[str, SyncedRoom] = {}

    def sync_once(self) -> bool:
        """Returns whether the response had a room."""
        query = {"use_state_after": json.dumps(self.use_state_after)} | ({"since": self.since} if self.since else {})
        response = self.user.send_request("GET", "/sync?" + urllib.parse.urlencode(query))
        self.since = response["next_batch"]
        sections = response.get("rooms", {})
        for section in ("leave", "invite", "join"):
            for room_id, update in sections.get(section, {}).items():
                room = self.rooms.setdefault(room_id, SyncedRoom())
                room.section = section
                timeline = update.get("timeline", {}).get("events", [])
                room.timeline += timeline
                if self.use_state_after:
                    room.apply_state(update.get("state_after", {}).get("events", []))
                else:
                    room.apply_state(update.get("state", {}).get("events", []) + timeline)
        return any(sections.values())

    def sync_room(self, room_id: str) -> SyncedRoom:
        """Syncs until a response is empty."""
        while self.sync_once():
            pass
        return self.rooms.get(room_id, SyncedRoom())
