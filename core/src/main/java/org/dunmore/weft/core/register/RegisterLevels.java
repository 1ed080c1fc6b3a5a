package org.dunmore.weft.core.register;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.dunmore.weft.core.register.Operations.NONE;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.dunmore.weft.core.auth.LevelDelta;
import org.dunmore.weft.core.auth.Levels;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.StateKey;
import org.dunmore.weft.core.collection.PersistentBitSet;
import org.dunmore.weft.core.collection.PersistentIntArray;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.jspecify.annotations.Nullable;

/** The levels of a resolution: the winner of each entry of the power levels. Immutable. */
public final class RegisterLevels implements Levels {
    /** The limit for one event's state. Concurrent events can exceed it together. */
    public static final int MAX_WEIGHT = 256 << 10;

    /** An entry weighs this, plus the bytes of its name. */
    private static final int ENTRY_WEIGHT = 16;

    /** By subject. */
    final PersistentIntArray winners;

    /** The subjects whose winner has a level. {@link #MAX_WEIGHT} bounds these, but not the removed entries. */
    private final PersistentBitSet listedSubjects;

    private final RegisterGraph graph;
    private final Operations operations;
    private final long weight;

    /** Receives an entry, whose {@code level} is null if the event {@code winner} removed it. */
    @FunctionalInterface
    public interface EntryVisitor {
        void visitEntry(LevelDelta.Entry entry, int winner);
    }

    RegisterLevels(RegisterGraph graph) {
        this(graph, new PersistentIntArray(), PersistentBitSet.EMPTY, 0);
    }

    private RegisterLevels(
            RegisterGraph graph, PersistentIntArray winners, PersistentBitSet listedSubjects, long weight) {
        this.listedSubjects = listedSubjects;
        this.graph = graph;
        this.winners = winners;
        this.weight = weight;
        operations = graph.operations;
    }

    /** Returns this instance if {@code newWinners} equal its own. */
    RegisterLevels replaceWinners(PersistentIntArray newWinners) {
        IntArrayList weightChanges = new IntArrayList(0);
        PersistentBitSet.Editor newSubjects = listedSubjects.edit();
        newWinners.visitDifferences(winners, (subject, oldWinner, newWinner) -> {
            boolean isListed = operations.hasLevel(newWinner);
            boolean wasListed = operations.hasLevel(oldWinner);
            weightChanges.add(getWeightChange(graph.subjects.getName(subject), isListed, wasListed));
            if (isListed != wasListed) {
                newSubjects.flip(subject);
            }
        });
        return weightChanges.isEmpty()
                ? this
                : new RegisterLevels(
                        graph,
                        newWinners,
                        newSubjects.build(),
                        weight + weightChanges.intStream().asLongStream().sum());
    }

    public boolean hasSameWinners(RegisterLevels other) {
        return equals(other) || replaceWinners(other.winners).equals(this);
    }

    /** Also visits each entry that was ever removed. */
    public void visitEntries(EntryVisitor visitor) {
        winners.visitDifferences(new PersistentIntArray(), (subject, _, _) -> visitEntry(subject, visitor));
    }

    /** Visits the entries that have a level. */
    public void visitListedEntries(EntryVisitor visitor) {
        listedSubjects.toList().forEach((int subject) -> visitEntry(subject, visitor));
    }

    /** Visits the winning event of each entry, removed or not, that has another winner or none in {@code other}. It reads no name. */
    public void visitWinners(@Nullable RegisterLevels other, IntConsumer visitor) {
        winners.visitDifferences(other == null ? new PersistentIntArray() : other.winners, (_, _, winner) -> {
            graph.steps.addSteps(1);
            if (winner != NONE) {
                visitor.accept(operations.getEvent(winner));
            }
        });
    }

    private void visitEntry(int subject, EntryVisitor visitor) {
        graph.steps.addSteps(16);
        int winner = winners.get(subject);
        visitor.visitEntry(createEntry(subject, winner), operations.getEvent(winner));
    }

    /** Visits each entry that {@code event} changed to another level than it has here, with the event's level and the winner here, or -1. */
    public void visitReplacedEntries(int event, EntryVisitor visitor) {
        for (int write = operations.getFirstOperation(event) + 1;
                write < operations.getFirstOperation(event + 1);
                write++) {
            int subject = operations.getSubject(write);
            int winner = getWinner(subject);
            if (!Objects.equals(findLevel(write), findLevel(winner))) {
                visitor.visitEntry(createEntry(subject, write), winner == NONE ? NONE : operations.getEvent(winner));
            }
        }
    }

    private LevelDelta.Entry createEntry(int subject, int write) {
        return new LevelDelta.Entry(
                graph.subjects.getSection(subject), graph.subjects.getName(subject), findLevel(write));
    }

    private @Nullable Long findLevel(int write) {
        return operations.hasLevel(write) ? operations.getValue(write) : null;
    }

    /** Returns these levels as one table, in time proportional to their number unless it is cached. */
    public PowerLevels toPowerLevels() {
        return graph.levelTables.getTable(this, () -> {
            List<LevelDelta.Entry> entries = new ArrayList<>();
            visitListedEntries((entry, _) -> entries.add(entry));
            return LevelDelta.createLevels(graph.getRootLevels(), entries);
        });
    }

    long getWeight() {
        return weight;
    }

    @Override
    public long getUserLevel(StateKey user) {
        return graph.getRootLevels().isCreator(user.stateKey())
                ? PowerLevels.INFINITE
                : getValue(graph.subjects.findUser(user), Subjects.USERS_DEFAULT);
    }

    @Override
    public long getRequiredLevel(String type, boolean isState) {
        return type.equals(EventTypes.THIRD_PARTY_INVITE)
                ? getInviteLevel()
                : getValue(
                        graph.subjects.findSubject(LevelDelta.EVENTS, type),
                        isState ? Subjects.STATE_DEFAULT : Subjects.EVENTS_DEFAULT);
    }

    @Override
    public long getBanLevel() {
        return getOwnValue(Subjects.BAN);
    }

    @Override
    public long getKickLevel() {
        return getOwnValue(Subjects.KICK);
    }

    @Override
    public long getInviteLevel() {
        return getOwnValue(Subjects.INVITE);
    }

    @Override
    public boolean exceedsServer(long level, String serverName) {
        boolean exceeds = level > getOwnValue(Subjects.USERS_DEFAULT)
                && graph.getRootLevels().exceedsServer(PowerLevels.INFINITE, serverName);
        int server = graph.subjects.findServer(serverName);
        int user = server == NONE ? NONE : graph.subjects.getNextUser(server);
        for (; exceeds && user != NONE; user = graph.subjects.getNextUser(user)) {
            graph.steps.addSteps(2);
            exceeds = level > getValue(user, Subjects.USERS_DEFAULT);
        }
        return exceeds;
    }

    /** Returns null if {@code sender} may make each change of the power levels event {@code body}, or else the broken rule. */
    public @Nullable String findDeltaViolation(StateKey sender, EventBody body) {
        long senderLevel = getUserLevel(sender);
        long newWeight = weight;
        for (LevelDelta.Entry entry : listChangedEntries(body)) {
            int subject = graph.subjects.findSubject(entry.section(), entry.name());
            long newValue = getNewValue(entry, subject);
            if (entry.isUserLevel()) {
                boolean permitsTarget = entry.name().equals(sender.stateKey())
                        || OperationCheck.permitsLevelTarget(
                                senderLevel,
                                getValue(subject, Subjects.USERS_DEFAULT),
                                newValue,
                                entry.level() != null);
                if (newValue > senderLevel || !permitsTarget) {
                    return "the sender cannot raise a user above their own level, or change another user at or above it: "
                            + entry.name();
                }
            } else if (Math.max(newValue, getOwnValue(subject)) > senderLevel) {
                return "the sender cannot change a required level from or to a value above their own level: "
                        + entry.name();
            }
            newWeight += getWeightChange(entry.name(), entry.level() != null, operations.hasLevel(getWinner(subject)));
        }
        return newWeight > Math.max(weight, MAX_WEIGHT)
                ? "the power levels cannot exceed " + MAX_WEIGHT + " bytes"
                : null;
    }

    /** Throws {@code MalformedDataException} if the content of {@code body} is no valid delta. */
    List<LevelDelta.Entry> listChangedEntries(EventBody body) {
        List<LevelDelta.Entry> entries = LevelDelta.parseEntries(body, graph.getRootLevels());
        graph.steps.addSteps(16 * (entries.size() + 1));
        entries.removeIf(entry -> {
            int winner = getWinner(graph.subjects.findSubject(entry.section(), entry.name()));
            return Objects.equals(entry.level(), findLevel(winner));
        });
        return entries;
    }

    /** Returns the value of the operation that writes {@code entry}, whose subject is {@code subject} or NONE. */
    long getNewValue(LevelDelta.Entry entry, int subject) {
        Long level = entry.level();
        if (level != null) {
            return level;
        }
        return entry.section().equals(LevelDelta.USERS) ? getOwnValue(Subjects.USERS_DEFAULT) : getAbsentValue(subject);
    }

    /** Returns the write that gives {@code user} their level, or NONE. */
    int findLevelWrite(int user) {
        return operations.hasLevel(getWinner(user)) ? getWinner(user) : getWinner(Subjects.USERS_DEFAULT);
    }

    /** Returns the value of a property or a threshold, without that of any other entry as a default. */
    long getOwnValue(int subject) {
        int winner = getWinner(subject);
        return winner == NONE ? getAbsentValue(subject) : operations.getValue(winner);
    }

    private static int getWeightChange(String name, boolean isListed, boolean wasListed) {
        int entryWeight = ENTRY_WEIGHT + name.getBytes(UTF_8).length;
        return (isListed ? entryWeight : 0) - (wasListed ? entryWeight : 0);
    }

    private static long getAbsentValue(int subject) {
        return Subjects.isProperty(subject) ? Subjects.getPropertyDefault(subject) : Operations.NO_LEVEL;
    }

    private long getValue(int subject, int defaultProperty) {
        int winner = getWinner(subject);
        return operations.hasLevel(winner) ? operations.getValue(winner) : getOwnValue(defaultProperty);
    }

    private int getWinner(int subject) {
        return subject == Subjects.NONE ? NONE : winners.get(subject);
    }
}
