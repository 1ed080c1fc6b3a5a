"""matrix-js-sdk and matrix-nio decrypt every message, and no server holds a plaintext."""

import copy
import subprocess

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

    def test_faults(self):
        first, nio, last = devices = [
            self.register_device(SdkDevice, 0),
            self.register_device(NioDevice, 1),
            self.register_device(SdkDevice, 3),
        ]
        courier = self.register_device(NioDevice, 2)
        stranger = self.register_device(SdkDevice, 2)
        room_id = self.create_encrypted_room(*devices, courier)
        self.accept_invites(room_id)
        self.send_messages(room_id, devices, 10)
        self.copy_disk(1, is_restore=False)

        # The first two servers have never asked for the stranger's keys.
        self.run_cluster_command("cut", "0-1", "2-3")
        direct_ids = [self.create_encrypted_room(device, stranger) for device in (first, nio)]
        for direct_id in direct_ids:
            self.send_messages(direct_id, self.devices_by_room[direct_id][:1], 5)
        # A room key changes every 100 messages.
        self.send_messages(room_id, devices, 110)
        self.restart_servers("0,3")
        self.transfer_bundle(1, 2)
        self.transfer_bundle(2, 1)
        self.assert_decryption(room_id, [*devices, courier])

        self.send_messages(room_id, devices, 100)
        self.copy_disk(1, is_restore=True)
        self.run_cluster_command("heal")
        self.send_messages(room_id, [first, last], 165)
        self.assert_decryption(room_id, [first, last])
        # This loses the room keys that matrix-nio has not yet fetched.
        self.copy_disk(1, is_restore=True)
        self.assert_decryption(room_id, [nio, courier])
        for direct_id in direct_ids:
            self.accept_invites(direct_id)
            self.assert_decryption(direct_id, self.devices_by_room[direct_id])

        wait_until("matrix-nio replaces its lost one-time keys", lambda: nio.sync_client() or nio.count_one_time_keys())

        self.assertEqual(sum(map(len, self.bodies_by_room.values())), 1000)
        contents = self.export_contents(2, room_id).values()
        self.assertEqual(sum("ciphertext" in content for content in contents), len(self.bodies_by_room[room_id]))
        self.assertNotIn(PLAINTEXT, str(contents))
        search = subprocess.run(
            ["grep", "--recursive", "--files-with-matches", "--no-messages", PLAINTEXT, self.directory],
            stdout=subprocess.PIPE,
        )
        self.assertEqual(search.stdout, b"")
