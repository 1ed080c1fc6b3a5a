package org.dunmore.weft.core.state;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.IntConsumer;
import org.dunmore.weft.core.collection.PersistentBitSet;

/**
 * What the ranked replay has decided about the events in the past of a state, by event index. A <em>mark number</em> is
 * twice the index for {@code canceled}, and 1 more for {@code everCanceled}.
 *
 * @param everCanceled the events that any resolution in that past has canceled. It only saves searches.
 */
record EventMarks(PersistentBitSet canceled, PersistentBitSet everCanceled) {
    static final EventMarks EMPTY = new EventMarks(PersistentBitSet.EMPTY, PersistentBitSet.EMPTY);

    EventMarks addMarks(EventMarks other) {
        return equals(other)
                ? this
                : new EventMarks(canceled.unite(other.canceled), everCanceled.unite(other.everCanceled));
    }

    /** Returns, ascending, the numbers of the marks in which {@code other} differs. */
    IntArrayList listDifferences(EventMarks other) {
        IntArrayList markNumbers = new IntArrayList();
        IntConsumer addCanceled = index -> markNumbers.add(2 * index);
        IntConsumer addEverCanceled = index -> markNumbers.add(2 * index + 1);
        canceled.collectDifferences().addSet(other.canceled).toList().forEach(addCanceled);
        everCanceled.collectDifferences().addSet(other.everCanceled).toList().forEach(addEverCanceled);
        markNumbers.sort(null);
        return markNumbers;
    }

    /** Adds to {@code markNumbers} the marks to toggle if a resolution gives the event {@code index} that verdict. */
    void listUpdate(int index, boolean isCanceled, IntArrayList markNumbers) {
        if (isCanceled != canceled.contains(index)) {
            markNumbers.add(2 * index);
        }
        if (isCanceled && !everCanceled.contains(index)) {
            markNumbers.add(2 * index + 1);
        }
    }

    EventMarks toggleMarks(IntArrayList markNumbers) {
        if (markNumbers.isEmpty()) {
            return this;
        }
        PersistentBitSet.Editor newCanceled = canceled.edit();
        PersistentBitSet.Editor newEverCanceled = everCanceled.edit();
        for (int i = 0; i < markNumbers.size(); i++) {
            (markNumbers.getInt(i) % 2 == 0 ? newCanceled : newEverCanceled).flip(markNumbers.getInt(i) / 2);
        }
        return new EventMarks(newCanceled.build(), newEverCanceled.build());
    }
}
