package org.dunmore.weft.core.register;

import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.PowerLevels;

/** What the state before its event fixed for each operation of a room. Operations are numbered in the order of their events. */
final class Operations {
    static final int NONE = -1;

    /** The value of {@code null} in {@code events} and {@code notifications}. It can be negated. */
    static final long NO_LEVEL = -Long.MAX_VALUE;

    static final int LATE_FLAG = 1 << 4;
    static final int NULL_FLAG = 1 << 5;

    /** Marks the root and its sender's first join, which need no check. */
    static final int INITIAL_FLAG = 1 << 6;

    private static final int KIND_MASK = LATE_FLAG - 1;
    private static final OperationKind[] KINDS = OperationKind.values();

    // The fields that scans read are in an array of their own, so that they take few pages.
    private static final int EVENT = 0;
    private static final int BIT_INDEX = 1;
    private static final int KIND_AND_FLAGS = 2;
    private static final int SCANNED_LENGTH = 3;

    private static final int SUBJECT = 0;
    private static final int SENDER = 1;
    private static final int ARGUMENT = 2;
    private static final int NEXT_CONFIRMER = 3;
    private static final int CITATIONS_END = 4;
    private static final int VALUE = 5;
    private static final int INITIAL_LEVEL = 7;
    private static final int NEXT_CLAIM = 9;
    private static final int RECORD_LENGTH = 10;

    private final IndexArray scannedFields;
    private final IndexArray records;

    /** For each operation, pairs of a register and its cited write, by ascending register. */
    private final IndexArray citations;

    /** For each event, the number after that of its last operation. */
    private final IndexArray eventEnds;

    /**
     * An operation without what the state before it determines.
     *
     * @param subject the owner of the registers that it writes
     * @param argument the target of a seal, or else the threshold that gives the required level of the event's type, or NONE
     */
    record Draft(OperationKind kind, int flags, int subject, int sender, int argument, long value) {}

    Operations(Supplier<IndexArray> arrayFactory) {
        scannedFields = arrayFactory.get();
        records = arrayFactory.get();
        citations = arrayFactory.get();
        eventEnds = arrayFactory.get();
    }

    /** Adds a citation to the operation that {@link #addOperation} will add next. The registers must ascend. */
    void addCitation(int register, int write) {
        int offset = citations.allocateInts(2);
        citations.setInt(offset, register);
        citations.setInt(offset + 1, write);
    }

    @SuppressWarnings("EnumOrdinal")
    int addOperation(int event, Draft draft, long initialLevel, boolean isLate) {
        int scanned = scannedFields.allocateInts(SCANNED_LENGTH);
        scannedFields.setInt(scanned + EVENT, event);
        scannedFields.setInt(scanned + KIND_AND_FLAGS, draft.kind.ordinal() | draft.flags | (isLate ? LATE_FLAG : 0));
        int offset = records.allocateInts(RECORD_LENGTH);
        records.setInt(offset + SUBJECT, draft.subject);
        records.setInt(offset + SENDER, draft.sender);
        records.setInt(offset + ARGUMENT, draft.argument);
        records.setInt(offset + NEXT_CONFIRMER, NONE);
        records.setInt(offset + NEXT_CLAIM, NONE);
        records.setInt(offset + CITATIONS_END, citations.getSize() / 2);
        records.setLong(offset + VALUE, draft.value);
        records.setLong(offset + INITIAL_LEVEL, initialLevel);
        eventEnds.allocateInts(event + 1 - eventEnds.getSize());
        eventEnds.setInt(event, offset / RECORD_LENGTH + 1);
        return offset / RECORD_LENGTH;
    }

    int getEventCount() {
        return eventEnds.getSize();
    }

    /** Returns the first operation of {@code event}, which may be the number of events. */
    int getFirstOperation(int event) {
        return event == 0 ? 0 : eventEnds.getInt(event - 1);
    }

    int getEvent(int operation) {
        return scannedFields.getInt(operation * SCANNED_LENGTH + EVENT);
    }

    /** Returns the operation's bit in {@link Decisions#getValidBits}. Neighbors in a list have neighboring bits. */
    int getBitIndex(int operation) {
        return scannedFields.getInt(operation * SCANNED_LENGTH + BIT_INDEX);
    }

    void setBitIndex(int operation, int bitIndex) {
        scannedFields.setInt(operation * SCANNED_LENGTH + BIT_INDEX, bitIndex);
    }

    OperationKind getKind(int operation) {
        return KINDS[scannedFields.getInt(operation * SCANNED_LENGTH + KIND_AND_FLAGS) & KIND_MASK];
    }

    /** Returns false for NONE. */
    boolean hasKind(int operation, OperationKind kind) {
        return operation != NONE && getKind(operation) == kind;
    }

    /** Returns false for NONE. */
    boolean hasFlag(int operation, int flag) {
        return operation != NONE && (scannedFields.getInt(operation * SCANNED_LENGTH + KIND_AND_FLAGS) & flag) != 0;
    }

    /** Returns whether {@code write}, which is NONE or writes an entry, gives that entry an integer. */
    boolean hasLevel(int write) {
        return write != NONE && !hasFlag(write, NULL_FLAG);
    }

    boolean writesOwnLevel(int operation) {
        return getKind(operation) == OperationKind.LEVEL && getSubject(operation) == getSender(operation);
    }

    int getSubject(int operation) {
        return getField(operation, SUBJECT);
    }

    int getSender(int operation) {
        return getField(operation, SENDER);
    }

    int getArgument(int operation) {
        return getField(operation, ARGUMENT);
    }

    /** Returns the level of an entry, or the value of a join rule or a seal. */
    long getValue(int operation) {
        return records.getLong(operation * RECORD_LENGTH + VALUE);
    }

    /** Returns the value by which {@code operation} competes in {@code field}. The lowest wins. */
    long getWrittenValue(int operation, RegisterField field) {
        OperationKind kind = getKind(operation);
        if (field != RegisterField.VALUE) {
            return kind.getWrittenValue(field);
        }
        return kind == OperationKind.THRESHOLD ? -getValue(operation) : getValue(operation);
    }

    long getInitialLevel(int operation) {
        return records.getLong(operation * RECORD_LENGTH + INITIAL_LEVEL);
    }

    /** Returns the write of {@code register} that {@code operation} cites, or NONE. */
    int getCitedWrite(int operation, int register) {
        int low = getCitationsStart(operation);
        int high = getField(operation, CITATIONS_END);
        while (low < high) {
            int middle = (low + high) >>> 1;
            int cited = citations.getInt(2 * middle);
            if (cited == register) {
                return citations.getInt(2 * middle + 1);
            } else if (cited < register) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return NONE;
    }

    IntStream streamCitedWrites(int operation) {
        return IntStream.range(getCitationsStart(operation), getField(operation, CITATIONS_END))
                .map(index -> citations.getInt(2 * index + 1));
    }

    /** Returns the join that {@code operation} confirms if it is valid, or NONE. */
    int findConfirmedJoin(int operation) {
        if (getKind(operation) != OperationKind.LEVEL || !hasLevel(operation)) {
            return NONE;
        }
        int presence = getCitedWrite(operation, RegisterField.PRESENCE.getRegister(getSubject(operation)));
        return hasKind(presence, OperationKind.JOIN) ? presence : NONE;
    }

    /** Iterates, from a join, over the operations that can confirm it. Returns NONE after the last. */
    int getNextConfirmer(int joinOrConfirmer) {
        return getField(joinOrConfirmer, NEXT_CONFIRMER);
    }

    void addConfirmer(int join, int confirmer) {
        records.setInt(confirmer * RECORD_LENGTH + NEXT_CONFIRMER, getNextConfirmer(join));
        records.setInt(join * RECORD_LENGTH + NEXT_CONFIRMER, confirmer);
    }

    /** Returns the cited write that gives the sender's level, or NONE. */
    int getLevelWrite(int operation) {
        int entry = getCitedWrite(operation, RegisterField.VALUE.getRegister(getSender(operation)));
        return hasLevel(entry)
                ? entry
                : getCitedWrite(operation, RegisterField.VALUE.getRegister(Subjects.USERS_DEFAULT));
    }

    /** Returns the sender's join if {@code operation} has a claim on it, or else NONE. */
    int findClaimedJoin(int operation) {
        if (!getKind(operation).needsJoinedSender() || getInitialLevel(operation) == PowerLevels.INFINITE) {
            return NONE;
        }
        int join = getCitedWrite(operation, RegisterField.PRESENCE.getRegister(getSender(operation)));
        return join == NONE
                        || (citesSameEntry(join, operation, getSender(join))
                                && citesSameEntry(join, operation, Subjects.USERS_DEFAULT))
                ? NONE
                : join;
    }

    private boolean citesSameEntry(int left, int right, int subject) {
        int register = RegisterField.VALUE.getRegister(subject);
        return getCitedWrite(left, register) == getCitedWrite(right, register);
    }

    /** Iterates, from a join, over the operations with a claim on it. The first has the highest initial level. */
    int getNextClaim(int joinOrClaim) {
        return getField(joinOrClaim, NEXT_CLAIM);
    }

    void addClaim(int join, int claim) {
        int first = getNextClaim(join);
        int previous = first != NONE && getInitialLevel(first) > getInitialLevel(claim) ? first : join;
        records.setInt(claim * RECORD_LENGTH + NEXT_CLAIM, getNextClaim(previous));
        records.setInt(previous * RECORD_LENGTH + NEXT_CLAIM, claim);
    }

    private int getCitationsStart(int operation) {
        return operation == 0 ? 0 : getField(operation - 1, CITATIONS_END);
    }

    private int getField(int operation, int field) {
        return records.getInt(operation * RECORD_LENGTH + field);
    }
}
