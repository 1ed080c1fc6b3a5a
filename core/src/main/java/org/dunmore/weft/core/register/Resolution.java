package org.dunmore.weft.core.register;

import static org.dunmore.weft.core.register.Operations.NONE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.stream.IntStream;
import org.dunmore.weft.core.collection.PersistentBitSet;
import org.dunmore.weft.core.collection.PersistentIntArray;
import org.jspecify.annotations.Nullable;

/** The decisions and the winners of one frontier. Immutable. Related instances share most of their memory. */
public final class Resolution {
    final RegisterGraph graph;

    /** The events of the frontier and their ancestors. */
    final PersistentBitSet events;

    /** By operation: its {@linkplain Rank decision}. Absent for the operations of other events. */
    final PersistentIntArray decisions;

    /** See {@link Decisions#getValidBits}. */
    final PersistentIntArray validBits;

    /** By register, for those that are no entries of the power levels. */
    final PersistentIntArray winners;

    private final RegisterLevels levels;

    /** Receives the event of a state key in two resolutions, or -1 if one has none. */
    @FunctionalInterface
    public interface StateChangeVisitor {
        void visitChange(int oldEvent, int newEvent);
    }

    /** Creates the resolution of the empty frontier. */
    public Resolution(RegisterGraph graph) {
        this(
                graph,
                PersistentBitSet.EMPTY,
                new PersistentIntArray(),
                new PersistentIntArray(),
                new PersistentIntArray(),
                new RegisterLevels(graph));
    }

    Resolution(
            RegisterGraph graph,
            PersistentBitSet events,
            PersistentIntArray decisions,
            PersistentIntArray validBits,
            PersistentIntArray winners,
            RegisterLevels levels) {
        this.graph = graph;
        this.events = events;
        this.decisions = decisions;
        this.validBits = validBits;
        this.winners = winners;
        this.levels = levels;
    }

    public PersistentBitSet getEvents() {
        return events;
    }

    public RegisterLevels getLevels() {
        return levels;
    }

    /** Returns whether an operation of {@code event} is canceled or overridden. */
    public boolean isCanceled(int event) {
        return IntStream.range(graph.operations.getFirstOperation(event), graph.operations.getFirstOperation(event + 1))
                .anyMatch(operation -> getStatus(operation) != OperationStatus.VALID);
    }

    /** Returns, ascending, the events with an operation that is canceled or overridden here, but not in {@code older}. */
    public IntArrayList listNewlyCanceled(@Nullable Resolution older) {
        IntSet canceled = new IntLinkedOpenHashSet();
        decisions.visitDifferences(
                older == null ? new PersistentIntArray() : older.decisions, (operation, oldDecision, newDecision) -> {
                    if (Rank.getStatus(oldDecision) == OperationStatus.VALID
                            && Rank.getStatus(newDecision) != OperationStatus.VALID) {
                        canceled.add(graph.operations.getEvent(operation));
                    }
                });
        return new IntArrayList(canceled);
    }

    /** Visits each state key whose event differs from that in {@code older}. */
    public void visitStateChanges(Resolution older, StateChangeVisitor visitor) {
        int[] lastSubject = {Subjects.NONE};
        winners.visitDifferences(older.winners, (register, _, _) -> {
            int subject = register / RegisterField.COUNT;
            if (subject != lastSubject[0]) {
                lastSubject[0] = subject;
                graph.steps.addSteps(8);
                int oldOperation = older.findStateOperation(subject);
                int newOperation = findStateOperation(subject);
                if (oldOperation != newOperation) {
                    visitor.visitChange(getEventOrNone(oldOperation), getEventOrNone(newOperation));
                }
            }
        });
    }

    /** Returns VALID for an operation outside the frontier. */
    OperationStatus getStatus(int operation) {
        return Rank.getStatus(decisions.get(operation));
    }

    int getWinner(int register) {
        int winner = winners.get(register);
        return winner == NONE && register % RegisterField.COUNT == RegisterField.VALUE.number
                ? levels.winners.get(register / RegisterField.COUNT)
                : winner;
    }

    /** Returns the operation whose event the state has for the key of {@code subject}, or NONE. */
    int findStateOperation(int subject) {
        Operations operations = graph.operations;
        int ban = winners.get(RegisterField.BAN.getRegister(subject));
        int presence = winners.get(RegisterField.PRESENCE.getRegister(subject));
        int invitation = winners.get(RegisterField.INVITATION.getRegister(subject));
        if (operations.hasKind(ban, OperationKind.BAN)) {
            return ban;
        }
        if (operations.hasKind(presence, OperationKind.JOIN)) {
            return selectLater(presence, winners.get(RegisterField.PROFILE.getRegister(subject)));
        }
        if (operations.hasKind(invitation, OperationKind.INVITE)
                || operations.hasKind(invitation, OperationKind.KNOCK)) {
            return invitation;
        }
        int last = winners.get(RegisterField.VALUE.getRegister(subject));
        for (int winner : new int[] {presence, invitation, ban}) {
            if (!operations.hasKind(winner, OperationKind.BAN) && !operations.hasKind(winner, OperationKind.JOIN)) {
                last = selectLater(last, winner);
            }
        }
        return last;
    }

    /** Returns the resolution after {@code event}, whose frontier is this one's. It needs no check. */
    public Resolution appendEvent(int event) {
        graph.steps.addSteps(16);
        PersistentBitSet.Editor newEvents = events.edit();
        newEvents.add(event);
        ResolutionEditor editor = new ResolutionEditor(this, newEvents.build());
        Operations operations = graph.operations;
        for (int operation = operations.getFirstOperation(event);
                operation < operations.getFirstOperation(event + 1);
                operation++) {
            for (RegisterField field : RegisterField.ALL) {
                if (operations.getKind(operation).writesField(field)) {
                    editor.setWinner(field.getRegister(operations.getSubject(operation)), operation);
                }
            }
            int join = operations.findConfirmedJoin(operation);
            if (join != NONE) {
                Rank confirmation = Rank.createRank(graph, join, operation, true);
                if (confirmation.compareWithDecision(graph, operation, Rank.VALID_DECISION) > 0
                        && confirmation.compareWithDecision(graph, join, editor.getDecision(join)) < 0) {
                    editor.setDecision(join, confirmation.encodeDecision(OperationStatus.VALID));
                }
            }
            int claimedJoin = operations.findClaimedJoin(operation);
            if (claimedJoin != NONE) {
                Rank claim = Rank.createClaimRank(graph, claimedJoin, operation, operations.getLevelWrite(operation));
                if (claim.compareWithDecision(graph, claimedJoin, editor.getDecision(claimedJoin)) < 0) {
                    editor.setDecision(claimedJoin, claim.encodeDecision(OperationStatus.VALID));
                }
            }
        }
        return editor.buildResolution();
    }

    /**
     * Returns whether the check that {@link #appendEvent} omits would cancel an operation of {@code event}. Only the inherited level of
     * org.dunmore.weft.2 can do that.
     */
    public boolean cancelsAppendedEvent(int event) {
        Operations operations = graph.operations;
        if (IntStream.range(operations.getFirstOperation(event), operations.getFirstOperation(event + 1))
                .noneMatch(operation ->
                        OperationCheck.readsInheritedLevel(graph, operation, operations.getInitialLevel(operation)))) {
            return false;
        }
        PersistentBitSet.Editor newEvents = events.edit();
        newEvents.add(event);
        ResolutionUpdate update = new ResolutionUpdate(this, newEvents.build());
        while (update.runStep()) {}
        return update.buildResolution().isCanceled(event);
    }

    private int selectLater(int left, int right) {
        return right == NONE || (left != NONE && graph.compareOrder(left, right) > 0) ? left : right;
    }

    private int getEventOrNone(int operation) {
        return operation == NONE ? NONE : graph.operations.getEvent(operation);
    }
}
