package org.dunmore.weft.federation.erasure;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.pull.PullTarget;
import org.dunmore.weft.federation.pull.Pulls;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.PullSubject;

/**
 * Measures for how long no top-level server has answered the pulls of a departed origin that holds a waiting redaction.
 * One that answers decides on the redaction, unless it has left and holds no revocation that the origin lacks. After a
 * quarantine without such an answer, the other members do.
 */
final class TopLevelTimeouts {
    private final NodeContext context;
    private final Pulls pulls;
    private final TopLevelServers topLevelServers;
    private final StoredTimers timers;
    private final long quarantineMillis;
    private final Function<Room, Stream<StoredEvent>> redactionLister;
    private final Set<RoomId> waitingRoomIds = new HashSet<>();

    TopLevelTimeouts(
            NodeContext context,
            Pulls pulls,
            TopLevelServers topLevelServers,
            StoredTimers timers,
            long quarantineMillis,
            Function<Room, Stream<StoredEvent>> redactionLister) {
        this.redactionLister = redactionLister;
        this.context = context;
        this.pulls = pulls;
        this.topLevelServers = topLevelServers;
        this.timers = timers;
        this.quarantineMillis = quarantineMillis;
        context.rooms().addTypeListener(EventTypes.REDACTION, (room, _) -> resetTimeout(room));
    }

    /** Records that a redaction in {@code room} waits, and pulls from each top-level server unless that was done. */
    void startWaiting(Room room) {
        if (waitingRoomIds.add(room.getId())) {
            startPulls(room).forEach(source -> pulls.requestPull(PullSubject.PROOFS, source));
        }
    }

    /** Starts the timer of {@code room} if a redaction waits, and returns the sources that the caller must then pull from. */
    Stream<PullTarget> startPulls(Room room) {
        if (!waitingRoomIds.contains(room.getId())) {
            return Stream.empty();
        }
        if (room.getServers().isJoined(context.getServerName())) {
            resetTimeout(room);
            return Stream.empty();
        }
        timers.measureElapsedMillis(createKey(room));
        return topLevelServers.getServerNames(room).stream().sorted().map(name -> new PullTarget(room.getId(), name));
    }

    /** Returns {@link ProofPullRequest#userHashes}: the senders of the queued redactions, and all who may have granted a right. */
    List<Long> listDecidingUserHashes(Room room) {
        if (!waitingRoomIds.contains(room.getId())) {
            return List.of();
        }
        StateGraph graph = room.getStateGraph();
        List<Long> hashes = Stream.concat(
                        redactionLister.apply(room).map(StoredEvent::getSender),
                        IntStream.range(0, graph.getCommittedEventCount())
                                .mapToObj(graph::getEvent)
                                .filter(event -> !event.getSender().equals(event.getStateKey()))
                                .map(StateEvent::getSender))
                .distinct()
                .limit(ProofPullRequest.MAX_USER_COUNT + 1)
                .map(ProofPullRequest::hashUser)
                .toList();
        return hashes.size() > ProofPullRequest.MAX_USER_COUNT ? List.of() : hashes;
    }

    void recordAnswer(PullTarget source) {
        Room room = context.rooms().findRoom(source.roomId());
        if (room != null && topLevelServers.includesServer(room, source.serverName())) {
            timers.stopTimer(createKey(room));
            context.scheduler().runAfterSync(() -> {});
        }
    }

    boolean hasExpired(Room room) {
        return timers.isRunning(createKey(room)) && timers.measureElapsedMillis(createKey(room)) >= quarantineMillis;
    }

    private void resetTimeout(Room room) {
        waitingRoomIds.remove(room.getId());
        timers.stopTimer(createKey(room));
    }

    private static byte[] createKey(Room room) {
        return Table.TOP_LEVEL_TIMERS.createKey(room.getNumber());
    }
}
