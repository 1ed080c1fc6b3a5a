package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.junit.jupiter.api.Test;

/** P4 when nobody posts after the heal. Rows are those of the Matrix bug table in docs/reference/promises.md. */
class SilentRoomTest {
    /** Row 1: missed events arrive although nobody posts again. */
    @Test
    void convergesAfterFiveMinutesOfDroppedPackets() {
        Fixture fixture = Fixture.createFixture(4);
        fixture.splitNetwork(0, 1);
        EventId first = fixture.sendMessages(0, 500);
        EventId second = fixture.sendMessage(3);
        fixture.simulation().runFor(300_000);
        assertThat(fixture.hasEvent(2, first)).isFalse();

        fixture.getNetwork().healNetwork();
        fixture.awaitConvergence(0, 1, 2, 3);

        assertThat(fixture.listEventIds(1)).contains(first, second);
    }

    /** Rows 1 and 18: a relay delivers the events of an origin that is down, and the receiver verifies them. */
    @Test
    void convergesThroughRelayWithOriginDown() {
        Fixture fixture = Fixture.createFixture(3);
        fixture.splitNetwork(2);
        EventId eventId = fixture.sendMessages(0, 300);
        fixture.awaitEvent(1, eventId);
        fixture.getServer(0).cutPower();
        fixture.simulation().runFor(300_000);

        fixture.getNetwork().healNetwork();
        fixture.awaitConvergence(1, 2);

        assertThat(fixture.hasEvent(2, eventId)).isTrue();
    }

    /** Row 18: the receiver has never been in contact with the origin, so the key comes with the history. */
    @Test
    void verifiesEventsOfServerThatItNeverReached() {
        Simulation simulation = new Simulation(1, 3);
        simulation.getNetwork().cutGroups(simulation.selectServers(1), simulation.selectServers(2));
        Fixture fixture = Fixture.createFixture(simulation, 2);
        EventId eventId = fixture.sendMessages(1, 10);
        fixture.awaitEvent(0, eventId);
        fixture.getServer(1).cutPower();

        simulation.awaitResult(fixture.getUser(2).joinRoom(fixture.roomId(), fixture.getServer(0)));

        assertThat(fixture.hasEvent(2, eventId)).isTrue();
        assertThat(simulation.getNetwork().countBytes(simulation.selectServers(1), simulation.selectServers(2)))
                .isZero();
    }

    /** Row 2: a peer that has only relayed a gap with state changes suffices, because state derives from events. */
    @Test
    void derivesStateAtGapFromAnyCompletePeer() {
        Fixture fixture = Fixture.createFixture(new Simulation(1, 4), 3);
        fixture.splitNetwork(2);
        fixture.setJoinRule("invite");
        fixture.setMembership(0, 3, "invite");
        fixture.simulation().awaitResult(fixture.getUser(3).joinRoom(fixture.roomId(), fixture.getServer(0)));
        EventId eventId = fixture.sendMessages(3, 20);
        fixture.awaitConvergence(0, 1, 3);
        fixture.getServer(0).cutPower();
        fixture.getServer(3).cutPower();

        fixture.getNetwork().healNetwork();
        fixture.awaitConvergence(1, 2);

        Room room = fixture.getRoom(2);
        assertThat(room.getEvent(room.findPosition(eventId)).isAccepted()).isTrue();
        assertThat(room.getCurrentState().getJoinRule()).isEqualTo("invite");
        assertThat(fixture.getMembership(2, 3)).isEqualTo(Membership.JOIN);
    }

    /** Row 3: no backoff grows with the length of an outage. */
    @Test
    void resumesAfterSixHourOutage() {
        Fixture fixture = Fixture.createFixture(2);
        fixture.splitNetwork(0);
        EventId eventId = fixture.sendMessage(0);
        fixture.simulation().runFor(6 * 3_600_000);

        fixture.getNetwork().healNetwork();

        assertThat(fixture.awaitEvent(1, eventId)).isLessThan(10_000);
    }

    /** The metered server closes the connection during the cut, and cannot open another. */
    @Test
    void serverBehindNatNoticesThatItsMeteredParentLostTheConnection() {
        Simulation simulation = new Simulation(1, 2);
        simulation.getServer(0).setMetered(true);
        simulation.getServer(1).setBehindNat(true);
        Fixture fixture = Fixture.createFixture(simulation, 2);
        simulation.runFor(120_000);
        fixture.splitNetwork(0);
        EventId eventId = fixture.sendMessage(0);
        simulation.runFor(8000);
        fixture.getNetwork().healNetwork();

        fixture.awaitEvent(1, eventId);
    }

    @Test
    void convergesAlongChainOfMembers() {
        Fixture fixture = Fixture.createFixture(5);
        for (int index = 0; index < 3; index++) {
            fixture.getNetwork()
                    .cutGroups(
                            fixture.simulation().selectServers(index),
                            fixture.simulation().getServers().subList(index + 2, 5));
        }
        EventId first = fixture.sendMessage(0);
        EventId last = fixture.sendMessage(4);

        fixture.awaitConvergence(0, 1, 2, 3, 4);

        assertThat(fixture.listEventIds(2)).contains(first, last);
    }
}
