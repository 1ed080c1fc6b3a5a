package org.dunmore.weft.server.client.sync;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.core.view.ViewDependencies;
import org.dunmore.weft.server.http.BodyPart;

/**
 * A rendered chunk of the log, which a page takes and a response sends without a step for each event.
 *
 * @param json the shown events in log order, joined by commas
 */
record WholeChunk(
        int startPosition,
        BodyPart json,
        List<StateRow> stateRows,
        IntList shownStatePositions,
        boolean hasRedaction,
        ViewDependencies dependencies) {
    /** A sender's string and its entry in {@code dependencies}, or a state row with its strings. */
    private static final int ENTRY_BYTES = 96;

    private static final int OVERHEAD_BYTES = 512;

    Set<String> getSenders() {
        return dependencies.getSenders();
    }

    WholeChunk withBytes(byte[] bytes) {
        return new WholeChunk(
                startPosition,
                new BodyPart(bytes, json.inputLength(), json.checksum()),
                stateRows,
                shownStatePositions,
                hasRedaction,
                dependencies);
    }

    int estimateRetainedBytes() {
        return OVERHEAD_BYTES
                + json.bytes().length
                + ENTRY_BYTES * (getSenders().size() + stateRows.size());
    }
}
