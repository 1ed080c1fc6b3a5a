package org.dunmore.weft.core.view;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Replacement;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.store.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Replacement}s that the events of one room state. One counts only for the events that its origin may erase. The
 * rows share the table of {@link Redactions}, and have empty values, which readers of redactions skip.
 */
public final class Replacements {
    /** Stands where the key of a redaction has its branch index. */
    private static final int COPY_ROW = -1;

    private static final int ORIGINAL_ROW = -2;
    private static final int MERGED_ROW = -3;

    /** Each rebuild can replace a copy again. The limit also ends a hostile origin's cycle. */
    private static final int MAX_CHAIN_LENGTH = 8;

    private final KeyValueStore store;
    private final Room room;

    /** False in nearly every room, whose redactions then need no look-up here. */
    private boolean hasRows;

    Replacements(KeyValueStore store, Room room) {
        this.store = store;
        this.room = room;
    }

    /** Returns a reader for callers without a {@link RoomView}. It looks up each ID in {@code store}. */
    static Replacements createReader(KeyValueStore store, Room room) {
        Replacements reader = new Replacements(store, room);
        reader.hasRows = true;
        return reader;
    }

    /** Call it at the start for each {@code key} of the room's table, whose event ID ends at {@code idEndIndex}. If the scan stops early, a row can follow. */
    void inspectKey(byte[] key, int idEndIndex, boolean stopsScan) {
        hasRows |= stopsScan || (key.length > idEndIndex && ByteReader.getInt(key, idEndIndex) < 0);
    }

    boolean hasRows() {
        return hasRows;
    }

    /** Indexes {@code replacement}, which {@code erasureEvent} states. A server's first statement about an ID is final. */
    void addReplacement(StoredEvent erasureEvent, Replacement replacement) {
        hasRows = true;
        addLink(erasureEvent, replacement.originalId(), COPY_ROW, replacement.copyId());
        addLink(erasureEvent, replacement.copyId(), ORIGINAL_ROW, replacement.originalId());
        int position = room.findPosition(replacement.originalId());
        StoredEvent original = position < 0 ? null : room.getEvent(position);
        StateGraph graph = room.getStateGraph();
        if (original != null
                && original.isAccepted()
                && original.isState()
                && graph.includesEvent(
                        erasureEvent.getFrontierBefore(), graph.getEventOfFrontier(original.getFrontierAfter()))) {
            addLink(erasureEvent, replacement.originalId(), MERGED_ROW, replacement.copyId());
        }
    }

    /** Returns whether any key of {@code serverName} has stated a replacement that follows the state event {@code originalId}. */
    public boolean isMerged(EventId originalId, String serverName) {
        return hasLink(originalId, MERGED_ROW, serverName);
    }

    /** Returns whether any key of {@code serverName} has stated a replacement of {@code originalId}. A further one has no effect. */
    public boolean isRecorded(EventId originalId, String serverName) {
        return hasLink(originalId, COPY_ROW, serverName);
    }

    /** Returns whether {@code event} is a message that its origin has replaced. */
    boolean isReplaced(StoredEvent event) {
        return hasRows
                && isRedactable(event)
                && !event.isState()
                && findLink(event.getId(), COPY_ROW, getCertificate(event)) != null;
    }

    /** Returns whether any server has stated a replacement of {@code originalId}. */
    boolean namesOriginal(EventId originalId) {
        return !store.listKeys(
                        Redactions.startKey(room, originalId).writeInt(COPY_ROW).toByteArray())
                .isEmpty();
    }

    /** Returns the stored events that replace {@code event}, directly or not. The latest is last. */
    List<StoredEvent> listCopies(StoredEvent event) {
        return listLinkedEvents(event, COPY_ROW);
    }

    /** Returns the stored events that {@code event} replaces, directly or not. */
    List<StoredEvent> listOriginals(StoredEvent event) {
        return listLinkedEvents(event, ORIGINAL_ROW);
    }

    private List<StoredEvent> listLinkedEvents(StoredEvent event, int rowKind) {
        if (!hasRows) {
            return List.of();
        }
        return listLinkedIds(event, rowKind).stream()
                .mapToInt(room::findPosition)
                .filter(position -> position >= 0)
                .mapToObj(room::getEvent)
                .filter(linked -> isRedactable(linked)
                        && linked.isState() == event.isState()
                        && linked.getSender().equals(event.getSender()))
                .toList();
    }

    /** Returns the IDs that {@code event} replaces, directly or not. */
    public List<EventId> listOriginalIds(StoredEvent event) {
        return listLinkedIds(event, ORIGINAL_ROW);
    }

    private List<EventId> listLinkedIds(StoredEvent event, int rowKind) {
        if (!hasRows) {
            return List.of();
        }
        List<EventId> linkedIds = new ArrayList<>();
        EventId id = event.getId();
        while (isRedactable(event) && linkedIds.size() < MAX_CHAIN_LENGTH) {
            EventId nextId = findLink(id, rowKind, getCertificate(event));
            if (nextId == null || nextId.equals(id)) {
                break;
            }
            linkedIds.add(nextId);
            id = nextId;
        }
        return linkedIds;
    }

    private void addLink(StoredEvent erasureEvent, EventId id, int rowKind, EventId linkedId) {
        String serverName = getCertificate(erasureEvent).name();
        if (!hasLink(id, rowKind, serverName)) {
            ByteWriter key = startKey(id, rowKind, serverName);
            linkedId.write(key.writeInt(erasureEvent.getOriginIndex()));
            store.put(key.toByteArray(), new byte[0]);
        }
    }

    private boolean hasLink(EventId id, int rowKind, String serverName) {
        return !store.listKeys(startKey(id, rowKind, serverName).toByteArray()).isEmpty();
    }

    private @Nullable EventId findLink(EventId id, int rowKind, ServerCertificate origin) {
        byte[] prefix = startKey(id, rowKind, origin.name()).toByteArray();
        for (byte[] key : store.listKeys(prefix)) {
            ByteReader reader = new ByteReader(key, prefix.length, key.length);
            if (ErasureProof.maySign(
                    room.getChains().getOrigins().get(reader.readInt()).getCertificate(), origin)) {
                return EventId.read(reader);
            }
        }
        return null;
    }

    private ByteWriter startKey(EventId id, int rowKind, String serverName) {
        return Redactions.startKey(room, id).writeInt(rowKind).writeString(serverName);
    }

    private ServerCertificate getCertificate(StoredEvent event) {
        return room.getOrigin(event).getCertificate();
    }

    private static boolean isRedactable(StoredEvent event) {
        return event.isAccepted() && !event.isMerge();
    }
}
