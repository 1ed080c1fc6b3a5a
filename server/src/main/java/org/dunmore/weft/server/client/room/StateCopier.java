package org.dunmore.weft.server.client.room;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.view.Declines;
import org.dunmore.weft.core.view.Seals;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Computes the events that make a replacement follow the rooms that it replaces (docs/reference/upgrades.md). The value of each entry is a function
 * of the stored rooms: the merge of their resolved values with the value that a user has set in the replacement.
 */
final class StateCopier {
    private static final int MAX_REPEATED_INVITES = 32;

    private final KeyValueStore store;
    private final UpgradeLinks links;
    private final List<WriteIndex> sources;
    private final CopyTarget target;
    private final List<Room> relatedRooms;

    /**
     * An event that the replacement needs.
     *
     * @param senderId the sender of the original, if that is a change which the upgrade did not see
     * @param isReversal whether it undoes a copy
     */
    record Copy(
            String type,
            @Nullable String stateKey,
            ObjectNode content,
            EventId originalId,
            @Nullable String senderId,
            boolean isReversal) {}

    /** The first of {@code sources} is the predecessor of {@code target}. The others stem from concurrent upgrades. */
    StateCopier(KeyValueStore store, UpgradeLinks links, List<WriteIndex> sources, CopyTarget target) {
        this.store = store;
        this.links = links;
        this.sources = sources;
        this.target = target;
        relatedRooms = Stream.concat(
                        sources.stream().map(source -> source.room), links.listHeldPredecessors(target.room).stream())
                .toList();
    }

    List<WriteIndex> listIndexes() {
        return Stream.concat(sources.stream(), Stream.of(target.index)).toList();
    }

    /** Returns the keys that the upgrade saw. The join rule and the members follow the bans and the history visibility. */
    List<WriteIndex.Key> listSnapshotKeys() {
        return sources
                .getFirst()
                .room
                .getState(sources.getFirst().snapshotFrontier)
                .listEvents(event -> WriteIndex.isCopiedByKey(event) && event.getMembership() != Membership.LEAVE)
                .stream()
                .sorted(Comparator.comparingInt(event -> Memberships.isPresent(event.getMembership())
                        ? 2
                        : event.getType().equals(EventTypes.JOIN_RULES) ? 1 : 0))
                .map(event -> new WriteIndex.Key(event.getType(), event.getStateKey()))
                .toList();
    }

    /** Returns the keys whose value can differ from the snapshot's. A late event can also cancel an event of the snapshot. */
    Set<WriteIndex.Key> listChangedKeys() {
        Set<WriteIndex.Key> keys = new LinkedHashSet<>();
        sources.getFirst().addResolvedChanges();
        sources.forEach(source -> keys.addAll(source.lateKeys));
        keys.addAll(target.index.lateKeys);
        return keys;
    }

    Set<LevelDocument.Entry> listChangedEntries() {
        Set<LevelDocument.Entry> entries = new LinkedHashSet<>();
        listIndexes().forEach(index -> entries.addAll(index.lateEntries));
        return entries;
    }

    List<StateEvent> listRedactableCopies() {
        return target.index.redactableCopies;
    }

    /** Returns the next event that the replacement needs for {@code key}, or null. */
    @Nullable
    Copy createCopy(WriteIndex.Key key) {
        StateWrite userWrite = target.findUserWrite(key.type(), key.stateKey());
        StateWrite sourceWrite = mergeSources(source -> selectNextWrite(source, key));
        // A kick ends one membership, so any removal in the replacement has fulfilled it.
        boolean isFulfilled = sourceWrite != null
                && sourceWrite.isKick()
                && target.streamUserWrites(key.type(), key.stateKey()).anyMatch(write -> !write.admitsUser());
        StateWrite winner = isFulfilled ? userWrite : mergeWrites(sourceWrite, userWrite);
        StateEvent current = target.room.getCurrentState().get(key.type(), key.stateKey());
        if (current == null
                ? winner == null
                : (winner != null && winner.equals(new StateWrite(target.room, StateWrite.findAdmission(current))))) {
            return null;
        }
        StateWrite original = Objects.requireNonNullElseGet(winner, this::getRootWrite);
        StoredEvent redaction = findRedaction(original.room(), original.event().getPosition());
        CopyMark mark = current == null ? null : CopyMark.findMark(target.room, current);
        boolean isCurrent = mark != null
                && mark.namesEvent(original.event())
                && (mark.isRedacted()
                        ? links.findRedaction(original.room(), original.event().getPosition()) != null
                        : redaction == null);
        ObjectNode content;
        if (key.type().equals(EventTypes.MEMBER)) {
            content = createMemberContent(
                    original, current == null ? Membership.NONE : current.getMembership(), isCurrent);
        } else {
            content = isCurrent ? null : createSettingContent(key, winner);
        }
        if (content == null) {
            return null;
        }
        content.set(
                CopyMark.PROPERTY,
                CopyMark.createMark(
                                original,
                                current,
                                createBasis(),
                                userWrite == null,
                                redaction == null ? null : redaction.getId())
                        .json());
        if (JsonFields.serializeValue(content).length > EventBody.MAX_CONTENT_BYTES) {
            if (key.type().equals(EventTypes.MEMBER) || key.type().equals(EventTypes.SEAL)) {
                content.retain("membership", Seals.SEALED, CopyMark.PROPERTY);
            } else {
                content.remove(CopyMark.PROPERTY);
            }
        }
        return new Copy(
                key.type(),
                key.stateKey(),
                content,
                original.event().getId(),
                findLateSender(original),
                current != null && !isLate(original));
    }

    /** A removal precedes the invite that followed it, so that a user who has not accepted that invite does not stay joined. */
    private @Nullable StateWrite selectNextWrite(CopySource source, WriteIndex.Key key) {
        StateWrite selected = source.selectWrite(key);
        if (selected == null
                || selected.event().getMembership() != Membership.INVITE
                || selected.room().getCurrentState().getMembership(key.stateKey()) != Membership.INVITE
                || !Memberships.isPresent(target.room.getCurrentState().getMembership(key.stateKey()))) {
            return selected;
        }
        StateWrite write = selected;
        for (int count = 0;
                count < MAX_REPEATED_INVITES
                        && write != null
                        && isLate(write)
                        && !isKnown(write, target.room, target.room.getCurrentFrontier());
                count++) {
            if (write.isKick() || write.isUnban()) {
                return write;
            }
            write = source.selectInLineage(write.event().getReplacedEvent());
        }
        return selected;
    }

    private ObjectNode createSettingContent(WriteIndex.Key key, @Nullable StateWrite winner) {
        ObjectNode content =
                winner == null ? JsonFields.createObject() : links.readContent(winner.room(), winner.event());
        return key.type().equals(EventTypes.SEAL)
                ? content.put(Seals.SEALED, winner != null && winner.isBanOrSeal())
                : content;
    }

    /** A late kick is copied even if the user is absent: the copy tells it from a kick that is concurrent with a later invite. */
    private @Nullable ObjectNode createMemberContent(StateWrite original, Membership current, boolean isCurrent) {
        StateEvent event = original.event();
        boolean isAdmitted = current == Membership.JOIN || current == Membership.INVITE;
        Membership membership = Membership.LEAVE;
        boolean isNeeded;
        if (original.isBanOrSeal()) {
            membership = Membership.BAN;
            isNeeded = !isCurrent;
        } else if (current == Membership.BAN) {
            isNeeded = true;
        } else if (original.admitsUser()) {
            membership = Membership.INVITE;
            isNeeded = !isAdmitted && !isDeclined(original);
        } else if (StateWrite.isOwnMembership(event)) {
            isNeeded = current == Membership.INVITE;
        } else {
            isNeeded = isAdmitted || (original.isKick() && isLate(original) && !isCurrent);
        }
        if (!isNeeded) {
            return null;
        }
        ObjectNode content = membership == event.getMembership()
                ? links.readContent(original.room(), event).retain("reason", "is_direct")
                : JsonFields.createObject();
        return content.put("membership", membership.getJsonValue());
    }

    /** The level that an entry must have, and the write to which its copy refers. */
    record LevelChange(LevelDocument.Entry entry, @Nullable Long level, StateWrite original) {}

    /**
     * Returns null if {@code entry} needs no event. A late change gets one even if it changes no level: a user's later value
     * must follow it, also for a server that was restored.
     */
    @Nullable
    LevelChange findLevelChange(LevelDocument.Entry entry, LevelDocument current) {
        if (entry.section().equals(LevelDocument.USERS)
                && target.room.getCurrentState().getPowerLevels().isCreator(entry.name())) {
            return null;
        }
        StateWrite sourceWrite = mergeSources(source -> source.selectLevel(entry));
        StateWrite userWrite = target.findUserLevel(entry);
        StateWrite winner = mergeWrites(sourceWrite, userWrite);
        Long level = winner == null ? null : winner.level();
        if (winner == null
                && entry.section().equals(LevelDocument.USERS)
                && sources.getFirst().room.getCurrentState().getPowerLevels().isCreator(entry.name())) {
            level = target.findInitialLevel(entry);
        }
        StateWrite original =
                sourceWrite == null ? getRootWrite() : new StateWrite(sourceWrite.room(), sourceWrite.event());
        return Objects.equals(level, current.findLevel(entry))
                        && isKnown(original, target.room, target.room.getCurrentFrontier())
                ? null
                : new LevelChange(entry, level, original);
    }

    LevelDocument readTargetLevels() {
        return LevelDocument.readLevels(target.room, target.room.getCurrentFrontier());
    }

    /** Returns one event for those of {@code entries} that still need a change because of {@code original}, or null. */
    @Nullable
    Copy createLevelsCopy(StateWrite original, List<LevelDocument.Entry> entries) {
        LevelDocument current = readTargetLevels();
        List<LevelChange> changes = entries.stream()
                .map(entry -> findLevelChange(entry, current))
                .filter(Objects::nonNull)
                .filter(change -> change.original.equals(original))
                .toList();
        if (changes.isEmpty()) {
            return null;
        }
        ObjectNode content = LevelDocument.readContent(target.room, target.room.getCurrentState());
        changes.forEach(change -> LevelDocument.setEntry(content, change.entry, change.level));
        content.set(
                CopyMark.PROPERTY,
                CopyMark.createMark(
                                original,
                                target.room.getCurrentState().get(EventTypes.POWER_LEVELS, ""),
                                createBasis(),
                                false,
                                null)
                        .json());
        return new Copy(
                EventTypes.POWER_LEVELS,
                "",
                LevelDocument.encodeChange(target.room, content),
                original.event().getId(),
                findLateSender(original),
                !isLate(original));
    }

    /** Returns a redaction of {@code copy} if only its original is redacted. */
    @Nullable
    Copy createRedaction(StateEvent copy) {
        CopyMark mark = CopyMark.findMark(target.room, copy);
        EventId originalId = mark == null ? null : mark.findEventId();
        if (originalId == null || links.findRedaction(target.room, copy.getPosition()) != null) {
            return null;
        }
        for (WriteIndex index : listIndexes()) {
            int position = index.room.findPosition(originalId);
            StoredEvent redaction = position < 0 ? null : findRedaction(index.room, position);
            if (redaction != null) {
                return new Copy(
                        EventTypes.REDACTION,
                        null,
                        JsonFields.createObject().put("redacts", copy.getId().toString()),
                        redaction.getId(),
                        redaction.getSender(),
                        false);
            }
        }
        return null;
    }

    /** Returns the redaction of the event at {@code position}, if its sender could redact that event in the replacement. */
    private @Nullable StoredEvent findRedaction(Room room, int position) {
        StoredEvent redaction = links.findRedaction(room, position);
        RoomState state = target.room.getCurrentState();
        return redaction != null
                        && Memberships.isPresent(state.getMembership(redaction.getSender()))
                        && (redaction.getSender().equals(room.getEvent(position).getSender())
                                || state.getPowerLevels().permitsRedaction(redaction.getSender()))
                ? redaction
                : null;
    }

    private @Nullable StateWrite mergeSources(Function<CopySource, @Nullable StateWrite> selector) {
        StateWrite winner = null;
        for (WriteIndex index : sources) {
            winner = mergeWrites(winner, selector.apply(new CopySource(links, index, target, relatedRooms)));
        }
        return winner;
    }

    /** The write that knew the other wins. Of concurrent ones the more restrictive wins, and otherwise that of the newer room. */
    private @Nullable StateWrite mergeWrites(@Nullable StateWrite older, @Nullable StateWrite newer) {
        if (older == null || newer == null) {
            return older == null ? newer : older;
        }
        if (isKnown(older, newer.room(), newer.event().getFrontierAfter())) {
            return newer;
        }
        boolean isRestriction = older.entry() != null
                ? older.getPermissiveness() < newer.getPermissiveness()
                : (older.isBanOrSeal() || (older.isKick() && newer.admitsUser()));
        // Nothing is copied from the replacement, so a mark that claims such an original is forged.
        return isRestriction
                        || (!newer.room().equals(target.room)
                                && isKnown(newer, older.room(), older.event().getFrontierAfter()))
                ? older
                : newer;
    }

    /** Returns whether {@code frontier} of {@code room} follows {@code write} or a copy of it. An erased event can be a copy of any. */
    private boolean isKnown(StateWrite write, Room room, int frontier) {
        if (room.equals(write.room()) && write.isIncludedIn(frontier)) {
            return true;
        }
        EventId originId = write.getOriginId();
        if (CopyTarget.streamWritesOfKey(room, write.event())
                .anyMatch(listed -> listed.isIncludedIn(frontier)
                        && listed.event().getMembership() == write.event().getMembership()
                        && (listed.getOriginId().equals(originId)
                                || (!room.equals(write.room())
                                        && write.isBanOrSeal()
                                        && listed.getBody().erasure() != null)))) {
            return true;
        }
        return sources.stream()
                .filter(source -> UpgradeLinks.isPredecessor(source.room, room))
                .anyMatch(source -> isKnown(write, source.room, links.getSnapshotFrontier(source.room, room)));
    }

    private boolean isDeclined(StateWrite invite) {
        return Declines.isDeclined(store, invite.event())
                && invite.room().getCurrentState().getMembership(invite.event().getStateKey()) != Membership.JOIN;
    }

    private @Nullable String findLateSender(StateWrite write) {
        return isLate(write) ? write.event().getSender() : null;
    }

    private boolean isLate(StateWrite write) {
        return sources.stream()
                .anyMatch(source -> source.room.equals(write.room()) && !write.isIncludedIn(source.snapshotFrontier));
    }

    /** The predecessor's create event is the original of an absent value. */
    private StateWrite getRootWrite() {
        Room room = sources.getFirst().room;
        return new StateWrite(room, room.getStateGraph().getEvent(0));
    }

    private ObjectNode createBasis() {
        ObjectNode basis = JsonFields.createObject();
        sources.forEach(source -> source.tips.forEach(
                tip -> basis.withArrayProperty(source.room.getId().toString())
                        .add(tip.getId().toString())));
        return basis;
    }
}
