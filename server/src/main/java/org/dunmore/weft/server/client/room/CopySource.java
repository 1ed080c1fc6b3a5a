package org.dunmore.weft.server.client.room;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
            verdict = target.hasCopy(write) || (grantDepth <= MAX_GRANT_DEPTH && isPermitted(write));
            grantDepth--;
            verdicts.put(write, verdict);
        }
        return verdict;
    }

    private boolean isPermitted(StateWrite write) {
        StateEvent event = write.event();
        RoomState before = room.getState(event.getFrontierBefore());
        if (StateWrite.isOwnMembership(event)) {
            return event.getMembership() == Membership.LEAVE || isPublic(before);
        }
        if (!isMember(event.getSender(), before)) {
            return false;
        }
        long senderLevel = getSenderLevel(event, before);
        // The old room has checked an undiminished level against all entries but those that were set in the
        // replacement.
        boolean isDiminished = senderLevel < before.getPowerLevels().getUserLevel(event.getSender());
        return listRequirements(write).stream()
                        .allMatch(requirement -> senderLevel >= requirement.level
                                || (!isDiminished
                                        && requirement.entries.stream()
                                                .allMatch(entry -> target.findUserLevel(entry) == null)))
                && (!isServerSeal(event)
                        || target.room
                                .getCurrentState()
                                .getPowerLevels()
                                .exceedsServer(
                                        senderLevel,
                                        event.getStateKey().substring(StateChange.SERVER_SEAL_PREFIX.length())));
    }

    private boolean isPublic(RoomState before) {
        StateEvent joinRule = before.get(EventTypes.JOIN_RULES, "");
        return target.room.getCurrentState().getJoinRule().equals("public")
                || (joinRule != null
                        && target.findUserWrite(EventTypes.JOIN_RULES, "") == null
                        && isAccepted(new StateWrite(room, joinRule)));
    }

    /** A removal in the replacement counts for good, so that a readmission revives no refused change. */
    private boolean isMember(String userId, RoomState before) {
        if (target.streamUserWrites(EventTypes.MEMBER, userId)
                .anyMatch(write -> write.isKick() || write.isBanOrSeal())) {
            return false;
        }
        Membership membership = target.room.getCurrentState().getMembership(userId);
        if (membership == Membership.JOIN || membership == Membership.INVITE) {
            return true;
        }
        StateWrite admission = target.findUserWrite(EventTypes.MEMBER, userId) == null
                ? selectInLineage(before.get(EventTypes.MEMBER, userId))
                : null;
        return admission != null && admission.admitsUser();
    }

    /** Returns the lowest level that a user has set in the replacement, or else the level that an accepted write had granted. */
    private long getSenderLevel(StateEvent event, RoomState before) {
        LevelDocument.Entry entry = new LevelDocument.Entry(LevelDocument.USERS, event.getSender());
        long currentLevel = target.room.getCurrentState().getPowerLevels().getUserLevel(event.getSender());
        long usedLevel = before.getPowerLevels().getUserLevel(event.getSender());
        return target.streamUserLevels(entry)
                .mapToLong(StateWrite::getPermissiveness)
                .min()
                .orElseGet(() -> {
                    StateWrite grant = usedLevel <= currentLevel
                            ? null
                            : index.selectLevel(
                                    entry,
                                    write -> write.isIncludedIn(event.getFrontierBefore())
                                            && concernsTarget(write)
                                            && isAccepted(write));
                    return grant == null || grant.level() == null
                            ? currentLevel
                            : Math.max(currentLevel, grant.getPermissiveness());
                });
    }

    /** A level that the replacement demands, and the entries that determine it. */
    private record Requirement(long level, List<LevelDocument.Entry> entries) {
        Requirement(long level, String property) {
            this(level, List.of(new LevelDocument.Entry("", property)));
        }
    }

    private List<Requirement> listRequirements(StateWrite write) {
        PowerLevels levels = target.room.getCurrentState().getPowerLevels();
        StateEvent event = write.event();
        String stateKey = event.getStateKey();
        Requirement ban = new Requirement(levels.getBanLevel(), "ban");
        if (event.getType().equals(EventTypes.MEMBER)) {
            if (write.admitsUser()) {
                return List.of(new Requirement(levels.getInviteLevel(), "invite"));
            }
            Requirement kick = new Requirement(levels.getKickLevel(), "kick");
            Requirement rank = createRankRequirement(levels, stateKey);
            return write.isUnban() ? List.of(rank, kick, ban) : List.of(rank, write.isKick() ? kick : ban);
        }
        if (event.getType().equals(EventTypes.SEAL)) {
            return isServerSeal(event)
                    ? List.of(ban)
                    : List.of(
                            ban,
                            createRankRequirement(levels, stateKey.substring(StateChange.USER_SEAL_PREFIX.length())));
        }
        Requirement type = new Requirement(
                levels.getRequiredLevel(event.getType(), true),
                List.of(
                        new LevelDocument.Entry(LevelDocument.EVENTS, event.getType()),
                        new LevelDocument.Entry("", "state_default")));
        LevelDocument.Entry entry = write.entry();
        if (entry == null) {
            return List.of(type);
        }
        Requirement newValue = new Requirement(Objects.requireNonNullElse(write.level(), Long.MIN_VALUE), List.of());
        if (entry.section().equals(LevelDocument.USERS)) {
            return entry.name().equals(event.getSender())
                    ? List.of(type, newValue)
                    : List.of(type, newValue, createRankRequirement(levels, entry.name()));
        }
        StateWrite current = target.index.selectLevel(entry, _ -> true);
        long oldLevel = Objects.requireNonNullElse(
                current == null ? null : current.level(), LevelDocument.getDefaultLevel(entry));
        return List.of(type, newValue, new Requirement(oldLevel, List.of(entry)));
    }

    private static Requirement createRankRequirement(PowerLevels levels, String userId) {
        return new Requirement(
                Math.min(levels.getUserLevel(userId), PowerLevels.INFINITE - 1) + 1,
                List.of(new LevelDocument.Entry(LevelDocument.USERS, userId), StateWrite.USERS_DEFAULT));
    }

    private static boolean isServerSeal(StateEvent event) {
        return event.getType().equals(EventTypes.SEAL)
                && event.getStateKey().startsWith(StateChange.SERVER_SEAL_PREFIX);
    }
}
