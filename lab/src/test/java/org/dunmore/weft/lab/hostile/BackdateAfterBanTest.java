package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.view.AutoSealPolicy;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.ViewRegistry;
import org.dunmore.weft.federation.Node;
import org.dunmore.weft.lab.hostile.AttackFixture.Attacker;
import org.dunmore.weft.lab.simulator.ServerProcess;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.dunmore.weft.lab.simulator.SimulatedUser;
import org.dunmore.weft.lab.simulator.Simulation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A moderator on the hostile server 1 loses that role, and goes on as if that had not happened. */
class BackdateAfterBanTest {
    private static final String HISTORY_TEXT = "history";
    private static final int HISTORY_COUNT = 50;

    private final AttackFixture fixture =
            new AttackFixture(1, 4, List.of(new Attacker(1, Behavior.BACKDATE_AFTER_BAN)));
    private final Simulation simulation = fixture.simulation;
    private final RoomId roomId = fixture.roomId;
    private final SimulatedUser creator = simulation.getUser(0);
    private final SimulatedUser offender = simulation.getServer(1).getUser("moderator");
    private final List<RoomView> views = fixture.getHonestServers().stream()
            .map(server ->
                    new ViewRegistry(new MemoryStore(), server.getNode().getRooms()).getView(server.getRoom(roomId)))
            .toList();

    @BeforeEach
    void writeHistory() {
        simulation.await(offender.join(roomId));
        simulation.await(creator.setPowerLevels(roomId, Map.of(offender, 50)));
        simulation.awaitConvergence(roomId, simulation.getServers());
        simulation.await(creator.sendEvents(
                roomId, Collections.nCopies(HISTORY_COUNT, AttackContext.createMessage(creator.id(), HISTORY_TEXT))));
        startAutoSealPolicy(creator.server());
        fixture.startAttacks();
        simulation.runFor(1000);
    }

    @Test
    void aBannedUserIsSealedAndErasesNothing() {
        simulation.await(creator.setMembership(roomId, offender, "ban"));
        simulation.runFor(AutoSealPolicy.GRACE_MILLIS + 25_000);
        Room room = creator.server().getRoom(roomId);
        int storedCount =
                AttackFixture.findPositions(room, BackdateAfterBan.MARKER).size();
        long shownCount = countShown(views.getFirst(), BackdateAfterBan.MARKER);
        fixture.measureDelivery(10_000);
        fixture.stopAttacksAndConverge();

        assertThat(room.getCurrentState().get(EventTypes.SEAL, StateChange.USER_SEAL_PREFIX + offender.id()))
                .isNotNull();
        assertThat(AttackFixture.findPositions(room, BackdateAfterBan.MARKER)).hasSizeGreaterThan(storedCount);
        assertThat(views).allMatch(view -> countShown(view, BackdateAfterBan.MARKER) == shownCount);
        assertNothingErased();
    }

    @Test
    void aDemotedUserErasesNothing() {
        simulation.await(creator.setPowerLevels(roomId, Map.of()));
        fixture.measureDelivery(20_000);
        fixture.stopAttacksAndConverge();

        assertNothingErased();
    }

    private void assertNothingErased() {
        for (RoomView view : views) {
            Room room = view.getRoom();
            assertThat(AttackFixture.findPositions(room, "redacts"))
                    .hasSizeGreaterThan(5)
                    .allMatch(position -> room.getEvent(position).isAccepted());
            assertThat(countShown(view, HISTORY_TEXT)).isEqualTo(HISTORY_COUNT);
            assertThat(room.getCurrentState().get("m.room.topic", "")).isNull();
        }
    }

    private static long countShown(RoomView view, String text) {
        return AttackFixture.findPositions(view.getRoom(), text).stream()
                .filter(view::isShownInFull)
                .count();
    }

    /** Runs the policy as a real server does. */
    private void startAutoSealPolicy(SimulatedServer server) {
        Node node = server.getNode();
        pollPolicy(server, new AutoSealPolicy(node.getRooms(), new AutoSealPolicy.Transfers() {
            @Override
            public long getHandOverMillis(Room room, StateEvent ban) {
                return node.getHandOverMillis(room.getId(), ban.position(), Identifiers.getServerName(ban.stateKey()));
            }

            @Override
            public int getPendingEventCount(Room room) {
                return node.getRoomStatus(room.getId()).pendingEventCount();
            }
        }));
    }

    private void pollPolicy(SimulatedServer server, AutoSealPolicy policy) {
        ServerProcess process = server.getProcess();
        process.runTask(() -> policy.poll(process.getMonotonicMillis())
                .forEach(action -> process.getNode().getRooms().authorEvent(action.room(), action.body())));
        simulation.schedule(1000, () -> pollPolicy(server, policy));
    }
}
