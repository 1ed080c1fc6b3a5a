package org.dunmore.weft.server.client.room;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.RoomMoves;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.jspecify.annotations.Nullable;

/**
 * Merges the users' writes of one register in all rooms of an upgrade (docs/reference/upgrades.md). It first drops those that are
 * canceled, that a later room refuses, or whose right an earlier room has revoked. Of the remaining ones that no other follows, the <em>heads</em>, the most restrictive wins. An
 * instance is valid until one of the rooms changes.
 */
final class EntryMerger {
    /** The longest chain of joins that is followed through copied invites. */
    private static final int MAX_ADMISSION_DEPTH = 64;

    private final UpgradeGraph graph;
    private final Map<List<Room>, CopySource> sourcesByRooms = new HashMap<>();
    private final Map<StateWrite, Boolean> acceptanceByWrite = new HashMap<>();
    private final SenderRights rights;

    /**
     * Finds the revoked decisions, which refuse nothing. In it, all decisions refuse, so a write cannot revoke the decision that refuses it,
     * and no verdict depends on the order of the checks. Null in that merger itself.
     */
    private final @Nullable EntryMerger strictMerger;

    /**
     * The value of a register.
     *
     * @param uncopiedRestrictions the restrictive heads that a write in the target would not follow. They need a copy even if it changes
     *     nothing, or they would override a user's later decision
     */
    record Result(@Nullable StateWrite winner, List<StateWrite> uncopiedRestrictions) {}

    EntryMerger(UpgradeGraph graph) {
        this(graph, new EntryMerger(graph, null));
    }

    private EntryMerger(UpgradeGraph graph, @Nullable EntryMerger strictMerger) {
        this.graph = graph;
        this.strictMerger = strictMerger;
        rights = new SenderRights(graph, this);
    }

    Result mergeRegister(CopiedRegister register) {
        List<StateWrite> heads = listHeads(register, _ -> true);
        Room target = graph.getTarget().room();
        return new Result(
                heads.stream().min(createPrecedence(register)).orElse(null),
                heads.stream()
                        .filter(write -> register.isRestriction(write)
                                && !isKnown(register, write, target, target.getCurrentFrontier()))
                        .toList());
    }

    /** Returns the winner among the writes that {@code frontier} of {@code room} follows, and those of earlier rooms that are concurrent with it. */
    @Nullable
    StateWrite findWinnerBefore(CopiedRegister register, Room room, int frontier) {
        Predicate<StateWrite> filter = other -> other.room().equals(room)
                ? other.isIncludedIn(frontier)
                : graph.precedesRoom(other.room(), room)
                        && (isKnown(register, other, room, frontier) || bindsWithoutCopy(other, room));
        return listHeads(register, filter).stream()
                .min(createPrecedence(register))
                .orElse(null);
    }

    /**
     * Returns whether {@code write}, or its copy in a room between, does not follow the upgrade towards {@code later}. Any other write can
     * follow every event of that room, so only its copy binds there. As in one room, a leave cancels nothing.
     */
    private boolean bindsWithoutCopy(StateWrite write, Room later) {
        boolean isOwnLeave = StateWrite.isOwnMembership(write.event()) && !write.admitsUser();
        return !isOwnLeave
                && (!graph.getIndex(write.room()).followsUpgrade(write)
                        || graph.listIndexes().stream()
                                .filter(index -> graph.precedesRoom(write.room(), index.room)
                                        && graph.precedesRoom(index.room, later))
                                .anyMatch(index -> new CopyTarget(graph, index.room)
                                        .streamCopies(write)
                                        .anyMatch(copy -> !index.followsUpgrade(copy))));
    }

    private List<StateWrite> listHeads(CopiedRegister register, Predicate<StateWrite> filter) {
        List<StateWrite> roomHeads = listRemainingRoomHeads(register, filter);
        return roomHeads.stream()
                .filter(write -> roomHeads.stream().noneMatch(other -> supersedesWrite(register, other, write)))
                .toList();
    }

    /** Returns whether an earlier room has revoked the right that a user's {@code write} in a replacement needed. */
    boolean isRevoked(StateWrite write) {
        return rights.isRevoked(write);
    }

    /** Like {@link #isRevoked}, for the redaction of another user's event in {@code room}. */
    boolean isRedactionRevoked(Room room, StoredEvent redaction) {
        return rights.isRedactionRevoked(room, redaction);
    }

    /** Returns whether a remaining write of a later room follows {@code write}. */
    boolean isSuperseded(CopiedRegister register, StateWrite write) {
        return listRemainingRoomHeads(register, _ -> true).stream()
                .anyMatch(other -> supersedesWrite(register, other, write));
    }

    private List<StateWrite> listRemainingRoomHeads(CopiedRegister register, Predicate<StateWrite> filter) {
        return graph.listIndexes().stream()
                .flatMap(index ->
                        listRoomHeads(index, register, write -> filter.test(write) && isRemaining(write, 0)).stream())
                .toList();
    }

    /** Among equal values, a moderator's seal wins against an automatic one. Then the later room wins, and then the event that its own room has selected. */
    private Comparator<StateWrite> createPrecedence(CopiedRegister register) {
        return Comparator.comparingLong(register::getValue)
                .thenComparing(StateWrite::isAutomaticSeal)
                .thenComparingInt(write -> -graph.nodes.indexOf(graph.getNode(write.room())))
                .thenComparing(write -> !write.isInLineageOf(write.room().getCurrentFrontier()))
                .thenComparing(write -> write.event().getId());
    }

    /** Returns the writes in the room of {@code index} that match {@code filter}, and that no other such write of that room follows. */
    static List<StateWrite> listRoomHeads(WriteIndex index, CopiedRegister register, Predicate<StateWrite> filter) {
        List<StateWrite> heads = new ArrayList<>();
        Predicate<StateEvent> isUnfollowed = event -> heads.isEmpty()
                || heads.stream()
                        .noneMatch(head -> index.room
                                .getStateGraph()
                                .includesEvent(head.event().getFrontierBefore(), event));
        LevelDocument.Entry entry = register.entry();
        (entry == null
                        ? index.streamWrites(register.key(), isUnfollowed)
                        : index.streamLevelWrites(entry, isUnfollowed))
                .filter(write -> register.isWrittenBy(write) && filter.test(write))
                .forEachOrdered(heads::add);
        return heads;
    }

    /** Returns whether no other room refuses or revokes the valid {@code write}, or the invite that it accepts. */
    private boolean isRemaining(StateWrite write, int depth) {
        LevelDocument.Entry entry = write.entry();
        if (entry != null
                && entry.section().equals(LevelDocument.USERS)
                && graph.listLaterRooms(write.room()).stream()
                        .anyMatch(
                                room -> room.getCurrentState().getPowerLevels().isCreator(entry.name()))) {
            return false;
        }
        if (write.event().getMembership() != Membership.JOIN) {
            return isAccepted(write) && !isRevoked(write);
        }
        StateWrite admission = new StateWrite(write.room(), StateWrite.findAdmission(write.event()));
        if (!graph.getIndex(write.room()).isCopy(admission)) {
            return (isAccepted(admission) || isAccepted(write)) && !(isRevoked(admission) && isRevoked(write));
        }
        StateWrite origin = graph.findWrite(admission.getOriginId());
        return origin == null
                || origin.equals(admission)
                || depth >= MAX_ADMISSION_DEPTH
                || (graph.getIndex(origin.room()).isValid(origin) && isRemaining(origin, depth + 1));
    }

    private boolean isAccepted(StateWrite write) {
        return acceptanceByWrite.computeIfAbsent(write, this::isAcceptedByLaterRooms);
    }

    private boolean isAcceptedByLaterRooms(StateWrite write) {
        return graph.nodes.stream()
                .map(UpgradeGraph.Node::room)
                .filter(room -> graph.precedesRoom(write.room(), room))
                .allMatch(room -> getSource(write.room(), room).isAccepted(write));
    }

    CopySource getSource(Room room, Room replacement) {
        return sourcesByRooms.computeIfAbsent(
                List.of(room, replacement), _ -> new CopySource(graph, room, replacement, strictMerger));
    }

    /** Returns whether {@code newer} follows {@code older}, which is a write of another room. */
    private boolean supersedesWrite(CopiedRegister register, StateWrite newer, StateWrite older) {
        // Nothing is copied from a later room, so a mark that claims such an original is forged.
        if (!graph.precedesRoom(older.room(), newer.room())) {
            return false;
        }
        // A user's own join or leave is the last word on that user's earlier ones, and on invites. A move is not the
        // user's, unless it follows from that user's later join of the old room.
        return (StateWrite.isOwnMembership(newer.event())
                        && (!RoomMoves.isMove(newer.room(), newer.event()) || isFollowedByJoin(older))
                        && (StateWrite.isOwnMembership(older.event()) || older.admitsUser()))
                || isKnown(register, older, newer.room(), newer.event().getFrontierAfter())
                || (register.kind() == CopiedRegister.Kind.INVITATION
                        && older.admitsUser()
                        && followsReceipt(newer, older));
    }

    /** An invite gets a receipt in place of a copy if the room of {@code newer} has already invited or banned its user. */
    private boolean followsReceipt(StateWrite newer, StateWrite invite) {
        CopyTarget target = new CopyTarget(graph, newer.room());
        return target.inheritsVerdict(invite) || newer.followsAny(target.listFirstReceipts(invite));
    }

    /** Returns whether {@code write} is a leave after which its user has joined that room again, and no later room refuses that. */
    private boolean isFollowedByJoin(StateWrite write) {
        WriteIndex index = graph.getIndex(write.room());
        return write.event().getMembership() == Membership.LEAVE
                && index.streamEvents(new WriteIndex.Key(write.event()))
                        .anyMatch(join -> join.event().getMembership() == Membership.JOIN
                                && write.isIncludedIn(join.event().getFrontierBefore())
                                && index.isValid(join)
                                && isRemaining(join, 0));
    }

    /** Returns whether {@code frontier} of {@code room} follows {@code write}, a copy that has its effect, or a receipt for it. */
    private boolean isKnown(CopiedRegister register, StateWrite write, Room room, int frontier) {
        if (room.equals(write.room())) {
            return write.isIncludedIn(frontier);
        }
        UpgradeGraph.Node node = graph.getNode(room);
        Room predecessor = node.predecessor();
        return (predecessor != null && isKnown(register, write, predecessor, node.predecessorFrontier()))
                || graph.getIndex(room)
                        .streamEvents(register.key())
                        .anyMatch(copy -> copy.isIncludedIn(frontier) && hasEffectOf(register, copy, write))
                || graph.getIndex(room)
                        .streamSealReceipts(register.key())
                        .filter(receipt -> receipt.isIncludedIn(frontier))
                        .map(StateWrite::findMark)
                        .anyMatch(mark -> mark != null && mark.coversWrite(write));
    }

    /** An erased event has lost its mark, so it can be the copy of any restriction whose effect it has. */
    private boolean hasEffectOf(CopiedRegister register, StateWrite copy, StateWrite write) {
        if (copy.isErased()) {
            return (register.isRestriction(write) || write.isBanOrSeal() || write.isKick())
                    && !StateWrite.isOwnMembership(copy.event())
                    && register.getValue(copy) <= register.getValue(write);
        }
        CopyMark mark = graph.getIndex(copy.room()).isMarked(copy) ? copy.findMark() : null;
        return mark != null
                && ((register.entry() != null && mark.namesWrite(write))
                        || (mark.coversWrite(write) && register.getValue(copy) <= register.getValue(write)));
    }
}
