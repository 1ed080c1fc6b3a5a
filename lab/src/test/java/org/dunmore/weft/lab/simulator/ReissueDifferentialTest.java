package org.dunmore.weft.lab.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.Relation;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.recovery.DamageReport;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Two federations get the same random requests. In one, server 0 loses two segments, sends the events after them again, takes
 * further requests, and then gets the originals back. Both must end with the same state and the same texts.
 */
class ReissueDifferentialTest {
    private static final int SEGMENT_LENGTH = 256;
    private static final String TEXT_TYPE = "org.example.text";
    private static final int LOCAL_USER_COUNT = 5;
    private static final int OWNER = 0;
    private static final String SETTING_TYPE = "org.example.setting";
    private static final int SETTING_SENDER = 2;
    private static final int REMOTE_MODERATOR = LOCAL_USER_COUNT;

    /** Only the requests of the first destroyed segment name these two. */
    private static final int GAP_MEMBER = REMOTE_MODERATOR + 1;

    private static final int GAP_TARGET = GAP_MEMBER + 1;

    private enum Source {
        BACKUP_ON_A_NEW_DISK,
        BACKUP_OVER_THE_DATA,
        LATE_MEMBER
    }

    private final Random random = new Random();
    private final List<Federation> federations = new ArrayList<>();
    private final List<String> history = new ArrayList<>();
    private final List<Integer> authorsByText = new ArrayList<>();

    /** With seed 4, {@link #SETTING_SENDER} keeps the right. With seed 22, a duplicate promotion cancels the kick that precedes an invite. */
    static LongStream listSeeds() {
        return LongStream.concat(LongStream.range(0, Long.getLong("weft.reissue.seeds", 3)), LongStream.of(4, 22));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void returnedOriginalsChangeNothing(long seed) {
        compareFederations(seed);
    }

    @Test
    @ExpectedToFail(value = "its sender is no longer authorized to repeat it", withExceptions = AssertionError.class)
    void topicOfASenderWhoWasBannedAfterItStays() {
        compareFederations(5);
    }

    @Test
    @ExpectedToFail(value = "no server can sign the topic of another's user", withExceptions = AssertionError.class)
    void topicOfARemoteSenderStays() {
        compareFederations(37);
    }

    private void compareFederations(long seed) {
        random.setSeed(seed * 7919);
        Source source = Source.values()[(int) (seed % Source.values().length)];
        Federation damaged = new Federation(seed, source);
        Federation control = new Federation(seed, source);
        federations.addAll(List.of(damaged, control));

        setMembership(GAP_MEMBER, GAP_MEMBER, "join");
        setMembership(1, GAP_TARGET, "ban");
        setState(SETTING_SENDER, SETTING_TYPE, "value", "destroyed");
        setState(SETTING_SENDER, "m.room.server_acl", "value", "destroyed");
        fillSegment();
        IntStream.range(0, 40).forEach(_ -> sendRandomRequest(LOCAL_USER_COUNT));
        fillSegment();
        IntStream.range(0, 6).forEach(_ -> changeRandomText(LOCAL_USER_COUNT, true));
        fillSegment();
        sendText(OWNER);

        SimulatedServer.Snapshot backup = damaged.rebuildServer(source);
        control.fixture.getNetwork().healNetwork();
        control.simulation.runFor(60_000);
        IntStream.range(0, 30).forEach(_ -> {
            sendRandomRequest(REMOTE_MODERATOR + 1);
            federations.forEach(federation -> federation.simulation.runFor(2000));
        });
        damaged.returnOriginals(source, backup);

        for (int index = 0; index < 3; index++) {
            assertThat(damaged.describeRoom(index))
                    .as("server %d after %s", index, history)
                    .isEqualTo(control.describeRoom(0));
        }
        int length = damaged.fixture.getRoom(0).getLength();
        damaged.fixture.restartServer(0, _ -> {});
        damaged.simulation.runFor(60_000);
        assertThat(damaged.fixture.getRoom(0).getLength()).isEqualTo(length);
    }

    /** The sender is one of the first {@code senderCount} users. */
    private void sendRandomRequest(int senderCount) {
        int sender = random.nextBoolean() ? OWNER : random.nextInt(senderCount);
        int target = 1 + random.nextInt(LOCAL_USER_COUNT - 1);
        switch (random.nextInt(12)) {
            case 0, 1 -> sendText(sender);
            case 2, 3 -> changeRandomText(senderCount, false);
            case 4 -> {
                int author = random.nextInt(senderCount);
                setState(author, "m.room.topic", "topic", "topic " + history.size());
                setState(author, "m.room.guest_access", "value", "value " + history.size());
            }
            case 5 -> setState(sender, EventTypes.JOIN_RULES, "join_rule", random.nextBoolean() ? "public" : "invite");
            case 6, 7 -> {
                int user = 1 + random.nextInt(REMOTE_MODERATOR);
                int level = List.of(0, 50, 60).get(random.nextInt(3));
                sendEvent(
                        sender,
                        EventTypes.POWER_LEVELS,
                        _ -> "",
                        federation ->
                                "{\"users\":{\"" + federation.users.get(user).id() + "\":" + level + "}}");
            }
            case 8, 9 ->
                setMembership(
                        sender,
                        target,
                        List.of("ban", "leave", "leave", "invite").get(random.nextInt(4)));
            default -> setMembership(target, target, random.nextInt(4) == 0 ? "leave" : "join");
        }
    }

    private void sendText(int sender) {
        String content = "{\"number\":" + authorsByText.size() + ",\"body\":\"first\"}";
        if (sendEvent(sender, TEXT_TYPE, _ -> null, _ -> content)) {
            authorsByText.add(sender);
        }
    }

    private void changeRandomText(int senderCount, boolean isDestroyed) {
        if (authorsByText.isEmpty()) {
            return;
        }
        int number = random.nextInt(authorsByText.size());
        // No server can repeat a destroyed edit once its author has left.
        boolean isEdit = random.nextInt(3) > 0 && (!isDestroyed || authorsByText.get(number) == OWNER);
        // A later demotion cancels a destroyed redaction, as after any split.
        int moderator = isDestroyed ? OWNER : random.nextInt(senderCount);
        int sender = isEdit || random.nextBoolean() ? authorsByText.get(number) : moderator;
        String text = "edit " + history.size();
        sendEvent(sender, isEdit ? TEXT_TYPE : EventTypes.REDACTION, _ -> null, federation -> {
            EventId id = federation.findText(number);
            // The client API refuses the redaction of another user's event below the redact level.
            return id == null || (sender != authorsByText.get(number) && !federation.permitsRedaction(sender))
                    ? null
                    : isEdit
                            ? "{\"body\":\"" + text + "\",\"m.relates_to\":{\"rel_type\":\"m.replace\",\"event_id\":\""
                                    + id + "\"}}"
                            : "{\"redacts\":\"" + id + "\"}";
        });
    }

    private void setMembership(int sender, int target, String membership) {
        sendEvent(
                sender,
                EventTypes.MEMBER,
                federation -> federation.users.get(target).id(),
                _ -> "{\"membership\":\"" + membership + "\"}");
    }

    private void setState(int sender, String type, String name, String value) {
        sendEvent(sender, type, _ -> "", _ -> "{\"" + name + "\":\"" + value + "\"}");
    }

    /** Returns whether it was accepted, which must be the same in both. A null content omits the request in that federation. */
    private boolean sendEvent(
            int sender,
            String type,
            Function<Federation, @Nullable String> stateKeys,
            Function<Federation, @Nullable String> contents) {
        List<Boolean> results = new ArrayList<>();
        for (Federation federation : federations) {
            String content = contents.apply(federation);
            if (content != null) {
                SimulatedUser user = federation.users.get(sender);
                CompletableFuture<EventId> result = user.sendEvents(
                        federation.fixture.roomId(),
                        List.of(user.createBody(type, stateKeys.apply(federation), content)));
                results.add(federation.simulation.awaitResult(result.handle((_, failure) -> failure == null)));
                federation.exemptEvents();
                federation.simulation.runFor(5);
                if (results.equals(List.of(true))) {
                    history.add(user.id() + " " + type + " " + stateKeys.apply(federation) + " " + content + "\n");
                }
            }
        }
        assertThat(results.stream().distinct())
                .as("%s of user %d after %s", type, sender, history)
                .hasSizeLessThan(2);
        return results.contains(true);
    }

    private void fillSegment() {
        history.add("next segment\n");
        federations.forEach(Federation::fillSegment);
    }

    /** Servers 0 to 2 are members. Server 3 is only a replica. */
    private static final class Federation {
        final Simulation simulation;
        final Fixture fixture;
        final List<SimulatedUser> users = new ArrayList<>();
        private final SimulatedServer server;

        Federation(long seed, Source source) {
            simulation = new Simulation(seed, 4);
            simulation.enableServerLogs();
            simulation.disableEventChecks();
            fixture = Fixture.createFixture(simulation, 3);
            server = fixture.getServer(0);
            new LogOwner(simulation, server).putRows(0, 1, "account");
            users.add(fixture.getUser(0));
            IntStream.range(1, LOCAL_USER_COUNT).forEach(index -> users.add(server.getUser("member" + index)));
            users.addAll(List.of(fixture.getUser(1), server.getUser("latecomer"), server.getUser("target")));
            IntStream.of(1, 2, 3, 4, GAP_TARGET)
                    .forEach(index -> simulation.awaitResult(users.get(index).joinRoom(fixture.roomId())));
            simulation.awaitResult(users.get(OWNER)
                    .setPowerLevels(
                            fixture.roomId(), Map.of(users.get(1), 50, users.get(2), 60, fixture.getUser(1), 60)));
            fixture.awaitConvergence(0, 1, 2);
            fillSegment();
            fixture.awaitConvergence(0, 1, 2);
            if (source == Source.LATE_MEMBER) {
                fixture.splitNetwork(0, 2);
            } else {
                fixture.splitNetwork(0);
            }
        }

        void fillSegment() {
            fixture.sendMessages(0, SEGMENT_LENGTH - fixture.getRoom(0).getLength() % SEGMENT_LENGTH);
            exemptEvents();
        }

        /** Returns a backup from before the damage. */
        SimulatedServer.Snapshot rebuildServer(Source source) {
            exemptEvents();
            simulation.runFor(5000);
            SimulatedServer.Snapshot backup = server.takeSnapshot();
            if (source == Source.LATE_MEMBER) {
                fixture.getServer(2).kill();
            }
            IntStream.of(1, 3)
                    .forEach(segment -> server.getProcess()
                            .disk
                            .delete(Table.SEGMENTS.createKey(
                                    fixture.getRoom(0).getNumber(), segment * SEGMENT_LENGTH)));
            simulation.awaitResult(users.get(OWNER).createRoom("invite"));
            fixture.restartServer(0, SalvageTest::rebuildStore);
            fixture.getNetwork().healNetwork();
            simulation.runFor(30_000);
            server.getProcess().runTask(server.getNode().getRecovery()::acceptLoss);
            simulation.runUntil(
                    () -> DamageReport.countReports(server.getProcess().disk, DamageReport.Outcome.LOST) > 0,
                    300_000,
                    () -> "the gap is not final");
            fixture.awaitConvergence(0, 1);
            return backup;
        }

        void returnOriginals(Source source, SimulatedServer.Snapshot backup) {
            simulation.runFor(5000);
            exemptEvents();
            if (source == Source.LATE_MEMBER) {
                fixture.getServer(2).start();
            } else {
                fixture.restartServer(0, stopped -> {
                    SimulatedServer.Snapshot replaced = stopped.takeSnapshot();
                    stopped.restoreBackup(backup);
                    if (source == Source.BACKUP_OVER_THE_DATA) {
                        stopped.salvageEvents(replaced);
                    }
                });
            }
            for (int count = 0; count < 12; count++) {
                simulation.runFor(10_000);
                exemptEvents();
            }
            fixture.awaitConvergence(0, 1, 2);
        }

        /** The checker knows no erasure without a redaction that names its event. */
        private void exemptEvents() {
            for (int index : new int[] {0, 1}) {
                Room room = fixture.getRoom(index);
                IntStream.range(0, room.getLength())
                        .mapToObj(room::getEvent)
                        .forEach(event -> simulation.checker.erasures.exemptEvent(event.getId()));
            }
        }

        boolean permitsRedaction(int user) {
            return fixture.getRoom(0)
                    .getCurrentState()
                    .getPowerLevels()
                    .permitsRedaction(users.get(user).id());
        }

        @Nullable
        EventId findText(int number) {
            return listShownTexts(0).stream()
                    .filter(event -> Contents.parseContent(event.getBody())
                                    .path("number")
                                    .asInt(-1)
                            == number)
                    .map(StoredEvent::getId)
                    .findFirst()
                    .orElse(null);
        }

        private List<StoredEvent> listShownTexts(int serverIndex) {
            Room room = fixture.getRoom(serverIndex);
            RoomView view = fixture.getServer(serverIndex).getProcess().getView(room);
            return IntStream.range(0, room.getLength())
                    .mapToObj(room::getEvent)
                    .filter(event -> event.getType().equals(TEXT_TYPE) && view.isShownInFull(event.getPosition()))
                    .sorted(Comparator.comparingLong(StoredEvent::getTimestamp))
                    .toList();
        }

        private static boolean permitsState(RoomState state, String userId) {
            return state.getMembership(userId) == Membership.JOIN
                    && state.getPowerLevels().getUserLevel(userId)
                            >= state.getPowerLevels().getRequiredLevel(SETTING_TYPE, true);
        }

        Map<String, String> describeRoom(int serverIndex) {
            Room room = fixture.getRoom(serverIndex);
            Map<String, String> description = new TreeMap<>();
            for (SimulatedUser user : users) {
                Membership membership = room.getCurrentState().getMembership(user.id());
                description.put(
                        user.id(),
                        (membership == Membership.NONE ? Membership.LEAVE : membership) + " "
                                + room.getCurrentState().getPowerLevels().getUserLevel(user.id()));
            }
            room.getCurrentState().forEach(event -> {
                if (!List.of(EventTypes.CREATE, EventTypes.MEMBER, EventTypes.POWER_LEVELS)
                        .contains(event.getType())) {
                    description.put(
                            event.getType(),
                            Contents.parseContent(
                                            room.getEvent(event.getPosition()).getBody())
                                    .toString());
                }
            });
            if (!permitsState(room.getCurrentState(), users.get(SETTING_SENDER).id())) {
                // No other user repeats it (ReissuedStateTest.actionOfAModeratorWhoWasDemotedAfterItStays).
                description.remove(SETTING_TYPE);
            }
            Map<EventId, String> namesById = new HashMap<>();
            for (StoredEvent event : listShownTexts(serverIndex)) {
                Relation relation = Relation.fromBody(event.getBody());
                String text =
                        Contents.parseContent(event.getBody()).path("body").asString();
                if (relation == null) {
                    String name =
                            "text " + Contents.parseContent(event.getBody()).path("number");
                    namesById.put(event.getId(), name);
                    description.merge(name, text, (_, _) -> "shown twice");
                } else {
                    description.put(requireNonNull(namesById.get(relation.parentId())), text);
                }
            }
            return description;
        }
    }
}
