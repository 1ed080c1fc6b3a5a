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
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.Declines;
import org.dunmore.weft.core.view.RedactionCancellations;
import org.dunmore.weft.core.view.Seals;
import org.dunmore.weft.core.view.UpgradeRecords;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Computes the events that give a replacement the values of the {@link EntryMerger} (docs/reference/upgrades.md). */
final class StateCopier {
    private final ServerContext context;
    private final UpgradeLinks links;
    private final UpgradeGraph graph;
    private final Room target;
    private final Room predecessor;
    private final WriteIndex targetIndex;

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

    /**
     * What one key needs.
     *
     * @param copy null if this server can improve nothing
     * @param unverifiedOriginal an original whose copy lacks {@code unverifiedFileIds} until this server has verified their citations
     */
    record KeyChange(@Nullable Copy copy, @Nullable StateWrite unverifiedOriginal, Set<String> unverifiedFileIds) {
        static final KeyChange NONE = new KeyChange(null, null, Set.of());
    }

    /** The level that an entry must have, and the write to which its copy refers. */
    record LevelChange(LevelDocument.Entry entry, @Nullable Long level, StateWrite original) {}

    StateCopier(ServerContext context, UpgradeLinks links, UpgradeGraph graph) {
        this.context = context;
        this.links = links;
        this.graph = graph;
        target = graph.getTarget().room();
        predecessor = Objects.requireNonNull(graph.getTarget().predecessor());
        targetIndex = graph.getIndex(target);
    }

    /** Returns the keys that the upgrade saw. The join rule and the members follow the bans and the history visibility. */
    List<WriteIndex.Key> listSnapshotKeys() {
        return predecessor
                .getState(graph.getTarget().predecessorFrontier())
                .listEvents(event -> WriteIndex.isCopiedByKey(event) && event.getMembership() != Membership.LEAVE)
                .stream()
                .sorted(Comparator.comparingInt(event -> Memberships.isPresent(event.getMembership())
                        ? 2
                        : event.getType().equals(EventTypes.JOIN_RULES) ? 1 : 0))
                .map(WriteIndex.Key::new)
                .toList();
    }

    /** Returns the keys whose value can differ from the snapshot's. A late event can also cancel an event of the snapshot. */
    Set<WriteIndex.Key> listChangedKeys() {
        Set<WriteIndex.Key> keys = new LinkedHashSet<>();
        for (WriteIndex index : graph.listIndexes()) {
            index.addResolvedChanges();
            keys.addAll(index.lateKeys);
        }
        return keys;
    }

    Set<LevelDocument.Entry> listChangedEntries() {
        Set<LevelDocument.Entry> entries = new LinkedHashSet<>();
        graph.listIndexes().forEach(index -> entries.addAll(index.lateEntries));
        return entries;
    }

    /** Returns the next event that the replacement needs for {@code key}. */
    KeyChange findKeyChange(WriteIndex.Key key) {
        StateEvent event = target.getCurrentState().get(key.type(), key.stateKey());
        StateWrite current = event == null ? null : new StateWrite(target, event);
        return key.type().equals(EventTypes.MEMBER) ? findMemberChange(key, current) : findSettingChange(key, current);
    }

    private KeyChange findSettingChange(WriteIndex.Key key, @Nullable StateWrite current) {
        EntryMerger merger = graph.getMerger();
        EntryMerger.Result result = merger.mergeRegister(CopiedRegister.createForKey(key));
        StateWrite winner = result.winner();
        if (key.type().equals(EventTypes.ENCRYPTION) && !hasAlgorithm(winner)) {
            // Clients never leave encryption, and cannot send without an algorithm.
            winner = current != null
                    ? (hasAlgorithm(current) ? null : findEncryption(key))
                    : winner != null ? winner : findSnapshotEvent(key);
            if (winner == null) {
                return KeyChange.NONE;
            }
        }
        List<StateWrite> restrictions = result.uncopiedRestrictions();
        // A copy that is concurrent with an automatic seal is in force beside it.
        boolean hasAutomaticSeal = current != null && current.isBanOrSeal() && current.isAutomaticSeal();
        if (restrictions.isEmpty() && (Objects.equals(winner, current) || hasAutomaticSeal)) {
            return KeyChange.NONE;
        }
        CopyContent content = winner != null
                ? CopyContent.createForSetting(context, links, winner)
                : CopyContent.createFromObject(
                        key.type().equals(EventTypes.SEAL)
                                ? JsonFields.createObject().put(Seals.SEALED, false)
                                : JsonFields.createObject());
        StateWrite original = Objects.requireNonNullElseGet(winner, this::getRootWrite);
        // The replacement's own resolution decides between the writes of its users.
        boolean isNeeded = current == null
                || !restrictions.isEmpty()
                || ((!original.room().equals(target) || targetIndex.isCopy(current) || merger.isRevoked(current))
                        && isOutdated(current, original, content));
        if (isNeeded && current != null && original.isBanOrSeal() && isManualSeal(current)) {
            return new KeyChange(createSealReceipt(key, current, original, restrictions), null, Set.of());
        }
        return createKeyChange(key, current, original, content, restrictions, isNeeded);
    }

    private static boolean isManualSeal(StateWrite write) {
        return write.isBanOrSeal() && !write.isAutomaticSeal();
    }

    /**
     * A seal that replaced {@code current} would have the void events in its past, and reveal them. A receipt has only the mark of that
     * copy, so that a later lift follows {@code restrictions}, and {@code current} stays a copy after a redaction.
     */
    private @Nullable Copy createSealReceipt(
            WriteIndex.Key key, StateWrite current, StateWrite original, List<StateWrite> restrictions) {
        if (restrictions.isEmpty() && (!targetIndex.isCopy(current) || targetIndex.isAttestedCopy(current))) {
            return null;
        }
        CopyMark mark = createMark(key.createReceiptKey(), original, restrictions)
                .attestCopies(false, targetIndex.streamEvents(key).filter(targetIndex::isCopy));
        String senderId = restrictions.isEmpty() ? null : findLateSender(restrictions.getFirst());
        return new Copy(
                UpgradeRecords.SEAL_RECEIPT_TYPE,
                key.stateKey(),
                JsonFields.createObject().set(CopyMark.PROPERTY, mark.json()),
                original.event().getId(),
                senderId,
                senderId == null);
    }

    /** Returns the event that the upgrade saw for {@code key}, even if it is a copy whose original is canceled. */
    private @Nullable StateWrite findSnapshotEvent(WriteIndex.Key key) {
        StateEvent event =
                predecessor.getState(graph.getTarget().predecessorFrontier()).get(key.type(), key.stateKey());
        return event == null ? null : new StateWrite(predecessor, event);
    }

    private static boolean hasAlgorithm(@Nullable StateWrite write) {
        return write != null && Contents.parseContent(write.getBody()).has("algorithm");
    }

    /** Returns the newest event of {@code key} in the replacement that has an algorithm. */
    private @Nullable StateWrite findEncryption(WriteIndex.Key key) {
        return targetIndex
                .streamEvents(key)
                .filter(StateCopier::hasAlgorithm)
                .findFirst()
                .orElse(null);
    }

    /** An unban or a removal precedes an invite, so that a user who has not accepted that invite does not stay joined. */
    private KeyChange findMemberChange(WriteIndex.Key key, @Nullable StateWrite current) {
        EntryMerger merger = graph.getMerger();
        EntryMerger.Result ban = merger.mergeRegister(new CopiedRegister(CopiedRegister.Kind.BAN, key, null));
        EntryMerger.Result presence = merger.mergeRegister(new CopiedRegister(CopiedRegister.Kind.PRESENCE, key, null));
        StateWrite invitation = merger.mergeRegister(new CopiedRegister(CopiedRegister.Kind.INVITATION, key, null))
                .winner();
        List<StateWrite> restrictions = Stream.concat(
                        ban.uncopiedRestrictions().stream(), presence.uncopiedRestrictions().stream())
                .toList();
        Membership shown = current == null ? Membership.NONE : current.event().getMembership();
        boolean isAdmitted = current != null && current.admitsUser();
        StateWrite banWinner = ban.winner();
        StateWrite presenceWinner = presence.winner();
        StateWrite admission = presenceWinner != null && presenceWinner.admitsUser()
                ? new StateWrite(presenceWinner.room(), StateWrite.findAdmission(presenceWinner.event()))
                : invitation != null && invitation.admitsUser() && shown != Membership.JOIN ? invitation : null;

        Membership membership;
        StateWrite original;
        boolean isNeeded;
        if (banWinner != null && banWinner.isBanOrSeal()) {
            membership = Membership.BAN;
            original = banWinner;
            isNeeded = shown != Membership.BAN || !restrictions.isEmpty();
        } else if (shown == Membership.BAN || !restrictions.isEmpty() || admission == null) {
            membership = Membership.LEAVE;
            original = Stream.concat(
                            restrictions.stream(),
                            Stream.of(shown == Membership.BAN ? banWinner : null, presenceWinner, invitation))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElseGet(this::getRootWrite);
            isNeeded = shown == Membership.BAN || isAdmitted || !restrictions.isEmpty();
        } else {
            membership = Membership.INVITE;
            original = admission;
            restrictions = presenceWinner != null && presenceWinner.admitsUser() ? listUnseenRemovals(key) : List.of();
            isNeeded = (!isAdmitted || !restrictions.isEmpty()) && !isDeclined(key, admission);
        }
        boolean isJoined = membership == Membership.INVITE && presenceWinner != null && presenceWinner.admitsUser();
        CopyContent content = CopyContent.createForMember(context, links, original, membership, isJoined);
        KeyChange change = createKeyChange(
                key,
                current,
                original,
                content,
                restrictions,
                isNeeded
                        || (current != null
                                && shown == membership
                                && current.isCopyOf(original)
                                && !Declines.isDeclined(context.store(), current.event())
                                && isOutdated(current, original, content)));
        if (change.copy != null && membership == Membership.INVITE && !isJoined) {
            new CopyMark(change.copy.content.withObjectProperty(CopyMark.PROPERTY)).setPendingInvite();
        }
        return change;
    }

    /**
     * Returns the ban or kick that is in force in the predecessor, if the user has a copied invite whose author had not seen it. The
     * user's server moves them only by an invite that was written in spite of that removal.
     */
    private List<StateWrite> listUnseenRemovals(WriteIndex.Key key) {
        StateEvent member = predecessor.getCurrentState().get(key.type(), key.stateKey());
        CopyMark mark = new PendingMoves(context.store()).findInviteMark(target, key.stateKey());
        return Stream.ofNullable(member)
                .map(event -> new StateWrite(predecessor, event))
                .filter(write -> mark != null
                        && (write.isBanOrSeal() || write.isKick())
                        && graph.getIndex(predecessor).concernsSuccessor(write)
                        && !mark.coversWrite(write))
                .toList();
    }

    /** A copy that omits less than this server would is current. So is one whose original has a redaction that the replacement refuses. */
    private boolean isOutdated(StateWrite current, StateWrite original, CopyContent content) {
        if (Contents.parseContent(current.getBody()).without(CopyMark.PROPERTY).equals(content.complete())) {
            return false;
        }
        CopyMark mark = current.findMark();
        if (mark == null || !mark.namesWrite(original)) {
            return true;
        }
        if (links.isRedacted(original.room(), original.event())) {
            return !mark.isRedacted() && findRedaction(original) != null;
        }
        return mark.getOmissionCount() == 0 || mark.getOmissionCount() > content.omissionCount();
    }

    private KeyChange createKeyChange(
            WriteIndex.Key key,
            @Nullable StateWrite current,
            StateWrite original,
            CopyContent content,
            List<StateWrite> restrictions,
            boolean isNeeded) {
        CopyMark currentMark = current == null ? null : current.findMark();
        boolean isIncomplete =
                currentMark != null && currentMark.namesWrite(original) && currentMark.getOmissionCount() > 0;
        StateWrite unverifiedOriginal =
                (isNeeded || isIncomplete) && !content.unverifiedFileIds().isEmpty() ? original : null;
        if (!isNeeded) {
            return new KeyChange(null, unverifiedOriginal, content.unverifiedFileIds());
        }
        CopyMark mark = createMark(key, original, restrictions)
                .setRedaction(
                        original.room(),
                        links.findRedaction(original.room(), original.event().getPosition()))
                .setOmissionCount(content.omissionCount())
                .attestCopies(
                        new CopyTarget(graph, target)
                                .streamUserWrites(key.type(), key.stateKey())
                                .findAny()
                                .isEmpty(),
                        targetIndex.streamEvents(key).filter(targetIndex::isCopy));
        ObjectNode marked = content.permitted().deepCopy().set(CopyMark.PROPERTY, mark.json());
        if (JsonFields.serializeValue(marked).length > EventBody.MAX_CONTENT_BYTES) {
            if (Set.of(EventTypes.MEMBER, EventTypes.SEAL, EventTypes.JOIN_RULES)
                    .contains(key.type())) {
                marked.retain("membership", Seals.SEALED, "join_rule", CopyMark.PROPERTY);
            } else {
                marked.remove(CopyMark.PROPERTY);
            }
        }
        if (current != null && restrictions.isEmpty() && repeatsContent(current, marked, original)) {
            return KeyChange.NONE;
        }
        String senderId = findLateSender(restrictions.isEmpty() ? original : restrictions.getFirst());
        return new KeyChange(
                new Copy(
                        key.type(),
                        key.stateKey(),
                        marked,
                        original.event().getId(),
                        senderId,
                        current != null && senderId == null && !isIncomplete),
                unverifiedOriginal,
                content.unverifiedFileIds());
    }

    /** The size limit can shorten a copy, which then differs from its original for good. */
    private static boolean repeatsContent(StateWrite current, ObjectNode marked, StateWrite original) {
        return current.isCopyOf(original)
                && Contents.parseContent(current.getBody())
                        .without(CopyMark.PROPERTY)
                        .equals(marked.deepCopy().without(CopyMark.PROPERTY));
    }

    /** Returns null if {@code entry} needs no event. */
    @Nullable
    LevelChange findLevelChange(LevelDocument.Entry entry) {
        boolean isUserEntry = entry.section().equals(LevelDocument.USERS);
        RoomState state = target.getCurrentState();
        if (isUserEntry && state.getPowerLevels().isCreator(entry.name())) {
            return null;
        }
        EntryMerger.Result result = graph.getMerger().mergeRegister(CopiedRegister.createForEntry(entry));
        StateWrite winner = result.winner();
        Long level = winner != null ? winner.level() : isUserEntry ? findCreatorLevel(entry) : null;
        if (result.uncopiedRestrictions().isEmpty()
                && Objects.equals(level, state.getPowerLevels().findEntryLevel(entry.section(), entry.name()))) {
            return null;
        }
        StateWrite original = result.uncopiedRestrictions().isEmpty()
                ? (winner == null || winner.room().equals(target) ? getRootWrite() : winner)
                : result.uncopiedRestrictions().getFirst();
        return new LevelChange(entry, level, new StateWrite(original.room(), original.event()));
    }

    /** Returns the level that an upgrade gave to the user of {@code entry} for having been a creator of the room before, or null. */
    private @Nullable Long findCreatorLevel(LevelDocument.Entry entry) {
        UpgradeGraph.Node node = graph.getTarget();
        for (Room earlier = node.predecessor(); earlier != null; earlier = node.predecessor()) {
            if (earlier.getCurrentState().getPowerLevels().isCreator(entry.name())) {
                List<StateEvent> events = node.room().getStateGraph().listEventsOfKey(EventTypes.POWER_LEVELS, "");
                return events.isEmpty()
                        ? null
                        : new StateWrite(node.room(), events.getFirst())
                                .selectEntry(entry)
                                .level();
            }
            node = graph.getNode(earlier);
        }
        return null;
    }

    /** Returns one event for those of {@code entries} that still need a change because of {@code original}, or null. */
    @Nullable
    Copy createLevelsCopy(StateWrite original, List<LevelDocument.Entry> entries) {
        List<LevelChange> changes = entries.stream()
                .map(this::findLevelChange)
                .filter(Objects::nonNull)
                .filter(change -> change.original.equals(original))
                .toList();
        if (changes.isEmpty()) {
            return null;
        }
        ObjectNode content = LevelDocument.readNumericContent(target, target.getCurrentState());
        changes.forEach(change -> LevelDocument.setEntry(content, change.entry, change.level));
        content.set(
                CopyMark.PROPERTY,
                createMark(new WriteIndex.Key(EventTypes.POWER_LEVELS, ""), original, List.of())
                        .json());
        String senderId = findLateSender(
                original.equals(getRootWrite()) ? original : original.selectEntry(changes.getFirst().entry));
        return new Copy(
                EventTypes.POWER_LEVELS,
                "",
                LevelDocument.encodeChange(target, content),
                original.event().getId(),
                senderId,
                senderId == null);
    }

    /** The mark names the predecessor's copy of an original in an earlier room, because users can redact either. */
    private CopyMark createMark(WriteIndex.Key key, StateWrite original, List<StateWrite> restrictions) {
        StateWrite named = graph.precedesRoom(original.room(), predecessor)
                ? streamNewestCopies(graph.getIndex(predecessor), key, original)
                        .findFirst()
                        .orElse(original)
                : original;
        CopyMark mark = CopyMark.createMark(named, target.getCurrentState().get(key.type(), key.stateKey()));
        for (WriteIndex index : graph.listIndexes()) {
            if (!index.equals(targetIndex)) {
                index.tips.forEach(tip -> mark.addToBasis(index.room, tip.getId()));
            }
        }
        restrictions.stream()
                .limit(CopyMark.MAX_ATTESTED_COUNT)
                .forEach(write -> mark.addToBasis(write.room(), write.event().getId()));
        if (streamNewestCopies(targetIndex, key, original).findAny().isPresent()) {
            mark.protectFromEarlierRelease();
        }
        return mark;
    }

    private static Stream<StateWrite> streamNewestCopies(WriteIndex index, WriteIndex.Key key, StateWrite original) {
        return index.streamMarkedEvents(key).limit(UpgradeLinks.MAX_LINK_COUNT).filter(copy -> copy.isCopyOf(original));
    }

    /**
     * Returns a receipt if a later decision in the target could still change its verdict on one of the newest writes of a key.
     *
     * @param writeFinder returns a room's writes of that key, newest first
     */
    @Nullable
    Copy createReceipt(Function<WriteIndex, Stream<StateWrite>> writeFinder) {
        EntryMerger merger = graph.getMerger();
        List<StateWrite> writes = graph.listIndexes().stream()
                .filter(index -> graph.precedesRoom(index.room, target))
                .flatMap(index -> writeFinder.apply(index).limit(CopyMark.MAX_ATTESTED_COUNT))
                .map(write -> write.event().getMembership() == Membership.JOIN
                        ? new StateWrite(write.room(), StateWrite.findAdmission(write.event()))
                        : write)
                .filter(write -> !graph.getIndex(write.room()).isCopy(write)
                        && merger.getSource(write.room(), target).needsReceipt(write))
                .toList();
        if (writes.isEmpty()) {
            return null;
        }
        return createRecord(
                new WriteIndex.Key(writes.getFirst().event()).createChangeReceiptKey(),
                JsonFields.createObject(),
                writes);
    }

    Copy createCancellation(RevokedRedactions.Change change) {
        return createRecord(
                new WriteIndex.Key(
                        RedactionCancellations.EVENT_TYPE,
                        change.target().getId().toString()),
                JsonFields.createObject().put(RedactionCancellations.CANCELED, change.isCanceled()),
                List.of());
    }

    /** Returns an event without an original, which any server may write. Its mark covers {@code writes}. */
    private Copy createRecord(WriteIndex.Key key, ObjectNode content, List<StateWrite> writes) {
        content.set(CopyMark.PROPERTY, createMark(key, getRootWrite(), writes).json());
        return new Copy(
                key.type(), key.stateKey(), content, getRootWrite().event().getId(), null, true);
    }

    /** Returns a redaction of {@code copy} if only its original is redacted. */
    @Nullable
    Copy createRedaction(StateEvent copy) {
        CopyMark mark = CopyMark.findMark(target, copy);
        if (mark == null || links.isRedacted(target, copy)) {
            return null;
        }
        return Stream.of(mark.findEventId(), mark.findOriginId())
                .map(graph::findWrite)
                .filter(Objects::nonNull)
                .map(this::findRedaction)
                .filter(Objects::nonNull)
                .findFirst()
                .map(redaction -> new Copy(
                        EventTypes.REDACTION,
                        null,
                        JsonFields.createObject().put("redacts", copy.getId().toString()),
                        redaction.getId(),
                        redaction.getSender(),
                        false))
                .orElse(null);
    }

    /** Returns the redaction of {@code original}, if its sender could redact that event in the replacement, or is its author and was not removed. */
    private @Nullable StoredEvent findRedaction(StateWrite original) {
        StoredEvent redaction =
                links.findRedaction(original.room(), original.event().getPosition());
        if (redaction == null) {
            return null;
        }
        RoomState state = target.getCurrentState();
        String senderId = redaction.getSender();
        boolean isPresent = Memberships.isPresent(state.getMembership(senderId));
        boolean isPermitted = senderId.equals(original.event().getSender())
                ? isPresent
                        || graph.listLaterRooms(original.room()).stream().noneMatch(room -> isRemoved(room, senderId))
                : isPresent && state.getPowerLevels().permitsRedaction(senderId);
        return isPermitted ? redaction : null;
    }

    /** Returns whether another user has ended the membership of {@code userId} in {@code room}. */
    private static boolean isRemoved(Room room, String userId) {
        StateEvent member = room.getCurrentState().get(EventTypes.MEMBER, userId);
        return member != null && !Memberships.isPresent(member.getMembership()) && !StateWrite.isOwnMembership(member);
    }

    /** Returns whether the user has declined {@code admission} or a copy of it, and has not joined that room anyway. */
    private boolean isDeclined(WriteIndex.Key key, StateWrite admission) {
        return Stream.concat(
                        Stream.of(admission),
                        graph.listIndexes().stream()
                                .filter(index -> !index.equals(targetIndex))
                                .flatMap(index -> streamNewestCopies(index, key, admission)
                                        .limit(1)))
                .anyMatch(invite -> Declines.isDeclined(context.store(), invite.event())
                        && invite.room().getCurrentState().getMembership(key.stateKey()) != Membership.JOIN);
    }

    private @Nullable String findLateSender(StateWrite write) {
        return write.room().equals(target) || new CopyTarget(graph, target).inheritsWrite(write)
                ? null
                : write.event().getSender();
    }

    /** The predecessor's create event is the original of an absent value. */
    private StateWrite getRootWrite() {
        return new StateWrite(predecessor, predecessor.getStateGraph().getEvent(0));
    }
}
