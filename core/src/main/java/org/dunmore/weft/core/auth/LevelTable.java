package org.dunmore.weft.core.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;

/**
 * The levels that one event lists, in one array that is stored and searched as it is. Immutable.
 *
 * <p>The array holds the properties, the entry index at which each section starts and the last one ends, the offset at
 * which each entry starts and the last one ends, and the entries. An entry is a level and a name. Each section is sorted
 * by name.
 */
public final class LevelTable {
    /** Below every valid level, so an absent entry never exceeds a sender's level. */
    static final long ABSENT = Long.MIN_VALUE;

    static final int PROPERTY_COUNT = 7;

    static final int EVENTS = 0;
    static final int NOTIFICATIONS = 1;
    static final int USERS = 2;

    private static final long DEFAULT_ROOM_MENTION_LEVEL = 50;
    private static final int SECTIONS_OFFSET = PROPERTY_COUNT * Long.BYTES;
    private static final int ENTRY_OFFSETS_OFFSET = SECTIONS_OFFSET + (USERS + 2) * Integer.BYTES;

    static final LevelTable EMPTY = createForUsers(Map.of());

    private final byte[] bytes;

    /** Receives a name whose level differs between two tables. */
    @FunctionalInterface
    interface DifferenceVisitor {
        /** Returns false to stop the comparison. One of the levels may be {@link #ABSENT}. */
        boolean visit(String name, long oldLevel, long newLevel);
    }

    private record Entry(byte[] name, long level) {}

    /** Wraps the result of {@link #getBytes}. */
    public LevelTable(byte[] bytes) {
        this.bytes = bytes;
    }

    static LevelTable createForUsers(Map<String, Long> users) {
        long[] properties = new long[PROPERTY_COUNT];
        Arrays.fill(properties, ABSENT);
        return create(properties, Map.of(), Map.of(), users);
    }

    static LevelTable create(
            long[] properties, Map<String, Long> events, Map<String, Long> notifications, Map<String, Long> users) {
        List<Map<String, Long>> sections = List.of(events, notifications, users);
        ByteWriter writer = new ByteWriter();
        Arrays.stream(properties).forEach(writer::writeLong);
        int entryCount = 0;
        for (Map<String, Long> section : sections) {
            writer.writeInt(entryCount);
            entryCount += section.size();
        }
        writer.writeInt(entryCount);
        List<Entry> entries = sections.stream()
                .flatMap(section -> section.entrySet().stream()
                        .map(entry -> new Entry(entry.getKey().getBytes(UTF_8), entry.getValue()))
                        .sorted((left, right) -> Arrays.compare(left.name, right.name)))
                .toList();
        int offset = ENTRY_OFFSETS_OFFSET + (entryCount + 1) * Integer.BYTES;
        for (Entry entry : entries) {
            writer.writeInt(offset);
            offset += Long.BYTES + entry.name.length;
        }
        writer.writeInt(offset);
        entries.forEach(entry -> writer.writeLong(entry.level).writeBytes(entry.name));
        return new LevelTable(writer.toByteArray());
    }

    /** Returns the stored form, which the caller must not modify. */
    public byte[] getBytes() {
        return bytes;
    }

    /** Returns the level that a sender needs to notify the whole room. */
    public long getRoomMentionLevel() {
        long level = findLevel(NOTIFICATIONS, "room");
        return level == ABSENT ? DEFAULT_ROOM_MENTION_LEVEL : level;
    }

    long getProperty(int propertyIndex) {
        return ByteReader.getLong(bytes, propertyIndex * Long.BYTES);
    }

    /** Returns the level of {@code name} in {@code section}, or {@link #ABSENT}. */
    long findLevel(int section, String name) {
        byte[] nameBytes = name.getBytes(UTF_8);
        int low = getSectionStart(section);
        int high = getSectionStart(section + 1);
        while (low < high) {
            int middle = (low + high) >>> 1;
            int order = compareName(middle, nameBytes, 0, nameBytes.length);
            if (order == 0) {
                return getLevel(middle);
            } else if (order < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return ABSENT;
    }

    /** Visits the differences of {@code section} from that of {@code older}. Returns false if {@code visitor} stopped. */
    boolean visitDifferences(int section, LevelTable older, DifferenceVisitor visitor) {
        int index = getSectionStart(section);
        int end = getSectionStart(section + 1);
        int oldIndex = older.getSectionStart(section);
        int oldEnd = older.getSectionStart(section + 1);
        while (index < end || oldIndex < oldEnd) {
            int order = index == end || oldIndex == oldEnd
                    ? (index == end ? 1 : -1)
                    : compareName(index, older.bytes, older.getNameOffset(oldIndex), older.getOffset(oldIndex + 1));
            long oldLevel = order >= 0 ? older.getLevel(oldIndex++) : ABSENT;
            long newLevel = order <= 0 ? getLevel(index++) : ABSENT;
            if (oldLevel != newLevel
                    && !visitor.visit(
                            order <= 0 ? getName(index - 1) : older.getName(oldIndex - 1), oldLevel, newLevel)) {
                return false;
            }
        }
        return true;
    }

    private int compareName(int index, byte[] other, int otherStart, int otherEnd) {
        return Arrays.compare(bytes, getNameOffset(index), getOffset(index + 1), other, otherStart, otherEnd);
    }

    private String getName(int index) {
        return new String(bytes, getNameOffset(index), getOffset(index + 1) - getNameOffset(index), UTF_8);
    }

    private long getLevel(int index) {
        return ByteReader.getLong(bytes, getOffset(index));
    }

    private int getNameOffset(int index) {
        return getOffset(index) + Long.BYTES;
    }

    private int getOffset(int index) {
        return ByteReader.getInt(bytes, ENTRY_OFFSETS_OFFSET + index * Integer.BYTES);
    }

    private int getSectionStart(int section) {
        return ByteReader.getInt(bytes, SECTIONS_OFFSET + section * Integer.BYTES);
    }
}
