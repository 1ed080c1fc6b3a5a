package org.dunmore.weft.core.auth;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;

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
        UNFEDERATED_RANKED_CREATE;

        public boolean hasPowerLevels() {
            return this == CREATE || this == UNFEDERATED_CREATE || isRankedCreate() || this == POWER_LEVELS;
        }

        public boolean isRankedCreate() {
            return this == RANKED_CREATE || this == UNFEDERATED_RANKED_CREATE;
        }
    }

    /** Returns whether state resolution treats the event as a power event. */
    public boolean isPowerEvent() {
        return switch (kind) {
            case POWER_LEVELS, JOIN_RULES, USER_SEAL, SERVER_SEAL -> true;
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
    @SuppressWarnings("EnumOrdinal")
    public void write(ByteWriter writer) {
        writer.writeByte(kind.ordinal());
        writer.writeVarint(key.index()).writeVarint(sender.index()).writeVarint(target.index());
        writer.writeByte(membership.ordinal() << 4 | joinRule.ordinal());
        if (kind.hasPowerLevels()) {
            MessageRestrictions.writeEmptyLevelDifference(writer);
        }
    }

    /**
     * Reads what {@link #write} wrote. The caller sets the table source of the power levels.
     *
     * @param levelsBefore the power levels of the state before the event
     * @param restrictions receives the restrictions of a change of data format 5 or earlier
     */
    public static StateChange read(
            ByteReader reader, StateKeyTable keys, PowerLevels levelsBefore, MessageRestrictions restrictions) {
        Kind kind = KINDS[reader.readByte()];
        StateKey key = keys.getKey(reader.readVarint());
        StateKey sender = keys.getKey(reader.readVarint());
        StateKey target = keys.getKey(reader.readVarint());
        int ordinals = reader.readByte();
        PowerLevels levels = PowerLevels.NONE;
        if (kind.hasPowerLevels()) {
            restrictions.readLevelDifference(reader, keys);
            levels = new PowerLevels(kind == Kind.POWER_LEVELS ? levelsBefore : null, null);
        }
        return new StateChange(
                kind, key, sender, target, MEMBERSHIPS[ordinals >>> 4], JOIN_RULES[ordinals & 0xF], levels);
    }
}
