package org.dunmore.weft.server.client.room;

import java.util.Objects;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.jspecify.annotations.Nullable;

/**
 * A register that all rooms of an upgrade share. As in docs/spec/registers.md, a user's membership has several, and the lowest value is
 * the most restrictive.
 *
 * @param entry null unless {@code kind} is {@code LEVEL}
 */
record CopiedRegister(Kind kind, WriteIndex.Key key, LevelDocument.@Nullable Entry entry) {
    enum Kind {
        BAN,
        PRESENCE,
        INVITATION,
        SEAL,
        JOIN_RULE,
        SETTING,
        LEVEL
    }

    private static final long PUBLIC_RULE = 3;

    static CopiedRegister createForEntry(LevelDocument.Entry entry) {
        return new CopiedRegister(Kind.LEVEL, new WriteIndex.Key(EventTypes.POWER_LEVELS, ""), entry);
    }

    /** {@code key} is not that of a member event. */
    static CopiedRegister createForKey(WriteIndex.Key key) {
        Kind kind = key.type().equals(EventTypes.SEAL)
                ? Kind.SEAL
                : key.equals(new WriteIndex.Key(EventTypes.JOIN_RULES, "")) ? Kind.JOIN_RULE : Kind.SETTING;
        return new CopiedRegister(kind, key, null);
    }

    /** A join lifts no ban here: the rooms do not cancel each other's events, so a join can follow an unban that is refused. */
    boolean isWrittenBy(StateWrite write) {
        StateEvent event = write.event();
        return switch (kind) {
            case BAN -> write.isBanOrSeal() || write.isUnban();
            case PRESENCE ->
                switch (event.getMembership()) {
                    case BAN, LEAVE -> !write.isUnban();
                    case JOIN -> !write.isProfileChange();
                    case INVITE, KNOCK, NONE -> false;
                };
            case INVITATION -> event.getMembership() != Membership.JOIN;
            case SEAL, JOIN_RULE, SETTING, LEVEL -> true;
        };
    }

    /** Returns the value of {@code write}. For a copy, that is the value which the copy leaves in its room. */
    long getValue(StateWrite write) {
        StateEvent event = write.event();
        return switch (kind) {
            case BAN, SEAL -> write.isBanOrSeal() ? 0 : 1;
            case PRESENCE -> write.admitsUser() ? 1 : 0;
            case INVITATION ->
                StateWrite.isOwnMembership(event) || (write.isUnban() && write.findMark() == null)
                        ? 2
                        : write.admitsUser() ? 1 : 0;
            case JOIN_RULE ->
                switch (write.room().getState(event.getFrontierAfter()).getJoinRule()) {
                    case "public" -> PUBLIC_RULE;
                    case "knock", "knock_restricted" -> 2;
                    case "invite", "restricted" -> 1;
                    default -> 0;
                };
            case SETTING -> 0;
            case LEVEL -> write.selectEntry(Objects.requireNonNull(entry)).getPermissiveness();
        };
    }

    /** Returns whether {@code write} can win against a concurrent write that another user makes in a later room. */
    boolean isRestriction(StateWrite write) {
        return switch (kind) {
            case BAN, SEAL, PRESENCE -> getValue(write) == 0 && !StateWrite.isOwnMembership(write.event());
            case JOIN_RULE -> getValue(write) < PUBLIC_RULE;
            case LEVEL -> true;
            case INVITATION, SETTING -> false;
        };
    }
}
