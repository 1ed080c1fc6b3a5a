package org.dunmore.weft.core.register;

import static org.dunmore.weft.core.register.Operations.NONE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.register.ReadingCorrections.Absence;
import org.jspecify.annotations.Nullable;

/** Reads registers for one {@link Reader}: their bases, rivals and values (docs/spec/registers.md). */
final class Readings {
    private final RegisterGraph graph;
    private final Operations operations;
    private final Decisions decisions;
    private final Lineages lineages;
    private final Reader reader;
    private final IntConsumer restrictionListener;
    private final ReadingCorrections corrections;

    // The strictest value of the present reading, and its write.
    private long value;
    private int source;

    private IntConsumer undecidedBaseListener = _ -> {};

    enum Purpose {
        SENDER_LEVEL,
        /** Like SENDER_LEVEL, but an undecided base counts. */
        QUEUE_LEVEL,
        TARGET_LEVEL,
        THRESHOLD;

        boolean takesMinimum() {
            return this == SENDER_LEVEL || this == QUEUE_LEVEL;
        }
    }

    /**
     * @param restrictionListener receives each rival that excludes the reader or makes a reading stricter
     * @param isStanding tests whether an undecided write stands
     * @param isFinal whether the readings are those of the final check
     */
    Readings(
            RegisterGraph graph,
            Decisions decisions,
            Lineages lineages,
            Reader reader,
            IntConsumer restrictionListener,
            IntPredicate isStanding,
            boolean isFinal) {
        this.graph = graph;
        this.decisions = decisions;
        this.lineages = lineages;
        this.reader = reader;
        this.restrictionListener = restrictionListener;
        operations = graph.operations;
        corrections = new ReadingCorrections(graph, decisions, reader, isStanding, isFinal);
    }

    /** Returns the lesser of {@code maxLevel} and the level of {@code sender}. */
    long readSenderLevel(int sender, long maxLevel) {
        return maxLevel == PowerLevels.INFINITE
                ? maxLevel
                : readEntry(sender, Subjects.USERS_DEFAULT, Purpose.SENDER_LEVEL, maxLevel);
    }

    /** Returns the {@linkplain Rank#source source} of the level of {@code sender}, which is that of {@code rank} unless it is lower. */
    int findLevelSource(int sender, Rank rank) {
        source = rank.source();
        if (rank.level() != PowerLevels.INFINITE) {
            readEntry(sender, Subjects.USERS_DEFAULT, Purpose.QUEUE_LEVEL, rank.level());
        }
        return source;
    }

    long readTargetLevel(int target) {
        return readEntry(target, Subjects.USERS_DEFAULT, Purpose.TARGET_LEVEL, Operations.NO_LEVEL);
    }

    /** {@code listener} receives each undecided base that is not on its own sender's entry. Must be the last reading. */
    long readTargetLevel(int target, IntConsumer listener) {
        undecidedBaseListener = listener;
        return readTargetLevel(target);
    }

    long readServerLevel(int server) {
        long level = readTargetLevel(Subjects.USERS_DEFAULT);
        for (int user = graph.subjects.getNextUser(server); user != NONE; user = graph.subjects.getNextUser(user)) {
            level = Math.max(level, readTargetLevel(user));
        }
        return level;
    }

    /** Returns the value of a property, or the old value of another threshold. */
    long readThreshold(int subject) {
        return readRequiredLevel(subject, NONE);
    }

    long readRequiredLevel(int subject, int defaultProperty) {
        return readEntry(subject, defaultProperty, Purpose.THRESHOLD, Operations.NO_LEVEL);
    }

    int getCitedWrite(int subject, RegisterField field) {
        return subject == Subjects.NONE ? NONE : reader.getCitedWrite(field.getRegister(subject));
    }

    /** Returns whether {@code filter} accepts a rival among the writes of {@code subject} of that {@code kind}. */
    boolean hasRival(int subject, ListKind kind, int base, IntPredicate filter) {
        return hasRival(subject, kind, base, false, filter);
    }

    private boolean hasRival(int subject, ListKind kind, int base, boolean acceptsOverridden, IntPredicate filter) {
        int list = graph.lists.getFirstList(subject, kind);
        return list != NONE
                && hasWrite(
                        list,
                        write -> base != NONE && !graph.isAncestor(base, write) && reader.followsWrite(write),
                        acceptsOverridden,
                        filter);
    }

    /** Returns whether {@code filter} accepts a valid write that neither precedes {@code ancestor} nor follows the reader. */
    boolean hasWriteOutsidePast(int subject, ListKind kind, int ancestor, IntPredicate filter) {
        return hasWrite(
                graph.lists.getFirstList(subject, kind), write -> graph.isAncestor(write, ancestor), false, filter);
    }

    /** Returns whether the base of the entry {@code subject} is valid and concurrent with a rival, so that it can still win. */
    boolean hasContestedBase(int subject) {
        int base = findBase(subject, Purpose.TARGET_LEVEL);
        return base != NONE
                && decisions.getStatus(base) == OperationStatus.VALID
                && hasRival(subject, ListKind.VALUES, base, rival -> !graph.isAncestor(base, rival));
    }

    /** Returns the writes of that {@code kind} that precede the reader and no other such write, whatever their status. */
    IntList listLatestAncestors(int subject, OperationKind kind) {
        OperationLists lists = graph.lists;
        IntList writes = new IntArrayList();
        for (int list = lists.getFirstList(subject, kind.list); list != NONE; list = lists.getNextList(list)) {
            int count = lists.countPrefix(list, reader::followsWrite);
            while (count > 0 && !operations.hasKind(lists.getOperation(list, count - 1), kind)) {
                count--;
            }
            if (count > 0) {
                writes.add(lists.getOperation(list, count - 1));
            }
        }
        graph.ancestry.retainMaximalItems(writes, operations::getEvent);
        return writes;
    }

    boolean followsWrite(int write) {
        return reader.followsWrite(write);
    }

    boolean hasConcurrentWrite(int subject, ListKind kind) {
        return hasWrite(graph.lists.getFirstList(subject, kind), reader::followsWrite, false, _ -> true);
    }

    /** Searches each list between the prefix for which {@code isSkipped} holds and the reader's descendants. */
    private boolean hasWrite(int firstList, IntPredicate isSkipped, boolean acceptsOverridden, IntPredicate filter) {
        OperationLists lists = graph.lists;
        for (int list = firstList; list != NONE; list = lists.getNextList(list)) {
            int size = lists.getSize(list);
            int index = lists.countPrefix(list, isSkipped);
            while (index < size) {
                int write = lists.getOperation(list, index);
                int bitIndex = operations.getBitIndex(write);
                int shift = bitIndex % Integer.SIZE;
                int bits = decisions.getValidBits(bitIndex / Integer.SIZE) >>> shift;
                if ((bits & 1) == 0) {
                    index += Math.min(Integer.numberOfTrailingZeros(bits), Integer.SIZE - shift);
                    continue;
                }
                graph.steps.addSteps(2);
                if (!decisions.includesEvent(operations.getEvent(write))
                        || !(reader.followsWrite(write) || reader.isConcurrentWith(write))) {
                    break;
                }
                OperationStatus status = decisions.getStatus(write);
                if ((status == OperationStatus.VALID
                                || (acceptsOverridden
                                        && status == OperationStatus.OVERRIDDEN
                                        && !reader.followsWrite(write)))
                        && filter.test(write)) {
                    restrictionListener.accept(write);
                    return true;
                }
                index++;
            }
        }
        return false;
    }

    private long readEntry(int subject, int defaultProperty, Purpose purpose, long startValue) {
        value = startValue;
        addReading(subject, defaultProperty, purpose, null);
        return value;
    }

    /** {@code absence} is null unless {@code subject} is read as the default of another entry. */
    private void addReading(int subject, int defaultProperty, Purpose purpose, @Nullable Absence absence) {
        graph.steps.addSteps(4);
        int base = findBase(subject, purpose);
        if (base == NONE || purpose == Purpose.QUEUE_LEVEL || decisions.getStatus(base) != OperationStatus.UNDECIDED) {
            addWrite(base, subject, defaultProperty, purpose, absence);
        } else if (operations.getSender(base) != subject) {
            undecidedBaseListener.accept(base);
        }
        int rivalsStart = corrections.readsAllAncestors(purpose, absence) ? NONE : base;
        var _ = hasRival(subject, ListKind.VALUES, rivalsStart, purpose == Purpose.TARGET_LEVEL, rival -> {
            long oldValue = value;
            boolean isOwnWrite = operations.getSender(rival) == subject
                    && (purpose == Purpose.TARGET_LEVEL || reader.writesOwnLevel())
                    && !(graph.hasCorrections && reader.followsWrite(rival));
            if (!isOwnWrite && !corrections.losesToBase(rival, base, purpose)) {
                addWrite(rival, subject, defaultProperty, purpose, absence);
            }
            if (value != oldValue) {
                restrictionListener.accept(rival);
            }
            return false;
        });
    }

    private int findBase(int subject, Purpose purpose) {
        int base = lineages.skipCanceledWrites(
                getCitedWrite(subject, RegisterField.VALUE), RegisterField.VALUE, purpose.takesMinimum());
        while (corrections.skipsBase(base, purpose)) {
            base = lineages.skipCanceledWrites(
                    lineages.getPreviousWrite(base, RegisterField.VALUE), RegisterField.VALUE, false);
        }
        return base;
    }

    private void addWrite(int write, int subject, int defaultProperty, Purpose purpose, @Nullable Absence absence) {
        if (operations.hasLevel(write) || Subjects.isProperty(subject)) {
            long written = write == NONE ? Subjects.getPropertyDefault(subject) : operations.getValue(write);
            if ((purpose.takesMinimum() ? written < value : written > value)
                    && !corrections.omitsWrite(write, subject, purpose, absence)) {
                value = written;
                source = write;
            }
        } else if (defaultProperty != NONE && !corrections.omitsWrite(write, subject, purpose, null)) {
            addReading(defaultProperty, NONE, purpose, new Absence(subject, write));
        }
    }
}
