package org.dunmore.weft.core.view;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/** The events of one room that this server has omitted from a timeline because of a provisional seal, stored by seal. */
final class OmittedEvents {
    private final KeyValueStore store;
    private final int roomNumber;

    /** @param mayHaveBeenShown whether this server could show the event before the seal took effect */
    record Omission(int sealPosition, int eventPosition, boolean mayHaveBeenShown) {}

    OmittedEvents(KeyValueStore store, int roomNumber) {
        this.store = store;
        this.roomNumber = roomNumber;
    }

    void addIfAbsent(Omission omission) {
        if (store.get(createKey(omission)) == null) {
            putOmission(omission);
        }
    }

    void putOmission(Omission omission) {
        store.put(
                createKey(omission),
                new ByteWriter().writeBoolean(omission.mayHaveBeenShown).toByteArray());
    }

    /** Removes and returns up to {@code maxCount} omissions, in log order, of the first seal that has any and matches. */
    List<Omission> takeOmissions(IntPredicate sealPositionFilter, int maxCount) {
        for (int nextPosition = 0; ; ) {
            List<Omission> first = readOmissions(nextPosition, Integer.MAX_VALUE, 1);
            if (first.isEmpty()) {
                return first;
            }
            int sealPosition = first.getFirst().sealPosition;
            nextPosition = sealPosition + 1;
            if (sealPositionFilter.test(sealPosition)) {
                List<Omission> omissions = readOmissions(sealPosition, nextPosition, maxCount);
                omissions.forEach(omission -> store.delete(createKey(omission)));
                return omissions;
            }
        }
    }

    private List<Omission> readOmissions(int startSealPosition, int endSealPosition, int maxCount) {
        List<Omission> omissions = new ArrayList<>();
        store.scan(
                Table.OMITTED_EVENTS.createKey(roomNumber, startSealPosition),
                Table.OMITTED_EVENTS.createKey(roomNumber, endSealPosition),
                (key, value) -> {
                    omissions.add(new Omission(
                            Table.getKeyPart(key, 1), Table.getKeyPart(key, 2), new ByteReader(value).readBoolean()));
                    return omissions.size() < maxCount;
                });
        return omissions;
    }

    private byte[] createKey(Omission omission) {
        return Table.OMITTED_EVENTS.createKey(roomNumber, omission.sealPosition, omission.eventPosition);
    }
}
