package org.dunmore.weft.server.client.sync;

import java.util.Comparator;
import java.util.List;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.JsonTable;
import org.dunmore.weft.server.client.render.Viewer;
import tools.jackson.databind.node.ObjectNode;

/**
 * The last {@code pos} that each sliding sync connection was refused with. The client's next request lacks it, so it is stored
 * until the client has shown a newer one.
 */
final class RefusedPositions {
    private static final String POSITION = "pos";
    private static final String NUMBER = "number";
    private static final String KEY = "key";

    private final JsonTable rows;

    RefusedPositions(KeyValueStore store) {
        rows = new JsonTable(store, Table.REFUSED_POSITIONS);
    }

    /** Returns an empty string if there is none. */
    String findPosition(Viewer viewer, String connectionId) {
        ObjectNode row = rows.find(viewer.userId(), formatKey(viewer, connectionId));
        return row == null ? "" : row.get(POSITION).stringValue();
    }

    /** Beyond the user's limit of connections, the oldest position is deleted. */
    void putPosition(Viewer viewer, String connectionId, String position) {
        deletePosition(viewer, connectionId);
        List<ObjectNode> others = rows.list(viewer.userId()).stream()
                .sorted(Comparator.comparingLong(row -> row.get(NUMBER).longValue()))
                .toList();
        if (others.size() >= SlidingConnections.MAX_CONNECTIONS_PER_USER) {
            rows.delete(viewer.userId(), others.getFirst().get(KEY).stringValue());
        }
        String key = formatKey(viewer, connectionId);
        rows.put(
                JsonFields.createObject()
                        .put(POSITION, position)
                        .put(KEY, key)
                        .put(
                                NUMBER,
                                others.isEmpty()
                                        ? 0
                                        : others.getLast().get(NUMBER).longValue() + 1),
                viewer.userId(),
                key);
    }

    void deletePosition(Viewer viewer, String connectionId) {
        if (rows.contains(viewer.userId(), formatKey(viewer, connectionId))) {
            rows.delete(viewer.userId(), formatKey(viewer, connectionId));
        }
    }

    private static String formatKey(Viewer viewer, String connectionId) {
        return viewer.tokenHash() + " " + connectionId;
    }
}
