package org.dunmore.weft.server.client.unread;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import java.util.Objects;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.ExpiredEvents;
import org.dunmore.weft.core.view.Memberships;
import org.dunmore.weft.core.view.ReadAccess;
import org.dunmore.weft.server.client.push.PushRules;
import org.dunmore.weft.server.client.push.RoomRules;
import org.dunmore.weft.server.client.render.ReadMarker;
import org.dunmore.weft.server.client.render.UserDataSource;
import org.jspecify.annotations.Nullable;

/** The unread events of one joined user in one room, and the inputs for which they were counted. */
public final class UnreadCount {
    /** After more changed receipts, one of which may have been archived since, all segments are counted again. */
    private static final int MAX_APPLIED_MARKERS = 256;

    final MessageIndex messages;
    final String userId;
    final int userIndex;

    /** By thread root as in {@link ReadMarker}, the position of the user's last message that marks earlier ones as read. */
    final Int2IntMap ownPositionsByThreadRoot = new Int2IntOpenHashMap(0);

    List<ReadMarker> markers = List.of();
    RoomRules rules = PushRules.PREDEFINED;
    List<Integer> answeredPositions = List.of();

    /** The events that have been counted since the last {@link #encode}. */
    int unsavedEventCount;

    private Segments segments = new Segments();

    /** Covers the inputs whose change can make any event unread. */
    private long fingerprint;

    private ExpiredEvents expiredEvents = ExpiredEvents.NONE;
    private long invalidationNumber;
    private long streamPosition;

    /** The length of the log at the last {@link #updateInputs}, or 0 before the first. */
    private int roomLength;

    /** No event below this position counts. */
    private int startPosition;

    /** {@code stored} is a result of {@link #encode}. */
    UnreadCount(MessageIndex messages, String userId, int userIndex, byte @Nullable [] stored) {
        this.messages = messages;
        this.userId = userId;
        this.userIndex = userIndex;
        ownPositionsByThreadRoot.defaultReturnValue(-1);
        ByteReader reader = stored == null ? null : new ByteReader(stored);
        if (reader != null && reader.readVarlong() == MessageBlock.RULES_VERSION) {
            fingerprint = reader.readLong();
            expiredEvents = new ExpiredEvents(reader.readVarint(), null);
            invalidationNumber = reader.readVarlong();
            streamPosition = reader.readVarlong();
            segments = Segments.read(reader);
            while (reader.getRemaining() > 0) {
                ownPositionsByThreadRoot.put((int) reader.readSignedVarlong(), reader.readVarint());
            }
        }
    }

    byte[] encode() {
        unsavedEventCount = 0;
        pruneOwnPositions();
        ByteWriter writer = new ByteWriter()
                .writeVarint(MessageBlock.RULES_VERSION)
                // Expired chains are not stored, so the next start resets such a count.
                .writeLong(expiredEvents.chains() == null ? fingerprint : ~fingerprint)
                .writeVarint(expiredEvents.prefixLength())
                .writeVarint(invalidationNumber)
                .writeVarint(streamPosition);
        segments.write(writer);
        ownPositionsByThreadRoot.forEach(
                (threadRoot, position) -> writer.writeSignedVarint(threadRoot).writeVarint(position));
        return writer.toByteArray();
    }

    Room getRoom() {
        return messages.getView().getRoom();
    }

    Segments getSegments() {
        return segments;
    }

    /** Adds the events below {@code endPosition} as stale, and returns the number of those that are new. */
    int extendTo(int endPosition) {
        int newEventCount = Math.max(0, endPosition - segments.getEndPosition());
        segments.extendTo(startPosition, endPosition);
        return newEventCount;
    }

    /** Returns false only if {@link #updateInputs} would change nothing. */
    boolean mayHaveNewInputs(UserDataSource userData, ReadAccess access) {
        return roomLength != getRoom().getLength()
                || streamPosition != userData.getStreamPosition()
                || invalidationNumber != messages.getInvalidations().getLastNumber()
                || !expiredEvents.equals(access.getExpiredEvents());
    }

    /** Marks the segments as stale that the changes since the last call can affect. The user of {@code access} is joined. */
    void updateInputs(UserDataSource userData, ReadAccess access) {
        long seenStreamPosition = streamPosition;
        streamPosition = userData.getStreamPosition();
        List<ReadMarker> newMarkers = userData.getReadMarkers(userId, getRoom(), seenStreamPosition);
        if (roomLength == 0 || !newMarkers.isEmpty()) {
            markers = userData.getReadMarkers(userId, getRoom(), 0);
        }
        roomLength = getRoom().getLength();
        rules = userData.getPushRules(userId).selectForRoom(getRoom().getId());
        StateEvent join = requireNonNull(access.findLatestJoin());
        int joinPosition = Memberships.findUnreadStartPosition(messages.getView(), join);
        answeredPositions = messages.getView().listAnsweredPositions(join);
        ExpiredEvents formerEvents = expiredEvents;
        expiredEvents = access.getExpiredEvents();
        startPosition = findStartPosition(joinPosition);

        BlockInvalidations invalidations = messages.getInvalidations();
        long formerFingerprint = fingerprint;
        fingerprint = rules.computeFingerprint(getRoom());
        for (long input :
                new long[] {joinPosition, join.getPosition(), messages.getSealHash(), invalidations.getResetNumber()}) {
            fingerprint = HashCommon.murmurHash3(fingerprint + input);
        }
        if (fingerprint != formerFingerprint
                || formerEvents.prefixLength() > expiredEvents.prefixLength()
                || !Objects.equals(formerEvents.chains(), expiredEvents.chains())) {
            ownPositionsByThreadRoot.clear();
            segments.resetFrom(startPosition);
        } else {
            invalidations.forEachChangedBlock(
                    invalidationNumber,
                    blockIndex -> segments.markStale(
                            blockIndex * MessageBlock.CAPACITY, (blockIndex + 1) * MessageBlock.CAPACITY));
            applyMarkers(newMarkers);
        }
        invalidationNumber = invalidations.getLastNumber();
    }

    /** Records a message of the user that marks the earlier ones of {@code threadRoot} as read. */
    void addOwnMessage(int threadRoot, int position) {
        if (position > ownPositionsByThreadRoot.get(threadRoot)) {
            ownPositionsByThreadRoot.put(threadRoot, position);
            segments.markRead(threadRoot, position, position);
        }
    }

    private int findStartPosition(int joinPosition) {
        if (rules.getMode() == RoomRules.Mode.MUTED) {
            return Integer.MAX_VALUE;
        }
        int position = Math.max(joinPosition + 1, expiredEvents.prefixLength());
        for (ReadMarker marker : markers) {
            if (marker.threadRoot() == ReadMarker.UNTHREADED) {
                position = Math.max(position, marker.position() + 1);
            }
        }
        return position;
    }

    private void applyMarkers(List<ReadMarker> newMarkers) {
        segments.markRead(ReadMarker.UNTHREADED, startPosition, startPosition);
        if (newMarkers.size() > MAX_APPLIED_MARKERS) {
            segments.markStale(0, Integer.MAX_VALUE);
        } else {
            newMarkers.forEach(
                    marker -> segments.markRead(marker.threadRoot(), marker.position() + 1, marker.getEndPosition()));
        }
    }

    /** Only a reset, which finds all own messages again, counts events before the first segment. */
    private void pruneOwnPositions() {
        int firstPosition = segments.getStartPosition();
        ownPositionsByThreadRoot.values().removeIf((int position) -> position < firstPosition);
    }
}
