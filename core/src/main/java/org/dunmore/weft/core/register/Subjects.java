package org.dunmore.weft.core.register;

import java.util.List;
import java.util.function.Supplier;
import org.dunmore.weft.core.auth.LevelDelta;
import org.dunmore.weft.core.auth.StateKey;
import org.dunmore.weft.core.auth.StateKeyTable;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.collection.InternTable;
import org.dunmore.weft.core.collection.PageCache;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;

/**
 * Numbers the <em>subjects</em> of a room, which own its registers: entries of the power levels, users, servers and state
 * keys. A user and their entry in {@code users} are one subject.
 */
final class Subjects {
    static final int NONE = InternTable.ABSENT;

    // The first subjects of every room, in the order of LevelDelta.PROPERTY_NAMES.
    static final int USERS_DEFAULT = 0;
    static final int EVENTS_DEFAULT = 1;
    static final int STATE_DEFAULT = 2;
    static final int BAN = 3;
    static final int REDACT = 4;
    static final int KICK = 5;
    static final int INVITE = 6;
    static final int JOIN_RULE = 7;

    /**
     * Its readers are all operations, and stand for the readers of the thresholds, the default level and the join rule. Its
     * removals are all operations that {@linkplain OperationKind#canRevoke can revoke}.
     */
    static final int ROOM = 8;

    private static final String KEY_SECTION = "key";
    private static final String SERVER_SECTION = "server";
    private static final List<String> SECTIONS = List.of(
            LevelDelta.PROPERTIES,
            LevelDelta.USERS,
            LevelDelta.EVENTS,
            LevelDelta.NOTIFICATIONS,
            KEY_SECTION,
            SERVER_SECTION);
    private static final long MODERATOR_LEVEL = 50;

    // The offsets of a subject's fields, which follow its lists. Each field holds its value plus 1.
    private static final int KEY_INDEX = ListKind.COUNT;
    private static final int SERVER = KEY_INDEX + 1;
    private static final int NEXT_USER = SERVER + 1;
    private static final int RECORD_LENGTH = NEXT_USER + 1;

    private final InternTable names;
    private final IndexArray records;
    private final IndexArray subjectsByKey;
    private int committedCount;

    Subjects(PageCache pages, Supplier<IndexArray> arrayFactory) {
        names = new InternTable(pages);
        records = arrayFactory.get();
        subjectsByKey = arrayFactory.get();
    }

    static boolean isProperty(int subject) {
        return subject >= USERS_DEFAULT && subject <= INVITE;
    }

    static long getPropertyDefault(int property) {
        return property >= STATE_DEFAULT && property <= KICK ? MODERATOR_LEVEL : 0;
    }

    void addFirstSubjects() {
        LevelDelta.PROPERTY_NAMES.forEach(name -> internSubject(LevelDelta.PROPERTIES, name));
        internKey(new StateKey(StateKeyTable.JOIN_RULES_INDEX, EventTypes.JOIN_RULES, ""));
        internSubject(KEY_SECTION, "");
    }

    int findSubject(String section, String name) {
        return names.findNumber(encodeName(section, name));
    }

    int findUser(StateKey user) {
        int subject = findByKeyIndex(user.index());
        return subject != NONE ? subject : findSubject(LevelDelta.USERS, user.stateKey());
    }

    int findServer(String serverName) {
        return findSubject(SERVER_SECTION, serverName);
    }

    int internSubject(String section, String name) {
        byte[] encoded = encodeName(section, name);
        int subject = names.findNumber(encoded);
        if (subject == NONE) {
            subject = addName(encoded);
            records.allocateInts(RECORD_LENGTH);
        }
        return subject;
    }

    int internServer(String serverName) {
        return internSubject(SERVER_SECTION, serverName);
    }

    int internKey(StateKey key) {
        int subject = findByKeyIndex(key.index());
        if (subject == NONE) {
            subject = key.type().equals(EventTypes.MEMBER)
                    ? internSubject(LevelDelta.USERS, key.stateKey())
                    : internSubject(KEY_SECTION, Integer.toString(key.index()));
            subjectsByKey.allocateInts(Math.max(0, key.index() + 1 - subjectsByKey.getSize()));
            subjectsByKey.setInt(key.index(), subject + 1);
            setField(subject, KEY_INDEX, key.index());
        }
        return subject;
    }

    /** Like {@link #internSubject}, and adds a user to those that {@link #getNextUser} lists. */
    int internEntry(String section, String name) {
        int subject = internSubject(section, name);
        if (section.equals(LevelDelta.USERS) && getServer(subject) == NONE) {
            int server = internServer(Identifiers.getServerName(name));
            setField(subject, SERVER, server);
            setField(subject, NEXT_USER, getNextUser(server));
            setField(server, NEXT_USER, subject);
        }
        return subject;
    }

    String getSection(int subject) {
        return SECTIONS.get(names.getBytes(subject)[0]);
    }

    String getName(int subject) {
        byte[] encoded = names.getBytes(subject);
        return new ByteReader(encoded, 1, encoded.length).readTrustedString();
    }

    /** Returns the index of the subject's state key, or NONE. */
    int getKeyIndex(int subject) {
        return getField(subject, KEY_INDEX);
    }

    /** Returns the server of a user who ever had an entry, or NONE. */
    int getServer(int subject) {
        return getField(subject, SERVER);
    }

    /** Iterates, from a server, over its users who ever had an entry. Returns NONE after the last. */
    int getNextUser(int serverOrUser) {
        return getField(serverOrUser, NEXT_USER);
    }

    int getFirstList(int subject, ListKind kind) {
        return getField(subject, kind.number);
    }

    void setFirstList(int subject, ListKind kind, int list) {
        setField(subject, kind.number, list);
    }

    void commitNames(ByteWriter writer) {
        writer.writeVarint(names.getSize() - committedCount);
        for (; committedCount < names.getSize(); committedCount++) {
            writer.writeSizedBytes(names.getBytes(committedCount));
        }
    }

    void readNames(ByteReader reader) {
        for (int remaining = reader.readVarint(); remaining > 0; remaining--) {
            addName(reader.readBytes(reader.readVarint()));
        }
        committedCount = names.getSize();
    }

    void rollbackNames() {
        names.truncate(committedCount);
    }

    private int addName(byte[] encoded) {
        int subject = names.addString(encoded);
        names.indexString(subject, encoded);
        return subject;
    }

    private int findByKeyIndex(int keyIndex) {
        return keyIndex < subjectsByKey.getSize() ? subjectsByKey.getInt(keyIndex) - 1 : NONE;
    }

    private int getField(int subject, int field) {
        return records.getInt(subject * RECORD_LENGTH + field) - 1;
    }

    private void setField(int subject, int field, int value) {
        records.setInt(subject * RECORD_LENGTH + field, value + 1);
    }

    private static byte[] encodeName(String section, String name) {
        return new ByteWriter(name.length() + 4)
                .writeByte(SECTIONS.indexOf(section))
                .writeString(name)
                .toByteArray();
    }
}
