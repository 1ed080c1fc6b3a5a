package org.dunmore.weft.server.client.room;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.jspecify.annotations.Nullable;

/**
 * The resolved state of a replaced room, without the changes that its replacement refuses. It refuses what its own users' decisions
 * forbid: otherwise a moderator who was demoted there could still act through a fork of the old room. An instance is valid until one
 * of the rooms changes.
 */
final class CopySource {
    /** The longest chain of grants that is followed. A longer one is accepted in parts, as its copies appear. */
    private static final int MAX_GRANT_DEPTH = 32;

    private final UpgradeLinks links;
    private final WriteIndex index;
    private final Room room;
    private final CopyTarget target;
    private final List<Room> relatedRooms;
    private final Map<StateWrite, Boolean> verdicts = new HashMap<>();
    private int grantDepth;

    /** {@code relatedRooms} are the rooms whose changes reach {@code target} without this one. */
    CopySource(UpgradeLinks links, WriteIndex index, CopyTarget target, List<Room> relatedRooms) {
        this.links = links;
        this.index = index;
        this.target = target;
        this.relatedRooms = relatedRooms;
        room = index.room;
    }

    @Nullable
    StateWrite selectWrite(WriteIndex.Key key) {
        return selectInLineage(room.getCurrentState().get(key.type(), key.stateKey()));
    }

    @Nullable
    StateWrite selectLevel(LevelDocument.Entry entry) {
        return index.selectLevel(entry, write -> concernsTarget(write) && isAccepted(write));
    }

    /** Returns the newest accepted write. What follows a refused unban is refused too. */
    @Nullable
    StateWrite selectInLineage(@Nullable StateEvent newest) {
        StateWrite selected = null;
        for (StateEvent event = newest; event != null; event = event.getReplacedEvent()) {
            if (room.getCurrentState().isCanceled(event)) {
                continue;
            }
            event = StateWrite.findAdmission(event);
            StateWrite write = new StateWrite(room, event);
            if (!concernsTarget(write)) {
                continue;
            }
            if (isAccepted(write)) {
                selected = selected == null ? write : selected;
                if (!event.getType().equals(EventTypes.MEMBER)
                        || write.isUnban()
                        || write.isBanOrSeal()
                        || write.isIncludedIn(index.snapshotFrontier)) {
                    break;
                }
            } else if (write.isUnban()) {
                selected = null;
            }
        }
        return selected;
    }

    /** Whoever knows of the upgrade and changes the old room, for example to mark its name, means only that room. Moderation means both. */
    private boolean concernsTarget(StateWrite write) {
        StateEvent event = write.event();
        LevelDocument.Entry entry = write.entry();
        CopyMark mark = write.findMark();
        if (index.snapshotFrontier == StateGraph.EMPTY_FRONTIER
                && ((entry != null && event.getReplacedEvent() == null)
                        || (mark != null
                                && relatedRooms.stream()
                                        .anyMatch(related -> !related.equals(room) && mark.hasOriginalIn(related))))) {
            return false;
        }
        if (event.getType().equals(EventTypes.SEAL)) {
            // Such a seal voids only the forks of the old room that evade that event. Its copy would void everything.
            return !Contents.parseContent(write.getBody()).has("ignored_event");
        }
        return mark != null
                || write.isBanOrSeal()
                || write.isUnban()
                || (entry != null && entry.section().equals(LevelDocument.USERS))
                || write.isIncludedIn(index.snapshotFrontier)
                || !links.followsUpgrade(room, event);
    }

    private boolean isAccepted(StateWrite write) {
        LevelDocument.Entry entry = write.entry();
        if (write.isIncludedIn(index.snapshotFrontier)) {
            // A level that an earlier room version had dropped before the upgrade stays dropped.
            return entry == null
                    || LevelDocument.storesDeltas(room)
                    || Optional.ofNullable(room.getState(index.snapshotFrontier).get(EventTypes.POWER_LEVELS, ""))
                            .filter(levels -> levels.hasInLineage(write.event()))
                            .isPresent();
        }
        Boolean verdict = verdicts.get(write);
        if (verdict == null) {
            grantDepth++;
            verdict = grantDepth <= MAX_GRANT_DEPTH
                    && (isPermitted(write, new TargetDecisions(target, null))
                            || target.streamCopies(write)
                                    .anyMatch(copy -> isPermitted(write, new TargetDecisions(target, copy))));
            grantDepth--;
            verdicts.put(write, verdict);
        }
        return verdict;
    }

    private boolean isPermitted(StateWrite write, TargetDecisions decisions) {
        StateEvent event = write.event();
        RoomState before = room.getState(event.getFrontierBefore());
        if (StateWrite.isOwnMembership(event)) {
            return event.getMembership() == Membership.LEAVE || isPublic(before, decisions);
        }
        if (!isMember(event.getSender(), before, decisions)) {
            return false;
        }
        long senderLevel = getSenderLevel(event, before, decisions);
        // The old room has checked an undiminished level against all entries but those that were set in the
        // replacement.
        boolean isDiminished = senderLevel < before.getPowerLevels().getUserLevel(event.getSender());
        for (Requirement requirement : listRequirements(write)) {
            List<StateWrite> userLevels = requirement.entries.stream()
                    .flatMap(target::streamUserLevels)
                    .toList();
            if ((isDiminished || userLevels.stream().anyMatch(decisions::isBinding))
                    && senderLevel < requirement.level.applyAsLong(decisions.getStateAtCopy(userLevels.stream()))) {
                return false;
            }
        }
        return !isServerSeal(event)
                || decisions
                        .getStateAtCopy(Stream.empty())
                        .getPowerLevels()
                        .exceedsServer(
                                senderLevel, event.getStateKey().substring(StateChange.SERVER_SEAL_PREFIX.length()));
    }

    private boolean isPublic(RoomState before, TargetDecisions decisions) {
        StateEvent joinRule = before.get(EventTypes.JOIN_RULES, "");
        List<StateWrite> userRules =
                target.streamUserWrites(EventTypes.JOIN_RULES, "").toList();
        return decisions.getLatestState(userRules.stream()).getJoinRule().equals("public")
                || (joinRule != null
                        && userRules.stream().noneMatch(decisions::isBinding)
                        && isAccepted(new StateWrite(room, joinRule)));
    }

    /** A removal in the replacement counts for good, so that a readmission revives no refused change. */
    private boolean isMember(String userId, RoomState before, TargetDecisions decisions) {
        List<StateWrite> userWrites =
                target.streamUserWrites(EventTypes.MEMBER, userId).toList();
        if (userWrites.stream()
                .anyMatch(write -> decisions.isBinding(write) && (write.isKick() || write.isBanOrSeal()))) {
            return false;
        }
        Membership membership = decisions.getLatestState(userWrites.stream()).getMembership(userId);
        if (membership == Membership.JOIN || membership == Membership.INVITE) {
            return true;
        }
        StateEvent join = before.get(EventTypes.MEMBER, userId);
        // As in one room, a leave cancels no concurrent change.
        if (join == null || userWrites.stream().anyMatch(decisions::precedesCopy)) {
            return false;
        }
        if (index.snapshotFrontier == StateGraph.EMPTY_FRONTIER) {
            return isAccepted(new StateWrite(room, StateWrite.findAdmission(join)));
        }
        StateWrite admission = selectInLineage(join);
        return admission != null && admission.admitsUser();
    }

    /** Returns the lowest level that a user has set in the replacement, or else the level that an accepted write had granted. */
    private long getSenderLevel(StateEvent event, RoomState before, TargetDecisions decisions) {
        LevelDocument.Entry entry = new LevelDocument.Entry(LevelDocument.USERS, event.getSender());
        long latestLevel = decisions
                .getLatestState(target.streamUserLevels(entry))
                .getPowerLevels()
                .getUserLevel(event.getSender());
        PowerLevels usedLevels = before.getPowerLevels();
        LevelDocument.Entry usedEntry = usedLevels.listsUser(event.getSender()) ? entry : StateWrite.USERS_DEFAULT;
        return Stream.of(entry, usedEntry)
                .distinct()
                .flatMap(target::streamUserLevels)
                .filter(decisions::isBinding)
                .mapToLong(StateWrite::getPermissiveness)
                .min()
                .orElseGet(() -> {
                    StateWrite grant = usedLevels.getUserLevel(event.getSender()) <= latestLevel
                            ? null
                            : index.selectLevel(
                                    usedEntry,
                                    write -> write.isIncludedIn(event.getFrontierBefore()) && isAccepted(write));
                    return grant == null || grant.level() == null
                            ? latestLevel
                            : Math.max(latestLevel, grant.getPermissiveness());
                });
    }

    /** A level that a state of the replacement demands, and the entries that determine it. */
    private record Requirement(ToLongFunction<RoomState> level, List<LevelDocument.Entry> entries) {
        Requirement(String property, ToLongFunction<PowerLevels> level) {
            this(state -> level.applyAsLong(state.getPowerLevels()), List.of(new LevelDocument.Entry("", property)));
        }
    }

    private List<Requirement> listRequirements(StateWrite write) {
        StateEvent event = write.event();
        String stateKey = event.getStateKey();
        Requirement ban = new Requirement("ban", PowerLevels::getBanLevel);
        if (event.getType().equals(EventTypes.MEMBER)) {
            if (write.admitsUser()) {
                return List.of(new Requirement("invite", PowerLevels::getInviteLevel));
            }
            Requirement kick = new Requirement("kick", PowerLevels::getKickLevel);
            Requirement rank = createRankRequirement(stateKey);
            return write.isUnban() ? List.of(rank, kick, ban) : List.of(rank, write.isKick() ? kick : ban);
        }
        if (event.getType().equals(EventTypes.SEAL)) {
            return isServerSeal(event)
                    ? List.of(ban)
                    : List.of(ban, createRankRequirement(stateKey.substring(StateChange.USER_SEAL_PREFIX.length())));
        }
        Requirement type = new Requirement(
                state -> state.getPowerLevels().getRequiredLevel(event.getType(), true),
                List.of(
                        new LevelDocument.Entry(LevelDocument.EVENTS, event.getType()),
                        new LevelDocument.Entry("", "state_default")));
        LevelDocument.Entry entry = write.entry();
        if (entry == null) {
            return List.of(type);
        }
        Requirement newValue =
                new Requirement(_ -> Objects.requireNonNullElse(write.level(), Long.MIN_VALUE), List.of());
        if (entry.section().equals(LevelDocument.USERS)) {
            return entry.name().equals(event.getSender())
                    ? List.of(type, newValue)
                    : List.of(type, newValue, createRankRequirement(entry.name()));
        }
        ToLongFunction<RoomState> oldLevel = state -> Objects.requireNonNullElse(
                LevelDocument.parseContent(LevelDocument.readContent(target.room, state))
                        .findLevel(entry),
                LevelDocument.getDefaultLevel(entry));
        return List.of(type, newValue, new Requirement(oldLevel, List.of(entry)));
    }

    private static Requirement createRankRequirement(String userId) {
        return new Requirement(
                state -> Math.min(state.getPowerLevels().getUserLevel(userId), PowerLevels.INFINITE - 1) + 1,
                List.of(new LevelDocument.Entry(LevelDocument.USERS, userId), StateWrite.USERS_DEFAULT));
    }

    private static boolean isServerSeal(StateEvent event) {
        return event.getType().equals(EventTypes.SEAL)
                && event.getStateKey().startsWith(StateChange.SERVER_SEAL_PREFIX);
    }
}
