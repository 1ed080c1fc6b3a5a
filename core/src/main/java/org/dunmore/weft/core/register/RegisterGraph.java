package org.dunmore.weft.core.register;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.collection.PageCache;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;

/**
 * The operations of a room whose version has registers (docs/spec/registers.md), with their indexes. It holds nothing
 * that depends on a frontier: that is in each {@link Resolution}. Events are numbered in the order in which they are added.
 */
public final class RegisterGraph {
    final StepCounter steps = new StepCounter();
    final EventAncestry ancestry;
    final Subjects subjects;
    final Operations operations;
    final OperationLists lists;

    /** Whether the section "Corrections" of docs/spec/registers.md applies. */
    final boolean hasCorrections;

    final PowerLevelsCache levelTables;

    private final List<IndexArray> arrays = new ArrayList<>();
    private final IntFunction<EventId> idSource;
    private final Supplier<PowerLevels> rootLevelsSource;

    /**
     * Creates a graph without events.
     *
     * @param idSource returns the ID of an event
     * @param rootLevelsSource returns the levels after the room's root, which name the creators
     */
    public RegisterGraph(
            RoomVersion version,
            PageCache pages,
            PowerLevelsCache levelTables,
            IntFunction<EventId> idSource,
            Supplier<PowerLevels> rootLevelsSource) {
        hasCorrections = version != RoomVersion.WEFT_2;
        this.levelTables = levelTables;
        this.idSource = idSource;
        this.rootLevelsSource = rootLevelsSource;
        Supplier<IndexArray> arrayFactory = () -> {
            arrays.add(new IndexArray(pages));
            return arrays.getLast();
        };
        ancestry = new EventAncestry(arrayFactory, steps);
        subjects = new Subjects(pages, arrayFactory);
        operations = new Operations(arrayFactory);
        lists = new OperationLists(arrayFactory.get(), subjects, operations, steps);
    }

    /** Estimates, as a number of added events, the cost of removing a winner. Its successor is searched in every chain. */
    public int estimateRemovalCost() {
        return ancestry.getChainCount() / 4;
    }

    public int getEventCount() {
        return operations.getEventCount();
    }

    /**
     * Adds an accepted state event, and returns the resolution after it.
     *
     * @param parents the events of its frontier
     * @param before the resolution of that frontier
     */
    public Resolution addEvent(int[] parents, Resolution before, StateChange change, EventBody body) {
        int event = ancestry.addEvent(parents);
        if (event == 0) {
            subjects.addFirstSubjects();
        }
        new OperationWriter(this, before, event, change).addOperations(body);
        return before.appendEvent(event);
    }

    /** Returns a running count of work, in deterministic units of about one microsecond. */
    public long getWorkCount() {
        return steps.getMicroseconds();
    }

    /** Makes the events since the last commit permanent, and returns the input for {@link #readBlock}. */
    public byte[] commitBlock() {
        ByteWriter writer = new ByteWriter();
        subjects.commitNames(writer);
        arrays.forEach(array -> array.commitChanges(writer));
        return writer.toByteArray();
    }

    public void readBlock(byte[] block) {
        ByteReader reader = new ByteReader(block);
        subjects.readNames(reader);
        arrays.forEach(array -> array.readChanges(reader));
    }

    /** Removes the events since the last commit. Resolutions that include one of them become unusable. */
    public void rollback() {
        subjects.rollbackNames();
        arrays.forEach(IndexArray::rollback);
    }

    PowerLevels getRootLevels() {
        return rootLevelsSource.get();
    }

    /** Returns whether the event of the operation {@code ancestor} is a proper ancestor of that of {@code operation}. */
    boolean isAncestor(int ancestor, int operation) {
        return ancestor < operation
                && ancestry.isAncestor(operations.getEvent(ancestor), operations.getEvent(operation));
    }

    /** Returns whether {@code operation} precedes {@code other} or has its event. False if {@code other} is NONE. */
    boolean isAtOrBefore(int operation, int other) {
        return other != Operations.NONE
                && (operations.getEvent(operation) == operations.getEvent(other) || isAncestor(operation, other));
    }

    int getDepth(int operation) {
        return ancestry.getDepth(operations.getEvent(operation));
    }

    /** Compares two operations by depth and event ID. */
    int compareOrder(int left, int right) {
        int leftEvent = operations.getEvent(left);
        int rightEvent = operations.getEvent(right);
        if (leftEvent == rightEvent) {
            return Integer.compare(left, right);
        }
        int order = Integer.compare(ancestry.getDepth(leftEvent), ancestry.getDepth(rightEvent));
        return order != 0 ? order : idSource.apply(leftEvent).compareTo(idSource.apply(rightEvent));
    }
}
