package org.dunmore.weft.core.register;

import static org.dunmore.weft.core.register.Operations.NONE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.LevelDelta;
import org.dunmore.weft.core.auth.StateKey;
import org.dunmore.weft.core.collection.PersistentBitSet;
import org.dunmore.weft.core.event.EventTypes;

/** Checks the right that the sender of a stored event had in the state before it, against the current resolution. */
public final class RightCheck {
    private final RegisterGraph graph;
    private final Operations operations;
    private final Resolution before;
    private final Resolution current;
    private final int sender;
    private final long initialLevel;
    private final Reader reader;

    private record EventReader(Resolution before, IntPredicate isDescendant) implements Reader {
        @Override
        public int getCitedWrite(int register) {
            return before.getWinner(register);
        }

        @Override
        public boolean followsWrite(int write) {
            return before.events.contains(before.graph.operations.getEvent(write));
        }

        @Override
        public boolean isConcurrentWith(int write) {
            return !isDescendant.test(before.graph.operations.getEvent(write));
        }
    }

    /** The decisions of {@code resolution}. The operations of further {@code events} count as valid. */
    private record FinalDecisions(Resolution resolution, PersistentBitSet events) implements Decisions {
        @Override
        public boolean includesEvent(int event) {
            return events.contains(event);
        }

        @Override
        public OperationStatus getStatus(int operation) {
            return resolution.getStatus(operation);
        }

        @Override
        public int getValidBits(int wordIndex) {
            return resolution.validBits.get(wordIndex);
        }
    }

    /** {@code isDescendant} tests whether a state event, by its number, is the checked event or follows it. */
    public RightCheck(Resolution before, Resolution current, StateKey senderKey, IntPredicate isDescendant) {
        this.before = before;
        this.current = current;
        graph = before.graph;
        operations = graph.operations;
        sender = graph.subjects.findUser(senderKey);
        initialLevel = before.getLevels().getUserLevel(senderKey);
        reader = new EventReader(before, isDescendant);
    }

    /** Returns whether the event, a redaction of another user's event, keeps its right. */
    public boolean permitsRedaction() {
        return permitsRedaction(new FinalDecisions(current, current.events));
    }

    private boolean permitsRedaction(Decisions decisions) {
        Readings readings =
                new Readings(graph, decisions, new Lineages(graph, decisions), reader, _ -> {}, _ -> true, true);
        return permitsType(decisions, readings, EventTypes.REDACTION, false)
                && !readings.hasRival(sender, ListKind.LEAVES, getJoin(), _ -> true)
                && (initialLevel < before.getLevels().getOwnValue(Subjects.REDACT)
                        || readings.readSenderLevel(sender, initialLevel) >= readings.readThreshold(Subjects.REDACT));
    }

    /**
     * Returns whether the event, a redaction, or a grant that it depends on would be canceled if all stored operations outside its
     * past were valid. A true result never becomes false.
     */
    public boolean isContested() {
        Decisions decisions = new FinalDecisions(before, current.events);
        OperationCheck check = new OperationCheck(graph, decisions, new Lineages(graph, decisions), _ -> {});
        return !permitsRedaction(decisions)
                || searchOperations(
                        streamOwnGrants(EventTypes.REDACTION),
                        this::streamGrants,
                        grant -> check.checkOperation(grant, operations.getInitialLevel(grant))
                                == OperationStatus.CANCELED);
    }

    /**
     * Returns a state event outside the past of the checked event, which has {@code type}, that takes away its right or cancels a
     * grant of that right. Returns -1 if {@code eventFilter} accepts none, or if the right holds.
     */
    public int findRevocation(String type, boolean isState, IntPredicate eventFilter) {
        Decisions decisions = new FinalDecisions(current, current.events);
        Lineages lineages = new Lineages(graph, decisions);
        IntArrayList revocations = new IntArrayList();
        IntConsumer collector = write -> {
            if (!reader.followsWrite(write) && eventFilter.test(operations.getEvent(write))) {
                revocations.add(operations.getEvent(write));
            }
        };
        if (permitsType(
                decisions,
                new Readings(graph, decisions, lineages, reader, collector, _ -> true, true),
                type,
                isState)) {
            return NONE;
        }
        OperationCheck check = new OperationCheck(graph, decisions, lineages, collector);
        IntPredicate isCanceled = write -> write != NONE && current.getStatus(write) == OperationStatus.CANCELED;
        boolean isFound = !revocations.isEmpty()
                || searchOperations(
                        streamOwnGrants(type).filter(isCanceled),
                        grant -> operations.streamCitedWrites(grant).filter(isCanceled),
                        grant -> {
                            var _ = check.checkOperation(grant, operations.getInitialLevel(grant));
                            return !revocations.isEmpty();
                        });
        return isFound ? revocations.getInt(0) : NONE;
    }

    private boolean permitsType(Decisions decisions, Readings readings, String type, boolean isState) {
        int join = getJoin();
        return !readings.hasRival(sender, ListKind.REMOVALS, join, _ -> true)
                && (!operations.hasKind(join, OperationKind.JOIN) || decisions.getStatus(join) == OperationStatus.VALID)
                && (type.equals(EventTypes.MEMBER)
                        || readings.readSenderLevel(sender, initialLevel)
                                >= readings.readRequiredLevel(
                                        graph.subjects.findSubject(LevelDelta.EVENTS, type),
                                        isState ? Subjects.STATE_DEFAULT : Subjects.EVENTS_DEFAULT));
    }

    private int getJoin() {
        return before.getWinner(RegisterField.PRESENCE.getRegister(sender));
    }

    /** Returns the writes from which an event of {@code type} has its right. Some may be NONE. */
    private IntStream streamOwnGrants(String type) {
        IntStream thresholds = IntStream.of(
                        graph.subjects.findSubject(LevelDelta.EVENTS, type),
                        Subjects.EVENTS_DEFAULT,
                        Subjects.STATE_DEFAULT,
                        Subjects.REDACT)
                .filter(subject -> subject != Subjects.NONE)
                .map(subject -> before.getWinner(RegisterField.VALUE.getRegister(subject)));
        return IntStream.concat(IntStream.of(getJoin(), before.getLevels().findLevelWrite(sender)), thresholds);
    }

    /** Returns the writes that admitted and promoted the sender of {@code operation}. Some may be NONE. */
    private IntStream streamGrants(int operation) {
        int user = operations.getSender(operation);
        IntStream registers = operations.getKind(operation) == OperationKind.JOIN
                ? IntStream.of(
                        RegisterField.INVITATION.getRegister(user), RegisterField.VALUE.getRegister(Subjects.JOIN_RULE))
                : IntStream.of(RegisterField.PRESENCE.getRegister(user), RegisterField.VALUE.getRegister(user));
        return registers
                .map(register -> operations.getCitedWrite(operation, register))
                .filter(write -> write != NONE
                        && (operations.getKind(write).canAdmit()
                                || operations.getKind(write).writesEntry()));
    }

    /** Returns whether {@code condition} holds for one of {@code starts} or, transitively, of their {@code successors}. */
    private static boolean searchOperations(
            IntStream starts, IntFunction<IntStream> successors, IntPredicate condition) {
        IntSet visited = new IntOpenHashSet(IntList.of(NONE));
        IntArrayList stack = new IntArrayList();
        starts.filter(visited::add).forEach(stack::add);
        while (!stack.isEmpty()) {
            int operation = stack.popInt();
            if (condition.test(operation)) {
                return true;
            }
            successors.apply(operation).filter(visited::add).forEach(stack::add);
        }
        return false;
    }
}
