package org.dunmore.weft.lab.simulator;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;

/**
 * One seed in which the thin link between a hub and a camp flaps until the end, mostly with contacts shorter than one pack.
 * Gaps and a join must cross it, and a blocked pair of the hub must converge meanwhile.
 */
final class FlappingRun implements SeededRun {
    /** The part of each contact that dials, handshakes, subscriptions and slow start may take. */
    private static final int RECONNECTION_MILLIS = 6000;

    /** The contacts that the gaps may take beyond P4's 1.5 copies, for joins and for finding the sources. */
    private static final int EXTRA_CONTACT_COUNT = 4;

    /** The compressed size of a random letter. */
    private static final int BITS_PER_LETTER = 5;

    private final SplittableRandom random;
    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final List<SimulatedServer> hub;
    private final List<SimulatedServer> camp;
    private final int bitsPerSecond;
    private final int contactMillis;
    private final int maxOutageMillis;
    private final boolean allowsRepeatedTransfers;
    private long contactCount;

    /** A pack resumes only between servers that hold the same one, so this allows each server of the hub its own transfer. */
    FlappingRun(long seed) {
        this(seed, true);
    }

    FlappingRun(long seed, boolean allowsRepeatedTransfers) {
        this.allowsRepeatedTransfers = allowsRepeatedTransfers;
        random = new SplittableRandom(seed);
        int hubSize = random.nextInt(3, 7);
        simulation = new Simulation(random.nextLong(), hubSize + random.nextInt(1, 4));
        network = simulation.getNetwork();
        hub = simulation.getServers().subList(0, hubSize);
        camp = simulation.getServers().subList(hubSize, simulation.getServers().size());
        bitsPerSecond = 64_000 << random.nextInt(3);
        contactMillis = random.nextInt(10_000, 16_000);
        maxOutageMillis = 8000 << random.nextInt(5);
    }

    @Override
    public Simulation getSimulation() {
        return simulation;
    }

    @Override
    public RandomRun.Summary runSeed() {
        startServers();
        List<SimulatedServer> pair = List.of(hub.getFirst(), hub.getLast());
        RoomId pairRoomId = simulation.createRoom(pair);
        List<RoomId> roomIds = Stream.generate(() -> simulation.createRoom(simulation.getServers()))
                .limit(random.nextInt(1, 4))
                .toList();
        RoomId joinedRoomId = simulation.createRoom(hub);
        network.cutGroups(hub, camp);
        long hubBits = writeGap(joinedRoomId, hub);
        long campBits = 0;
        for (RoomId roomId : roomIds) {
            hubBits += writeGap(roomId, hub);
            campBits += random.nextBoolean() ? writeGap(roomId, camp) : 0;
        }

        long startMillis = simulation.getNowMillis();
        scheduleContact();
        joinUntilConfirmed(joinedRoomId);
        simulation.runFor(random.nextInt(90_000));
        network.cutGroups(pair.subList(0, 1), pair.subList(1, 2));
        simulation.awaitResult(getUser(pair.getFirst()).sendMessage(pairRoomId));
        long convergenceMillis = simulation.awaitConvergence(pairRoomId, pair);

        long transferMillis =
                Math.max(hubBits, campBits) * 1500 * (allowsRepeatedTransfers ? hub.size() : 1) / bitsPerSecond;
        long maxContactCount = EXTRA_CONTACT_COUNT + Math.ceilDiv(transferMillis, contactMillis - RECONNECTION_MILLIS);
        for (RoomId roomId : roomIds) {
            awaitRoom(roomId, simulation.getServers(), maxContactCount);
        }
        awaitRoom(
                joinedRoomId,
                Stream.concat(hub.stream(), Stream.of(camp.getLast())).toList(),
                maxContactCount);
        simulation.writeTrace(() -> "converged in " + contactCount + " of at most " + maxContactCount + " contacts, "
                + (simulation.getNowMillis() - startMillis) + " ms");
        return new RandomRun.Summary(
                simulation.queue.getStepCount(),
                simulation.checker.getEventCount(),
                contactCount,
                simulation.getNowMillis(),
                convergenceMillis,
                0);
    }

    private void startServers() {
        int roundTripMillis = random.nextInt(40, 700);
        boolean labeled = random.nextBoolean();
        hub.forEach(server -> server.setSite(labeled ? "hub" : ""));
        camp.forEach(server -> server.setSite(labeled ? "camp" : ""));
        network.addLink(hub, camp, bitsPerSecond, roundTripMillis, 0);
        simulation.writeTrace(() -> "hub " + hub + ", camp " + camp + ", labeled=" + labeled + ", " + bitsPerSecond
                + " bit/s, " + roundTripMillis + " ms, contacts of " + contactMillis + " ms");
        PeerChecker peerChecker = new PeerChecker(simulation);
        simulation.addFrameListener(peerChecker);
        simulation.repeatAction(1000, peerChecker::checkSuspensions);
        simulation.startServers();
        simulation.runFor(30_000);
    }

    /** Writes large messages in {@code site}, whose other servers receive them as one pack. Returns their compressed bits. */
    private long writeGap(RoomId roomId, List<SimulatedServer> site) {
        SimulatedServer author = site.get(random.nextInt(site.size()));
        List<SimulatedServer> others =
                site.stream().filter(server -> !server.equals(author)).toList();
        int messageCount = random.nextInt(2, 12);
        int textLength = random.nextInt(20_000, 60_000);
        network.cutGroups(List.of(author), others);
        simulation.awaitResult(getUser(author).sendMessages(roomId, messageCount, textLength));
        simulation.runFor(10_000);
        network.healNetwork(List.of(author), others);
        simulation.awaitConvergence(roomId, site);
        return (long) messageCount * textLength * BITS_PER_LETTER;
    }

    private void scheduleContact() {
        simulation.scheduleAction(random.nextInt(maxOutageMillis / 2, maxOutageMillis), () -> {
            simulation.writeTrace(() -> "contact " + (contactCount + 1));
            network.healNetwork(hub, camp);
            simulation.scheduleAction(contactMillis, () -> {
                simulation.writeTrace(() -> "outage");
                network.cutGroups(hub, camp);
                contactCount++;
                scheduleContact();
            });
        });
    }

    private void joinUntilConfirmed(RoomId roomId) {
        CompletableFuture<EventId> join = getUser(camp.getLast()).joinRoom(roomId, hub.get(1));
        var _ = join.whenComplete((_, failure) -> {
            simulation.writeTrace(() -> "join: " + (failure == null ? "confirmed" : failure.getMessage()));
            if (failure != null) {
                simulation.scheduleAction(1000, () -> joinUntilConfirmed(roomId));
            }
        });
    }

    private void awaitRoom(RoomId roomId, List<SimulatedServer> members, long maxContactCount) {
        while (!simulation.hasConverged(roomId, members) || !members.getLast().isJoined(roomId)) {
            if (contactCount >= maxContactCount) {
                throw new AssertionError("P4: after " + contactCount + " contacts, in room " + roomId + ": "
                        + members.stream()
                                .map(server -> server + ": "
                                        + (server.findRoom(roomId) == null
                                                ? 0
                                                : server.getRoom(roomId).getLength()) + " events")
                                .toList());
            }
            simulation.runFor(500);
        }
        simulation.awaitConvergence(roomId, members);
    }

    private SimulatedUser getUser(SimulatedServer server) {
        return simulation.getUser(server.getIndex());
    }
}
