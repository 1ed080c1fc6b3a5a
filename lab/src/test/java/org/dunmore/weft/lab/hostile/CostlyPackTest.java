package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.lab.simulator.SimulatedUser;
import org.dunmore.weft.lab.simulator.Simulation;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Server 1 sends one valid pack in which each event of a third branch needs a new state resolution. */
@Tag("slow")
class CostlyPackTest {
    private static final int BRANCH_LENGTH = 2700;

    /** P3's second, in the work counter's microseconds. */
    private static final long MAX_WORK_COUNT = 1_000_000;

    @ParameterizedTest
    @EnumSource(names = {"MATRIX_12", "WEFT_1"})
    void sendWaitsForAtMostASecondOfResolution(RoomVersion version) {
        assertThat(measureSends(version, _ -> null)).allMatch(workCount -> workCount < MAX_WORK_COUNT);
    }

    /** The pack must be stored although state events never stop. */
    @ParameterizedTest
    @EnumSource(names = {"MATRIX_12", "WEFT_1"})
    void onlyOneStateEventWaitsForTheWholePack(RoomVersion version) {
        List<Long> workCounts = measureSends(version, String::valueOf);

        assertThat(workCounts)
                .filteredOn(workCount -> workCount > MAX_WORK_COUNT / 10)
                .first()
                .matches(count -> count < MAX_WORK_COUNT);
        assertThat(workCounts)
                .filteredOn(workCount -> workCount >= MAX_WORK_COUNT)
                .hasSizeLessThan(2);
    }

    @Test
    @ExpectedToFail(
            value = "a pack starts over for one state event, and later ones wait until it is stored",
            withExceptions = AssertionError.class)
    void everyStateEventWaitsForAtMostASecondOfResolution() {
        assertThat(measureSends(RoomVersion.MATRIX_12, String::valueOf))
                .allMatch(workCount -> workCount < MAX_WORK_COUNT);
    }

    /** Sends events until the pack is stored, and returns the work in microseconds during each send. */
    private static List<Long> measureSends(RoomVersion version, IntFunction<@Nullable String> createStateKey) {
        AttackFixture fixture = new AttackFixture(
                1,
                2,
                List.of(new AttackFixture.Attacker(1, CostlyPack::new, 1)),
                configured -> configured.setRoomVersion(version).disableEventChecks());
        Simulation simulation = fixture.simulation;
        SimulatedUser user = simulation.getUser(0);
        Room room = simulation.getServer(0).getRoom(fixture.roomId);
        long endMillis = simulation.getNowMillis() + Simulation.CONVERGENCE_MILLIS;
        fixture.startAttacks();

        List<Long> workCounts = new ArrayList<>();
        while (room.getLength() < workCounts.size() + 3 * BRANCH_LENGTH) {
            assertThat(simulation.getNowMillis()).as("time without the pack").isLessThan(endMillis);
            long startWorkCount = room.getWorkCount();
            EventBody body = user.createBody(EventTypes.MESSAGE, createStateKey.apply(workCounts.size()), "{}");
            simulation.awaitResult(user.sendEvents(fixture.roomId, List.of(body)));
            workCounts.add(room.getWorkCount() - startWorkCount);
        }
        assertThat(room.getWorkCount()).as("work for the pack").isGreaterThan(MAX_WORK_COUNT);
        RoomState state = room.getCurrentState();
        assertThat(IntStream.range(0, 3 * BRANCH_LENGTH)
                        .mapToObj(index ->
                                createUserId(index, simulation.getServer(1).getName())))
                .as("users of the pack that are not joined")
                .filteredOn(userId -> state.getMembership(userId) != Membership.JOIN)
                .isEmpty();
        return workCounts;
    }

    private static String createUserId(int index, String serverName) {
        return "@user" + index + ":" + serverName;
    }

    private static final class CostlyPack implements Attack {
        private final AttackContext context;
        private boolean sent;

        CostlyPack(AttackContext context) {
            this.context = context;
        }

        @Override
        public void attackPeer(PeerConnection peer) {
            peer.provokeSubscription(context);
            if (!sent && peer.isSubscribed(context.room) && !peer.isChunking()) {
                sent = true;
                peer.sendPack(context.room, createPack(), 0);
            }
        }

        private byte[] createPack() {
            List<Event> events = new ArrayList<>();
            Event[] heads = {context.baseEvent, context.baseEvent, context.baseEvent};
            for (int index = 0; index < heads.length * BRANCH_LENGTH; index++) {
                int branch = index % heads.length;
                String userId =
                        createUserId(index, context.identity.certificate().name());
                heads[branch] = context.createSuccessor(
                        heads[branch],
                        branch == 2 ? List.of(heads[0].id(), heads[1].id()) : List.of(),
                        AttackContext.createBody(userId, EventTypes.MEMBER, userId, "{\"membership\":\"join\"}"));
                events.add(heads[branch]);
            }
            Map<EventId, byte[]> signatures = new HashMap<>();
            for (Event head : heads) {
                signatures.put(head.id(), context.signEvent(head));
            }
            return AttackContext.encodePack(events, signatures);
        }
    }
}
