package org.dunmore.weft.server.client.upgrade;

import java.util.List;
import java.util.Objects;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.dunmore.weft.server.client.levels.LostChanges;
import tools.jackson.databind.node.ObjectNode;

/** A write of a replaced room that its replacement has not inherited, or has inherited although a merge has since canceled it. */
record LateChange(StateWrite write, Kind kind, Action action) {
    enum Kind {
        BAN,
        KICK,
        SEAL,
        DEMOTION,
        INVITE,
        OTHER
    }

    enum Action {
        /** The sender's server repeats the write. If that fails, the replacement's moderators get a notice. */
        REPEAT,
        /** The sender gets a notice that the replacement lacks the write. */
        NOTIFY_SENDER,
        /** The replacement's moderators get a notice that it has a canceled write. */
        NOTIFY_MODERATORS
    }

    static Kind classifyWrite(StateWrite write) {
        LevelDocument.Entry entry = write.entry();
        if (entry != null) {
            return entry.section().equals(LevelDocument.USERS)
                            && write.getSubjectLevel(write.event().getFrontierAfter())
                                    < write.getSubjectLevel(write.event().getFrontierBefore())
                    ? Kind.DEMOTION
                    : Kind.OTHER;
        }
        return switch (write.event().getMembership()) {
            case BAN -> Kind.BAN;
            case INVITE -> Kind.INVITE;
            case LEAVE -> write.isKick() ? Kind.KICK : Kind.OTHER;
            case NONE -> write.isBanOrSeal() ? Kind.SEAL : Kind.OTHER;
            case JOIN, KNOCK -> Kind.OTHER;
        };
    }

    String getSender() {
        return write.event().getSender();
    }

    /** A thief may have sent such a change, so the rebuilt server must not repeat it under its new key. */
    boolean isSignedByRevokedKey() {
        return write.room().isSignedByRevokedKey(write.event().getPosition());
    }

    /** Returns the level that a demotion has given to its subject. */
    long getNewLevel() {
        return write.getSubjectLevel(write.event().getFrontierAfter());
    }

    /** Returns whether {@code state}, of {@code room}, has the effect of this change, or a stricter one. */
    boolean holdsIn(Room room, RoomState state) {
        StateEvent event = write.event();
        StateEvent current = state.get(event.getType(), event.getStateKey());
        Membership membership = current == null ? Membership.NONE : current.getMembership();
        return switch (kind) {
            case BAN -> membership == Membership.BAN;
            case KICK -> membership == Membership.LEAVE || membership == Membership.BAN;
            case SEAL -> current != null && new StateWrite(room, current).isManualSeal();
            case DEMOTION -> state.getPowerLevels().getUserLevel(write.getSubject()) <= getNewLevel();
            case INVITE -> membership == Membership.JOIN || membership == Membership.INVITE;
            case OTHER -> {
                LevelDocument.Entry entry = write.entry();
                if (entry != null) {
                    yield Objects.equals(
                            write.level(), state.getPowerLevels().findEntryLevel(entry.section(), entry.name()));
                }
                yield write.isUnban()
                        ? membership != Membership.BAN
                        : current != null && readContent(write).equals(readContent(new StateWrite(room, current)));
            }
        };
    }

    boolean holdsIn(Room room) {
        return holdsIn(room, room.getCurrentState());
    }

    private static ObjectNode readContent(StateWrite write) {
        return Contents.parseContent(write.getBody()).without(CopyMark.PROPERTY);
    }

    /**
     * Returns whether the change is valid in its own room, and no user has undone it there. In a version without registers, a merge can
     * drop a valid restriction, such as a demotion beside the levels that close the room.
     */
    boolean isInForce(WriteValidity validity) {
        Room room = write.room();
        StateEvent event = write.event();
        LevelDocument.Entry entry = write.entry();
        if (LevelDocument.storesDeltas(room)) {
            return holdsIn(room)
                    && (entry == null
                            ? validity.isValid(event)
                            : room.getCurrentState()
                                    .streamValidWrites(entry.section(), entry.name())
                                    .anyMatch(valid -> valid.winner().equals(event)));
        }
        return validity.isValid(event)
                && (holdsIn(room)
                        || (kind != Kind.INVITE
                                && kind != Kind.OTHER
                                && room
                                        .getStateGraph()
                                        .listEventsOfKey(event.getType(), event.getStateKey())
                                        .reversed()
                                        .stream()
                                        .takeWhile(later -> later.getIndex() > event.getIndex())
                                        .noneMatch(later -> isUndoneBy(later) && validity.isValid(later))));
    }

    private boolean isUndoneBy(StateEvent later) {
        Room room = write.room();
        return write.isIncludedIn(later.getFrontierBefore())
                && holdsIn(room, room.getState(later.getFrontierBefore()))
                && !holdsIn(room, room.getState(later.getFrontierAfter()));
    }

    /** Returns a noun phrase, such as "ban of @ana:south". */
    String describeChange() {
        LevelDocument.Entry entry = write.entry();
        if (entry != null) {
            return LostChanges.describeEntries(List.of(LostChanges.describeEntry(entry.name(), write.level())));
        }
        return switch (kind) {
            case BAN -> "ban of " + write.getSubject();
            case KICK -> "removal of " + write.getSubject();
            case INVITE -> "invite of " + write.getSubject();
            case SEAL -> "seal of " + write.getSubject();
            case DEMOTION, OTHER ->
                write.isUnban() ? "unban of " + write.getSubject() : LostChanges.describeSetting(write.event());
        };
    }
}
