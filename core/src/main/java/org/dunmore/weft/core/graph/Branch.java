package org.dunmore.weft.core.graph;

import java.util.List;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;

/**
 * A linear run of one origin's chain. An event extends the branch whose head is its {@code previous}, and otherwise
 * starts a new branch. The division depends on arrival order, so branch indexes never leave this server.
 */
public final class Branch {
    static final int NONE = -1;

    final int index;
    final Origin origin;

    /** The branch that holds the {@code previous} of this branch's first event. */
    final int parentIndex;

    final int firstSequence;
    final int firstPosition;
    int headSequence;
    int headPosition;
    EventId headId = EventId.ZERO;

    /** The branch and sequence of the first event that cited the head; {@link #NONE} while the head is a tip. */
    int citingIndex = NONE;

    int citingSequence;

    Branch(int index, Origin origin, int parentIndex, int firstSequence, int firstPosition) {
        this.index = index;
        this.origin = origin;
        this.parentIndex = parentIndex;
        this.firstSequence = firstSequence;
        this.firstPosition = firstPosition;
    }

    static Branch read(int index, ByteReader reader, List<Origin> origins) {
        Origin origin = origins.get(reader.readInt());
        Branch branch = new Branch(index, origin, reader.readInt(), reader.readInt(), reader.readInt());
        branch.headSequence = reader.readInt();
        branch.headPosition = reader.readInt();
        branch.headId = EventId.read(reader);
        branch.citingIndex = reader.readInt();
        branch.citingSequence = reader.readInt();
        return branch;
    }

    byte[] encode() {
        ByteWriter writer = new ByteWriter();
        writer.writeInt(origin.index)
                .writeInt(parentIndex)
                .writeInt(firstSequence)
                .writeInt(firstPosition);
        headId.write(writer.writeInt(headSequence).writeInt(headPosition));
        return writer.writeInt(citingIndex).writeInt(citingSequence).toByteArray();
    }

    public int getIndex() {
        return index;
    }

    public Origin getOrigin() {
        return origin;
    }

    public int getHeadSequence() {
        return headSequence;
    }

    public int getHeadPosition() {
        return headPosition;
    }

    public EventId getHeadId() {
        return headId;
    }

    public boolean isTip() {
        return citingIndex == NONE;
    }
}
