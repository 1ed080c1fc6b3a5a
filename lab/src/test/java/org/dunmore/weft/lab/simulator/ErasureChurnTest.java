package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random joins, leaves, declines, removals, splits, restarts and redactions, after which no server holds an erased text. */
@Tag("slow")
class ErasureChurnTest {
    private static final int SEED_COUNT = 40;
    private static final int STEP_COUNT = 60;
    private static final int SERVER_COUNT = 5;
    private static final int CREATOR = 0;

    /** Covers the longest interval between two requests or notices. */
    private static final long SETTLE_MILLIS = 400_000;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("weft.churnSeeds", SEED_COUNT));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void noServerHoldsAnErasedText(long seed) {
        new ChurnRun(seed, RoomVersion.WEFT_2).runSeed();
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void noServerHoldsAnErasedTextInEarlierRoomVersions(long seed) {
        new ChurnRun(seed, seed % 3 == 0 ? RoomVersion.MATRIX_12 : RoomVersion.WEFT_1).runSeed();
    }

    private static final class ChurnRun {
        private final RandomGenerator random;
        private final Simulation simulation;
        private final Fixture fixture;
        private final RoomId roomId;
        private final Map<EventId, SimulatedUser> authors = new LinkedHashMap<>();
        private final List<CompletableFuture<?>> requests = new ArrayList<>();
        private final List<String> trace = new ArrayList<>();

        ChurnRun(long seed, RoomVersion version) {
            random = new SplittableRandom(seed);
            simulation = new Simulation(seed, SERVER_COUNT).setRoomVersion(version);
            simulation.setTraceOutput(trace::add);
            fixture = Fixture.createFixture(simulation, 3);
            roomId = fixture.roomId();
        }

        void runSeed() {
            for (int step = 0; step < STEP_COUNT; step++) {
                runStep();
                simulation.runFor(1L << random.nextInt(4, 15));
            }
            simulation.getNetwork().healNetwork();
            simulation.runFor(Simulation.CONVERGENCE_MILLIS);
            // The creator's redactions follow every removal, so they all take effect.
            authors.keySet().forEach(target -> redactEvent(fixture.getUser(CREATOR), target));

            simulation.runUntil(() -> listKeptTexts().isEmpty(), SETTLE_MILLIS, this::describeRun);
            assertThat(authors).isNotEmpty();
        }

        private void runStep() {
            SimulatedUser creator = fixture.getUser(CREATOR);
            SimulatedUser user = fixture.getUser(random.nextInt(1, SERVER_COUNT));
            SimulatedUser author = random.nextBoolean() ? creator : user;
            switch (random.nextInt(20)) {
                case 0 -> {
                    simulation.writeTrace(() -> "healing");
                    simulation.getNetwork().healNetwork();
                }
                case 1, 2 -> splitNetwork();
                case 3 -> restartServer(author.server());
                case 4, 5, 6, 7 -> joinRoom(user);
                case 8, 9 -> leaveRoom(user);
                case 10 -> setMembership(user, random.nextInt(3) == 0 ? "ban" : "leave");
                case 11, 12 -> setMembership(user, "invite");
                case 13 -> {
                    String content = "{\"join_rule\":\"" + (random.nextBoolean() ? "public" : "invite") + "\"}";
                    addRequest(
                            content,
                            creator.sendEvents(
                                    roomId, List.of(creator.createBody(EventTypes.JOIN_RULES, "", content))));
                }
                case 14, 15 -> {
                    List<EventId> targets = List.copyOf(authors.keySet());
                    if (!targets.isEmpty()) {
                        EventId target = targets.get(random.nextInt(targets.size()));
                        redactEvent(random.nextBoolean() ? creator : authors.getOrDefault(target, creator), target);
                    }
                }
                default ->
                    addRequest(author + " sends", author.sendMessage(roomId).thenApply(id -> {
                        authors.put(id, author);
                        return id;
                    }));
            }
        }

        private void splitNetwork() {
            int[] indexes = random.ints(2, 0, SERVER_COUNT).distinct().toArray();
            simulation.writeTrace(() -> "cutting off " + simulation.selectServers(indexes));
            simulation.getNetwork().healNetwork();
            fixture.splitNetwork(indexes);
        }

        private void restartServer(SimulatedServer server) {
            if (requests.stream().allMatch(CompletableFuture::isDone)) {
                simulation.writeTrace(() -> "restarting " + server);
                server.cutPower();
                server.start();
            }
        }

        private void joinRoom(SimulatedUser user) {
            SimulatedServer source = fixture.getServer(random.nextInt(SERVER_COUNT));
            addRequest(user + " joins through " + source, user.joinRoom(roomId, source, fixture.getServer(CREATOR)));
        }

        /** Declines the pending invite of {@code user}, if there is one. */
        private void leaveRoom(SimulatedUser user) {
            if (user.server().getNode().getInvites(user.id()).isEmpty()) {
                addRequest(user + " leaves", user.leaveRoom(roomId));
            } else {
                user.declineInvite(roomId);
            }
        }

        private void setMembership(SimulatedUser target, String membership) {
            addRequest(membership + " " + target, fixture.getUser(CREATOR).setMembership(roomId, target, membership));
        }

        private void redactEvent(SimulatedUser user, EventId target) {
            if (user.server().hasEvent(roomId, target)) {
                addRequest(
                        user + " redacts " + target,
                        user.sendEvents(
                                roomId,
                                List.of(user.createBody(
                                        EventTypes.REDACTION, null, "{\"redacts\":\"" + target + "\"}"))));
            }
        }

        private void addRequest(String description, CompletableFuture<EventId> response) {
            requests.add(response.whenComplete((id, failure) ->
                    simulation.writeTrace(() -> description + ": " + (failure == null ? id : failure.getMessage()))));
        }

        private List<String> listKeptTexts() {
            return authors.keySet().stream()
                    .flatMap(target -> simulation.getServers().stream()
                            .filter(server -> server.hasEvent(roomId, target) && !isErased(server, target))
                            .map(server -> server + " holds " + target))
                    .toList();
        }

        private boolean isErased(SimulatedServer server, EventId target) {
            Room room = server.getRoom(roomId);
            return room.getEvent(room.findPosition(target)).getErasure() != null;
        }

        private String describeRun() {
            return listKeptTexts() + "\n" + String.join("\n", trace);
        }
    }
}
