"""Pushes of mentions."""

from __future__ import annotations

from checker import Checker
from connection import Json, read_history, wait_until
from workload import Plants, Session, Workload

# Below the 32 pending highlights that a pusher keeps for a room.
MAX_MENTIONS_PER_USER = 30
# Above the 60 s that can lie between two attempts.
PUSH_TIMEOUT_SECONDS = 70
NOTIFY_PATH = "/_matrix/push/v1/notify"


class PushWorkload(Workload):
    """Users with a pusher never read or send, so each mention of them stays unread. A user's ID is their push key."""

    name = "push"

    def set_up(self) -> None:
        self.senders, self.targets = self.create_sessions("mentioner"), self.create_sessions("mentioned")
        self.gateway = self.recorder.callback_server
        self.data.update(mentions=[], pushers={}, notifications=[])
        names = dict.fromkeys(("app_id", "app_display_name", "device_display_name", "lang"), "test")
        for target in self.targets:
            start_time, data = self.get_time(), {"url": f"{self.gateway.url}{NOTIFY_PATH}"}
            target.require_success(
                "POST", "/pushers/set", names | {"kind": "http", "pushkey": target.user_id, "data": data}
            )
            self.data["pushers"][target.user_id] = (target.server, start_time, self.get_time())
        self.room_id = self.create_shared_room(self.targets + self.senders)
        mention_targets = self.targets * MAX_MENTIONS_PER_USER
        self.pending_targets = iter(self.random.sample(mention_targets, len(mention_targets)))
        for sender in self.senders:
            self.start_writer(self.send_mention, self.recorder.options.seconds / MAX_MENTIONS_PER_USER * 1.5, sender)

    def send_mention(self, sender: Session) -> None:
        if target := next(self.pending_targets, None):
            content = {"msgtype": "m.text", "body": "urgent", "m.mentions": {"user_ids": [target.user_id]}}
            sender.retry_request("PUT", f"/rooms/{self.room_id}/send/m.room.message/t{next(self.numbers)}", content)

    def read_final(self) -> None:
        """Takes the mentions from the history, which omits those that a data loss has destroyed."""
        events = read_history(self.senders[self.recorder.stable_indexes[0]].client, self.room_id)
        self.data["mentions"] = [
            (user_id, event["event_id"])
            for event in events
            for user_id in event["content"].get("m.mentions", {}).get("user_ids", [])
        ]
        wait_until(lambda: set(self.data["mentions"]) <= set(self.list_notifications()), PUSH_TIMEOUT_SECONDS, 1)
        self.data["notifications"] = self.list_notifications()

    def list_notifications(self) -> list[tuple[str, str]]:
        """Returns the push key and the event ID of each accepted notification."""
        return [
            (device["pushkey"], body["notification"]["event_id"])
            for _, body, is_accepted in self.gateway.list_requests(NOTIFY_PATH)
            if is_accepted
            for device in body["notification"]["devices"]
        ]

    @staticmethod
    def check_record(checker: Checker, data: Json) -> None:
        for user_id, event_id in sorted(set(data["mentions"]) - set(data["notifications"])):
            if checker.is_durable(*data["pushers"][user_id]):
                checker.add_finding(
                    "N1_mention_not_pushed" + checker.get_suffix(data["pushers"][user_id][0]), user_id, event_id
                )

    @staticmethod
    def list_plants(server: int) -> Plants:
        return [
            (
                "N1_mention_not_pushed",
                lambda data: data["mentions"].append((f"@mentioned:s{server}.weft.test", "$planted")),
            )
        ]
