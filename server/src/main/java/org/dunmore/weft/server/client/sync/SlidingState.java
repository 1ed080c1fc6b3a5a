package org.dunmore.weft.server.client.sync;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.dunmore.weft.core.event.RoomId;
import org.jspecify.annotations.Nullable;

/**
 * A sliding sync connection after one response. Its collections never change.
 *
 * @param token what the client may hold, as in /sync. It is also the prefix of {@code pos}, so it outlasts the rest
 * @param listCounts null before the first response
 * @param keyCursor the cursor of the extension {@code e2ee}, or null before its first response
 */
record SlidingState(
        Origin origin,
        SyncToken token,
        Map<RoomId, SentRoom> sentRooms,
        Map<RoomId, RoomConfig> subscriptions,
        @Nullable Map<String, Integer> listCounts,
        boolean hasAccountData,
        @Nullable String keyCursor) {
    static final SlidingState INITIAL =
            new SlidingState(Origin.NEW, SyncToken.INITIAL, Map.of(), Map.of(), null, false, null);

    private static final int OVERHEAD_BYTES = 1024;
    private static final int ENTRY_BYTES = 128;
    private static final int LIST_BYTES = 384;

    /** What the client may hold besides {@code sentRooms}. */
    enum Origin {
        NEW,
        /** Any room as of the token, from an expired connection. */
        RESUMED,
        /** Also events and state that the server has lost. */
        ROLLED_BACK
    }

    /** {@code descriptionHash} covers the name, the avatar, the heroes and the member counts. */
    record SentRoom(RoomConfig config, boolean isDirect, long descriptionHash) {}

    /** Returns the start of a connection that replaces an expired one. It resends every invite. */
    static SlidingState fromExpiredToken(SyncToken token) {
        Map<RoomId, Integer> invites = new HashMap<>(token.invites());
        invites.replaceAll((_, hash) -> ~hash);
        return new SlidingState(
                token.kind() == SyncToken.Kind.EXACT ? Origin.RESUMED : Origin.ROLLED_BACK,
                token.replaceProgress(token.streamPosition(), token.pendingRooms(), invites),
                Map.of(),
                Map.of(),
                null,
                false,
                null);
    }

    /** Returns the subscriptions after {@code request}. Beyond their limit, those that were named least recently end. */
    Map<RoomId, RoomConfig> applySubscriptions(SlidingRequest request) {
        SequencedMap<RoomId, RoomConfig> result = new LinkedHashMap<>(subscriptions);
        request.unsubscribedRoomIds().forEach(result::remove);
        request.subscriptions().forEach(result::putLast);
        while (result.size() > SlidingRequest.MAX_SUBSCRIPTIONS) {
            result.pollFirstEntry();
        }
        return result;
    }

    long estimateRetainedBytes() {
        Set<RequiredState> states = new HashSet<>();
        sentRooms.values().forEach(room -> states.addAll(room.config.states()));
        subscriptions.values().forEach(config -> states.addAll(config.states()));
        return states.stream().mapToLong(RequiredState::estimateRetainedBytes).sum()
                + OVERHEAD_BYTES
                + token.estimateRetainedBytes()
                + (long) ENTRY_BYTES * (sentRooms.size() + subscriptions.size())
                + (listCounts == null ? 0 : (long) LIST_BYTES * listCounts.size());
    }
}
