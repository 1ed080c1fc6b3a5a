package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;

/** The steps between a heal and the first pack. Times are simulated. */
class ReconnectionTest {
    /** A server without connections also dials its seed, which here is the room's other member. Both may dial at once. */
    @Test
    void firstConnectionAfterHealIsNotReplacedLater() {
        Simulation simulation = new Simulation(1, 2);
        Fixture fixture = createDistantPair(simulation, 600);
        List<Long> connectionMillis = new ArrayList<>();
        simulation.addFrameListener((_, _, frame) -> {
            if (MessageCodec.decode(frame) instanceof Message.DirectoryDigest) {
                connectionMillis.add(simulation.getNowMillis());
            }
        });
        for (int round = 0; round < 30; round++) {
            splitPair(fixture, 20_000 + 300 * round);
            connectionMillis.clear();

            fixture.getNetwork().healNetwork();
            simulation.runFor(20_000);

            assertThat(simulation.hasConverged(fixture.roomId(), simulation.getServers()))
                    .isTrue();
            assertThat(connectionMillis.getLast() - connectionMillis.getFirst())
                    .as("time between the first and last connection in round %d", round)
                    .isLessThanOrEqualTo(650);
        }
    }

    @Test
    void dialThatRepeatedItsSynTwiceIsNotSecured() {
        Simulation simulation = new Simulation(1, 2);
        List<Long> dialDurations = new ArrayList<>();
        simulation
                .getServers()
                .forEach(server -> server.setProtocolWrapper(process -> recordSecuredDials(process, dialDurations)));
        Fixture fixture = createDistantPair(simulation, 200);
        for (int round = 0; round < 50; round++) {
            splitPair(fixture, 20_000 + 170 * round);
            fixture.getNetwork().healNetwork();
            fixture.awaitConvergence(0, 1);
        }

        assertThat(dialDurations).hasSizeGreaterThan(50).allMatch(millis -> millis < 2000);
    }

    /** Without TCP timestamps the kernel measures no round trip from a repeated SYN. */
    @Test
    void distantPeerIsReachedWithoutARoundTripSample() {
        Simulation simulation = new Simulation(1, 2);
        simulation.getServers().forEach(server -> server.setProtocolWrapper(ReconnectionTest::hideDialRoundTrips));
        Fixture fixture = createDistantPair(simulation, 1800);
        for (int round = 0; round < 5; round++) {
            splitPair(fixture, 60_000);
            fixture.getNetwork().healNetwork();

            simulation.runFor(60_000);

            assertThat(simulation.hasConverged(fixture.roomId(), simulation.getServers()))
                    .as("converged in round %d", round)
                    .isTrue();
        }
    }

    @Test
    void growingGapStartsToHealWithinATenthOfASecondAndThenProbesLess() {
        Fixture fixture = Fixture.createFixture(2);
        Simulation simulation = fixture.simulation();
        List<SimulatedServer> servers = simulation.getServers();
        for (int round = 0; round < 5; round++) {
            splitPair(fixture, 10_000);
            fixture.sendMessages(0, 4096);
            fixture.sendMessages(1, 4096);
            simulation.runFor(5000);
            long idleDialCount = fixture.getNetwork().countDials(servers, servers);
            simulation.runFor(10_000);
            assertThat(fixture.getNetwork().countDials(servers, servers) - idleDialCount)
                    .isLessThan(100);
            splitPair(fixture, 1000 + 40 * round);
            int length = fixture.getRoom(0).getLength();

            fixture.getNetwork().healNetwork();

            assertThat(simulation.runUntil(() -> fixture.getRoom(0).getLength() > length, 60_000, () -> "no pack"))
                    .isLessThan(100);
            fixture.awaitConvergence(0, 1);
        }
    }

    private static Fixture createDistantPair(Simulation simulation, int roundTripMillis) {
        simulation
                .getNetwork()
                .addLink(simulation.selectServers(0), simulation.selectServers(1), 10_000_000, roundTripMillis, 0);
        return Fixture.createFixture(simulation, 2);
    }

    private static void splitPair(Fixture fixture, long millis) {
        fixture.splitNetwork(0);
        fixture.sendMessage(0);
        fixture.sendMessage(1);
        fixture.simulation().runFor(millis);
    }

    private static Protocol hideDialRoundTrips(ServerProcess process) {
        return (Protocol) Proxy.newProxyInstance(
                Protocol.class.getClassLoader(), new Class<?>[] {Protocol.class}, (_, method, arguments) -> {
                    if (method.getName().equals("onDialed")) {
                        arguments[1] = 0;
                    }
                    return method.invoke(process.getNode(), arguments);
                });
    }

    /** Returns the node of {@code process}, which adds the time from each dial to its TLS handshake to {@code durations}. */
    private static Protocol recordSecuredDials(ServerProcess process, List<Long> durations) {
        Map<Long, Long> dialMillis = new HashMap<>();
        return (Protocol) Proxy.newProxyInstance(
                Protocol.class.getClassLoader(), new Class<?>[] {Protocol.class}, (_, method, arguments) -> {
                    Object result = method.invoke(process.getNode(), arguments);
                    for (Object effect : result instanceof List<?> effects ? effects : List.of()) {
                        if (effect instanceof Effect.Dial dial) {
                            dialMillis.put(dial.connectionId(), process.getMonotonicMillis());
                        } else if (effect instanceof Effect.Secure(long id)) {
                            durations.add(process.getMonotonicMillis() - dialMillis.getOrDefault(id, 0L));
                        }
                    }
                    return result;
                });
    }
}
