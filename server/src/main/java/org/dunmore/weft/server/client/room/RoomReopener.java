package org.dunmore.weft.server.client.room;

import java.util.List;
import java.util.Objects;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Restores the {@link ClosingLevels} of a room whose tombstone a merge has canceled without the levels that closed it. */
record RoomReopener(RoomUpgrades.Services services, UpgradeLinks links, Room room) {
    boolean needsReopening() {
        return findObsoleteClosing() != null;
    }

    /** Writes the levels in the name of the highest local member, if that member may. */
    void reopenRoom() {
        StateEvent closing = findObsoleteClosing();
        if (closing == null) {
            return;
        }
        ObjectNode content = LevelDocument.readContent(room, room.getCurrentState());
        PowerLevels openLevels = room.getState(closing.getFrontierBefore()).getPowerLevels();
        listChangedEntries(closing)
                .forEach(entry -> LevelDocument.setEntry(
                        content, entry, openLevels.findEntryLevel(entry.section(), entry.name())));
        services.findLocalAuthor(room, EventTypes.POWER_LEVELS)
                .ifPresent(userId -> services.authorIfPermitted(
                        room, userId, EventTypes.POWER_LEVELS, "", LevelDocument.encodeChange(room, content)));
    }

    /** Returns null if a user has changed one of those levels after the closing, or concurrently with it. */
    private @Nullable StateEvent findObsoleteClosing() {
        RoomState state = room.getCurrentState();
        if (links.findSuccessorId(room) != null || !new ClosingLevels(room, state).isClosed()) {
            return null;
        }
        StateEvent closing = null;
        for (StateEvent event : room.getStateGraph()
                .listEventsOfKey(EventTypes.POWER_LEVELS, "")
                .reversed()) {
            if (state.isCanceled(event)
                    || listChangedEntries(event).isEmpty()
                    || (closing != null && room.getStateGraph().includesEvent(closing.getFrontierBefore(), event))) {
                continue;
            }
            if (!followsCanceledTombstone(event)) {
                return null;
            }
            closing = event;
        }
        return closing;
    }

    /** An upgrade closes the room with the first levels after its tombstone. */
    private boolean followsCanceledTombstone(StateEvent levels) {
        StateEvent replaced = levels.getReplacedEvent();
        RoomState before = room.getState(levels.getFrontierBefore());
        return replaced != null
                && UpgradeLinks.TOMBSTONE_TYPES.stream()
                        .map(type -> before.get(type, ""))
                        .filter(Objects::nonNull)
                        .anyMatch(tombstone -> tombstone.getSender().equals(levels.getSender())
                                && !room.getStateGraph().includesEvent(replaced.getFrontierBefore(), tombstone)
                                && UpgradeLinks.isCanceledTombstone(room, tombstone));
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
