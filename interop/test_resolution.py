"""A heal undoes no change that the other side did not contest (P6)."""

import json
import time

from cluster_case import ClusterTestCase, await_convergence, create_clients


class ResolutionTest(ClusterTestCase):
    server_count = 2

    def restart_with_clock_offset(self, server, offset_seconds):
        self.run_cluster_command("kill", str(server))
        path = self.directory / "launcher.json"
        launcher_state = json.loads(path.read_text())
        launcher_state["spec"]["clockSkewSeconds"] = {server: offset_seconds}
        path.write_text(json.dumps(launcher_state))
        self.run_cluster_command("start", str(server))

    def test_uncontested_changes(self):
        creator, bystander = observers = self.register_users("observer")
        moderator, banned, leaver, joiner = (self.register_users(role)[0] for role in ("mod", "ban", "leave", "join"))
        room_id = self.create_public_room([*observers, moderator, banned, leaver], {moderator: 50})
        creator.set_state(room_id, "m.room.history_visibility", {"history_visibility": "world_readable"})
        await_convergence(room_id, observers)
        clients = create_clients(observers)

        self.run_cluster_command("cut", "0", "1")
        moderator.change_membership(room_id, "ban", banned)
        creator.set_state(room_id, "m.room.power_levels", {})
        joiner.join_room(room_id, creator)
        creator.set_state(room_id, "m.room.join_rules", {"join_rule": "invite"})
        self.restart_with_clock_offset(0, 60 - int(time.time()))
        leaver.leave_room(room_id)
        visibility_id = creator.set_state(room_id, "m.room.history_visibility", {"history_visibility": "joined"})
        self.assertLess(creator.find_event(room_id, visibility_id)["origin_server_ts"], 3_600_000)
        expected = creator.get_state(room_id)
        profile = {"membership": "join", "displayname": "renamed"}
        profile_id = bystander.set_state(room_id, "m.room.member", profile, bystander.user_id)
        expected["m.room.member", bystander.user_id] = profile_id
        self.run_cluster_command("heal")
        await_convergence(room_id, observers)

        self.assertEqual(bystander.get_state(room_id), expected)
        self.assertIsNone(leaver.find_event(room_id, creator.send_message(room_id, "after the heal")))
        await_convergence(room_id, observers)
        self.assert_consistency(room_id, observers, clients)
