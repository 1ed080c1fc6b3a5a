package org.dunmore.weft.server.client.sync;

import java.util.stream.IntStream;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.ReadAccess;
import org.dunmore.weft.core.view.Retractions;
import org.dunmore.weft.server.client.render.RoomReader;
import org.dunmore.weft.server.client.render.TokenPositions;
import org.dunmore.weft.server.feed.ChangeLog;
import org.jspecify.annotations.Nullable;

/** Converts sync tokens to positions in a room's log. */
record SyncPositions(SyncRegistry registry, SyncTokens tokens) implements TokenPositions {
    @Override
    public boolean isSyncToken(String text) {
        return SyncTokens.hasTokenPrefix(text);
    }

    @Override
    public int findPosition(String text, String parameterName, boolean isUpperEnd, RoomReader reader) {
        SyncToken token = tokens.parseToken(text, reader.viewer(), parameterName);
        // A rollback lowers the token's positions, and the events that preceded it can return at any later position.
        return isUpperEnd && token.hasLoweredPositions() ? NO_POSITION : findTokenPosition(token, isUpperEnd, reader);
    }

    @Override
    public long getBootId() {
        return tokens.getBoots().getCurrentBoot().id();
    }

    @Override
    public int getSharedLength(long bootId, Room room) {
        return tokens.getBoots().getSharedLength(bootId, room);
    }

    /** A token from before a loss of data has no position in a room that has returned since, and then excludes nothing. */
    private int findTokenPosition(SyncToken token, boolean isUpperEnd, RoomReader reader) {

        Room room = reader.getRoom();
        RoomProgress progress = registry.getProgress(token, reader.viewer().userId(), room);
        ChangeLog.RoomVersion version = registry.getChangeLog().getVersion(room.getNumber(), progress.changeNumber());
        int position = token.getPosition(room.getNumber(), registry.getChangeLog());
        boolean awaitsReplay = progress.cursor() == null
                ? EarlierJoins.hasReturnedJoin(room, reader.viewer().userId(), version, token)
                : position == 0;
        if (awaitsReplay) {
            return NO_POSITION;
        }
        return isUpperEnd ? position : Math.min(position, findGapStart(progress.cursor(), version, reader));
    }

    /**
     * Returns the first position that the client may have passed while it was unreadable, if a rejoin or a lift has since
     * revealed it; otherwise {@link Integer#MAX_VALUE}. The client reads from its sync token to fill a limited timeline.
     */
    private static int findGapStart(@Nullable RoomCursor cursor, ChangeLog.RoomVersion version, RoomReader reader) {
        ReadAccess access = reader.access();
        if (cursor == null) {
            int resumePosition = access.isJoined() || access.getEndPosition() > version.length()
                    ? EarlierJoins.findResumePosition(
                            reader.getRoom(), reader.viewer().userId(), version)
                    : 0;
            return resumePosition == 0 ? Integer.MAX_VALUE : access.findFirstNonAncestor(resumePosition - 1);
        }
        int gapEndPosition = cursor.gapEndPosition();
        if (gapEndPosition > reader.getRoom().getLength()) {
            // A restore has lost the departure.
            return 0;
        }
        int startPosition = gapEndPosition == RoomCursor.NONE || gapEndPosition == access.getEndPosition()
                ? Integer.MAX_VALUE
                : access.findFirstNonAncestor(gapEndPosition - 1);
        Retractions retractions = reader.view().getRetractions();
        int endIndex = Math.min(retractions.getCount(), cursor.retractionIndex() + RoomUpdate.MAX_PAGE_LENGTH);
        return IntStream.range(cursor.retractionIndex(), endIndex)
                .mapToObj(retractions::getRetraction)
                .filter(cursor::hasPassedLiftedEvent)
                .mapToInt(Retractions.Retraction::targetPosition)
                .reduce(startPosition, Math::min);
    }
}
