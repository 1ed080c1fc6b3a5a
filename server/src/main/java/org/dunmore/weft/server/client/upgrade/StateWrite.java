package org.dunmore.weft.server.client.upgrade;

import java.util.Objects;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.Seals;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.jspecify.annotations.Nullable;

/**
 * A value that an event gives to its state key, or to one entry of the power levels.
 *
 * @param entry null for a write of the state key
 * @param level null if the event removes {@code entry}
 */
public record StateWrite(
        Room room,
        StateEvent event,
        LevelDocument.@Nullable Entry entry,
        @Nullable Long level) {

    public StateWrite(Room room, StateEvent event) {
        this(room, event, null, null);
    }

    @Nullable
    CopyMark findMark() {
        return CopyMark.findMark(room, event);
    }

    EventId getOriginId() {
        CopyMark mark = findMark();
        return Objects.requireNonNullElse(mark == null ? null : mark.findOriginId(), event.getId());
    }

    EventBody getBody() {
        return room.getEvent(event.getPosition()).getBody();
    }

    boolean isErased() {
        return room.getEvent(event.getPosition()).getErasure() != null;
    }

    /** Returns the level that {@code selected} has after this power levels event. */
    StateWrite selectEntry(LevelDocument.Entry selected) {
        return selected.equals(entry)
                ? this
                : new StateWrite(
                        room,
                        event,
                        selected,
                        room.getState(event.getFrontierAfter())
                                .getPowerLevels()
                                .findEntryLevel(selected.section(), selected.name()));
    }

    long getSenderLevel() {
        return room.getState(event.getFrontierBefore()).getPowerLevels().getUserLevel(event.getSender());
    }

    boolean isIncludedIn(int frontier) {
        return room.getStateGraph().includesEvent(frontier, event);
    }

    boolean isBanOrSeal() {
        return event.getMembership() == Membership.BAN
                || (event.getType().equals(EventTypes.SEAL)
                        && Contents.parseContent(getBody()).path(Seals.SEALED).booleanValue(false));
    }

    /** A seal with {@code ignored_event} voids only the forks of its own room that evade that event. */
    boolean isAutomaticSeal() {
        return event.getType().equals(EventTypes.SEAL)
                && Contents.parseContent(getBody()).has("ignored_event");
    }

    boolean isKick() {
        return event.getMembership() == Membership.LEAVE && !isOwnMembership(event) && !isUnban();
    }

    boolean isUnban() {
        StateEvent replaced = event.getReplacedEvent();
        return event.getMembership() == Membership.LEAVE
                && replaced != null
                && replaced.getMembership() == Membership.BAN;
    }

    /** Returns the invite that admitted a joined user, or else that user's first join. Other events are returned unchanged. */
    static StateEvent findAdmission(StateEvent event) {
        if (event.getMembership() != Membership.JOIN) {
            return event;
        }
        StateEvent join = org.dunmore.weft.core.view.Memberships.findFirstJoin(event);
        StateEvent replaced = join.getReplacedEvent();
        return replaced != null && replaced.getMembership() == Membership.INVITE ? replaced : join;
    }

    static boolean isOwnMembership(StateEvent event) {
        return event.getType().equals(EventTypes.MEMBER) && event.getSender().equals(event.getStateKey());
    }

    public boolean isManualSeal() {
        return event.getType().equals(EventTypes.SEAL) && isBanOrSeal() && !isAutomaticSeal();
    }

    /** Returns the name of the entry, or else the state key. */
    String getSubject() {
        return entry != null ? entry.name() : event.getStateKey();
    }

    long getSubjectLevel(int frontier) {
        return room.getState(frontier).getPowerLevels().getUserLevel(getSubject());
    }
}
