package org.dunmore.weft.server.client.room;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.RetentionPolicies;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.jspecify.annotations.Nullable;

/**
 * Decides which changes of a replaced room one of its replacements accepts. It refuses what its own users' decisions forbid: otherwise a
 * moderator who was demoted there could still act through a fork of the old room. An instance is valid until one of the rooms changes.
 */
final class CopySource {
    /** The longest chain of grants that is followed. A longer one is accepted in parts, as its copies appear. */
    private static final int MAX_GRANT_DEPTH = 32;

    /** Those for the redaction of another user's event. */
    static final List<Requirement> REDACTION_REQUIREMENTS = List.of(
            new Requirement("redact", PowerLevels::getRedactLevel),
            new Requirement(
                    state -> state.getPowerLevels().getRequiredLevel(EventTypes.REDACTION, false),
                    List.of(
                            new LevelDocument.Entry(LevelDocument.EVENTS, EventTypes.REDACTION),
                            new LevelDocument.Entry("", "events_default")),
                    0));

    private final WriteIndex index;
    private final Room room;
    private final boolean hasPredecessor;
    private final CopyTarget target;
    private final Map<StateWrite, Boolean> verdicts = new HashMap<>();
    private final @Nullable EntryMerger strictMerger;
    private int grantDepth;

    /** The decisions that {@code strictMerger} revokes neither refuse nor permit anything. If it is null, all decisions count. */
    CopySource(UpgradeGraph graph, Room room, Room replacement, @Nullable EntryMerger strictMerger) {
        this.room = room;
        this.strictMerger = strictMerger;
        index = graph.getIndex(room);
        hasPredecessor = graph.getNode(room).predecessor() != null;
        target = new CopyTarget(graph, replacement);
    }

    /** A write is judged at its first receipts and the copies before those. Only without a receipt do all decisions bind it. */
    boolean isAccepted(StateWrite write) {
        if (target.inheritsVerdict(write)) {
            return true;
        }
        Boolean verdict = verdicts.get(write);
        if (verdict == null) {
            List<StateWrite> receipts = target.listFirstReceipts(write);
            Stream<StateWrite> copies = target.streamCopies(write).filter(copy -> !copy.followsAny(receipts));
            grantDepth++;
            try {
                verdict = grantDepth <= MAX_GRANT_DEPTH
                        && ((receipts.isEmpty() && isPermittedAt(write, null))
                                || isPermittedAtAny(write, Stream.concat(receipts.stream(), copies)));
            } finally {
                grantDepth--;
            }
            verdicts.put(write, verdict);
        }
        return verdict;
    }

    /** Returns whether a later decision in the replacement could still change the verdict on {@code write}. */
    boolean needsReceipt(StateWrite write) {
        return !(StateWrite.isOwnMembership(write.event()) && !write.admitsUser())
                && !target.inheritsVerdict(write)
                && target.listFirstReceipts(write).isEmpty()
                && !isPermittedAtAny(write, target.streamCopies(write));
    }

    private boolean isPermittedAtAny(StateWrite write, Stream<StateWrite> copies) {
        return copies.anyMatch(copy -> isPermittedAt(write, copy));
    }

    private boolean isPermittedAt(StateWrite write, @Nullable StateWrite copy) {
        return isPermitted(
                write, new TargetDecisions(target, copy, strictMerger == null ? _ -> false : strictMerger::isRevoked));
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
                    && senderLevel < decisions.readLevel(requirement, decisions.getStateAtCopy(userLevels.stream()))) {
                return false;
            }
        }
        return !isServerSeal(event) || exceedsRemainingLevels(event, decisions, senderLevel);
    }

    /** Like {@link #exceedsSealedServer}, but without the levels that are revoked or canceled. */
    private static boolean exceedsRemainingLevels(StateEvent seal, TargetDecisions decisions, long senderLevel) {
        RoomState state = decisions.getStateAtCopy(Stream.empty());
        String serverName = seal.getStateKey().substring(StateChange.SERVER_SEAL_PREFIX.length());
        Requirement defaultRank = new Requirement(StateWrite.USERS_DEFAULT.name(), PowerLevels::getDefaultUserLevel);
        return senderLevel > decisions.readLevel(defaultRank, state)
                && state.getPowerLevels().listUsersAbove(senderLevel - 1).stream()
                        .filter(userId -> Identifiers.isUserOfServer(userId, serverName))
                        .allMatch(userId -> senderLevel > decisions.readLevel(createLevelRequirement(userId), state));
    }

    /** Returns true for an event that seals no server. */
    static boolean exceedsSealedServer(StateEvent event, RoomState state, long senderLevel) {
        return !isServerSeal(event)
                || state.getPowerLevels()
                        .exceedsServer(
                                senderLevel, event.getStateKey().substring(StateChange.SERVER_SEAL_PREFIX.length()));
    }

    private boolean isPublic(RoomState before, TargetDecisions decisions) {
        StateEvent joinRule = before.get(EventTypes.JOIN_RULES, "");
        List<StateWrite> userRules =
                target.streamUserWrites(EventTypes.JOIN_RULES, "").toList();
        return target.isPublicForSuccessors(decisions.getLatestState(userRules.stream()))
                || (joinRule != null
                        && before.getJoinRule().equals("public")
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
        // As in one room, a leave cancels no concurrent change.
        StateWrite lastWrite =
                userWrites.stream().filter(decisions::precedesCopy).findFirst().orElse(null);
        // The state can have later events that are no decisions, such as copies.
        boolean wasPresent = isAdmitted(decisions.getStateBeforeCopy(), userId);
        if (lastWrite != null && lastWrite.admitsUser() && wasPresent) {
            return true;
        }
        boolean hadLeft =
                lastWrite != null && !lastWrite.admitsUser() && (!wasPresent || decisions.isAdmissionUndone(userId));
        if (hadLeft && !decisions.hasConcurrentDecision(userWrites)) {
            return false;
        }
        if (isAdmitted(decisions.getLatestState(userWrites.stream()), userId)) {
            return true;
        }
        StateEvent join = before.get(EventTypes.MEMBER, userId);
        if (join == null || hadLeft) {
            return false;
        }
        StateWrite admission = new StateWrite(room, StateWrite.findAdmission(join));
        return index.concernsSuccessor(admission) && isAccepted(admission);
    }

    private static boolean isAdmitted(RoomState state, String userId) {
        Membership membership = state.getMembership(userId);
        return membership == Membership.JOIN || membership == Membership.INVITE;
    }

    /** Returns the lowest level that a user has set in the replacement, or else that of a creator or of an accepted grant. */
    private long getSenderLevel(StateEvent event, RoomState before, TargetDecisions decisions) {
        LevelDocument.Entry entry = new LevelDocument.Entry(LevelDocument.USERS, event.getSender());
        Requirement requirement = createLevelRequirement(event.getSender());
        // The latest state has later promotions, and the state before the copy has grants that were refused since.
        long heldLevel = Math.min(
                decisions.readLevel(requirement, decisions.getLatestState(target.streamUserLevels(entry))),
                decisions.readLevel(requirement, decisions.getStateBeforeCopy()));
        PowerLevels usedLevels = before.getPowerLevels();
        LevelDocument.Entry usedEntry = usedLevels.listsUser(event.getSender()) ? entry : StateWrite.USERS_DEFAULT;
        List<StateWrite> entryWrites =
                target.streamUserLevels(entry).filter(decisions::isBinding).toList();
        Stream<StateWrite> defaultWrites = target.streamUserLevels(StateWrite.USERS_DEFAULT)
                .filter(write -> !usedEntry.equals(entry) || appliesAfterRemoval(write, entry, entryWrites))
                .filter(decisions::isBinding);
        return Stream.concat(entryWrites.stream(), defaultWrites)
                .mapToLong(StateWrite::getPermissiveness)
                .min()
                .orElseGet(() -> {
                    long usedLevel = usedLevels.getUserLevel(event.getSender());
                    return usedLevel <= heldLevel || usedLevels.isCreator(event.getSender())
                            ? Math.max(usedLevel, heldLevel)
                            : Math.max(heldLevel, getGrantedLevel(usedEntry, event, decisions));
                });
    }

    /** Returns whether {@code defaultWrite} sets the level of the user of {@code entry}, which one of {@code entryWrites} has removed. */
    private static boolean appliesAfterRemoval(
            StateWrite defaultWrite, LevelDocument.Entry entry, List<StateWrite> entryWrites) {
        return entryWrites.stream()
                        .anyMatch(write -> write.level() == null
                                && write.isIncludedIn(defaultWrite.event().getFrontierAfter()))
                && defaultWrite.selectEntry(entry).level() == null;
    }

    /** Returns the level that {@code entry} gives before {@code event}, without the writes that are refused or revoked. */
    private long getGrantedLevel(LevelDocument.Entry entry, StateEvent event, TargetDecisions decisions) {
        StateWrite grant = EntryMerger.listRoomHeads(
                        index,
                        CopiedRegister.createForEntry(entry),
                        write -> write.isIncludedIn(event.getFrontierBefore())
                                && isAccepted(write)
                                && !decisions.revocationFilter().test(write))
                .stream()
                .min(Comparator.comparingLong(StateWrite::getPermissiveness))
                .orElse(null);
        Long level = grant != null ? grant.level() : findInheritedLevel(entry, event);
        if (level != null) {
            return level;
        }
        return entry.equals(StateWrite.USERS_DEFAULT)
                ? LevelDocument.getDefaultLevel(entry)
                : getGrantedLevel(StateWrite.USERS_DEFAULT, event, decisions);
    }

    /**
     * Returns the value that first levels or copies gave to {@code entry} before {@code event}, and before the users' writes that it follows.
     * {@link SenderRights} checks that value against the earlier rooms.
     */
    private @Nullable Long findInheritedLevel(LevelDocument.Entry entry, StateEvent event) {
        if (!hasPredecessor) {
            return null;
        }
        StateEvent first = index.streamLevelWrites(entry, _ -> true)
                .filter(write -> write.isIncludedIn(event.getFrontierBefore()))
                .map(StateWrite::event)
                .min(Comparator.comparingInt(StateEvent::getIndex))
                .orElse(event);
        return room.getState(first.getFrontierBefore()).getPowerLevels().findEntryLevel(entry.section(), entry.name());
    }

    /**
     * A level that a state of the replacement demands, and the entries that determine it.
     *
     * @param margin by how much {@code level} exceeds that of the first of {@code entries} that has one: 1 for the rank of a user, and otherwise 0
     */
    record Requirement(ToLongFunction<RoomState> level, List<LevelDocument.Entry> entries, int margin) {
        Requirement(String property, ToLongFunction<PowerLevels> level) {
            this(state -> level.applyAsLong(state.getPowerLevels()), List.of(new LevelDocument.Entry("", property)), 0);
        }
    }

    static List<Requirement> listRequirements(StateWrite write) {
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
                        new LevelDocument.Entry("", "state_default")),
                0);
        if (event.getType().equals(UpgradeLinks.SUBSTITUTE_TYPE)) {
            return List.of(type, new Requirement(_ -> RoomPlan.ADMINISTRATOR_LEVEL, List.of(), 0));
        }
        LevelDocument.Entry entry = write.entry();
        if (entry == null) {
            return event.getType().equals(RetentionPolicies.EVENT_TYPE)
                            && write.room()
                                    .getState(event.getFrontierBefore())
                                    .getPowerLevels()
                                    .permitsRedaction(event.getSender())
                    ? List.of(type, new Requirement("redact", PowerLevels::getRedactLevel))
                    : List.of(type);
        }
        Requirement newValue =
                new Requirement(_ -> Objects.requireNonNullElse(write.level(), Long.MIN_VALUE), List.of(), 0);
        if (entry.section().equals(LevelDocument.USERS)) {
            return entry.name().equals(event.getSender())
                    ? List.of(type, newValue)
                    : List.of(type, newValue, createRankRequirement(entry.name()));
        }
        ToLongFunction<RoomState> oldLevel = state -> Objects.requireNonNullElse(
                state.getPowerLevels().findEntryLevel(entry.section(), entry.name()),
                LevelDocument.getDefaultLevel(entry));
        return List.of(type, newValue, new Requirement(oldLevel, List.of(entry), 0));
    }

    private static Requirement createRankRequirement(String userId) {
        Requirement user = createLevelRequirement(userId);
        return new Requirement(
                state -> Math.min(user.level.applyAsLong(state), PowerLevels.INFINITE - 1) + 1, user.entries, 1);
    }

    private static Requirement createLevelRequirement(String userId) {
        return new Requirement(
                state -> state.getPowerLevels().getUserLevel(userId),
                List.of(new LevelDocument.Entry(LevelDocument.USERS, userId), StateWrite.USERS_DEFAULT),
                0);
    }

    private static boolean isServerSeal(StateEvent event) {
        return event.getType().equals(EventTypes.SEAL)
                && event.getStateKey().startsWith(StateChange.SERVER_SEAL_PREFIX);
    }
}
