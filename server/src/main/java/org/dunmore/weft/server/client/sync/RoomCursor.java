package org.dunmore.weft.server.client.sync;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.state.StateGraph;
import org.dunmore.weft.core.view.Retractions;
import org.dunmore.weft.server.feed.ChangeLog;

/**
 * What a client has received of a joined room.
 *
 * @param position the log position of the first event that it has not received
 * @param retractionIndex the index of the first of the room's retractions that it has not received
 * @param gapEndPosition the end of the former member's readable range when a response omitted an event outside that
 *     range; or NONE; or REPLAY
 */
record RoomCursor(int position, int retractionIndex, StateCursor state, int gapEndPosition) {
    static final int NONE = -1;

    /** After a loss of data, the client may hold events beyond the position, so its next timeline must replace that. */
    static final int REPLAY = 0;

    private static final int ALL_MEMBERS_FLAG = 1;
    private static final int GAP_FLAG = 2;

    /** The cursor of a client that needs the whole room. */
    static final RoomCursor START = new RoomCursor(0, 0, StateCursor.EMPTY);

    /**
     * The client holds each event of the state of {@code frontier} that lies below its position, except as follows.
     *
     * @param roomLength a length of the log at which {@code frontier} existed
     * @param correctionPosition from this position on, timeline events may have overwritten that state; or NONE
     * @param resumePosition from this position on, state events did not fit in the last response; or NONE
     * @param hasAllMembers whether a client that loads members lazily was sent all of them
     */
    record StateCursor(
            int frontier, int roomLength, int correctionPosition, int resumePosition, boolean hasAllMembers) {
        static final StateCursor EMPTY = new StateCursor(StateGraph.EMPTY_FRONTIER, 0, NONE, NONE, false);
    }

    RoomCursor(int position, int retractionIndex, StateCursor state) {
        this(position, retractionIndex, state, NONE);
    }

    /** Returns the cursor of a client that has all of {@code version}. */
    static RoomCursor fromVersion(ChangeLog.RoomVersion version) {
        return new RoomCursor(
                version.length(),
                version.retractionCount(),
                new StateCursor(version.frontier(), version.length(), NONE, NONE, false));
    }

    static RoomCursor read(ByteReader reader) {
        int position = reader.readVarint();
        int retractionIndex = reader.readVarint();
        int frontier = (int) reader.readSignedVarlong();
        int roomLength = position + (int) reader.readSignedVarlong();
        int correctionPosition = reader.readVarint() - 1;
        int resumePosition = reader.readVarint() - 1;
        int flags = reader.readVarint();
        return new RoomCursor(
                position,
                retractionIndex,
                new StateCursor(
                        frontier, roomLength, correctionPosition, resumePosition, (flags & ALL_MEMBERS_FLAG) != 0),
                (flags & GAP_FLAG) != 0 ? reader.readVarint() : NONE);
    }

    void write(ByteWriter writer) {
        writer.writeVarint(position).writeVarint(retractionIndex);
        writer.writeSignedVarint(state.frontier).writeSignedVarint((long) state.roomLength - position);
        writer.writeVarint(state.correctionPosition + 1L)
                .writeVarint(state.resumePosition + 1L)
                .writeVarint((state.hasAllMembers ? ALL_MEMBERS_FLAG : 0) | (gapEndPosition == NONE ? 0 : GAP_FLAG));
        if (gapEndPosition != NONE) {
            writer.writeVarint(gapEndPosition);
        }
    }

    /** Returns whether state events or synthetic redactions are still to be sent. */
    boolean hasBacklog(Retractions retractions) {
        return state.resumePosition != NONE
                || state.correctionPosition != NONE
                || retractionIndex < retractions.getCount()
                || retractions.isSearchPending();
    }

    /** Returns whether {@code retraction} is a lift that reveals an event below this cursor. */
    boolean hasPassedLiftedEvent(Retractions.Retraction retraction) {
        // A cursor beyond the cause has read this entry before, and reads the list again after a rejoin.
        return !retraction.kind().removesTarget()
                && retraction.kind() != Retractions.Kind.EXPIRY
                && retraction.kind() != Retractions.Kind.RESTORATION
                && retraction.targetPosition() < position
                && position <= retraction.causePosition() + 1;
    }

    RoomCursor startReplay() {
        return new RoomCursor(position, retractionIndex, state, REPLAY);
    }

    RoomCursor forgetState() {
        return new RoomCursor(position, retractionIndex, StateCursor.EMPTY, gapEndPosition);
    }
}
