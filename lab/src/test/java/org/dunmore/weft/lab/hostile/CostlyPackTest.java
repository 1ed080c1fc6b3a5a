package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.lab.simulator.Simulation;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Server 1 sends one valid pack in which each event of a third branch needs a new state resolution. */
class CostlyPackTest {
    private static final int BRANCH_LENGTH = 2700;

    /** P3's second, in the work counter's microseconds. */
    private static final long MAX_WORK_COUNT = 1_000_000;

    @Test
    @ExpectedToFail("sends in a room wait until the whole pack is authorized")
    void sendWaitsForAtMostASecondOfResolution() {
        AttackFixture fixture = new AttackFixture(
                1, 2, List.of(new AttackFixture.Attacker(1, CostlyPack::new, 1)), Simulation::disableEventChecks);
        Simulation simulation = fixture.simulation;
        Room room = simulation.getServer(0).getRoom(fixture.roomId);
        long endMillis = simulation.getNowMillis() + Simulation.CONVERGENCE_MILLIS;
        fixture.startAttacks();

        while (room.getState(room.getEvent(room.getLength() - 1).getFrontierAfter())
                        .get(
                                EventTypes.MEMBER,
                                "@user0:" + simulation.getServer(1).getName())
                == null) {
            assertThat(simulation.getNowMillis()).as("time without the pack").isLessThan(endMillis);
            long startWorkCount = room.getWorkCount();
            simulation.awaitResult(simulation.getUser(0).sendMessage(fixture.roomId));
            assertThat(room.getWorkCount() - startWorkCount)
                    .as("work in microseconds during one send")
                    .isLessThan(MAX_WORK_COUNT);
        }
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
                        "@user" + index + ":" + context.identity.certificate().name();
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
