"""Unmodified matrix-js-sdk chats encrypted over sliding sync, across a split and a restart."""

from cluster_case import ClusterTestCase, wait_until
from crypto_devices import SdkDevice
from test_encryption import ENCRYPTION


class SlidingSyncTest(ClusterTestCase):
    server_count = 2

    def await_room(self, devices: list[SdkDevice], room_id: str, **expected: object) -> None:
        for device in devices:
            try:
                wait_until(
                    str(expected), lambda: expected.items() <= device.run_command("describeRoom", room_id).items()
                )
            except TimeoutError:
                self.fail(f"{device.user.user_id} shows {device.run_command('describeRoom', room_id)}, not {expected}")

    def test_sdk_follows_a_room(self) -> None:
        creator, invitee = users = self.register_users("user")
        devices = [SdkDevice(user, "sliding") for user in users]
        for device in devices:
            self.addCleanup(device.close_client)
        request = {"name": "Ward", "initial_state": [ENCRYPTION], "invite": [invitee.user_id]}
        room_id = creator.send_request("POST", "/createRoom", request)["room_id"]
        self.await_room(devices[1:], room_id, name="Ward", membership="invite")
        invitee.join_room(room_id, creator)
        devices[0].send_messages(room_id, 2, ["first"])
        self.await_room(devices, room_id, membership="join", bodies=["first"])

        first_id = next(
            event["event_id"] for event in creator.list_history(room_id) if "ciphertext" in event["content"]
        )
        invitee.send_request("POST", f"/rooms/{room_id}/receipt/m.read/{first_id}", {})
        creator.send_request("PUT", f"/user/{creator.user_id}/rooms/{room_id}/tags/m.favourite", {})
        self.await_room(devices[:1], room_id, readers=[invitee.user_id], tags=["m.favourite"])

        self.run_cluster_command("cut", "0", "1")
        creator.redact_event(room_id, first_id)
        creator.set_state(room_id, "m.room.name", {"name": "Clinic"})
        for index, device in enumerate(devices):
            device.send_messages(room_id, 2, [f"side {index}"])
        self.restart_servers("1")
        self.run_cluster_command("heal")
        self.await_room(devices, room_id, name="Clinic", bodies=["side 0", "side 1"])

        creator.change_membership(room_id, "kick", invitee)
        self.await_room(devices[1:], room_id, membership="leave")
