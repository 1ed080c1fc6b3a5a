package org.dunmore.weft.server.client.upgrade;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.server.client.levels.LevelDocument;
import tools.jackson.databind.node.ObjectNode;

/** The levels with which an upgrade ends the messages in {@code room}, whose state is {@code state}. */
record ClosingLevels(Room room, RoomState state) {
    private static final long CLOSED_LEVEL = 50;
    private static final LevelDocument.Entry EVENTS_DEFAULT = new LevelDocument.Entry("", "events_default");
    private static final List<LevelDocument.Entry> MESSAGE_ENTRIES = Stream.of(
                    EventTypes.MESSAGE, EventTypes.ENCRYPTED, "m.reaction", "m.sticker")
            .map(type -> new LevelDocument.Entry(LevelDocument.EVENTS, type))
            .toList();

    boolean isClosed() {
        return !isOpen(EVENTS_DEFAULT)
                || (closesByType() && MESSAGE_ENTRIES.stream().noneMatch(this::isOpen));
    }

    /** Release 0.4.0 takes such a room for open. */
    boolean isClosedOnlyByType() {
        return isClosed() && isOpen(EVENTS_DEFAULT);
    }

    /** Returns the levels that close the room. A higher level for invites or redactions would cancel concurrent ones. */
    ObjectNode createClosedContent() {
        ObjectNode content = LevelDocument.readNumericContent(room, state);
        (closesByType() ? MESSAGE_ENTRIES : List.of(EVENTS_DEFAULT))
                .stream()
                        .filter(this::isOpen)
                        .forEach(entry -> LevelDocument.setEntry(content, entry, getClosedLevel()));
        content.withObjectProperty(LevelDocument.EVENTS)
                .put(EventTypes.REDACTION, state.getPowerLevels().getRequiredLevel(EventTypes.REDACTION, false));
        return content;
    }

    /** Returns the entries that a closing by this release or by 0.4.0 can have raised. */
    List<LevelDocument.Entry> listEntries() {
        return Stream.concat(Stream.of(EVENTS_DEFAULT), closesByType() ? MESSAGE_ENTRIES.stream() : Stream.empty())
                .toList();
    }

    /** In org.dunmore.weft.2, an {@code events_default} above {@code redact} cancels concurrent redactions. */
    private boolean closesByType() {
        return room.getStateGraph().getRoomVersion() == RoomVersion.WEFT_2
                && getClosedLevel() > state.getPowerLevels().getRedactLevel();
    }

    private boolean isOpen(LevelDocument.Entry entry) {
        PowerLevels levels = state.getPowerLevels();
        long level = entry.equals(EVENTS_DEFAULT)
                ? Objects.requireNonNullElse(levels.findEntryLevel(entry.section(), entry.name()), 0L)
                : levels.getRequiredLevel(entry.name(), false);
        return level < getClosedLevel();
    }

    private long getClosedLevel() {
        PowerLevels levels = state.getPowerLevels();
        return Math.max(Math.min(CLOSED_LEVEL, levels.getRedactLevel()), levels.getDefaultUserLevel() + 1);
    }
}
