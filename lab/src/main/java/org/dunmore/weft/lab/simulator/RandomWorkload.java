package org.dunmore.weft.lab.simulator;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** The users of a random run. Each action is one client request, which its server may refuse. */
final class RandomWorkload {
    private enum Action {
        MESSAGE(30),
        BURST(3),
        LARGE_MESSAGES(2),
        REDACT(2),
        SEAL(1),
        TOPIC(2),
        JOIN(12),
        INVITE(5),
        LEAVE(4),
        KICK(3),
        BAN(2),
        SET_POWER(4),
        SET_JOIN_RULE(1),
        CREATE_ROOM(1);

        final int weight;

        Action(int weight) {
            this.weight = weight;
        }
    }

    /** P3: a server that has run this long confirms a send without waiting for any other. */
    private static final long RECOVERY_MILLIS = 2000;

    /** A server that has reached a member since its start may take this much longer, to compare the room with it. */
    private static final long COMPARISON_ROUND_TRIPS = 5;

    /** The limit for a server that has lost a disk and reached another server, which may be returning its events. */
    private static final long COMPARISON_MILLIS = 12_000;

    /** The same in a room that the server did not hold at its start, and may be fetching back. */
    private static final long ROOM_RECOVERY_MILLIS = 35_000;

    private static final long CONFIRMATION_TIMEOUT_MILLIS = 1000;
    private static final int CHECKPOINT_EVENT_COUNT = 8192;
    private static final int MAX_ROOM_COUNT = 4;

    private record Request(
            ServerProcess process,
            SimulatedServer source,
            RoomId roomId,
            boolean isJoin,
            CompletableFuture<?> response,
            String description) {}

    private final Simulation simulation;
    private final RandomGenerator random;
    private final List<Action> weightedActions = new ArrayList<>();
    private final List<SimulatedUser> users = new ArrayList<>();
    private final List<RoomId> roomIds = new ArrayList<>();
    private final List<Request> requests = new ArrayList<>();

    private final Map<RoomId, Long> lastResponseMillis = new HashMap<>();
    private long remainingBulkBytes;
    private boolean crossesCheckpoint;

    /** Bulk traffic is limited to five seconds of {@code minBitsPerSecond}, so that P4's 60-second bound applies. */
    RandomWorkload(Simulation simulation, long minBitsPerSecond) {
        this.simulation = simulation;
        random = simulation.getRandom().split();
        remainingBulkBytes = Math.min(minBitsPerSecond / 8, 1 << 20) * 5;
        crossesCheckpoint = random.nextInt(200) == 0 && minBitsPerSecond >= 10_000_000;
        for (Action action : Action.values()) {
            if (action == Action.MESSAGE || action == Action.JOIN || random.nextInt(3) > 0) {
                weightedActions.addAll(Collections.nCopies(action.weight, action));
            }
        }
        for (SimulatedServer server : simulation.getServers()) {
            IntStream.range(0, random.nextInt(1, 3)).forEach(index -> users.add(server.getUser("u" + index)));
        }
    }

    /** Creates the first rooms, joins most users to them, and returns the first. */
    RoomId createRooms() {
        for (int count = random.nextInt(1, 3); count > 0; count--) {
            SimulatedUser creator = chooseElement(
                    users.stream().filter(user -> user.server().isHonest()).toList());
            RoomId roomId = simulation.awaitResult(creator.createRoom("public"));
            roomIds.add(roomId);
            simulation.writeTrace(() -> creator + " created room " + roomIds.indexOf(roomId) + " " + roomId);
            submitRequest(
                    creator,
                    creator.server(),
                    roomId,
                    "SET_POWER",
                    () -> creator.setPowerLevels(roomId, drawPowerLevels(creator)));
            for (SimulatedUser user : users) {
                if (random.nextInt(4) > 0) {
                    submitRequest(
                            user, creator.server(), roomId, "JOIN", () -> user.joinRoom(roomId, creator.server()));
                }
            }
        }
        return roomIds.getFirst();
    }

    void runAction() {
        SimulatedUser user = chooseElement(users);
        SimulatedUser target = chooseElement(users);
        RoomId roomId = chooseElement(roomIds);
        Action action = chooseElement(weightedActions);
        if (!user.server().isRunning()) {
            return;
        }
        submitRequest(
                user,
                action == Action.JOIN ? target.server() : user.server(),
                roomId,
                action + " " + target,
                () -> switch (action) {
                    case MESSAGE -> sendMessage(user, roomId);
                    case BURST ->
                        sendBulk(
                                user,
                                roomId,
                                random.nextInt(8) == 0 ? random.nextInt(250, 400) : random.nextInt(2, 30),
                                100);
                    case LARGE_MESSAGES -> sendBulk(user, roomId, random.nextInt(1, 6), random.nextInt(4000, 60_000));
                    case REDACT -> redactEvent(user, roomId);
                    case SEAL ->
                        user.sendEvents(
                                roomId,
                                List.of(user.createBody(
                                        EventTypes.SEAL,
                                        StateChange.USER_SEAL_PREFIX + target.id(),
                                        "{\"sealed\":" + random.nextBoolean() + "}")));
                    case TOPIC -> sendState(user, roomId, "m.room.topic", "{\"topic\":\"" + random.nextInt() + "\"}");
                    case JOIN -> user.joinRoom(roomId, target.server());
                    case INVITE -> user.setMembership(roomId, target, "invite");
                    case LEAVE -> user.hasRemoteInvite(roomId) ? declineInvite(user, roomId) : user.leaveRoom(roomId);
                    case KICK -> user.setMembership(roomId, target, "leave");
                    case BAN -> user.setMembership(roomId, target, "ban");
                    case SET_POWER -> changePower(user, roomId, target);
                    case SET_JOIN_RULE ->
                        sendState(user, roomId, EventTypes.JOIN_RULES, "{\"join_rule\":\"" + drawJoinRule() + "\"}");
                    case CREATE_ROOM ->
                        roomIds.size() < MAX_ROOM_COUNT
                                ? user.createRoom(drawJoinRule()).thenApply(roomIds::add)
                                : user.sendMessage(roomId);
                });
    }

    /** Sends about a segment of short messages from a random user to the first room. */
    void sendSegment() {
        SimulatedUser user = chooseElement(users);
        RoomId roomId = roomIds.getFirst();
        if (user.server().isRunning()) {
            submitRequest(
                    user,
                    user.server(),
                    roomId,
                    "SEGMENT",
                    () -> user.sendMessages(roomId, random.nextInt(100, 400), 10));
        }
    }

    List<SimulatedUser> getUsers() {
        return users;
    }

    /** Sends one message from each user who is joined on a running server, in each room. */
    void sendFromAllMembers() {
        for (RoomId roomId : roomIds) {
            for (SimulatedUser user : users) {
                if (user.server().isRunning() && isJoined(user, roomId)) {
                    submitRequest(user, user.server(), roomId, "MESSAGE", () -> user.sendMessage(roomId));
                }
            }
        }
    }

    /** Returns the description of a request that a running honest server has not answered, or null. */
    @Nullable
    String findPendingRequest(boolean includesSlowJoins, Predicate<RoomId> includesRoom) {
        requests.removeIf(request -> request.response.isDone()
                || request.process.isStopped()
                || !request.process.getServer().isHonest());
        return requests.stream()
                .filter(request -> includesRoom.test(request.roomId))
                .filter(request -> includesSlowJoins || isResponseDue(request))
                .map(Request::description)
                .findFirst()
                .orElse(null);
    }

    /** Returns when a server last confirmed a request in the room. */
    long getLastResponseMillis(RoomId roomId) {
        return lastResponseMillis.getOrDefault(roomId, 0L);
    }

    /** A join that names no honest source waits minutes for a hostile one, which it cannot tell from a slow link. */
    private boolean isResponseDue(Request request) {
        SimulatedServer server = request.process.getServer();
        return simulation.getServers().stream().allMatch(SimulatedServer::isHonest)
                || !request.isJoin
                || server.isJoined(request.roomId)
                || (request.source.isHonest()
                        && simulation.getNetwork().canDial(server, request.source)
                        && request.source.isJoined(request.roomId));
    }

    /** {@code source} is the server that a join names. */
    private void submitRequest(
            SimulatedUser user,
            SimulatedServer source,
            RoomId roomId,
            String action,
            Supplier<CompletableFuture<?>> call) {
        String description = user + " in room " + roomIds.indexOf(roomId) + ": " + action;
        simulation.writeTrace(() -> description);
        requests.add(new Request(
                user.server().getProcess(),
                source,
                roomId,
                action.startsWith(Action.JOIN.name()),
                call.get().whenComplete((result, failure) -> {
                    if (failure == null) {
                        lastResponseMillis.put(roomId, simulation.getNowMillis());
                    }
                    simulation.writeTrace(
                            () -> description + " -> " + (failure == null ? result : failure.getMessage()));
                }),
                description));
    }

    private CompletableFuture<?> sendMessage(SimulatedUser user, RoomId roomId) {
        if (crossesCheckpoint && isJoined(user, roomId)) {
            crossesCheckpoint = false;
            return user.sendMessages(roomId, CHECKPOINT_EVENT_COUNT - random.nextInt(30), 10);
        }
        ServerProcess process = user.server().getProcess();
        CompletableFuture<?> response = user.sendMessage(roomId);
        if (user.server().isHonest()
                && isJoined(user, roomId)
                && process.getMonotonicMillis()
                        > (process.hasStartedWith(roomId)
                                ? getStartupMillis(user.server(), roomId)
                                : ROOM_RECOVERY_MILLIS)) {
            int pauseCount = process.getPauseCount();
            boolean paused = process.isPaused();
            simulation.scheduleAction(CONFIRMATION_TIMEOUT_MILLIS, () -> {
                if (!response.isDone() && !paused && !process.isStopped() && process.getPauseCount() == pauseCount) {
                    throw new AssertionError("P3: a message of " + user + " was not confirmed in "
                            + CONFIRMATION_TIMEOUT_MILLIS + " ms");
                }
            });
        }
        return response;
    }

    private long getStartupMillis(SimulatedServer server, RoomId roomId) {
        boolean hasLostData = simulation.checker.hasLostDisk(server);
        return server.getNode().getPeerStatuses().stream()
                .filter(peer -> peer.roundTripMillis() >= 0
                        && (hasLostData || server.getRoom(roomId).getServers().isJoined(peer.name())))
                .mapToLong(peer -> hasLostData
                        ? COMPARISON_MILLIS
                        : RECOVERY_MILLIS + COMPARISON_ROUND_TRIPS * peer.roundTripMillis())
                .max()
                .orElse(RECOVERY_MILLIS);
    }

    private CompletableFuture<?> sendBulk(SimulatedUser user, RoomId roomId, int count, int textLength) {
        long bytes = count * (textLength + 100L);
        if (bytes > remainingBulkBytes) {
            return user.sendMessage(roomId);
        }
        remainingBulkBytes -= bytes;
        return user.sendMessages(roomId, count, textLength);
    }

    private CompletableFuture<?> redactEvent(SimulatedUser user, RoomId roomId) {
        Room room = user.server().findRoom(roomId);
        EventId targetId = room == null
                ? EventId.ZERO
                : room.getEvent(random.nextInt(room.getLength())).getId();
        return user.sendEvents(
                roomId, List.of(user.createBody(EventTypes.REDACTION, null, "{\"redacts\":\"" + targetId + "\"}")));
    }

    private static CompletableFuture<?> declineInvite(SimulatedUser user, RoomId roomId) {
        user.declineInvite(roomId);
        return CompletableFuture.completedFuture(null);
    }

    private CompletableFuture<?> changePower(SimulatedUser user, RoomId roomId, SimulatedUser target) {
        Room room = user.server().findRoom(roomId);
        StateEvent current = room == null ? null : room.getCurrentState().get(EventTypes.POWER_LEVELS, "");
        if (room == null || current == null) {
            return user.sendMessage(roomId);
        }
        ObjectNode content = room.getStateGraph().getRoomVersion().hasRegisters()
                ? Json.MAPPER.createObjectNode()
                : requireNonNull(Json.parseObject(
                        room.getEvent(current.getPosition()).getBody().content()));
        content.withObjectProperty("users").put(target.id(), 25 * random.nextInt(-1, 5));
        return sendState(user, roomId, EventTypes.POWER_LEVELS, content.toString());
    }

    private static CompletableFuture<?> sendState(SimulatedUser user, RoomId roomId, String type, String content) {
        return user.sendEvents(roomId, List.of(user.createBody(type, "", content)));
    }

    private Map<SimulatedUser, Integer> drawPowerLevels(SimulatedUser creator) {
        Map<SimulatedUser, Integer> levels = new LinkedHashMap<>();
        users.stream().filter(user -> !user.equals(creator)).forEach(user -> levels.put(user, 25 * random.nextInt(5)));
        return levels;
    }

    private String drawJoinRule() {
        return random.nextBoolean() ? "public" : "invite";
    }

    private static boolean isJoined(SimulatedUser user, RoomId roomId) {
        Room room = user.server().findRoom(roomId);
        return room != null && room.getCurrentState().getMembership(user.id()) == Membership.JOIN;
    }

    private <T> T chooseElement(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }
}
