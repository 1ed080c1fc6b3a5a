package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Delivery between the sites b and c after a cut has taken site a, which relayed between them. Times are simulated. */
class CutDeliveryTest {
    private static final int ROUND_TRIP_MILLIS = 600;
    private static final long MAX_DELIVERY_MILLIS = 1000 + 2 * ROUND_TRIP_MILLIS;

    private record PendingDelivery(CompletableFuture<EventId> eventId, SimulatedServer receiver, long startMillis) {}

    @ParameterizedTest
    @CsvSource({"1, 3", "3, 1", "2, 4", "4, 2"})
    void quietRoomDeliversToAServerThatHasNotNoticedTheCut(int senderIndex, int receiverIndex) {
        TreeFixture fixture = createSites().startServers();
        RoomId roomId = fixture.createRankedRoom(0, 1, 2, 3, 4);
        Fixture room = new Fixture(fixture.simulation, roomId);
        fixture.exchangeMessages(roomId, 0, 1, 2, 3, 4);
        fixture.simulation.runFor(2000);

        fixture.cutSites("a", "bc");

        assertThat(room.awaitEvent(receiverIndex, room.sendMessage(senderIndex)))
                .isLessThan(MAX_DELIVERY_MILLIS);
    }

    /** The cut destroys the last message of server 3. A packet that was already in flight then looks like a response. */
    @ParameterizedTest
    @ValueSource(ints = {400, 3000})
    void packetFromBeforeTheCutDoesNotHideIt(int pauseMillis) {
        TreeFixture fixture = createSites().startServers();
        Fixture room = new Fixture(fixture.simulation, fixture.createRankedRoom(0, 1, 3));
        Fixture otherRoom = new Fixture(fixture.simulation, fixture.createRankedRoom(0, 3));
        room.sendMessage(3);
        fixture.simulation.runFor(pauseMillis);
        otherRoom.sendMessage(0);
        fixture.simulation.runFor(100);

        // A simulated cut also destroys the packets in flight, so the second direction is cut later.
        fixture.network.blockPair(fixture.selectSites("bc"), fixture.selectSites("a"));
        fixture.simulation.scheduleAction(450, () -> fixture.cutSites("a", "bc"));

        assertThat(room.awaitEvent(1, room.sendMessage(3))).isLessThan(MAX_DELIVERY_MILLIS);
    }

    @Test
    void earlierOutageOfTheEdgeDoesNotEnlargeTheBacklog() {
        TreeFixture fixture = createSites().startServers();
        Fixture room = new Fixture(fixture.simulation, fixture.createRankedRoom(0, 1, 3));
        fixture.cutSites("a", "b");
        room.sendMessage(1);
        fixture.simulation.runFor(600);
        fixture.network.healNetwork();
        fixture.simulation.runFor(3000);
        room.sendMessages(1, 2 * Message.DirectPack.MAX_EVENTS);
        fixture.simulation.runFor(7000);

        fixture.cutSites("a", "bc");

        assertThat(room.awaitEvent(3, room.sendMessage(1))).isLessThan(MAX_DELIVERY_MILLIS);
    }

    /** The surviving sites cite events of site a that only one of them has received. */
    @ParameterizedTest
    @ValueSource(ints = {20, 70, 300})
    void busyRoomDeliversEveryMessageInTime(int intervalMillis) {
        TreeFixture fixture = createSites().startServers();
        Simulation simulation = fixture.simulation;
        RoomId roomId = fixture.createRankedRoom(0, 1, 2, 3, 4);
        simulation.scheduleAction(5000, () -> fixture.cutSites("a", "bc"));
        List<PendingDelivery> deliveries = new ArrayList<>();
        long maxDeliveryMillis = 0;

        for (int millis = 0; millis < 20_000; millis += 10) {
            if (millis % intervalMillis == 0) {
                int senderIndex = millis / intervalMillis % 5;
                CompletableFuture<EventId> eventId =
                        simulation.getUser(senderIndex).sendMessage(roomId);
                if (senderIndex > 0) {
                    deliveries.add(new PendingDelivery(eventId, simulation.getServer(5 - senderIndex), millis));
                }
            }
            simulation.runFor(10);
            deliveries.removeIf(delivery ->
                    delivery.eventId.isDone() && delivery.receiver.hasEvent(roomId, delivery.eventId.join()));
            if (!deliveries.isEmpty()) {
                maxDeliveryMillis = Math.max(maxDeliveryMillis, millis - deliveries.getFirst().startMillis);
            }
        }

        assertThat(maxDeliveryMillis).isLessThan(MAX_DELIVERY_MILLIS);
    }

    @ParameterizedTest
    @CsvSource({"false, false, false", "true, true, false", "true, false, true"})
    void directPacksNeedAFailedEdgeAndUnmeteredEnds(boolean isCut, boolean isMetered, boolean expectsDirectPacks) {
        TreeFixture fixture = createSites();
        fixture.selectSites("c").forEach(server -> server.setMetered(isMetered));
        RoomId roomId = fixture.startServers().createRankedRoom(0, 1, 2, 3, 4);
        List<Long> sendTimes = new ArrayList<>();
        long startMillis = fixture.simulation.getNowMillis();
        fixture.simulation.addFrameListener((_, _, frame) -> {
            if (MessageCodec.decode(frame) instanceof Message.DirectPack) {
                sendTimes.add(fixture.simulation.getNowMillis() - startMillis);
            }
        });
        if (isCut) {
            fixture.cutSites("a", "bc");
        }

        for (int count = 0; count < 30; count++) {
            fixture.sendMessages(roomId, 2, 4);
            fixture.simulation.runFor(500);
        }

        assertThat(!sendTimes.isEmpty()).isEqualTo(expectsDirectPacks);
        assertThat(sendTimes).allMatch(millis -> millis < 4000);
    }

    @Test
    void invalidDirectPackSuspendsItsSender() {
        TreeFixture fixture = createSites();
        Fixture.rewriteMessages(
                fixture.simulation.getServer(1),
                message -> message instanceof Message.DirectPack(RoomId roomId, byte[] pack)
                        ? new Message.DirectPack(roomId, Arrays.copyOf(pack, pack.length - 1))
                        : message);
        RoomId roomId = fixture.startServers().createRankedRoom(0, 1, 2, 3, 4);
        fixture.cutSites("a", "bc");

        fixture.sendMessages(roomId, 1);

        fixture.simulation.runUntil(
                () -> fixture.simulation.getServer(3).getNode().getSuspensions().stream()
                        .anyMatch(suspension -> suspension.evidence().startsWith("sent an invalid direct pack")),
                MAX_DELIVERY_MILLIS,
                () -> "server 3 has not suspended server 1");
    }

    private static TreeFixture createSites() {
        return new TreeFixture("abbcc")
                .addLink("ab", 10_000_000, 40)
                .addLink("ac", 10_000_000, ROUND_TRIP_MILLIS)
                .addLink("bc", 10_000_000, ROUND_TRIP_MILLIS);
    }
}
