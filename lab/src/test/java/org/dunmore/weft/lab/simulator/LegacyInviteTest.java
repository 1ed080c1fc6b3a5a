package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.ViewDependencies;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.federation.invite.InviteLineage;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The declines of release 0.4.0, and the stored rows of data format 6. Server 0 invites the users of server 1. */
class LegacyInviteTest {
    private final Simulation simulation = new Simulation(1, 3);
    private final Fixture fixture = Fixture.createFixture(simulation, 1);
    private final List<Message> sent = new ArrayList<>();

    LegacyInviteTest() {
        simulation.runFor(10_000);
        simulation.addFrameListener((_, _, frame) -> sent.add(MessageCodec.decode(frame)));
    }

    @Test
    void declineIsPublishedAfterTheUpgradeOfTheInvitersServer() {
        hideFeatures(0);
        fixture.setMembership(0, 1, "invite");
        simulation.runFor(10_000);
        fixture.getUser(1).declineInvite(fixture.roomId());
        simulation.runFor(10_000);
        assertThat(sent).anyMatch(Message.Query.class::isInstance).noneMatch(Message.InviteDecline.class::isInstance);

        fixture.restartServer(0, server -> Fixture.rewriteMessages(server, message -> message));
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        assertThat(fixture.isDeclined(0, fixture.getUser(1))).isTrue();
    }

    @Test
    void storedInvitesAndDeclinesAreConverted() {
        fixture.splitNetwork(1);
        SimulatedUser decliner = fixture.getServer(1).getUser("decliner");
        EventId declinedId =
                simulation.awaitResult(fixture.getUser(0).setMembership(fixture.roomId(), decliner, "invite"));
        EventId inviteId = fixture.setMembership(0, 1, "invite");
        Room room = fixture.getRoom(0);
        changeStore(1, store -> {
            store.put(
                    Table.INBOUND_INVITES
                            .startKey()
                            .writeString(fixture.getUser(1).id())
                            .writeBytes(room.getEvent(0).getId().toBytes())
                            .toByteArray(),
                    MessageCodec.encode(new Message.Invite(
                            room.getId(),
                            inviteId,
                            List.of(room.getEvent(room.findPosition(inviteId)).getBody()))));
            store.put(
                    Table.DECLINED_INVITES.startKey().writeString(decliner.id()).toByteArray(),
                    Json.MAPPER.writeValueAsBytes(Json.MAPPER
                            .createObjectNode()
                            .put("user_id", decliner.id())
                            .put("room_id", room.getId().toString())
                            .put("invite_id", declinedId.toString())
                            .putNull("source")));
        });
        assertThat(fixture.listInviteIds(1)).containsExactly(inviteId);

        fixture.getNetwork().healNetwork();
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        assertThat(fixture.listInviteIds(1)).containsExactly(inviteId);
        assertThat(fixture.isDeclined(0, decliner)).isTrue();
    }

    @Test
    void declineThatAnEarlierReleaseStoredIsIndexed() {
        fixture.setMembership(0, 1, "invite");
        simulation.runFor(10_000);
        fixture.getUser(1).declineInvite(fixture.roomId());
        simulation.runFor(10_000);
        fixture.splitNetwork(1);

        changeStore(0, store -> {
            List<byte[]> keys = new ArrayList<>();
            Stream.of(Table.DECLINE_EVENTS, Table.INVITE_INDEX, Table.OUTBOUND_INVITES)
                    .forEach(table -> store.scanPrefix(table.createKey(), (key, _) -> keys.add(key)));
            keys.forEach(store::delete);
        });
        RoomView view = fixture.getServer(0).getProcess().getView(fixture.getRoom(0));
        ViewDependencies dependencies = view.createDependencies();
        assertThat(view.showEvent(fixture.getRoom(0).getLength() - 1, dependencies))
                .isNull();
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);

        assertThat(fixture.isDeclined(0, fixture.getUser(1))).isTrue();
        assertThat(view.isUnchanged(dependencies)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void joinWaitsForTheWithdrawal(boolean restarts) {
        declineInSplit();
        if (restarts) {
            fixture.restartServer(1, _ -> {});
            simulation.runFor(10_000);
        }

        assertThatThrownBy(this::joinThroughMember).hasMessageContaining("withdraws the declined invite");

        healNetwork();
        joinThroughMember();
        assertJoinSurvives();
    }

    @Test
    void joinWaitsForTheWithdrawalForAtMostAWeek() {
        declineInSplit();
        fixture.getServer(1).setClockSkewMillis(Duration.ofDays(6).toMillis());
        assertThatThrownBy(this::joinThroughMember).hasMessageContaining("withdraws the declined invite");
        fixture.getServer(1).setClockSkewMillis(Duration.ofDays(7).toMillis());

        joinThroughMember();

        assertThat(fixture.getMembership(1, 1)).isEqualTo(Membership.JOIN);
    }

    @Test
    void joinFetchesTheWithdrawalFromTheInvitersServer() {
        inviteFromEarlierRelease();
        fixture.splitNetwork(2);
        declineInvite();
        fixture.getNetwork().healNetwork();
        fixture.getNetwork().cutGroups(simulation.selectServers(0), simulation.selectServers(2));

        joinThroughMember();

        assertJoinSurvives();
    }

    @Test
    void declineThatReachedNoServerDelaysNoJoin() {
        inviteFromEarlierRelease();
        fixture.splitNetwork(0);
        declineInvite();

        joinThroughMember();

        assertJoinSurvives();
    }

    /** Leaves the withdrawal on server 0 alone, which is then unreachable. */
    private void declineInSplit() {
        inviteFromEarlierRelease();
        fixture.splitNetwork(2);
        declineInvite();
        assertThat(fixture.getMembership(0, 1)).isEqualTo(Membership.LEAVE);
        fixture.getNetwork().healNetwork();
        fixture.splitNetwork(0);
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
    }

    /** Joins server 2, and makes server 0 answer the decline query as data format 6 does. */
    private void inviteFromEarlierRelease() {
        simulation.awaitResult(fixture.getUser(2).joinRoom(fixture.roomId(), fixture.getServer(0)));
        fixture.awaitConvergence(0, 2);
        hideFeatures(0);
        EventId inviteId = fixture.setMembership(0, 1, "invite");
        fixture.getServer(0).getNode().setQueryHandler((_, query) -> {
            StateEvent successor = InviteLineage.findSuccessor(
                    fixture.getRoom(0), fixture.getUser(1).id(), inviteId);
            if (successor == null
                    && Json.MAPPER.readTree(query).path("confirmed").booleanValue(false)) {
                simulation.scheduleAction(0, () -> {
                    var _ = fixture.getUser(0).setMembership(fixture.roomId(), fixture.getUser(1), "leave");
                });
            }
            return Json.MAPPER.writeValueAsBytes(
                    successor == null
                            ? Map.of("pending", true)
                            : Map.of(
                                    "pending",
                                    false,
                                    "event_id",
                                    successor.getId().toString()));
        });
        simulation.runFor(10_000);
    }

    private void declineInvite() {
        fixture.getUser(1).declineInvite(fixture.roomId());
        simulation.runFor(10_000);
    }

    private void joinThroughMember() {
        simulation.awaitResult(fixture.getUser(1).joinRoom(fixture.roomId(), fixture.getServer(2)));
    }

    private void healNetwork() {
        fixture.getNetwork().healNetwork();
        simulation.runFor(Simulation.CONVERGENCE_MILLIS);
    }

    private void assertJoinSurvives() {
        healNetwork();
        assertThat(fixture.getMembership(0, 1)).isEqualTo(Membership.JOIN);
        fixture.awaitConvergence(0, 1, 2);
    }

    @Test
    void declineThatDataFormat7CouldNotVerifyIsIndexed() {
        fixture.setMembership(0, 1, "invite");
        simulation.runFor(10_000);
        fixture.getUser(1).declineInvite(fixture.roomId());
        simulation.runFor(10_000);
        fixture.splitNetwork(1);

        changeStore(0, store -> {
            store.listKeys(Table.DECLINE_EVENTS.createKey()).forEach(store::delete);
            store.delete(Table.INVITE_INDEX.createKey(3));
        });
        simulation.runFor(5000);

        assertThat(fixture.isDeclined(0, fixture.getUser(1))).isTrue();
    }

    private void changeStore(int index, Consumer<KeyValueStore> change) {
        ServerProcess process = fixture.getServer(index).getProcess();
        process.runTask(() -> {
            change.accept(process.disk);
            process.runAfterSync(() -> {});
        });
        simulation.runFor(1000);
        fixture.restartServer(index, _ -> {});
    }

    private void hideFeatures(int index) {
        List<String> features = Protocol.FEATURES.stream()
                .filter(Predicate.not(Message.InviteDecline.FEATURE::equals))
                .toList();
        fixture.restartServer(
                index,
                server -> Fixture.rewriteMessages(
                        server,
                        message -> message instanceof Message.Hello hello
                                ? new Message.Hello(features, hello.siteName())
                                : message));
    }
}
