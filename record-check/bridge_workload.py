"""Transactions to application services."""

from __future__ import annotations

from checker import Checker
from connection import Json, join_room, read_history, wait_until
from server_operator import SERVICE_TOKEN, SERVICE_USERNAME
from workload import Plants, Session, Workload

# Above the 20 s for which a room waits for its gap, plus three of the longest intervals between two attempts.
DELIVERY_TIMEOUT_SECONDS = 70


class BridgeWorkload(Workload):
    """Each server has a service, whose user is in one room only. It is owed each later message of that room."""

    name = "bridges"

    def set_up(self) -> None:
        self.senders = self.create_sessions("bridged")
        self.room_id = self.create_shared_room(self.senders)
        self.data.update(room_id=self.room_id, join_times={}, message_ids=[], transactions={})
        for index in self.recorder.indexes:
            start_time = self.get_time()
            join_room(self.recorder.cluster.connect_client(index, SERVICE_TOKEN), self.room_id)
            self.data["join_times"][index] = (start_time, self.get_time())
        for sender in self.senders:
            self.start_writer(self.send_message, 1.5, sender)

    def send_message(self, sender: Session) -> None:
        number = next(self.numbers)
        content = {"msgtype": "m.text", "body": str(number)}
        sender.retry_request("PUT", f"/rooms/{self.room_id}/send/m.room.message/t{number}", content)

    def list_transactions(self, index: int) -> list[Json]:
        path_prefix = f"/{SERVICE_USERNAME}/{index}/_matrix/app/v1/transactions/"
        return [
            {"id": path.removeprefix(path_prefix), "events": body["events"], "is_accepted": is_accepted}
            for path, body, is_accepted in self.recorder.callback_server.list_requests(path_prefix)
        ]

    def read_final(self) -> None:
        """Takes the messages from the history, which omits those that a data loss has destroyed."""
        events = read_history(self.senders[self.recorder.stable_indexes[0]].client, self.room_id)
        self.data["message_ids"] = [event["event_id"] for event in events if event["type"] == "m.room.message"]

        def is_delivered() -> bool:
            self.data["transactions"] = {index: self.list_transactions(index) for index in self.recorder.indexes}
            return not any(list_missing_ids(self.data, index) for index in self.recorder.indexes)

        wait_until(is_delivered, DELIVERY_TIMEOUT_SECONDS, 1)

    @staticmethod
    def check_record(checker: Checker, data: Json) -> None:
        for index, transactions in data["transactions"].items():
            if checker.is_durable(index, *data["join_times"][index]):
                for event_id in list_missing_ids(data, index):
                    checker.add_finding("A1_message_not_bridged" + checker.get_suffix(index), index, event_id)
            events_by_id: dict[str, list[Json]] = {}
            for transaction in transactions:
                first_events = events_by_id.setdefault(transaction["id"], transaction["events"])
                if list_event_ids(first_events) != list_event_ids(transaction["events"]):
                    checker.add_finding("A2_transaction_id_reused", index, transaction["id"])
            events = [event for events in events_by_id.values() for event in events]
            for room_id in {event["room_id"] for event in events} - {data["room_id"]}:
                checker.add_finding("A3_other_room_bridged", index, room_id)
            if not checker.has_rollback(index, 0):
                check_order(checker, index, events)

    @staticmethod
    def list_plants(server: int) -> Plants:
        def append_transaction(data: Json, **fields: object) -> None:
            data["transactions"][server].append(data["transactions"][server][-1] | fields)

        def reverse_transactions(data: Json) -> None:
            data["transactions"][server].reverse()

        other_event = {"room_id": "!other", "event_id": "$planted", "type": "m.room.topic"}
        return [
            ("A1_message_not_bridged", lambda data: data["message_ids"].append("$planted")),
            ("A2_transaction_id_reused", lambda data: append_transaction(data, events=[])),
            ("A3_other_room_bridged", lambda data: append_transaction(data, id="planted", events=[other_event])),
            ("A4_event_bridged_twice", lambda data: append_transaction(data, id="planted")),
            ("A5_bridged_out_of_order", reverse_transactions),
        ]


def list_event_ids(events: list[Json]) -> list[str]:
    return [event["event_id"] for event in events]


def list_missing_ids(data: Json, index: int) -> list[str]:
    accepted_ids = {
        event_id
        for transaction in data["transactions"][index]
        if transaction["is_accepted"]
        for event_id in list_event_ids(transaction["events"])
    }
    return [event_id for event_id in data["message_ids"] if event_id not in accepted_ids]


def check_order(checker: Checker, index: int, events: list[Json]) -> None:
    """A sender's messages have ascending numbers, and each follows the previous one unless its server lost data."""
    delivered_ids: set[str] = set()
    last_numbers: dict[str, int] = {}
    stable_senders = {f"@bridged:s{other}.weft.test" for other in checker.record["stable_indexes"]}
    for event in events:
        if event["event_id"] in delivered_ids:
            checker.add_finding("A4_event_bridged_twice", index, event["event_id"])
        elif event["type"] == "m.room.message" and event["sender"] in stable_senders:
            number = int(event["content"]["body"])
            if number < last_numbers.get(event["sender"], 0):
                checker.add_finding("A5_bridged_out_of_order", index, event["event_id"])
            last_numbers[event["sender"]] = number
        delivered_ids.add(event["event_id"])
