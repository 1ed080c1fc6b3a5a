package org.dunmore.weft.core.auth;

import java.util.function.Supplier;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What the authorization rules need of a state event.
 *
 * @param target the user whom a member event or a user seal names; otherwise the sender
 * @param membership NONE unless {@code kind} is MEMBER or INITIAL_JOIN
 * @param joinRule INVITE unless {@code kind} is JOIN_RULES
 * @param powerLevels the levels that a create or power levels event sets; otherwise {@link PowerLevels#NONE}
 */
public record StateChange(
        Kind kind,
        StateKey key,
        StateKey sender,
        StateKey target,
        Membership membership,
        JoinRule joinRule,
        PowerLevels powerLevels) {
    public static final String USER_SEAL_PREFIX = "user:";
    public static final String SERVER_SEAL_PREFIX = "server:";

    private static final Kind[] KINDS = Kind.values();
    private static final Membership[] MEMBERSHIPS = Membership.values();
    private static final JoinRule[] JOIN_RULES = JoinRule.values();

    /** Selects the rules that apply. The ordinals are stored, so their order never changes. */
    public enum Kind {
        CREATE,
        /** A create event with {@code m.federate} set to false. */
        UNFEDERATED_CREATE,
        /** The join of the create event's sender, in a state that holds only the create event. */
        INITIAL_JOIN,
        MEMBER,
        POWER_LEVELS,
        JOIN_RULES,
        USER_SEAL,
        SERVER_SEAL,
        OTHER,
        /** A create event of {@link RoomVersion#WEFT_1}. */
        RANKED_CREATE,
        UNFEDERATED_RANKED_CREATE,
        /** A create event of {@link RoomVersion#WEFT_2}. */
        REGISTER_CREATE,
        UNFEDERATED_REGISTER_CREATE,
        /** A power levels event of a version with registers, whose content is a {@link LevelDelta}. */
        LEVEL_DELTA,
        /** A create event of {@link RoomVersion#WEFT_3}. */
        CORRECTED_REGISTER_CREATE,
        UNFEDERATED_CORRECTED_REGISTER_CREATE;

        static Kind getCreateKind(RoomVersion version, boolean isFederated) {
            return switch (version) {
                case MATRIX_12 -> isFederated ? CREATE : UNFEDERATED_CREATE;
                case WEFT_1 -> isFederated ? RANKED_CREATE : UNFEDERATED_RANKED_CREATE;
                case WEFT_2 -> isFederated ? REGISTER_CREATE : UNFEDERATED_REGISTER_CREATE;
                case WEFT_3 -> isFederated ? CORRECTED_REGISTER_CREATE : UNFEDERATED_CORRECTED_REGISTER_CREATE;
            };
        }

        /** Returns the version that a create event of this kind selects, or null for any other event. */
        public @Nullable RoomVersion findRoomVersion() {
            return switch (this) {
                case CREATE, UNFEDERATED_CREATE -> RoomVersion.MATRIX_12;
                case RANKED_CREATE, UNFEDERATED_RANKED_CREATE -> RoomVersion.WEFT_1;
                case REGISTER_CREATE, UNFEDERATED_REGISTER_CREATE -> RoomVersion.WEFT_2;
                case CORRECTED_REGISTER_CREATE, UNFEDERATED_CORRECTED_REGISTER_CREATE -> RoomVersion.WEFT_3;
                default -> null;
            };
        }

        boolean isUnfederatedCreate() {
            return this == UNFEDERATED_CREATE
                    || this == UNFEDERATED_RANKED_CREATE
                    || this == UNFEDERATED_REGISTER_CREATE
                    || this == UNFEDERATED_CORRECTED_REGISTER_CREATE;
        }

        public boolean hasPowerLevels() {
            return findRoomVersion() != null || this == POWER_LEVELS;
        }

        public boolean isRankedCreate() {
            return this == RANKED_CREATE || this == UNFEDERATED_RANKED_CREATE;
        }
    }

    /** Returns whether state resolution treats the event as a power event. */
    public boolean isPowerEvent() {
        return switch (kind) {
            case POWER_LEVELS, LEVEL_DELTA, JOIN_RULES, USER_SEAL, SERVER_SEAL -> true;
            case MEMBER ->
                (membership == Membership.LEAVE || membership == Membership.BAN) && sender.index() != target.index();
            default -> false;
        };
    }

    public boolean isSeal() {
        return kind == Kind.USER_SEAL || kind == Kind.SERVER_SEAL;
    }

    public boolean dependsOnJoinRule() {
        return membership == Membership.JOIN || membership == Membership.INVITE || membership == Membership.KNOCK;
    }

    /** Writes this change, without the table of its power levels. */
    public void write(ByteWriter writer) {
        writer.writeByte(encodeOrdinals() >>> Byte.SIZE);
        writer.writeVarint(key.index()).writeVarint(sender.index()).writeVarint(target.index());
        writer.writeByte(encodeOrdinals() & 0xFF);
        if (kind.hasPowerLevels()) {
            MessageRestrictions.writeEmptyLevelDifference(writer);
        }
    }

    /**
     * Reads what {@link #write} wrote. The result has no power levels.
     *
     * @param restrictions receives the restrictions of a change of data format 5 or earlier
     */
    public static StateChange read(ByteReader reader, StateKeyTable keys, MessageRestrictions restrictions) {
        int kindOrdinal = reader.readByte();
        StateKey key = keys.getKey(reader.readVarint());
        StateKey sender = keys.getKey(reader.readVarint());
        StateKey target = keys.getKey(reader.readVarint());
        int ordinals = kindOrdinal << Byte.SIZE | reader.readByte();
        if (KINDS[kindOrdinal].hasPowerLevels()) {
            restrictions.readLevelDifference(reader, keys);
        }
        return decodeChange(ordinals, key, sender, target, () -> PowerLevels.NONE);
    }

    /** Returns the kind in the second byte, and the membership and the join rule in the halves of the lowest. */
    @SuppressWarnings("EnumOrdinal")
    public int encodeOrdinals() {
        return kind.ordinal() << Byte.SIZE | membership.ordinal() << 4 | joinRule.ordinal();
    }

    /** Inverts {@link #encodeOrdinals}. Calls {@code levelsFactory} only for a kind that has power levels. */
    public static StateChange decodeChange(
            int ordinals, StateKey key, StateKey sender, StateKey target, Supplier<PowerLevels> levelsFactory) {
        Kind kind = KINDS[ordinals >>> Byte.SIZE];
        PowerLevels levels = kind.hasPowerLevels() ? levelsFactory.get() : PowerLevels.NONE;
        return new StateChange(
                kind, key, sender, target, MEMBERSHIPS[(ordinals >>> 4) & 0xF], JOIN_RULES[ordinals & 0xF], levels);
    }
}
