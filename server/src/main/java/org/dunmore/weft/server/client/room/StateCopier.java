package org.dunmore.weft.server.client.room;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.core.view.Declines;
import org.dunmore.weft.core.view.Seals;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.dunmore.weft.server.http.MatrixException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Computes the events that repeat an upgraded room's state in its replacement (docs/upgrades.md). Each copy names its original
 * event, so any server can tell that it exists, also after a loss of data.
 */
final class StateCopier {
    static final String COPY_OF = "org.dunmore.weft.copy_of";

    private static final Set<String> EXCLUDED_TYPES = Set.of(
            EventTypes.CREATE,
            EventTypes.POWER_LEVELS,
            EventTypes.THIRD_PARTY_INVITE,
            EventTypes.REDACTION,
            UpgradeLinks.TOMBSTONE_TYPE);

    private final KeyValueStore store;
    private final UpgradeLinks links;
    private final Room source;
    private final Room target;
    private final List<UpgradeLinks.Tombstone> tombstones;

    /** The state from which the upgrade created {@link #target}. It is empty for the room of a concurrent upgrade. */
    private final int snapshotFrontier;

    StateCopier(KeyValueStore store, UpgradeLinks links, Room source, Room target) {
        this.store = store;
        this.links = links;
        this.source = source;
        this.target = target;
        tombstones = links.listTombstones(source);
        snapshotFrontier = UpgradeLinks.isPredecessor(source, target)
                ? findTombstone().getFrontierBefore()
                : StateGraph.EMPTY_FRONTIER;
    }

    /** The room of a concurrent upgrade can name the replacement before the tombstone of their predecessor has arrived. */
    private StateEvent findTombstone() {
        return tombstones.stream()
                .filter(tombstone -> tombstone.successorId().equals(target.getId()))
                .findFirst()
                .orElseThrow(() ->
                        MatrixException.createNotFoundError(source.getId() + " has no tombstone for " + target.getId()))
                .event();
    }

    /** Returns the state that the upgrade saw. The join rule and the members follow the bans and the history visibility. */
    List<StateEvent> listSnapshot() {
        return source
                .getState(snapshotFrontier)
                .listEvents(
                        event -> !EXCLUDED_TYPES.contains(event.getType()) && event.getMembership() != Membership.LEAVE)
                .stream()
                .sorted(Comparator.comparingInt(event -> Memberships.isPresent(event.getMembership())
                        ? 2
                        : event.getType().equals(EventTypes.JOIN_RULES) ? 1 : 0))
                .toList();
    }

    /** Returns the changes that the upgrade did not see, in the order of the log. */
    List<StateEvent> listLateChanges() {
        StateGraph graph = source.getStateGraph();
        List<StateEvent> changes = new ArrayList<>();
        source.getCurrentState().forEachDifference(source.getState(snapshotFrontier), (_, event) -> {
            if (event != null && !EXCLUDED_TYPES.contains(event.getType())) {
                StateEvent change = concernsReplacement(event) ? event : event.skipInLineage(this::followsTombstone);
                if (change != null) {
                    changes.add(findAdmission(change));
                }
            }
        });
        graph.listEventsOfKey(EventTypes.POWER_LEVELS, "").stream()
                .filter(event -> snapshotFrontier != StateGraph.EMPTY_FRONTIER || event.getReplacedEvent() != null)
                .forEach(changes::add);
        changes.removeIf(event -> graph.includesEvent(snapshotFrontier, event));
        changes.sort(Comparator.comparingInt(StateEvent::getPosition));
        return changes;
    }

    /** Whoever knows of the upgrade and changes the old room, for example to mark its name, means only that room. A ban means both. */
    private boolean concernsReplacement(StateEvent event) {
        return !followsTombstone(event)
                || event.getMembership() == Membership.BAN
                || event.getType().equals(EventTypes.SEAL)
                || findOriginalId(source, event) != null;
    }

    private boolean followsTombstone(StateEvent event) {
        return tombstones.stream()
                .anyMatch(tombstone ->
                        source.getStateGraph().includesEvent(event.getFrontierBefore(), tombstone.event()));
    }

    /** Returns the invite that admitted a joined user, or else that user's first join. Other events are returned unchanged. */
    private static StateEvent findAdmission(StateEvent event) {
        if (event.getMembership() != Membership.JOIN) {
            return event;
        }
        StateEvent join = org.dunmore.weft.core.view.Memberships.findFirstJoin(event);
        StateEvent replaced = join.getReplacedEvent();
        return replaced != null && replaced.getMembership() == Membership.INVITE ? replaced : join;
    }

    /** Returns the content of the next event that the replacement needs for {@code event}, under the same key, or null. */
    @Nullable
    ObjectNode createCopy(StateEvent event) {
        EventId originalId = Objects.requireNonNullElse(findOriginalId(source, event), event.getId());
        if (isInherited(event, originalId)) {
            return null;
        }
        ObjectNode content = switch (event.getType()) {
            case EventTypes.MEMBER -> createMemberContent(event);
            case EventTypes.POWER_LEVELS -> createLevelsContent(event);
            default -> createSettingContent(event);
        };
        if (content == null || hasCopy(event, originalId, getMembership(event, content))) {
            return null;
        }
        content.put(COPY_OF, originalId.toString());
        if (JsonFields.serializeValue(content).length > EventBody.MAX_CONTENT_BYTES) {
            content.remove(content.has("reason") ? "reason" : COPY_OF);
        }
        return content;
    }

    /** Returns whether the replacement gets the change from its own predecessors. Its first levels name no original. */
    private boolean isInherited(StateEvent event, EventId originalId) {
        if (snapshotFrontier != StateGraph.EMPTY_FRONTIER) {
            return streamLevelCopies(source, event, originalId).anyMatch(this::isInSnapshot);
        }
        return links.listHeldPredecessors(target).stream()
                .anyMatch(room -> room.findPosition(originalId) >= 0
                        || streamLevelCopies(room, event, originalId).findAny().isPresent());
    }

    private static Stream<StateEvent> streamLevelCopies(Room room, StateEvent event, EventId originalId) {
        return event.getType().equals(EventTypes.POWER_LEVELS) && !originalId.equals(event.getId())
                ? room.getStateGraph().listEventsOfKey(EventTypes.POWER_LEVELS, "").stream()
                        .filter(copy -> originalId.equals(findOriginalId(room, copy)))
                : Stream.empty();
    }

    /** An erased event has lost the ID of its original, and counts as a copy of any. */
    private boolean hasCopy(StateEvent event, EventId originalId, Membership membership) {
        return target.getStateGraph().listEventsOfKey(event.getType(), event.getStateKey()).stream()
                .filter(candidate -> candidate.getMembership() == membership)
                .anyMatch(candidate -> originalId.equals(findOriginalId(target, candidate))
                        || target.getEvent(candidate.getPosition()).getBody().erasure() != null);
    }

    private @Nullable ObjectNode createSettingContent(StateEvent event) {
        ObjectNode content = links.readContent(source, event);
        boolean isSeal = event.getType().equals(EventTypes.SEAL);
        if (isSeal && content.has("ignored_event")) {
            // Such a seal voids only the forks of the old room that evade that event. Its copy would void everything.
            return null;
        }
        StateEvent current = target.getCurrentState().get(event.getType(), event.getStateKey());
        return current == null
                        || isCopy(current)
                        || (isSeal && content.path(Seals.SEALED).booleanValue(false))
                ? content
                : null;
    }

    private @Nullable ObjectNode createMemberContent(StateEvent event) {
        Membership membership = selectMembership(event);
        if (membership == Membership.NONE || (membership == Membership.INVITE && isDeclined(event))) {
            return null;
        }
        ObjectNode content = membership == event.getMembership()
                ? links.readContent(source, event).retain("reason", "is_direct")
                : JsonFields.createObject();
        return content.put("membership", membership.getJsonValue());
    }

    private boolean isDeclined(StateEvent event) {
        return Declines.isDeclined(store, event)
                && source.getCurrentState().getMembership(event.getStateKey()) != Membership.JOIN;
    }

    private Membership selectMembership(StateEvent event) {
        StateEvent current = target.getCurrentState().get(EventTypes.MEMBER, event.getStateKey());
        Membership copied = current != null && isCopy(current) ? current.getMembership() : Membership.NONE;
        return switch (event.getMembership()) {
            case BAN -> Membership.BAN;
            case JOIN, INVITE -> {
                if (copied == Membership.BAN) {
                    yield isInSnapshot(event) ? Membership.NONE : Membership.LEAVE;
                }
                yield current == null || (copied == Membership.LEAVE && !isInSnapshot(event))
                        ? Membership.INVITE
                        : Membership.NONE;
            }
            case LEAVE -> {
                boolean isKick =
                        !isOwnMembership(event) && current != null && Memberships.isPresent(current.getMembership());
                yield isKick || copied == Membership.BAN || copied == Membership.INVITE
                        ? Membership.LEAVE
                        : Membership.NONE;
            }
            case KNOCK, NONE -> Membership.NONE;
        };
    }

    private boolean isInSnapshot(StateEvent event) {
        return source.getStateGraph().includesEvent(snapshotFrontier, event);
    }

    /**
     * Returns whether the sender of a late {@code event} could write {@code content} in the replacement after joining it. Without this
     * check, a moderator who was demoted there could still act through a fork of the old room.
     */
    boolean isPermitted(StateEvent event, ObjectNode content) {
        RoomState state = target.getCurrentState();
        Membership membership = getMembership(event, content);
        boolean isUnban = membership == Membership.LEAVE && state.getMembership(event.getStateKey()) == Membership.BAN;
        StateEvent cause = isUnban ? findUnban(event) : event;
        if (cause == null || isInSnapshot(cause)) {
            return cause != null && !isUnban;
        }
        if (isOwnMembership(cause)) {
            return membership == Membership.LEAVE || state.getJoinRule().equals("public");
        }
        Membership senderMembership = state.getMembership(cause.getSender());
        if (senderMembership != Membership.JOIN && senderMembership != Membership.INVITE) {
            return false;
        }
        PowerLevels levels = state.getPowerLevels();
        long senderLevel = levels.getUserLevel(cause.getSender());
        String stateKey = event.getStateKey();
        return switch (event.getType()) {
            case EventTypes.MEMBER ->
                membership == Membership.INVITE
                        ? senderLevel >= levels.getInviteLevel()
                        : senderLevel > levels.getUserLevel(stateKey)
                                && (membership == Membership.BAN || senderLevel >= levels.getKickLevel())
                                && ((membership == Membership.LEAVE && !isUnban)
                                        || senderLevel >= levels.getBanLevel());
            case EventTypes.SEAL ->
                senderLevel >= levels.getBanLevel()
                        && (stateKey.startsWith(StateChange.USER_SEAL_PREFIX)
                                ? senderLevel
                                        > levels.getUserLevel(stateKey.substring(StateChange.USER_SEAL_PREFIX.length()))
                                : levels.exceedsServer(
                                        senderLevel, stateKey.substring(StateChange.SERVER_SEAL_PREFIX.length())));
            default -> senderLevel >= levels.getRequiredLevel(event.getType(), true);
        };
    }

    /** Returns the latest unban in the lineage of the member event {@code event}, if it ended the ban that the replacement has. */
    private @Nullable StateEvent findUnban(StateEvent event) {
        EventId banId = findOriginalId(
                target, requireNonNull(target.getCurrentState().get(EventTypes.MEMBER, event.getStateKey())));
        StateEvent unban = null;
        StateEvent successor = event;
        for (StateEvent replaced = event.getReplacedEvent(); replaced != null; replaced = replaced.getReplacedEvent()) {
            if (replaced.getMembership() == Membership.BAN) {
                unban = unban == null ? successor : unban;
                if (Objects.requireNonNullElse(findOriginalId(source, replaced), replaced.getId())
                        .equals(banId)) {
                    return unban;
                }
            }
            successor = replaced;
        }
        return null;
    }

    /** Applies each entry that {@code event} changed. If the replacement has changed it too, the more restrictive level stays. */
    private @Nullable ObjectNode createLevelsContent(StateEvent event) {
        if (source.getCurrentState().getMembership(event.getSender()) == Membership.BAN
                || source.getCurrentState().isCanceled(event)) {
            return null;
        }
        LevelDocument before = LevelDocument.readLevels(source, event.getFrontierBefore());
        LevelDocument after = LevelDocument.readLevels(source, event.getFrontierAfter());
        ObjectNode content = LevelDocument.readContent(target, target.getCurrentState());
        LevelDocument current = LevelDocument.parseContent(content);
        PowerLevels levels = target.getCurrentState().getPowerLevels();
        long senderLevel = levels.getUserLevel(event.getSender());
        // Like a ban, a user's level is copied also after the tombstone, which its sender may not have seen yet.
        boolean includesThresholds = concernsReplacement(event);
        Set<LevelDocument.Entry> overriddenEntries = source.getCurrentState().listLevelEntries().stream()
                .filter(entry ->
                        !source.getStateGraph().includesEvent(entry.winner().getFrontierAfter(), event))
                .map(entry -> new LevelDocument.Entry(entry.section(), entry.name()))
                .filter(
                        Set.copyOf(after.listDifferences(LevelDocument.readLevels(source, source.getCurrentFrontier())))
                                ::contains)
                .collect(Collectors.toSet());
        for (LevelDocument.Entry entry : before.listDifferences(after)) {
            boolean isUser = entry.section().equals(LevelDocument.USERS);
            if (!isUser && !includesThresholds) {
                continue;
            }
            long absentLevel = isUser ? levels.getDefaultUserLevel() : Long.MIN_VALUE;
            long oldLevel = isUser
                    ? levels.getUserLevel(entry.name())
                    : Objects.requireNonNullElse(current.findLevel(entry), absentLevel);
            long newLevel = Objects.requireNonNullElse(after.findLevel(entry), absentLevel);
            boolean isRestriction = (isUser || entry.equals(new LevelDocument.Entry("", "users_default")))
                    ? newLevel < oldLevel
                    : newLevel > oldLevel;
            boolean isPermitted = Math.max(oldLevel, newLevel) <= senderLevel
                    && oldLevel != PowerLevels.INFINITE
                    && (!isUser || oldLevel < senderLevel || entry.name().equals(event.getSender()));
            if (isPermitted
                    && (isRestriction
                            || (Objects.equals(current.findLevel(entry), before.findLevel(entry))
                                    && !overriddenEntries.contains(entry)))) {
                after.copyEntry(entry, content);
            }
        }
        return LevelDocument.parseContent(content).equals(current) ? null : LevelDocument.encodeChange(target, content);
    }

    private boolean isCopy(StateEvent targetEvent) {
        return findOriginalId(target, targetEvent) != null;
    }

    private static @Nullable EventId findOriginalId(Room room, StateEvent event) {
        return isOwnMembership(event)
                ? null
                : Contents.findEventId(room.getEvent(event.getPosition()).getBody(), COPY_OF);
    }

    private static boolean isOwnMembership(StateEvent event) {
        return event.getType().equals(EventTypes.MEMBER) && event.getSender().equals(event.getStateKey());
    }

    private static Membership getMembership(StateEvent event, ObjectNode content) {
        return !event.getType().equals(EventTypes.MEMBER)
                ? Membership.NONE
                : Membership.parse(content.path("membership").stringValue(""));
    }
}
