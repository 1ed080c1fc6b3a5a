package org.dunmore.weft.server.client.room;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.server.client.levels.LevelDocument;
import tools.jackson.databind.node.ObjectNode;

/** Restores the {@link ClosingLevels} of a room whose tombstone a merge has canceled without the levels that closed it. */
record RoomReopener(RoomUpgrades.Services services, UpgradeLinks links, Room room) {
    boolean needsReopening() {
        return !listObsoleteClosings().isEmpty();
    }

    /** Writes the levels in the name of the highest local member, if that member may. */
    void reopenRoom() {
        List<StateEvent> closings = listObsoleteClosings();
        if (closings.isEmpty()) {
            return;
        }
        ObjectNode content = LevelDocument.readContent(room, room.getCurrentState());
        for (StateEvent closing : closings) {
            PowerLevels openLevels = room.getState(closing.getFrontierBefore()).getPowerLevels();
            listChangedEntries(closing)
                    .forEach(entry -> LevelDocument.setEntry(
                            content, entry, openLevels.findEntryLevel(entry.section(), entry.name())));
        }
        services.findLocalAuthor(room, EventTypes.POWER_LEVELS)
                .ifPresent(userId -> services.authorIfPermitted(
                        room, userId, EventTypes.POWER_LEVELS, "", LevelDocument.encodeChange(room, content)));
    }

    /** Returns none if a user has changed one of those levels after the closing, or concurrently with it. */
    private List<StateEvent> listObsoleteClosings() {
        RoomState state = room.getCurrentState();
        if (links.findSuccessorId(room) != null || !new ClosingLevels(room, state).isClosed()) {
            return List.of();
        }
        List<StateEvent> closings = new ArrayList<>();
        StateEvent closing = null;
        for (StateEvent event : room.getStateGraph()
                .listEventsOfKey(EventTypes.POWER_LEVELS, "")
                .reversed()) {
            if (state.isCanceled(event)
                    || listChangedEntries(event).isEmpty()
                    || (closing != null && room.getStateGraph().includesEvent(closing.getFrontierBefore(), event))) {
                continue;
            }
            if (followsCanceledTombstone(event)) {
                closing = event;
            } else if (repeatsClosing(event)) {
                closings.add(event);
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

    /** Returns whether {@code levels} raise {@code events_default} in an upgraded room that was closed by type, as 0.4.0 does. */
    private boolean repeatsClosing(StateEvent levels) {
        RoomState before = room.getState(levels.getFrontierBefore());
        ClosingLevels after = new ClosingLevels(room, room.getState(levels.getFrontierAfter()));
        return new ClosingLevels(room, before).isClosedOnlyByType()
                && after.isClosed()
                && !after.isClosedOnlyByType()
                && streamCanceledTombstones(before).findAny().isPresent();
    }

    private Stream<StateEvent> streamCanceledTombstones(RoomState state) {
        return UpgradeLinks.TOMBSTONE_TYPES.stream()
                .map(type -> state.get(type, ""))
                .filter(Objects::nonNull)
                .filter(tombstone -> UpgradeLinks.isCanceledTombstone(room, tombstone));
    }

    /** An upgrade closes the room with the first levels after its tombstone. */
    private boolean followsCanceledTombstone(StateEvent levels) {
        StateEvent replaced = levels.getReplacedEvent();
        RoomState before = room.getState(levels.getFrontierBefore());
        return replaced != null
                && streamCanceledTombstones(before)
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
