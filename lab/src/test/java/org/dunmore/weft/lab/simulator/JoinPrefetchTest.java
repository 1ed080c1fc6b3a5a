package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.federation.wire.Message.Response;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Server 2 joins through the far server 0. Server 1, in its own site, is a member. */
class JoinPrefetchTest {
    private final Simulation simulation = new Simulation(1, 3);

    private Fixture createFixture(boolean labelsSites) {
        simulation.getNetwork().addLink(simulation.selectServers(0), simulation.selectServers(1, 2), 256_000, 600, 0);
        if (labelsSites) {
            simulation.getServers().forEach(server -> server.setSite(server.getIndex() == 0 ? "base" : "camp"));
        }
        simulation.getServer(2).setSeeds(simulation.selectServers(0, 1));
        return Fixture.createFixture(simulation, 2);
    }

    private EventId fillRoom(Fixture fixture) {
        EventId lastId = fixture.sendMessages(0, 3000);
        simulation.awaitConvergence(fixture.roomId(), simulation.selectServers(0, 1));
        return lastId;
    }

    private void joinRoom(Fixture fixture) {
        simulation.awaitResult(fixture.getUser(2).joinRoom(fixture.roomId(), fixture.getServer(0)));
    }

    private long countBytesFromSource(int targetIndex) {
        return simulation.getNetwork().countBytes(simulation.selectServers(0), simulation.selectServers(targetIndex));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void historyCrossesTheLinkOnce(boolean labelsSites) {
        Fixture fixture = createFixture(labelsSites);
        EventId lastId = fillRoom(fixture);
        long formerBytes = countBytesFromSource(2);

        joinRoom(fixture);

        assertThat(fixture.hasEvent(2, lastId)).isTrue();
        assertThat(countBytesFromSource(2) - formerBytes).isLessThan(countBytesFromSource(1) / 10);
    }

    @Test
    void joinContinuesAtItsSourceIfTheNearMemberIsSilent() {
        Fixture fixture = createFixture(true);
        EventId lastId = fillRoom(fixture);
        fixture.getServer(1).getProcess().setPaused(true);
        long startMillis = simulation.getNowMillis();

        joinRoom(fixture);

        assertThat(fixture.hasEvent(2, lastId)).isTrue();
        assertThat(simulation.getNowMillis() - startMillis).isLessThan(20_000);
    }

    @Test
    void sourceNamesNoMemberToAUserWhoMayNotJoin() {
        Fixture fixture = createFixture(true);
        fixture.setJoinRule("invite");
        List<byte[]> payloads = new ArrayList<>();
        simulation.addFrameListener((_, _, frame) -> {
            if (MessageCodec.decode(frame) instanceof Response response) {
                payloads.add(response.payload());
            }
        });

        assertThatThrownBy(() -> joinRoom(fixture)).hasMessageContaining("may not join");

        assertThat(payloads).containsExactly(new byte[] {0, 0});
    }
}
