package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.ForwardingProtocol;
import org.dunmore.weft.federation.admission.RoomBudget;
import org.dunmore.weft.federation.wire.Head;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** P4 and P7: throttles, cuts, slow links and restores do not make an honest peer count as hostile. Times are simulated. */
@Tag("slow")
class SlowPeerTest {
    private static final int ROOM_COUNT = 3000;

    @Test
    void manyRoomsConvergeAfterAFlappingLink() {
        Simulation simulation = new Simulation(1, 2);
        simulation.disableEventChecks();
        simulation.startServers();
        List<RoomId> roomIds = awaitAll(
                simulation,
                Stream.generate(() -> simulation.getUser(0).createRoom("public"))
                        .limit(ROOM_COUNT));
        awaitAll(
                simulation,
                roomIds.stream().map(roomId -> simulation.getUser(1).joinRoom(roomId, simulation.getServer(0))));
        simulation.runFor(60_000);
        forbidSuspensions(simulation);

        for (int round = 0; round < 5; round++) {
            simulation.getNetwork().isolateServer(simulation.getServer(0));
            awaitAll(simulation, roomIds.stream().map(simulation.getUser(round % 2)::sendMessage));
            simulation.runFor(4000);
            simulation.getNetwork().healNetwork();
            simulation.runFor(1500);
        }

        simulation.runFor(Simulation.CONVERGENCE_MILLIS - 1500);
        assertThat(roomIds).allMatch(roomId -> simulation.hasConverged(roomId, simulation.getServers()));
    }

    /** Server 0 throttles server 1, and meanwhile announces events that it does not send. */
    @Test
    void sourceThatThrottlesItsSubscriberIsNotTakenToWithhold() {
        Simulation simulation = new Simulation(1, 2);
        long[] connectionId = {0};
        simulation.getServer(0).setProtocolWrapper(process -> new ForwardingProtocol(process.getNode()) {
            @Override
            public void onFrame(long id, byte[] frame) {
                connectionId[0] = id;
                super.onFrame(id, frame);
            }

            @Override
            public long poll() {
                return delegate.poll();
            }

            @Override
            public List<Effect> drainEffects() {
                return delegate.drainEffects();
            }
        });
        Fixture fixture = Fixture.createFixture(simulation, 2);
        RoomId otherRoomId = simulation.createRoom(simulation.selectServers(0));
        Head head = new Head(fixture.getServer(0).getIdentity().certificate().key(), 2, EventId.ZERO, true);
        List<Head> heads = Stream.generate(() -> head).limit(Head.MAX_COUNT).toList();
        byte[] frame = MessageCodec.encode(new Message.Subscribe(otherRoomId, 1 << 24, false, "", heads, null, 0));
        simulation.runFor(30_000);
        simulation.addFrameListener((_, _, sentFrame) ->
                assertThat(MessageCodec.decode(sentFrame)).isNotInstanceOf(Message.HeadsRequest.class));

        // The third request exhausts the budget, and the fourth then costs 14 s.
        fixture.getServer(0)
                .getProcess()
                .runTask(() -> IntStream.range(0, 4)
                        .forEach(_ -> fixture.getServer(0).getNode().onFrame(connectionId[0], frame)));
        simulation.runFor(7000);
        EventId eventId = fixture.sendMessage(0);
        simulation.runFor(8000);

        assertThat(fixture.hasEvent(1, eventId))
                .as("delivered despite the throttle")
                .isFalse();
        fixture.awaitConvergence(0, 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {10_000, 30_000, 150_000})
    void gapCrossesAfterManyShortContacts(int contactBytes) {
        int siteSize = 16;
        Simulation simulation = new Simulation(1, siteSize + 1);
        simulation.disableEventChecks();
        List<SimulatedServer> site = simulation.getServers().subList(0, siteSize);
        List<SimulatedServer> source = simulation.selectServers(0);
        List<SimulatedServer> camp = simulation.selectServers(siteSize);
        site.forEach(server -> server.setSite("base"));
        camp.getFirst().setSite("camp");
        simulation.getNetwork().addLink(site, camp, 2_000_000, 600, 0);
        simulation.startServers();
        Fixture fixture = new Fixture(simulation, simulation.createRoom(simulation.selectServers(0, siteSize)));
        fixture.splitNetwork(siteSize);
        simulation.runFor(30_000);
        simulation.awaitResult(fixture.getUser(0).sendMessages(fixture.roomId(), 6000, 1000));
        forbidSuspensions(simulation);

        for (int contact = 0; contact < 16; contact++) {
            simulation.getNetwork().healNetwork();
            long endByteCount = simulation.getNetwork().countBytes(source, camp) + contactBytes;
            simulation.runUntil(
                    () -> simulation.getNetwork().countBytes(source, camp) > endByteCount,
                    Simulation.CONVERGENCE_MILLIS,
                    () -> "the transfer does not resume");
            fixture.splitNetwork(siteSize);
            simulation.runFor(15_000);
        }

        simulation.getNetwork().healNetwork();
        fixture.awaitConvergence(0, siteSize);
    }

    /** A proxy hides the delay of the link, so that a chunk takes longer than the periods of a trial. */
    @Test
    void backlogOfAKickedServerCrossesASlowLinkWithAShortRoundTrip() {
        Simulation simulation = new Simulation(1, 2);
        Fixture fixture = Fixture.createFixture(simulation, 2);
        fixture.splitNetwork(0);
        simulation.runFor(10_000);
        EventId lastId = simulation.awaitResult(fixture.getUser(1).sendMessages(fixture.roomId(), 400, 400));
        fixture.setMembership(0, 1, "leave");
        simulation.runFor(10_000);

        // The link slows down after the handshake, so both ends keep taking it for a LAN.
        AtomicBoolean slowed = new AtomicBoolean();
        simulation.addFrameListener((_, _, frame) -> {
            if (MessageCodec.decode(frame) instanceof Message.PackChunk chunk
                    && chunk.packLength() > Message.PackChunk.MAX_BYTES
                    && !slowed.getAndSet(true)) {
                simulation
                        .getNetwork()
                        .addOneWayLink(simulation.selectServers(1), simulation.selectServers(0), 32_000, 1, 0);
            }
        });
        simulation.getNetwork().healNetwork();

        fixture.awaitEvent(0, lastId);
    }

    @Test
    void restoresUpToTheForkLimitSuspendNobody() {
        Fixture fixture = Fixture.createFixture(2);
        forbidSuspensions(fixture.simulation());

        for (int count = 0; count < RoomBudget.MAX_OWN_FORKS_PER_PACK; count++) {
            fixture.forkByRestore();
        }
    }

    @Test
    void newMemberFollowsAServerWithOldForks() {
        joinAfterRestores(20, 0);
    }

    @Test
    void newMemberFollowsAServerWithVeryManyOldForks() {
        joinAfterRestores(40, 3_600_000);
    }

    @Test
    @ExpectedToFail(
            value =
                    "an existing member takes 33 forks within minutes for a flood, and suspends their origin for an hour",
            withExceptions = AssertionError.class)
    void membersFollowAServerWithVeryManyRecentForks() {
        joinAfterRestores(40, 0);
    }

    private static void joinAfterRestores(int restoreCount, long intervalMillis) {
        Simulation simulation = new Simulation(1, 3);
        Fixture fixture = Fixture.createFixture(simulation, 2);
        for (int count = 0; count < restoreCount; count++) {
            simulation.runFor(intervalMillis);
            fixture.forkByRestore();
        }
        fixture.awaitEvent(0, simulation.awaitResult(fixture.getUser(1).leaveRoom(fixture.roomId())));
        fixture.getServer(1).kill();

        simulation.awaitResult(fixture.getUser(2).joinRoom(fixture.roomId(), fixture.getServer(0)));

        fixture.awaitEvent(2, fixture.sendMessage(0));
    }

    private static void forbidSuspensions(Simulation simulation) {
        simulation.repeatAction(
                500,
                () -> assertThat(simulation.getServers())
                        .flatMap(server -> server.getNode().getSuspensions())
                        .isEmpty());
    }

    private static <T> List<T> awaitAll(Simulation simulation, Stream<CompletableFuture<T>> requests) {
        return requests.toList().stream().map(simulation::awaitResult).toList();
    }
}
