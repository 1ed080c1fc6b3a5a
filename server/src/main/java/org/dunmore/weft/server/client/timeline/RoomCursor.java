package org.dunmore.weft.server.client.timeline;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.view.Retractions;
import org.dunmore.weft.core.view.RoomView;

/**
 * What a client has received of a joined room.
 *
 * @param position the log position of the first event that it has not received
 * @param retractionIndex the index of the first of the room's retractions that it has not received
 */
record RoomCursor(int position, int retractionIndex, StateCursor state, UnreadCount unread) {
    static final int NONE = -1;

    /** The cursor of a client that needs the whole room. */
    static final RoomCursor START = new RoomCursor(0, 0, StateCursor.EMPTY, UnreadCount.UNKNOWN);

    /**
     * The client holds each event of the state of {@code frontier} that lies below its position, except as follows.
     *
     * @param roomLength a length of the log at which {@code frontier} existed
     * @param correctionPosition from this position on, timeline events may have overwritten that state; or NONE
     * @param resumePosition from this position on, state events did not fit in the last response; or NONE
     * @param hasAllMembers false if lazy loading left out member events
     */
    record StateCursor(
            int frontier, int roomLength, int correctionPosition, int resumePosition, boolean hasAllMembers) {
        static final StateCursor EMPTY = new StateCursor(StateGraph.EMPTY_FRONTIER, 0, NONE, NONE, false);
    }

    static RoomCursor read(ByteReader reader) {
        int position = reader.readVarint();
        return new RoomCursor(
                position,
                reader.readVarint(),
                new StateCursor(
                        (int) reader.readSignedVarlong(),
                        position + (int) reader.readSignedVarlong(),
                        reader.readVarint() - 1,
                        reader.readVarint() - 1,
                        reader.readBoolean()),
                new UnreadCount((int) reader.readSignedVarlong(), reader.readVarint()));
    }

    void write(ByteWriter writer) {
        writer.writeVarint(position).writeVarint(retractionIndex);
        writer.writeSignedVarint(state.frontier).writeSignedVarint((long) state.roomLength - position);
        writer.writeVarint(state.correctionPosition + 1L)
                .writeVarint(state.resumePosition + 1L)
                .writeBoolean(state.hasAllMembers);
        writer.writeSignedVarint(unread.readPosition()).writeVarint(unread.count());
    }

    /** Returns whether the client has all of the room as it is now. The user was then joined, and still is. */
    boolean isCurrent(RoomView view) {
        Room room = view.getRoom();
        return position == room.getLength()
                && state.roomLength == position
                && state.frontier == room.getCurrentFrontier()
                && !hasBacklog(view.getRetractions());
    }

    /** Returns whether state events or synthetic redactions are still to be sent. */
    boolean hasBacklog(Retractions retractions) {
        return state.resumePosition != NONE
                || state.correctionPosition != NONE
                || retractionIndex < retractions.getCount()
                || retractions.isSearchPending();
    }

    RoomCursor forgetState() {
        return new RoomCursor(position, retractionIndex, StateCursor.EMPTY, UnreadCount.UNKNOWN);
    }
}
