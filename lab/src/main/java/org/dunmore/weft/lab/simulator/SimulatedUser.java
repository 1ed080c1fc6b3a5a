package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.LevelDelta;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.graph.UnauthorizedException;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.federation.Node;
import org.dunmore.weft.federation.RemoteFailureException;
import org.jspecify.annotations.Nullable;

/**
 * A user, who makes the calls that the client API makes. A future completes with the confirmation, after the sync. It
 * fails with {@link UnauthorizedException} or {@link RemoteFailureException}, and never completes after a crash.
 */
public record SimulatedUser(Simulation simulation, SimulatedServer server, String id) {
    /** Creates a room with {@code joinRule}, which is {@code public} or {@code invite}. */
    public CompletableFuture<RoomId> createRoom(String joinRule) {
        return createRoom(joinRule, simulation.getRoomVersion());
    }

    public CompletableFuture<RoomId> createRoom(String joinRule, RoomVersion version) {
        String content = "{\"room_version\":\"" + version.getIdentifier() + "\"}";
        return runRequest(_ -> CompletableFuture.completedFuture(null), node -> {
                    RoomRegistry rooms = node.getRooms();
                    Room room = rooms.createRoom(id, content.getBytes(UTF_8));
                    rooms.authorEvent(room, createMemberBody(this, "join"));
                    rooms.authorEvent(room, createPowerLevelsBody(room, Map.of()));
                    rooms.authorEvent(
                            room, createBody(EventTypes.JOIN_RULES, "", "{\"join_rule\":\"" + joinRule + "\"}"));
                    return new Result(room, room.getLength() - 1);
                })
                .thenApply(result -> result.room.getId());
    }

    /** Joins, asking {@code candidates} first for the history. Repeats the request while the fetch continues, as the web client does. */
    public CompletableFuture<EventId> joinRoom(RoomId roomId, SimulatedServer... candidates) {
        return requestJoin(roomId, candidates)
                .exceptionallyCompose(failure -> failure.getCause() instanceof RemoteFailureException remote
                                && remote.getReason() == RemoteFailureException.Reason.IN_PROGRESS
                        ? joinRoom(roomId, candidates)
                        : CompletableFuture.failedFuture(failure));
    }

    /** Makes one request of {@link #joinRoom}. */
    public CompletableFuture<EventId> requestJoin(RoomId roomId, SimulatedServer... candidates) {
        List<String> names = Stream.of(candidates).map(SimulatedServer::getName).toList();
        return runRequest(
                        node -> node.prepareJoin(roomId, id, names).thenCompose(_ -> node.prepareSend(roomId)),
                        node -> {
                            Room room = getRoom(roomId);
                            StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, id);
                            if (member != null && member.getMembership() == Membership.JOIN) {
                                return new Result(room, member.getPosition());
                            }
                            int position = node.getRooms()
                                    .authorEvent(room, createMemberBody(this, "join"))
                                    .getPosition();
                            return new Result(room, position);
                        })
                .thenApply(Result::getEventId);
    }

    boolean hasRemoteInvite(RoomId roomId) {
        return server.getNode().getInvites(id).stream()
                .anyMatch(invite -> invite.roomId().equals(roomId));
    }

    /** Declines the invite that another server has reported, if there is one. */
    public void declineInvite(RoomId roomId) {
        server.getProcess().runTask(() -> server.getNode().declineInvite(id, roomId));
    }

    public CompletableFuture<EventId> leaveRoom(RoomId roomId) {
        return setMembership(roomId, this, "leave");
    }

    /** Invites, kicks ({@code leave}), bans or unbans ({@code leave}) {@code target}. */
    public CompletableFuture<EventId> setMembership(RoomId roomId, SimulatedUser target, String membership) {
        return sendEvents(roomId, List.of(createMemberBody(target, membership)));
    }

    /** Replaces all users' power levels. The creator must not be listed. */
    public CompletableFuture<EventId> setPowerLevels(RoomId roomId, Map<SimulatedUser, Integer> levels) {
        return sendEvents(roomId, List.of(createPowerLevelsBody(server.findRoom(roomId), levels)));
    }

    public CompletableFuture<EventId> sendMessage(RoomId roomId) {
        return sendMessages(roomId, 1, 40);
    }

    /** Sends messages of {@code textLength} random letters in one task, and completes with the last one's ID. */
    public CompletableFuture<EventId> sendMessages(RoomId roomId, int count, int textLength) {
        List<EventBody> bodies = new ArrayList<>();
        char[] text = new char[textLength];
        while (bodies.size() < count) {
            for (int index = 0; index < textLength; index++) {
                text[index] = (char) ('a' + simulation.getRandom().nextInt(26));
            }
            bodies.add(createBody(
                    EventTypes.MESSAGE, null, "{\"msgtype\":\"m.text\",\"body\":\"" + new String(text) + "\"}"));
        }
        return sendEvents(roomId, bodies);
    }

    /** Authors events in one task, and completes with the last one's ID. */
    public CompletableFuture<EventId> sendEvents(RoomId roomId, List<EventBody> bodies) {
        boolean hasState = bodies.stream().anyMatch(EventBody::isState);
        return runRequest(node -> hasState ? node.prepareSend(roomId) : node.prepareMessage(roomId), node -> {
                    Room room = getRoom(roomId);
                    bodies.forEach(body -> node.getRooms().authorEvent(room, body));
                    return new Result(room, room.getLength() - 1);
                })
                .thenApply(Result::getEventId);
    }

    public EventBody createBody(String type, @Nullable String stateKey, String content) {
        return new EventBody(id, type, stateKey, content.getBytes(UTF_8));
    }

    @Override
    public String toString() {
        return id;
    }

    private record Result(Room room, int position) {
        EventId getEventId() {
            return room.getEvent(position).getId();
        }
    }

    private CompletableFuture<Result> runRequest(
            Function<Node, CompletableFuture<?>> preparation, Function<Node, Result> action) {
        ServerProcess process = server.getProcess();
        CompletableFuture<Result> response = new CompletableFuture<>();
        process.runTask(() -> {
            var _ = preparation
                    .apply(process.getNode())
                    .thenApply(_ -> action.apply(process.getNode()))
                    .whenComplete((result, failure) -> {
                        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
                        if (cause == null) {
                            process.getNode()
                                    .getRecovery()
                                    .recordAuthoredEvent(result.room, result.room.getEvent(result.position));
                            process.runAfterSync(() -> {
                                simulation.checker.recordConfirmation(process, result.room, result.position);
                                response.complete(result);
                            });
                        } else if (cause instanceof UnauthorizedException || cause instanceof RemoteFailureException) {
                            response.completeExceptionally(cause);
                        } else {
                            // A future would hide an exception that is thrown here.
                            simulation.scheduleAction(0, () -> {
                                throw new AssertionError("a request of " + id + " failed", cause);
                            });
                        }
                    });
        });
        return response;
    }

    private Room getRoom(RoomId roomId) {
        Room room = server.findRoom(roomId);
        if (room == null) {
            throw new UnauthorizedException(server + " holds no event of " + roomId);
        }
        return room;
    }

    private EventBody createMemberBody(SimulatedUser target, String membership) {
        return createBody(EventTypes.MEMBER, target.id, "{\"membership\":\"" + membership + "\"}");
    }

    /** In a room of registers, the content must name each user whose entry it removes. */
    private EventBody createPowerLevelsBody(@Nullable Room room, Map<SimulatedUser, Integer> levels) {
        Map<String, @Nullable Integer> entries = new TreeMap<>();
        if (room != null) {
            room.getCurrentState().listLevelEntries().stream()
                    .filter(entry -> entry.section().equals(LevelDelta.USERS))
                    .forEach(entry -> entries.put(entry.name(), null));
        }
        levels.forEach((user, level) -> entries.put(user.id, level));
        return createBody(EventTypes.POWER_LEVELS, "", Json.MAPPER.writeValueAsString(Map.of("users", entries)));
    }
}
