package org.dunmore.weft.server.client.sync;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.dunmore.weft.server.client.render.Viewer;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;

/**
 * The states of sliding sync connections, in memory. The least recently used ones expire at a limit. That costs a client one
 * initial response, which still has the redactions that it lacks (journal/sliding-sync.md).
 */
final class SlidingConnections {
    static final int MAX_CONNECTIONS_PER_USER = 32;

    private static final long MAX_BYTES = 24 << 20;
    private static final long MAX_BYTES_PER_USER = 6 << 20;

    /** The acknowledged state, and the responses to requests that a client canceled and repeated. */
    private static final int MAX_STATES_PER_CONNECTION = 4;

    private static final String NO_POSITION = "";

    private final SyncTokens tokens;
    private final RefusedPositions refusedPositions;
    private final SequencedSet<Connection> connectionsByLastUse = new LinkedHashSet<>();
    private final Map<String, SequencedMap<Key, Connection>> connectionsByUser = new HashMap<>();
    private long byteCount;
    private long responseCount;

    private record Key(Viewer viewer, String connectionId) {}

    private record Snapshot(String position, SlidingState state, long byteCount) {}

    private static final class Connection {
        final Key key;
        final List<Snapshot> snapshots = new ArrayList<>(2);
        long byteCount;

        Connection(Key key) {
            this.key = key;
        }
    }

    SlidingConnections(SyncTokens tokens, RefusedPositions refusedPositions) {
        this.refusedPositions = refusedPositions;
        this.tokens = tokens;
    }

    /** Returns the state at {@code position} and discards the connection's others, or throws {@code M_UNKNOWN_POS}. */
    SlidingState openState(Viewer viewer, String connectionId, @Nullable String position) {
        String text = Objects.requireNonNullElse(position, NO_POSITION);
        Connection connection = getConnection(new Key(viewer, connectionId));
        Snapshot snapshot = connection.snapshots.stream()
                .filter(candidate -> candidate.position.equals(text))
                .findAny()
                .orElse(null);
        connection.snapshots.clear();
        if (snapshot != null && !text.isEmpty()) {
            refusedPositions.deletePosition(viewer, connectionId);
        }
        connection.snapshots.add(
                snapshot != null ? snapshot : createSnapshot(NO_POSITION, recoverState(viewer, connectionId, text)));
        enforceLimits(connection);
        if (snapshot == null && !text.isEmpty()) {
            throw new MatrixException(
                    400, "M_UNKNOWN_POS", "query parameter pos has expired; repeat the request without it");
        }
        return connection.snapshots.getFirst().state;
    }

    /** Returns the {@code pos} of the response that leads to {@code state}. */
    String saveState(Viewer viewer, String connectionId, SlidingState state) {
        String position = SyncExtension.appendCursor(
                tokens.formatToken(state.token(), viewer), Long.toString(++responseCount, Character.MAX_RADIX));
        Connection connection = getConnection(new Key(viewer, connectionId));
        if (connection.snapshots.size() == MAX_STATES_PER_CONNECTION) {
            connection.snapshots.remove(1);
        }
        connection.snapshots.add(createSnapshot(position, state));
        enforceLimits(connection);
        return position;
    }

    private SlidingState recoverState(Viewer viewer, String connectionId, String requestedPosition) {
        String position =
                requestedPosition.isEmpty() ? refusedPositions.findPosition(viewer, connectionId) : requestedPosition;
        if (position.isEmpty()) {
            return SlidingState.INITIAL;
        }
        SyncToken token;
        try {
            token = tokens.parseToken(position, viewer, "pos");
        } catch (MatrixException _) {
            return SlidingState.INITIAL;
        }
        if (!requestedPosition.isEmpty()) {
            refusedPositions.putPosition(viewer, connectionId, position);
        }
        return SlidingState.fromExpiredToken(token);
    }

    private static Snapshot createSnapshot(String position, SlidingState state) {
        return new Snapshot(position, state, state.estimateRetainedBytes());
    }

    private Connection getConnection(Key key) {
        Connection connection = getUserConnections(key).computeIfAbsent(key, Connection::new);
        getUserConnections(key).putLast(key, connection);
        connectionsByLastUse.addLast(connection);
        return connection;
    }

    private SequencedMap<Key, Connection> getUserConnections(Key key) {
        return connectionsByUser.computeIfAbsent(key.viewer.userId(), _ -> new LinkedHashMap<>());
    }

    private void enforceLimits(Connection changed) {
        byteCount -= changed.byteCount;
        changed.byteCount =
                changed.snapshots.stream().mapToLong(Snapshot::byteCount).sum();
        byteCount += changed.byteCount;
        SequencedCollection<Connection> connections =
                getUserConnections(changed.key).sequencedValues();
        while (connections.size() > MAX_CONNECTIONS_PER_USER
                || connections.stream()
                                .mapToLong(connection -> connection.byteCount)
                                .sum()
                        > MAX_BYTES_PER_USER) {
            removeConnection(connections.getFirst());
        }
        while (byteCount > MAX_BYTES) {
            removeConnection(connectionsByLastUse.getFirst());
        }
    }

    private void removeConnection(Connection connection) {
        byteCount -= connection.byteCount;
        connectionsByLastUse.remove(connection);
        getUserConnections(connection.key).remove(connection.key);
        connectionsByUser.remove(connection.key.viewer.userId(), Map.of());
    }
}
