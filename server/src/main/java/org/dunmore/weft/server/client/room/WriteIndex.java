package org.dunmore.weft.server.client.room;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.RedactionCancellations;
import org.dunmore.weft.core.view.RetentionPolicies;
import org.dunmore.weft.core.view.UpgradeRecords;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.jspecify.annotations.Nullable;

/**
 * The users' writes in one room of an upgrade, as opposed to copies. Each state event is read once. The index keeps a few bits for
 * it, and the names of the keys and entries that may need a copy.
 */
final class WriteIndex {
    private static final int MAX_TIP_COUNT = 16;

    /** Pins name events that the replacement lacks. */
    private static final Set<String> EXCLUDED_TYPES = Set.of(
            EventTypes.CREATE,
            EventTypes.POWER_LEVELS,
            EventTypes.THIRD_PARTY_INVITE,
            EventTypes.REDACTION,
            "m.room.pinned_events",
            UpgradeRecords.SEAL_RECEIPT_TYPE,
            UpgradeRecords.RECEIPT_TYPE,
            RedactionCancellations.EVENT_TYPE,
            UpgradeRecords.EXCLUSION_TYPE,
            UpgradeLinks.TOMBSTONE_TYPE,
            UpgradeLinks.SUBSTITUTE_TYPE);

    final Room room;

    /** The keys and entries with a write, valid or not, that a snapshot lacks. In the target, those whose copy may be outdated. */
    final Set<Key> lateKeys = new LinkedHashSet<>();

    final Set<LevelDocument.Entry> lateEntries = new LinkedHashSet<>();

    /** The target's copies that a redaction would change. */
    final List<StateEvent> redactableCopies;

    /** The newest state events that no other follows. */
    final List<StateEvent> tips = new ArrayList<>();

    private final UpgradeLinks links;
    private final UpgradeGraph.Node node;
    private final List<StateEvent> snapshotTombstones;
    private final boolean defersUserLevels;
    private final Function<RoomId, @Nullable Room> roomFinder;

    // The bits of these sets are the indexes of state events.
    private final BitSet markedEvents = new BitSet();
    private final BitSet revisableEvents = new BitSet();
    private final BitSet postUpgradeEvents = new BitSet();
    private final BitSet excludedEvents = new BitSet();

    private int eventCount;

    /** How many of the events read can have changed the rights of the target's users: late writes of a source, and copies in the target. */
    private int changeCount;

    record Key(String type, String stateKey) {
        Key(StateEvent event) {
            this(event.getType(), event.getStateKey());
        }

        Key createReceiptKey() {
            return new Key(UpgradeRecords.SEAL_RECEIPT_TYPE, stateKey);
        }

        /** A receipt names its writes by their events, so keys with the same hash code can share one. */
        Key createChangeReceiptKey() {
            return new Key(UpgradeRecords.RECEIPT_TYPE, Integer.toHexString((type + "/" + stateKey).hashCode()));
        }
    }

    /** {@code roomFinder} finds only the rooms of the upgrade. */
    WriteIndex(UpgradeLinks links, UpgradeGraph.Node node, Function<RoomId, @Nullable Room> roomFinder) {
        this.links = links;
        this.node = node;
        this.roomFinder = roomFinder;
        room = node.room();
        defersUserLevels = Contents.parseContent(room.getEvent(0).getBody())
                .path("predecessor")
                .has(RoomUpgrades.DEFERRED_LEVELS);
        Room successor = node.successor();
        snapshotTombstones = successor == null
                ? List.of()
                : links.streamTombstoneEvents(room, successor.getId())
                        .filter(tombstone -> tombstone.getFrontierBefore() == node.getSnapshotFrontier())
                        .toList();
        redactableCopies = room.getStateGraph().createEventList();
    }

    static boolean isCopiedByKey(StateEvent event) {
        return !EXCLUDED_TYPES.contains(event.getType());
    }

    int getUnreadCount() {
        return room.getStateGraph().getCommittedEventCount() - eventCount;
    }

    int getEventCount() {
        return eventCount;
    }

    int getChangeCount() {
        return changeCount;
    }

    /** Includes a write between a withdrawal and a new tombstone for the same successor. That is copied, but revokes nothing before its copy. */
    boolean followsUpgrade(StateWrite write) {
        return links.followsUpgrade(room, write.event())
                || snapshotTombstones.stream()
                        .anyMatch(tombstone ->
                                room.getStateGraph().includesEvent(write.event().getFrontierBefore(), tombstone));
    }

    void readEvents(int maxCount) {
        for (int count = Math.min(maxCount, getUnreadCount()); count > 0; count--) {
            StateEvent event = room.getStateGraph().getEvent(eventCount);
            CopyMark mark = CopyMark.findMark(room, event);
            markedEvents.set(eventCount, mark != null);
            if (node.successor() != null) {
                addSourceEvent(new StateWrite(room, event), mark);
            } else if (mark != null) {
                addTargetCopy(new StateWrite(room, event), mark);
            }
            tips.removeIf(tip -> room.getStateGraph().includesEvent(event.getFrontierBefore(), tip));
            tips.add(event);
            if (tips.size() > MAX_TIP_COUNT) {
                tips.removeFirst();
            }
            eventCount++;
        }
    }

    private void addSourceEvent(StateWrite write, @Nullable CopyMark mark) {
        StateEvent event = write.event();
        // A backward copy from the room of an ended upgrade counts as a write, because no merge has its original.
        excludedEvents.set(
                event.getIndex(),
                (mark != null && mark.isBackwardFrom(this::isUpgradeRoom)) || write.isAutomaticSeal());
        if (node.snapshotFrontiers().stream().allMatch(write::isIncludedIn)) {
            return;
        }
        postUpgradeEvents.set(
                event.getIndex(),
                mark == null && !write.isIncludedIn(node.getSnapshotFrontier()) && links.followsUpgrade(room, event));
        if (concernsSuccessor(write)) {
            changeCount++;
        }
        if (isCopiedByKey(event) && concernsSuccessor(write)) {
            lateKeys.add(new Key(event));
        }
        listChangedEntries(event).stream()
                .filter(entry -> concernsSuccessor(new StateWrite(room, event, entry, null)))
                .forEach(lateEntries::add);
    }

    /** Includes the room of a concurrent upgrade, whose writes do not reach the target. */
    private boolean isUpgradeRoom(RoomId roomId) {
        return roomFinder.apply(roomId) != null
                || node.tombstones().stream()
                        .anyMatch(tombstone -> tombstone.successorId().equals(roomId));
    }

    private void addTargetCopy(StateWrite copy, CopyMark mark) {
        StateEvent event = copy.event();
        changeCount++;
        lateEntries.addAll(listChangedEntries(event));
        if (!isCopiedByKey(event)) {
            return;
        }
        if (event.getReplacedEvent() != null
                || mark.isRedacted()
                || mark.getOmissionCount() > 0
                || event.getType().equals(RetentionPolicies.EVENT_TYPE)) {
            lateKeys.add(new Key(event));
        }
        if (!event.getType().equals(EventTypes.ENCRYPTION)
                && !Contents.parseContent(copy.getBody())
                        .without(CopyMark.PROPERTY)
                        .equals(Contents.redactContent(copy.getBody()))) {
            redactableCopies.add(event);
        }
    }

    /** Returns the users' valid writes in the event with the index {@code eventIndex}, without the joins that accept an invite. */
    List<StateWrite> listWrites(int eventIndex) {
        StateEvent event = room.getStateGraph().getEvent(eventIndex);
        StateWrite write = new StateWrite(room, event);
        if (isCopy(write) || !StateWrite.findAdmission(event).equals(event)) {
            return List.of();
        }
        return isCopiedByKey(event)
                ? Stream.of(write).filter(this::isValid).toList()
                : listChangedEntries(event).stream().map(write::selectEntry).toList();
    }

    private List<LevelDocument.Entry> listChangedEntries(StateEvent event) {
        return new Key(event).equals(new Key(EventTypes.POWER_LEVELS, "")) && !isInitialLevels(event)
                ? LevelDocument.readLevels(room, event.getFrontierBefore())
                        .listDifferences(LevelDocument.readLevels(room, event.getFrontierAfter()))
                : List.of();
    }

    /** Adds the keys and entries whose write in the snapshot a late event has canceled or restored. */
    void addResolvedChanges() {
        int snapshotFrontier = node.getSnapshotFrontier();
        if (snapshotFrontier == StateGraph.EMPTY_FRONTIER) {
            return;
        }
        RoomState state = room.getCurrentState();
        state.forEachDifference(room.getState(snapshotFrontier), (oldEvent, newEvent) -> {
            StateEvent event = Objects.requireNonNullElse(oldEvent, newEvent);
            boolean isOnlyReplaced = newEvent != null
                    && !room.getStateGraph().includesEvent(snapshotFrontier, newEvent)
                    && (oldEvent == null || (newEvent.hasInLineage(oldEvent) && !state.isCanceled(oldEvent)));
            if (!isOnlyReplaced && isCopiedByKey(event)) {
                lateKeys.add(new Key(event));
            }
        });
        lateEntries.addAll(LevelDocument.readLevels(room, snapshotFrontier)
                .listDifferences(LevelDocument.readLevels(room, room.getCurrentFrontier())));
    }

    /** Whoever knows of the upgrade and changes the old room, for example to mark its name, means only that room. Moderation means both. */
    boolean concernsSuccessor(StateWrite write) {
        LevelDocument.Entry entry = write.entry();
        int index = write.event().getIndex();
        return !excludedEvents.get(index)
                && (!postUpgradeEvents.get(index)
                        || write.event().getType().equals(EventTypes.SEAL)
                        || write.isBanOrSeal()
                        || write.isUnban()
                        || (entry != null && entry.section().equals(LevelDocument.USERS)))
                && !isErasedBackwardCopy(write);
    }

    /**
     * An erasure removes the mark. So an erased change that follows the upgrade counts as a backward copy if the successor has a change of
     * that user which it can repeat, and no copy of it.
     */
    boolean isErasedBackwardCopy(StateWrite write) {
        Room successor = node.successor();
        int index = write.event().getIndex();
        if (successor == null || !(postUpgradeEvents.get(index) || excludedEvents.get(index)) || !write.isErased()) {
            return false;
        }
        return excludedEvents.get(index)
                || (streamRepeatedChanges(successor, write)
                                .map(change -> Optional.ofNullable(change.findMark()))
                                .anyMatch(mark -> mark.map(CopyMark::isBackward).orElse(true))
                        && streamEvents(successor, new Key(write.event())).noneMatch(copy -> copy.isCopyOf(write)));
    }

    /** Returns the changes in {@code successor} that {@link BackwardBans} or {@link BackwardLevels} would repeat by a write like {@code write}. */
    private static Stream<StateWrite> streamRepeatedChanges(Room successor, StateWrite write) {
        LevelDocument.Entry entry = write.entry();
        Key key = new Key(write.event());
        if (entry == null) {
            return key.type.equals(EventTypes.MEMBER)
                    ? streamEvents(successor, key).filter(StateWrite::isBanOrSeal)
                    : Stream.empty();
        }
        return Stream.concat(
                streamEvents(successor, new Key(EventTypes.MEMBER, entry.name()))
                        .filter(StateWrite::isKick),
                streamEvents(successor, key)
                        .filter(levels -> levels.event().getReplacedEvent() != null
                                && !Objects.equals(
                                        levels.selectEntry(entry).level(),
                                        successor
                                                .getState(levels.event().getFrontierBefore())
                                                .getPowerLevels()
                                                .findEntryLevel(entry.section(), entry.name()))));
    }

    /** Returns all events of {@code key}, newest first. */
    Stream<StateWrite> streamEvents(Key key) {
        return streamEvents(room, key);
    }

    private static Stream<StateWrite> streamEvents(Room room, Key key) {
        return room.getStateGraph().listEventsOfKey(key.type, key.stateKey).reversed().stream()
                .map(event -> new StateWrite(room, event));
    }

    /** Returns the events of {@code key} for which {@link #isMarked} holds, newest first. */
    Stream<StateWrite> streamMarkedEvents(Key key) {
        return streamEvents(key).filter(this::isMarked);
    }

    /** Returns the receipts for the seal {@code key}, newest first. It is empty for a key of another type. */
    Stream<StateWrite> streamSealReceipts(Key key) {
        return key.type.equals(EventTypes.SEAL) ? streamMarkedEvents(key.createReceiptKey()) : Stream.empty();
    }

    /** Returns whether {@code write} had a mark when it was read. */
    boolean isMarked(StateWrite write) {
        return markedEvents.get(write.event().getIndex());
    }

    /**
     * Lazily returns the users' valid writes of {@code key} that concern the later rooms, newest first.
     *
     * @param filter is applied before any content is read
     */
    Stream<StateWrite> streamWrites(Key key, Predicate<StateEvent> filter) {
        return streamEvents(key)
                .filter(write ->
                        filter.test(write.event()) && concernsSuccessor(write) && !isCopy(write) && isValid(write));
    }

    /** Like {@link #streamWrites}, for one entry of the levels. */
    Stream<StateWrite> streamLevelWrites(LevelDocument.Entry entry, Predicate<StateEvent> filter) {
        Stream<StateWrite> writes = LevelDocument.storesDeltas(room)
                ? room.getCurrentState()
                        .streamValidWrites(entry.section(), entry.name())
                        .filter(write -> filter.test(write.winner()))
                        .map(write -> new StateWrite(room, write.winner(), entry, write.level()))
                : streamEvents(new Key(EventTypes.POWER_LEVELS, ""))
                        .filter(write -> filter.test(write.event()))
                        .map(write -> write.selectEntry(entry))
                        .filter(write -> !Objects.equals(write.level(), findReplacedLevel(write.event(), entry))
                                && isValid(write));
        return Stream.concat(
                writes.filter(write -> !isInitialLevels(write.event()) && concernsSuccessor(write) && !isCopy(write)),
                Stream.ofNullable(findInitialWrite(entry)).filter(write -> filter.test(write.event())));
    }

    /** Returns {@code entry} of a replacement's first levels if it differs from the snapshot, as it can after an upgrade by hand. */
    private @Nullable StateWrite findInitialWrite(LevelDocument.Entry entry) {
        Room predecessor = node.predecessor();
        List<StateEvent> events = room.getStateGraph().listEventsOfKey(EventTypes.POWER_LEVELS, "");
        if (predecessor == null || events.isEmpty()) {
            return null;
        }
        PowerLevels snapshot = predecessor.getState(node.predecessorFrontier()).getPowerLevels();
        StateWrite write = new StateWrite(room, events.getFirst()).selectEntry(entry);
        boolean isCreatorEntry = entry.section().equals(LevelDocument.USERS)
                && (snapshot.isCreator(entry.name())
                        || room.getCurrentState().getPowerLevels().isCreator(entry.name()));
        boolean isDeferred = write.level() == null && entry.section().equals(LevelDocument.USERS) && defersUserLevels;
        return isCreatorEntry
                        || isDeferred
                        || Objects.equals(write.level(), snapshot.findEntryLevel(entry.section(), entry.name()))
                ? null
                : write;
    }

    private @Nullable Long findReplacedLevel(StateEvent event, LevelDocument.Entry entry) {
        PowerLevels levels = room.getStateGraph().getPowerLevels(event.getReplacedEvent());
        return levels.findEntryLevel(entry.section(), entry.name());
    }

    /** The levels with which an upgrade creates a room are a copy of the snapshot's. */
    private boolean isInitialLevels(StateEvent event) {
        return node.predecessor() != null && event.getReplacedEvent() == null;
    }

    /** What a version without registers had dropped before the upgrade stays dropped. */
    boolean isValid(StateWrite write) {
        StateEvent event = write.event();
        int snapshotFrontier = node.getSnapshotFrontier();
        if (!LevelDocument.storesDeltas(room)
                && write.isIncludedIn(snapshotFrontier)
                && !write.isInLineageOf(snapshotFrontier)) {
            return write.isInLineageOf(room.getCurrentFrontier());
        }
        return new WriteValidity(links.getView(room)).isValid(event);
    }

    /**
     * A copy counts as a user's write if this server lacks its basis, or if a user has redacted it. An erasure removes the mark, so the
     * copier replaces a copy before it repeats a redaction, and the newer mark attests the older copy.
     */
    boolean isCopy(StateWrite write) {
        StateEvent event = write.event();
        Room predecessor = node.predecessor();
        if (predecessor == null || StateWrite.isOwnMembership(event)) {
            return false;
        }
        if (links.isRedacted(room, event)) {
            return isAttestedCopy(write);
        }
        if (markedEvents.get(event.getIndex()) && !revisableEvents.get(event.getIndex())) {
            CopyMark mark = write.findMark();
            revisableEvents.set(
                    event.getIndex(),
                    mark != null && (mark.isRevisable(roomFinder) || mark.isRevisableFrom(predecessor)));
        }
        return revisableEvents.get(event.getIndex());
    }

    /** Returns whether a later mark lists {@code write} as a copy. A receipt counts only if its sender could lift that seal. */
    boolean isAttestedCopy(StateWrite write) {
        Key key = new Key(write.event());
        return Stream.concat(
                        streamMarkedEvents(key).limit(CopyMark.MAX_ATTESTED_COUNT),
                        streamSealReceipts(key)
                                .limit(CopyMark.MAX_ATTESTED_COUNT)
                                .filter(receipt -> room.getState(receipt.event().getFrontierBefore())
                                        .permitsAtLevel(write.event(), receipt.getSenderLevel())))
                .filter(copy -> write.isIncludedIn(copy.event().getFrontierBefore()))
                .map(StateWrite::findMark)
                .anyMatch(mark -> mark != null && mark.attestsCopy(write.event()));
    }
}
