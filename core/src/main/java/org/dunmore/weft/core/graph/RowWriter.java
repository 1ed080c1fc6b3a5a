package org.dunmore.weft.core.graph;

import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;

/** Encodes the rows that {@link StoredEvent} decodes. */
final class RowWriter {
    /** Longer content is stored under its own key, which bounds a segment at about 800 KiB. */
    static final int MAX_INLINE_CONTENT_BYTES = 2048;

    private final ByteWriter row = new ByteWriter(512);
    private final ByteWriter links = new ByteWriter();

    /** Returns a buffer that holds the row until the next call. */
    ByteWriter encodeRow(NewRow newRow, int position, Branch branch, boolean cutPoint) {
        Event event = newRow.event();
        EventBody body = event.body();
        byte[] signature = newRow.signature();
        boolean large = body.content().length > MAX_INLINE_CONTENT_BYTES;
        boolean message = body.type().equals(EventTypes.MESSAGE);
        row.clear();
        row.writeByte((newRow.accepted() ? StoredEvent.ACCEPTED : 0)
                | (cutPoint ? StoredEvent.CUT_POINT : 0)
                | (body.isState() ? StoredEvent.STATE : 0)
                | (body.isMerge() ? StoredEvent.MERGE : 0)
                | (signature != null ? StoredEvent.SIGNED : 0)
                | (message ? StoredEvent.MESSAGE_TYPE : 0)
                | (large ? StoredEvent.LARGE_CONTENT : 0));
        event.id().write(row);
        row.writeInt(branch.index).writeInt(event.sequence());
        row.writeInt(newRow.frontierAfter()).writeInt(newRow.frontierBefore()).writeLong(event.timestamp());

        links.clear();
        links.writeVarint(branch.origin.index).writeVarint(newRow.parentPositions().length);
        links.writeDistances(position, newRow.parentPositions());
        row.writeVarint(links.size()).writeBytes(links.getBuffer(), 0, links.size());

        if (signature != null) {
            row.writeBytes(signature);
        }
        row.writeString(body.sender());
        if (!message) {
            row.writeString(body.type());
        }
        String stateKey = body.stateKey();
        if (stateKey != null) {
            row.writeString(stateKey);
        }
        return large ? row : row.writeSizedBytes(body.content());
    }
}
