package org.dunmore.weft.core.auth;

import static org.dunmore.weft.core.auth.LevelTable.ABSENT;

import java.util.BitSet;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventTypes;

/**
 * What any of a set of power levels may restrict: users below level 0 and message types that need more than level 0. Any
 * other message is permitted whichever of those levels a resolution selects.
 *
 * <p>The names are kept as bits of their hashes, so the size is bounded. A collision only costs a look-up of the levels.
 */
public final class MessageRestrictions {
    private static final int NAME_BIT_COUNT = 4096;

    /** Set if the default levels restrict messages. The bits of the names follow it. */
    private static final int DEFAULTS_BIT = 0;

    private final BitSet bits = new BitSet();

    public void addLevels(LevelTable levels) {
        for (int i = 0; i < LevelTable.PROPERTY_COUNT; i++) {
            addProperty(i, levels.getProperty(i));
        }
        levels.visitDifferences(LevelTable.EVENTS, LevelTable.EMPTY, (type, _, level) -> {
            addType(type, level);
            return true;
        });
        levels.visitDifferences(LevelTable.USERS, LevelTable.EMPTY, (userId, _, level) -> {
            if (level < 0) {
                bits.set(computeBitIndex(userId));
            }
            return true;
        });
    }

    public boolean restrictsMessage(StateKey sender, String type) {
        return bits.get(DEFAULTS_BIT)
                || bits.get(computeBitIndex(sender.stateKey()))
                || bits.get(computeBitIndex(type));
    }

    public byte[] encode() {
        return bits.toByteArray();
    }

    /** Adds the restrictions that {@link #encode} returned. */
    public void addEncoded(byte[] encoded) {
        bits.or(BitSet.valueOf(encoded));
    }

    /**
     * Reads how an event's levels differ from those that it replaced, and adds the restrictions. Data formats up to 5 store
     * this difference in place of a table, and store no restrictions.
     */
    void readLevelDifference(ByteReader reader, StateKeyTable keys) {
        if (reader.readBoolean()) {
            for (int i = 0; i < LevelTable.PROPERTY_COUNT; i++) {
                addProperty(i, reader.readLong());
            }
            for (int typeCount = reader.readVarint(); typeCount > 0; typeCount--) {
                addType(reader.readTrustedString(), reader.readLong());
            }
            for (int notificationCount = reader.readVarint(); notificationCount > 0; notificationCount--) {
                reader.skip(reader.readVarint() + Long.BYTES);
            }
        }
        for (int index = reader.readVarint(); index != StateKeyTable.CREATE_INDEX; index = reader.readVarint()) {
            long level = reader.readLong();
            if (level < 0 && level != ABSENT) {
                bits.set(computeBitIndex(keys.peekKey(index).stateKey()));
            }
        }
    }

    /** Writes input for {@link #readLevelDifference} that adds nothing. */
    static void writeEmptyLevelDifference(ByteWriter writer) {
        writer.writeBoolean(false).writeVarint(StateKeyTable.CREATE_INDEX);
    }

    private void addProperty(int propertyIndex, long level) {
        if ((propertyIndex == LevelTableParser.USERS_DEFAULT_INDEX && level < 0 && level != ABSENT)
                || (propertyIndex == LevelTableParser.EVENTS_DEFAULT_INDEX && level > 0)) {
            bits.set(DEFAULTS_BIT);
        } else if (propertyIndex == LevelTableParser.INVITE_INDEX) {
            addType(EventTypes.THIRD_PARTY_INVITE, level);
        }
    }

    private void addType(String type, long level) {
        if (level > 0) {
            bits.set(computeBitIndex(type));
        }
    }

    private static int computeBitIndex(String name) {
        return DEFAULTS_BIT + 1 + Math.floorMod(name.hashCode(), NAME_BIT_COUNT);
    }
}
