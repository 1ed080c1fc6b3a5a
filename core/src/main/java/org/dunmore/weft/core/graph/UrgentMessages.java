package org.dunmore.weft.core.graph;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.dunmore.weft.core.codec.ByteSearch.findByte;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.PackedBody;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import tools.jackson.databind.node.ObjectNode;

/**
 * Indexes the messages that are marked as urgent by a sender who may notify the room, and selects the rooms that links
 * send first. Anybody can create a room and moderate it, so the rooms of one origin server are limited.
 */
public final class UrgentMessages {
    public static final String PROPERTY = "org.dunmore.weft.urgent";
    /** At 300 bytes for a room with one message, these rooms take 5 s of half a link of 64 kbit/s. */
    public static final int MAX_ROOMS_PER_SERVER = 64;

    private static final byte[] PROPERTY_BYTES = PROPERTY.getBytes(US_ASCII);
    private static final int FIRST_DOT_OFFSET = PROPERTY.indexOf('.');

    /** The newest urgent message of a room. Only the timestamps of one server are compared. */
    record Priority(Room room, int position, String sender, long timestamp) {}

    /** What a user's list of open messages needs of each, without a read of the log. */
    public record Entry(int position, EventId id, String sender) {}

    private final KeyValueStore store;
    private final Set<Room> indexedRooms = new LinkedHashSet<>();
    private final Map<String, List<Priority>> prioritiesByServer = new HashMap<>();

    UrgentMessages(KeyValueStore store) {
        this.store = store;
    }

    /** Returns whether {@code userId} has the level {@code notifications.room} in {@code state}. */
    public static boolean mayNotifyRoom(RoomState state, String userId) {
        PowerLevels levels = state.getPowerLevels();
        return levels.getUserLevel(userId) >= levels.getTable().getRoomMentionLevel();
    }

    /** Returns whether the sender of the indexed {@code event} had the right when it was sent, and still has it. */
    public static boolean isAuthorized(Room room, StoredEvent event) {
        return mayNotifyRoom(room.getCurrentState(), event.getSender())
                && mayNotifyRoom(room.getState(event.getFrontierBefore()), event.getSender());
    }

    /** Returns the rooms that have an indexed message. */
    public List<Room> listRooms() {
        return List.copyOf(indexedRooms);
    }

    /** Returns the newest {@code maxCount} indexed messages, in log order. */
    public List<Entry> listEntries(Room room, int maxCount) {
        List<Entry> entries = new ArrayList<>();
        store.scanBackward(
                Table.URGENT_MESSAGES.createKey(room.getNumber(), 0),
                Table.URGENT_MESSAGES.createKey(room.getNumber() + 1),
                (key, value) -> {
                    ByteReader reader = new ByteReader(value);
                    entries.add(new Entry(Table.getKeyPart(key, 1), EventId.read(reader), reader.readTrustedString()));
                    return entries.size() < maxCount;
                });
        return entries.reversed();
    }

    /** The row under the room's number alone holds its priority, or is empty if the room has lost that. */
    void loadRoom(Room room) {
        byte[] value = store.get(Table.URGENT_MESSAGES.createKey(room.getNumber()));
        if (value != null) {
            indexedRooms.add(room);
        }
        if (value != null && value.length > 0) {
            ByteReader reader = new ByteReader(value);
            addPriority(new Priority(room, reader.readVarint(), reader.readTrustedString(), reader.readLong()));
        }
    }

    void removeRoom(Room room) {
        indexedRooms.remove(room);
        removePriority(room);
    }

    private void removePriority(Room room) {
        Priority priority = room.priority;
        if (priority != null) {
            getPriorities(priority.sender).remove(priority);
            room.priority = null;
        }
    }

    /** Indexes the accepted {@code entry}, which was just appended at {@code position}, if it is urgent. */
    void indexEvent(Room room, int position, Pack.Entry entry) {
        PackedBody body = entry.packedBody();
        if (!containsProperty(body) || body.isState() || body.isMerge()) {
            return;
        }
        String sender = body.sender().userId();
        ObjectNode content = mayNotifyRoom(room.getCurrentState(), sender)
                ? Json.parseObject(body.toBody().content())
                : null;
        if (content != null && content.path(PROPERTY).booleanValue(false)) {
            indexedRooms.add(room);
            store.put(
                    Table.URGENT_MESSAGES.createKey(room.getNumber(), position),
                    new ByteWriter()
                            .writeBytes(room.getEvent(position).getId().toBytes())
                            .writeString(sender)
                            .toByteArray());
            store.put(
                    Table.URGENT_MESSAGES.createKey(room.getNumber()),
                    new ByteWriter()
                            .writeVarint(position)
                            .writeString(sender)
                            .writeLong(entry.timestamp())
                            .toByteArray());
            addPriority(new Priority(room, position, sender, entry.timestamp()));
        }
    }

    /** Above the limit, the sender with the most rooms loses the oldest, so no user displaces another's few orders. */
    private void addPriority(Priority added) {
        removePriority(added.room);
        added.room.priority = added;
        List<Priority> priorities = getPriorities(added.sender);
        priorities.add(added);
        if (priorities.size() > MAX_ROOMS_PER_SERVER) {
            Map<String, Long> countsBySender =
                    priorities.stream().collect(Collectors.groupingBy(Priority::sender, Collectors.counting()));
            Room evictedRoom = priorities.stream()
                    .min(Comparator.comparingLong(
                                    (Priority priority) -> -countsBySender.getOrDefault(priority.sender, 0L))
                            .thenComparingLong(Priority::timestamp))
                    .orElseThrow()
                    .room;
            removePriority(evictedRoom);
            store.put(Table.URGENT_MESSAGES.createKey(evictedRoom.getNumber()), new byte[0]);
        }
    }

    private List<Priority> getPriorities(String sender) {
        return prioritiesByServer.computeIfAbsent(Identifiers.getServerName(sender), _ -> new ArrayList<>());
    }

    /** Runs for every imported event. The text of a plain message has no quotation mark, and ciphertext has no dot. */
    private static boolean containsProperty(PackedBody body) {
        byte[] buffer = body.buffer();
        int textEnd = body.textOffset() + body.textLength();
        int searchEnd = textEnd - PROPERTY_BYTES.length + FIRST_DOT_OFFSET;
        int offset = findByte(buffer, '"', body.textOffset(), textEnd) + FIRST_DOT_OFFSET;
        while ((offset = findByte(buffer, '.', offset + 1, searchEnd)) < searchEnd) {
            int startOffset = offset - FIRST_DOT_OFFSET;
            if (Arrays.equals(
                    buffer,
                    startOffset,
                    startOffset + PROPERTY_BYTES.length,
                    PROPERTY_BYTES,
                    0,
                    PROPERTY_BYTES.length)) {
                return true;
            }
        }
        return false;
    }
}
