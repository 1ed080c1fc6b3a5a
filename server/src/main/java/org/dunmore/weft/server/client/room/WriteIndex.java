package org.dunmore.weft.server.client.room;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.jspecify.annotations.Nullable;

/** What an upgrade needs of a room's state events. Each event is read once. */
final class WriteIndex {
    /** The {@code snapshotFrontier} of a room that is not copied from. */
    static final int NOT_A_SOURCE = -1;

    private static final int MAX_TIP_COUNT = 16;
    private static final Set<String> EXCLUDED_TYPES = Set.of(
            EventTypes.CREATE,
            EventTypes.POWER_LEVELS,
            EventTypes.THIRD_PARTY_INVITE,
            EventTypes.REDACTION,
            UpgradeLinks.TOMBSTONE_TYPE,
            UpgradeLinks.SUBSTITUTE_TYPE);

    final Room room;

    /** The state from which the replacement was created. It is empty for the room of a concurrent upgrade. */
    final int snapshotFrontier;

    /** The keys and entries with a write, valid or not, that the snapshot lacks. In a replacement, those that a copy has overwritten. */
    final Set<Key> lateKeys = new LinkedHashSet<>();

    final Set<LevelDocument.Entry> lateEntries = new LinkedHashSet<>();

    /** The copies that a redaction would change. */
    final List<StateEvent> redactableCopies;

    /** The newest state events that no other follows. */
    final List<StateEvent> tips = new ArrayList<>();

    private final Map<LevelDocument.Entry, List<StateWrite>> writesByEntry = new HashMap<>();
    private int eventCount;

    record Key(String type, String stateKey) {}

    WriteIndex(Room room, int snapshotFrontier) {
        this.room = room;
        this.snapshotFrontier = snapshotFrontier;
        redactableCopies = room.getStateGraph().createEventList();
    }

    static boolean isCopiedByKey(StateEvent event) {
        return !EXCLUDED_TYPES.contains(event.getType());
    }

    int getUnreadCount() {
        return room.getStateGraph().getCommittedEventCount() - eventCount;
    }

    void readEvents(int maxCount) {
        for (int count = Math.min(maxCount, getUnreadCount()); count > 0; count--) {
            addEvent(room.getStateGraph().getEvent(eventCount));
            eventCount++;
        }
    }

    private void addEvent(StateEvent event) {
        StateWrite write = new StateWrite(room, event);
        boolean isLate = snapshotFrontier == NOT_A_SOURCE
                ? (event.getReplacedEvent() != null && write.findMark() != null)
                : !write.isIncludedIn(snapshotFrontier);
        if (event.getType().equals(EventTypes.POWER_LEVELS)
                && event.getStateKey().isEmpty()) {
            LevelDocument after = LevelDocument.readLevels(room, event.getFrontierAfter());
            for (LevelDocument.Entry entry :
                    LevelDocument.readLevels(room, event.getFrontierBefore()).listDifferences(after)) {
                writesByEntry
                        .computeIfAbsent(entry, _ -> new ArrayList<>())
                        .add(new StateWrite(room, event, entry, after.findLevel(entry)));
                if (isLate) {
                    lateEntries.add(entry);
                }
            }
        } else if (isLate && isCopiedByKey(event)) {
            lateKeys.add(new Key(event.getType(), event.getStateKey()));
        }
        if (snapshotFrontier == NOT_A_SOURCE
                && isCopiedByKey(event)
                && write.findMark() != null
                && !Contents.parseContent(write.getBody())
                        .without(CopyMark.PROPERTY)
                        .equals(Contents.redactContent(write.getBody()))) {
            redactableCopies.add(event);
        }
        tips.removeIf(tip -> room.getStateGraph().includesEvent(event.getFrontierBefore(), tip));
        tips.add(event);
        if (tips.size() > MAX_TIP_COUNT) {
            tips.removeFirst();
        }
    }

    /** Adds the keys and entries whose write in the snapshot a late event has canceled. */
    void addResolvedChanges() {
        room.getCurrentState().forEachDifference(room.getState(snapshotFrontier), (oldEvent, newEvent) -> {
            StateEvent event = oldEvent == null ? newEvent : oldEvent;
            if (event != null && isCopiedByKey(event)) {
                lateKeys.add(new Key(event.getType(), event.getStateKey()));
            }
        });
        lateEntries.addAll(LevelDocument.readLevels(room, snapshotFrontier)
                .listDifferences(LevelDocument.readLevels(room, room.getCurrentFrontier())));
    }

    List<StateWrite> listWrites(LevelDocument.Entry entry) {
        return writesByEntry.getOrDefault(entry, List.of());
    }

    /**
     * Merges the valid writes of {@code entry} that match {@code filter} as a register does. The resolved levels would not do for the
     * earlier room versions, where the event that closes the room can displace a concurrent promotion.
     */
    @Nullable
    StateWrite selectLevel(LevelDocument.Entry entry, Predicate<StateWrite> filter) {
        List<StateWrite> heads = new ArrayList<>();
        for (StateWrite write : listWrites(entry).reversed()) {
            if (heads.stream().noneMatch(head -> write.isIncludedIn(head.event().getFrontierBefore()))
                    && isValid(write)
                    && filter.test(write)) {
                heads.add(write);
            }
        }
        return heads.stream()
                .min(Comparator.comparingLong(StateWrite::getPermissiveness)
                        .thenComparing(write -> write.event().getId()))
                .orElse(null);
    }

    /** Returns whether resolution has left the sender of a level the right to write it. */
    boolean isValid(StateWrite write) {
        RoomState state = room.getCurrentState();
        StateEvent event = write.event();
        if (LevelDocument.storesDeltas(room)) {
            return !state.isCanceled(event)
                    || state.listLevelEntries().stream()
                            .anyMatch(entry -> entry.winner().equals(event)
                                    && new LevelDocument.Entry(entry.section(), entry.name()).equals(write.entry()));
        }
        StateEvent levels = state.get(EventTypes.POWER_LEVELS, "");
        StateEvent member = state.get(EventTypes.MEMBER, event.getSender());
        if (levels == null || member == null) {
            return false;
        }
        return levels.hasInLineage(event)
                || ((StateWrite.isOwnMembership(member) || write.isIncludedIn(member.getFrontierBefore()))
                        && state.getPowerLevels().getUserLevel(event.getSender())
                                >= Math.min(
                                        getSenderLevel(event, event.getFrontierBefore()),
                                        getSenderLevel(event, findForkPoint(event, levels))));
    }

    /** Returns the frontier after the last common levels. A promotion since then was displaced with {@code event}, not revoked. */
    private static int findForkPoint(StateEvent event, StateEvent levels) {
        return Objects.requireNonNullElse(event.skipInLineage(listed -> !levels.hasInLineage(listed)), event)
                .getFrontierAfter();
    }

    private long getSenderLevel(StateEvent event, int frontier) {
        return room.getState(frontier).getPowerLevels().getUserLevel(event.getSender());
    }
}
