package org.dunmore.weft.core.register;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntComparators;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The history of one entry of the power levels. */
public final class EntryWrites {
    /** {@code level} is null if {@code event} removed the entry. */
    public record Write(int event, @Nullable Long level) {}

    private EntryWrites() {}

    /** Returns the writes of the entry that are valid in {@code resolution}, newest first. */
    public static Stream<Write> streamValidWrites(Resolution resolution, String section, String name) {
        RegisterGraph graph = resolution.graph;
        Operations operations = graph.operations;
        IntArrayList writes = new IntArrayList();
        for (int list = graph.lists.getFirstList(graph.subjects.findSubject(section, name), ListKind.VALUES);
                list != OperationLists.NONE;
                list = graph.lists.getNextList(list)) {
            for (int index = 0; index < graph.lists.getSize(list); index++) {
                writes.add(graph.lists.getOperation(list, index));
            }
        }
        writes.sort(IntComparators.OPPOSITE_COMPARATOR);
        return writes.intStream()
                .filter(write -> resolution.events.contains(operations.getEvent(write))
                        && resolution.getStatus(write) == OperationStatus.VALID)
                .mapToObj(write -> new Write(
                        operations.getEvent(write), operations.hasLevel(write) ? operations.getValue(write) : null));
    }
}
