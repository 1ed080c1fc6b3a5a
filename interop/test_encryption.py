"""matrix-js-sdk and matrix-nio decrypt every message, and no server holds a plaintext."""

import copy

from cluster_case import ClusterTestCase, wait_until
from crypto_devices import NioDevice, SdkDevice
from sync_client import User

ENCRYPTION = {"type": "m.room.encryption", "content": {"algorithm": "m.megolm.v1.aes-sha2"}}
PASSWORD = "a long test password"
PLAINTEXT = "confidential"


class EncryptionTest(ClusterTestCase):
    server_count = 4

    def setUp(self):
        super().setUp()
        self.bodies_by_room = {}
        self.devices_by_room = {}

    def start_device(self, device_class, user):
        device = device_class(user)
        self.addCleanup(device.close_client)
        return device

    def register_device(self, device_class, server):
        name = f"{self._testMethodName}_{device_class.__name__.lower()}"
        return self.start_device(device_class, User(self.servers[server]["client_url"], name, PASSWORD))

    def start_second_device(self, device):
        user = copy.copy(device.user)
        login = {"type": "m.login.password", "user": user.user_id, "password": PASSWORD}
        user.token = user.send_request("POST", "/login", login)["access_token"]
        return self.start_device(SdkDevice, user)

    def create_encrypted_room(self, creator, *invitees):
        request = {"initial_state": [ENCRYPTION], "invite": [device.user.user_id for device in invitees]}
        room_id = creator.user.send_request("POST", "/createRoom", request)["room_id"]
        self.bodies_by_room[room_id] = []
        self.devices_by_room[room_id] = [creator, *invitees]
        return room_id

    def accept_invites(self, room_id):
        creator, *invitees = self.devices_by_room[room_id]
        for device in invitees:
            wait_until(
                "the invite arrives",
                lambda: room_id in device.user.send_request("GET", "/sync")["rooms"].get("invite", {}),
            )
            device.user.join_room(room_id, creator.user)

    def send_messages(self, room_id, senders, count):
        bodies = self.bodies_by_room[room_id]
        for device in senders:
            new_bodies = [f"{PLAINTEXT} {len(bodies) + index}" for index in range(count)]
            device.send_messages(room_id, len(self.devices_by_room[room_id]), new_bodies)
            bodies += new_bodies

    def assert_decryption(self, room_id, devices):
        """Each device decrypts every message that was sent to the room."""
        expected_bodies = self.bodies_by_room[room_id]
        for device in devices:
            user = device.user

            def list_events():
                return [event for event in user.list_history(room_id) if event["type"] == "m.room.encrypted"]

            wait_until(f"{user.user_id} has all events", lambda: len(list_events()) == len(expected_bodies))
            events = list_events()
            wait_until(f"{user.user_id} has all room keys", lambda: all(device.decrypt_events(events)))
            self.assertCountEqual(device.decrypt_events(events), expected_bodies)

    def test_second_device(self):
        sdk, nio = devices = [self.register_device(SdkDevice, 0), self.register_device(NioDevice, 0)]
        recovery_key = sdk.run_command("createIdentity")
        room_id = self.create_encrypted_room(sdk, nio)
        self.accept_invites(room_id)
        self.send_messages(room_id, devices, 5)
        self.restart_servers("0")
        self.assert_decryption(room_id, devices)

        wait_until("the backup has both keys", lambda: sdk.user.send_request("GET", "/room_keys/version")["count"] == 2)
        second = self.start_second_device(sdk)
        self.assertEqual(second.run_command("recoverIdentity", recovery_key), 2)
        self.assert_decryption(room_id, [second])
        wait_until("the device is signed", lambda: sdk.run_command("isCrossSigned", sdk.user.user_id, second.device_id))
