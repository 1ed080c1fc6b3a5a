package org.dunmore.weft.server.client.upgrade;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Restores the {@link ClosingLevels} of a room whose tombstone a merge has canceled without the levels that closed it, and omits them from a later replacement. */
record RoomReopener(UpgradeServices services, UpgradeLinks links, Room room) {
    boolean needsReopening() {
        return links.findSuccessorId(room) == null
                && !findOpenLevels(this::isCanceled).isEmpty();
    }

    /** Writes the levels in the name of the highest local member, if that member may. */
    void reopenRoom() {
        if (!needsReopening()) {
            return;
        }
        ObjectNode content = readLevels(this::isCanceled);
        services.findLocalAuthor(room, EventTypes.POWER_LEVELS)
                .ifPresent(userId -> services.authorIfPermitted(
                        room, userId, EventTypes.POWER_LEVELS, "", LevelDocument.encodeChange(room, content)));
    }

    /** Returns the levels of a room that is not replaced, without the closings of its canceled and withdrawn upgrades. */
    ObjectNode readOpenLevels() {
        return readLevels(_ -> true);
    }

    private ObjectNode readLevels(Predicate<StateEvent> isEnded) {
        ObjectNode content = LevelDocument.readNumericContent(room, room.getCurrentState());
        findOpenLevels(isEnded).forEach((entry, level) -> LevelDocument.setEntry(content, entry, level));
        return content;
    }

    private boolean isCanceled(StateEvent tombstone) {
        return UpgradeLinks.isCanceledTombstone(room, tombstone) || links.namesCanceledUpgrade(room, tombstone);
    }

    /** Returns the former value, or null, of each entry that still has the value of an obsolete closing. */
    private Map<LevelDocument.Entry, @Nullable Long> findOpenLevels(Predicate<StateEvent> isEnded) {
        Map<LevelDocument.Entry, @Nullable Long> levels = new LinkedHashMap<>();
        for (StateEvent closing : listObsoleteClosings(isEnded)) {
            PowerLevels openLevels = room.getState(closing.getFrontierBefore()).getPowerLevels();
            listChangedEntries(closing).stream()
                    .filter(entry ->
                            readLevel(closing.getFrontierAfter(), entry) == readLevel(room.getCurrentFrontier(), entry))
                    .forEach(entry -> levels.put(entry, openLevels.findEntryLevel(entry.section(), entry.name())));
        }
        return levels;
    }

    /**
     * Returns none if a user has changed one of those levels after the closing, or concurrently with it. A reopening does not count,
     * because the room is closed again only if a repeated closing is concurrent with it.
     *
     * @param isEnded selects the tombstones whose closings are obsolete
     */
    private List<StateEvent> listObsoleteClosings(Predicate<StateEvent> isEnded) {
        RoomState state = room.getCurrentState();
        if (!isClosed(room.getCurrentFrontier())) {
            return List.of();
        }
        List<StateEvent> closings = new ArrayList<>();
        StateEvent closing = null;
        for (StateEvent event : room.getStateGraph()
                .listEventsOfKey(EventTypes.POWER_LEVELS, "")
                .reversed()) {
            if (state.isCanceled(event)
                    || listChangedEntries(event).isEmpty()
                    || (closing != null && room.getStateGraph().includesEvent(closing.getFrontierBefore(), event))
                    || (isClosed(event.getFrontierBefore()) && !isClosed(event.getFrontierAfter()))) {
                continue;
            }
            if (repeatsClosing(event, isEnded)) {
                closings.add(event);
            } else if (followsEndedTombstone(event, isEnded)) {
                closing = event;
            } else {
                return List.of();
            }
        }
        if (closing == null) {
            return List.of();
        }
        closings.add(closing);
        return closings;
    }

    private boolean isClosed(int frontier) {
        return new ClosingLevels(room, room.getState(frontier)).isClosed();
    }

    /** Returns whether {@code levels} raise {@code events_default} in an upgraded room that was closed by type, as 0.4.0 does. */
    private boolean repeatsClosing(StateEvent levels, Predicate<StateEvent> isEnded) {
        RoomState before = room.getState(levels.getFrontierBefore());
        ClosingLevels after = new ClosingLevels(room, room.getState(levels.getFrontierAfter()));
        return new ClosingLevels(room, before).isClosedOnlyByType()
                && after.isClosed()
                && !after.isClosedOnlyByType()
                && streamTombstones(before).anyMatch(isEnded);
    }

    /** Omits a withdrawal, after which a change of the levels is a user's. An erased event may have had a link. */
    private Stream<StateEvent> streamTombstones(RoomState state) {
        return UpgradeLinks.TOMBSTONE_TYPES.stream()
                .map(type -> state.get(type, ""))
                .filter(Objects::nonNull)
                .filter(tombstone -> {
                    StateWrite write = new StateWrite(room, tombstone);
                    return write.isErased()
                            || Contents.parseContent(write.getBody()).has(UpgradeLinks.REPLACEMENT_ROOM);
                });
    }

    /** An upgrade closes the room with the first levels after its tombstone. */
    private boolean followsEndedTombstone(StateEvent levels, Predicate<StateEvent> isEnded) {
        StateEvent replaced = levels.getReplacedEvent();
        return replaced != null
                && !isClosed(levels.getFrontierBefore())
                && streamTombstones(room.getState(levels.getFrontierBefore()))
                        .filter(isEnded)
                        .anyMatch(tombstone -> tombstone.getSender().equals(levels.getSender())
                                && !room.getStateGraph().includesEvent(replaced.getFrontierBefore(), tombstone));
    }

    private List<LevelDocument.Entry> listChangedEntries(StateEvent levels) {
        return new ClosingLevels(room, room.getCurrentState())
                .listEntries().stream()
                        .filter(entry -> readLevel(levels.getFrontierBefore(), entry)
                                != readLevel(levels.getFrontierAfter(), entry))
                        .toList();
    }

    private long readLevel(int frontier, LevelDocument.Entry entry) {
        return Objects.requireNonNullElse(
                room.getState(frontier).getPowerLevels().findEntryLevel(entry.section(), entry.name()),
                LevelDocument.getDefaultLevel(entry));
    }
}
