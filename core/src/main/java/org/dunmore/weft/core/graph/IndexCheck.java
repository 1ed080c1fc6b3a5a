package org.dunmore.weft.core.graph;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/** Compares the stored indexes of a room with its rows. */
public record IndexCheck(KeyValueStore store, Room room) {
    /** An entry of {@link Table#BRANCH_INDEX}. */
    private record Sample(byte[] key, int position) {}

    /** Returns the keys of the samples of {@link Chains#findSamplePosition} that do not name their event's position. */
    public List<byte[]> listWrongSamples() {
        List<Sample> samples = new ArrayList<>();
        store.scanPrefix(
                Table.BRANCH_INDEX.createKey(room.getNumber()),
                (key, value) -> samples.add(new Sample(key, new ByteReader(value).readVarint())));
        // In log order, each segment is loaded once.
        samples.sort(Comparator.comparingInt(Sample::position));
        return samples.stream().filter(this::isWrong).map(Sample::key).toList();
    }

    public boolean hasCompleteIdIndex() {
        return IdIndex.isComplete(store, room.getNumber(), room.getLog());
    }

    private boolean isWrong(Sample sample) {
        if (sample.position >= room.getLength()) {
            return true;
        }
        StoredEvent event = room.getEvent(sample.position);
        return event.getBranchIndex() != Table.getKeyPart(sample.key, 1)
                || event.getSequence() != Table.getKeyPart(sample.key, 2);
    }
}
