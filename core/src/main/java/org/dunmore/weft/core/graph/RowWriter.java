package org.dunmore.weft.core.graph;

import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.StateKey;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.Erasure;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.PackedBody;
import org.jspecify.annotations.Nullable;

/** Encodes the rows that {@link StoredEvent} decodes. */
final class RowWriter {
    private final ByteWriter row = new ByteWriter(512);
    private final ByteWriter links = new ByteWriter();
    private final ParentCodec parentCodec = new ParentCodec();

    /** One array of each length, because an array for each row would be a quarter of what an import allocates. */
    private final int[][] positionBuffers =
            IntStream.rangeClosed(0, Event.MAX_PARENTS + 1).mapToObj(int[]::new).toArray(int[][]::new);

    /** Returns what {@link StoredEvent#getParentPositions()} will, in a buffer that the next call overwrites. */
    int[] listParentPositions(NewRow newRow) {
        int[] references = newRow.entry().references();
        int[] positions = newRow.positions();
        int[] parentPositions = positionBuffers[references.length];
        for (int index = 0; index < references.length; index++) {
            parentPositions[index] = positions[references[index]];
        }
        return parentPositions;
    }

    /** Returns a buffer that holds the row until the next call. */
    ByteWriter encodeRow(NewRow newRow, int[] parentPositions, int position, Branch branch, boolean cutPoint) {
        Pack.Entry entry = newRow.entry();
        PackedBody body = entry.packedBody();
        byte[] signature = entry.signature();
        boolean message = body.hasDefaultType();
        boolean longText = body.textLength() > TextStore.MAX_SHORT_TEXT_BYTES;
        // Other events are read one at a time, and a block is slower to read than a segment.
        boolean textInBlock = newRow.blockPosition() != NewRow.NO_BLOCK && message && !longText;
        row.clear();
        row.writeByte((newRow.accepted() ? StoredEvent.ACCEPTED : 0)
                | (cutPoint ? StoredEvent.CUT_POINT : 0)
                | (body.isState() ? StoredEvent.STATE : 0)
                | (body.isMerge() ? StoredEvent.MERGE : 0)
                | (signature != null ? StoredEvent.SIGNED : 0)
                | (message ? StoredEvent.MESSAGE_TYPE : 0)
                | (longText ? StoredEvent.LONG_TEXT : 0)
                | (textInBlock ? StoredEvent.TEXT_IN_BLOCK : 0));
        row.reserveBytes(StoredEvent.LINKS_OFFSET - StoredEvent.ID_OFFSET);
        byte[] buffer = row.getBuffer();
        newRow.ids().copyId(newRow.reference(), buffer, StoredEvent.ID_OFFSET);
        ByteWriter.putInt(buffer, StoredEvent.BRANCH_OFFSET, branch.index);
        ByteWriter.putInt(buffer, StoredEvent.SEQUENCE_OFFSET, entry.sequence());
        ByteWriter.putInt(buffer, StoredEvent.FRONTIER_AFTER_OFFSET, newRow.frontierAfter());
        ByteWriter.putLong(buffer, StoredEvent.TIMESTAMP_OFFSET, entry.timestamp());

        links.clear();
        if (body.isState()) {
            links.writeVarint(newRow.frontierBefore());
        }
        parentCodec.writePositions(links.writeVarint(branch.origin.index), position, parentPositions);
        row.writeVarint(links.size()).writeBytes(links.getBuffer(), 0, links.size());

        if (signature != null) {
            row.writeBytes(signature);
        }
        StateKey senderKey = newRow.senderKey();
        if (senderKey != null) {
            row.writeVarint(senderKey.index() + 1);
        } else {
            row.writeVarint(0).writeSizedBytes(body.sender().encoded());
        }
        if (!message) {
            row.writeString(body.type());
        }
        String stateKey = body.stateKey();
        if (stateKey != null) {
            row.writeString(stateKey);
        }
        writeContentHeader(entry.format(), body, newRow.flat());
        if (textInBlock) {
            row.writeVarint(newRow.blockPosition()).writeVarint(body.textOffset());
        } else if (!longText) {
            body.writeText(row);
        }
        return row;
    }

    /** Like {@link #encodeRow}, for the row of {@code event} with {@code body}. It refers to no block and no chunk. */
    ByteWriter encodeWholeRow(StoredEvent event, PackedBody body, byte @Nullable [] signature) {
        boolean longText = body.textLength() > TextStore.MAX_SHORT_TEXT_BYTES;
        row.clear();
        event.writeFieldsBeforeContent(longText ? StoredEvent.LONG_TEXT : 0, signature, row);
        if (signature == null) {
            clearSignedFlag(row);
        }
        writeContentHeader(
                event.getFormat(), body, body.erasure() == null && (event.getContentFlags() & StoredEvent.FLAT) != 0);
        if (!longText) {
            body.writeText(row);
        }
        return row;
    }

    /** Like {@link #encodeRow}, for the stub of {@code event}. An empty {@code summary} stands for a plain text. */
    ByteWriter encodeStub(StoredEvent event, @Nullable Erasure erasure, byte[] summary) {
        row.clear();
        event.writeFieldsBeforeContent(StoredEvent.STUB, null, row);
        if (erasure == null) {
            row.writeByte(event.getContentFlags());
        } else {
            erasure.write(row.writeByte((event.getContentFlags() & StoredEvent.CURRENT_FORMAT) | StoredEvent.ERASED));
        }
        return row.writeVarint(event.getTextLength()).writeSizedBytes(summary);
    }

    /** Marks the encoded {@code row}, which has no signature field, as unsigned, and returns it. */
    static ByteWriter clearSignedFlag(ByteWriter row) {
        row.getBuffer()[0] &= ~StoredEvent.SIGNED;
        return row;
    }

    private void writeContentHeader(int format, PackedBody body, boolean flat) {
        Erasure erasure = body.erasure();
        row.writeByte(body.form().getNumber()
                | (format == Event.CURRENT_FORMAT ? StoredEvent.CURRENT_FORMAT : 0)
                | (flat ? StoredEvent.FLAT : 0)
                | (erasure != null ? StoredEvent.ERASED : 0));
        if (erasure != null) {
            erasure.write(row);
        }
        row.writeVarint(body.textLength());
    }
}
