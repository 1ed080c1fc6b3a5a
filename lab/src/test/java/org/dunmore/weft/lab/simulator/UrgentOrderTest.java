package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An order in a quiet room crosses 64 kbit/s within 10 s of a heal. The last server is a camp, and the others are its hub. */
class UrgentOrderTest {
    private static final long MAX_DELIVERY_MILLIS = 10_000;
    private static final String URGENT_CONTENT =
            "{\"msgtype\":\"m.text\",\"body\":\"Evacuate by road C\",\"org.dunmore.weft.urgent\":true}";

    /** The order follows 20 messages of its room, so that its gap is longer than those of the small rooms. */
    @ParameterizedTest
    @CsvSource({
        "hx, 1, 20000, false, false",
        "hx, 300, 5, false, true",
        "hhhhx, 4, 5000, false, false",
        "hhhhx, 300, 5, true, false"
    })
    void orderPassesTheBacklogOfOtherRooms(
            String siteLabels, int roomCount, int messageCount, boolean isFromCamp, boolean hasUnauthorizedMarks) {
        TreeFixture fixture =
                new TreeFixture(siteLabels).addLink("hx", 64_000, 600).startServers();
        Simulation simulation = fixture.simulation;
        int hubSize = siteLabels.length() - 1;
        SimulatedUser campUser = simulation.getUser(hubSize);
        SimulatedUser hubUser = simulation.getUser(0);
        List<RoomId> roomIds = new ArrayList<>();
        for (int index = 0; index < roomCount; index++) {
            roomIds.add(createRoom(simulation, campUser, simulation.getUser(index % hubSize)));
        }
        SimulatedUser sender = isFromCamp ? campUser : hubUser;
        SimulatedUser recipient = isFromCamp ? hubUser : campUser;
        RoomId orderRoomId = createRoom(simulation, sender, recipient);
        simulation.runFor(60_000);

        fixture.cutSites("h", "x");
        simulation.runFor(60_000);
        for (int index = 0; index < roomCount; index++) {
            SimulatedUser member = simulation.getUser(index % hubSize);
            simulation.awaitResult(member.sendMessages(roomIds.get(index), messageCount, 100));
            simulation.awaitResult(campUser.sendMessages(roomIds.get(index), messageCount, 100));
            if (hasUnauthorizedMarks) {
                sendUrgentMessage(member, roomIds.get(index));
            }
        }
        simulation.awaitResult(sender.sendMessages(orderRoomId, 20, 100));
        EventId orderId = sendUrgentMessage(sender, orderRoomId);
        simulation.runFor(300_000);
        fixture.network.healNetwork();
        long deliveryMillis = simulation.runUntil(
                () -> recipient.server().hasEvent(orderRoomId, orderId), 600_000, () -> "the order has not arrived");
        assertThat(deliveryMillis).isLessThan(MAX_DELIVERY_MILLIS);
    }

    @Test
    @Tag("slow")
    @ExpectedToFail(
            value = "the subscription of the urgent room waits behind the control messages of all others",
            withExceptions = AssertionError.class)
    void orderPassesTheReconnectionOfAThousandRooms() {
        orderPassesTheBacklogOfOtherRooms("hx", 1000, 1, false, false);
    }

    private static RoomId createRoom(Simulation simulation, SimulatedUser creator, SimulatedUser member) {
        RoomId roomId = simulation.awaitResult(creator.createRoom("public"));
        simulation.awaitResult(member.joinRoom(roomId, creator.server()));
        return roomId;
    }

    private static EventId sendUrgentMessage(SimulatedUser sender, RoomId roomId) {
        return sender.simulation()
                .awaitResult(sender.sendEvents(
                        roomId, List.of(sender.createBody(EventTypes.MESSAGE, null, URGENT_CONTENT))));
    }
}
