package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A moderator on South removes a member there, while the owner on North demotes that moderator. */
class DeferredLeaveTest {
    private final ApiFixture north = new ApiFixture("north.test");
    private final ApiFixture south = new ApiFixture("south.test");
    private final User owner = north.registerUser("owner");
    private final User moderator = south.registerUser("moderator");
    private final User member = south.registerUser("member");
    private final String roomId = owner.createRoom(
            "{'preset':'public_chat','power_level_content_override':{'users':{'@moderator:south.test':50}}}");
    private final String roomPath = "/rooms/" + roomId;

    DeferredLeaveTest() {
        south.pullFrom(north, roomId);
        moderator.joinRoom(roomId).assertOk();
    }

    @ParameterizedTest
    @CsvSource({"join, kick, leave", "join, ban, leave", "join, kick, forget", "invite, kick, leave"})
    void requestAfterARemovalHoldsWhenAHealCancelsTheRemoval(String membership, String removal, String request) {
        if (membership.equals("join")) {
            member.joinRoom(roomId).assertOk();
        } else {
            moderator.changeMembership(roomId, "invite", member.id).assertOk();
        }
        removeMemberInASplit(removal);
        member.post(roomPath + "/" + request, "{}").assertOk();
        healAndRestart();

        assertThat(getMembership()).isEqualTo(Membership.LEAVE);
        member.joinRoom(roomId).assertOk();
        healAndRestart();
        assertThat(getMembership()).isEqualTo(Membership.JOIN);
    }

    @Test
    void healRestoresAMemberWhoDidNotLeave() {
        member.joinRoom(roomId).assertOk();
        removeMemberInASplit("kick");
        healAndRestart();

        assertThat(getMembership()).isEqualTo(Membership.JOIN);
    }

    @Test
    void laterInviteAndJoinAreKept() {
        member.joinRoom(roomId).assertOk();
        moderator.changeMembership(roomId, "kick", member.id).assertOk();
        member.post(roomPath + "/leave", "{}").assertOk();
        moderator.changeMembership(roomId, "invite", member.id).assertOk();
        healAndRestart();
        assertThat(getMembership()).isEqualTo(Membership.INVITE);

        member.joinRoom(roomId).assertOk();
        healAndRestart();
        assertThat(getMembership()).isEqualTo(Membership.JOIN);
    }

    /** The request waits while the heal restores the earlier join. */
    @ParameterizedTest
    @CsvSource({"join, true, JOIN", "state, true, JOIN", "join, false, LEAVE"})
    void laterJoinReplacesTheLeaveOnlyIfItSucceeds(String request, boolean succeeds, Membership expectedMembership) {
        member.joinRoom(roomId).assertOk();
        removeMemberInASplit("kick");
        member.post(roomPath + "/leave", "{}").assertOk();
        south.gateway.joinOutcome = new CompletableFuture<>();
        CompletableFuture<ApiFixture.Reply> join = request.equals("join")
                ? member.startRequest("POST", "/join/" + roomId, "{}")
                : member.startRequest("PUT", roomPath + "/state/m.room.member/" + member.id, "{'membership':'join'}");
        south.pullFrom(north, roomId);
        ApiFixture.runOnLoop(() -> {
            if (succeeds) {
                south.gateway.joinOutcome.complete(null);
            } else {
                south.gateway.joinOutcome.completeExceptionally(
                        new RemoteFailureException(RemoteFailureException.Reason.FORBIDDEN, "refused"));
            }
        });
        assertThat(join.join().status()).isEqualTo(succeeds ? 200 : 403);
        healAndRestart();

        assertThat(getMembership()).isEqualTo(expectedMembership);
    }

    @Test
    void restoreRevivesNoLeaveThatAJoinWithoutAnEventHasReplaced() {
        member.joinRoom(roomId).assertOk();
        removeMemberInASplit("kick");
        member.post(roomPath + "/leave", "{}").assertOk();
        MemoryStore backup = copyStore();
        south.gateway.joinOutcome = new CompletableFuture<>();
        CompletableFuture<ApiFixture.Reply> join = member.startRequest("POST", "/join/" + roomId, "{}");
        south.pullFrom(north, roomId);
        ApiFixture.runOnLoop(() -> south.gateway.joinOutcome.complete(null));
        join.join().assertOk();

        restoreBackup(backup);
        healAndRestart();

        assertThat(getMembership()).isEqualTo(Membership.JOIN);
    }

    @Test
    void declineOfARemoteInviteAfterAKickHoldsWhenAHealCancelsTheKick() {
        member.joinRoom(roomId).assertOk();
        removeMemberInASplit("kick");
        EventBody invite =
                new EventBody(owner.id, EventTypes.MEMBER, member.id, "{\"membership\":\"invite\"}".getBytes(UTF_8));
        EventId inviteId = north.getRoom(roomId).getTipIds().getFirst();
        ApiFixture.runOnLoop(() -> south.gateway.addInvite(member.id, RoomId.parse(roomId), inviteId, invite));
        member.post(roomPath + "/leave", "{}").assertOk();
        healAndRestart();

        assertThat(getMembership()).isEqualTo(Membership.LEAVE);
    }

    @Test
    void restoreKeepsALeaveThatFollowedTheBackup() {
        member.joinRoom(roomId).assertOk();
        removeMemberInASplit("kick");
        MemoryStore backup = copyStore();
        member.post(roomPath + "/leave", "{}").assertOk();

        restoreBackup(backup);
        healAndRestart();

        assertThat(getMembership()).isEqualTo(Membership.LEAVE);
    }

    @Test
    void leaveOfDataFormat7Holds() {
        member.joinRoom(roomId).assertOk();
        removeMemberInASplit("kick");
        ApiFixture.runOnLoop(() -> new JsonTable(south.store, Table.DEFERRED_LEAVES)
                .put(
                        JsonFields.createObject()
                                .put("user_id", member.id)
                                .put("room_id", roomId)
                                .put("room_length", south.getRoom(roomId).getLength()),
                        member.id,
                        roomId));
        healAndRestart();

        assertThat(getMembership()).isEqualTo(Membership.LEAVE);
    }

    private MemoryStore copyStore() {
        MemoryStore copy = new MemoryStore();
        ApiFixture.runOnLoop(() -> ApiFixture.copyStore(south.store, copy));
        return copy;
    }

    private void restoreBackup(MemoryStore backup) {
        ApiFixture.runOnLoop(() -> {
            south.addReplacedLog(south.store, backup);
            south.store
                    .listKeys(new byte[0], new byte[] {-1}, Integer.MAX_VALUE)
                    .forEach(south.store::delete);
            ApiFixture.copyStore(backup, south.store);
            south.restartServer();
        });
    }

    private void removeMemberInASplit(String removal) {
        north.pullFrom(south, roomId);
        owner.put(roomPath + "/state/m.room.power_levels", "{'users':{}}").assertOk();
        moderator.changeMembership(roomId, removal, member.id).assertOk();
    }

    /** A start checks the stored leaves at once. */
    private void healAndRestart() {
        south.pullFrom(north, roomId);
        ApiFixture.runOnLoop(south::restartServer);
        member.get("/sync").assertOk();
    }

    private Membership getMembership() {
        Room room = south.getRoom(roomId);
        return room.getCurrentState().getMembership(member.id);
    }
}
