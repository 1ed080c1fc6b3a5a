package org.dunmore.weft.federation.media;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.federation.wire.MediaMessage;
import org.dunmore.weft.federation.wire.Message;

/** Fetches the files that users name by their ID alone, and keeps the right to their cached copies current (see {@link UncitedFiles}). */
final class UncitedFetcher {
    /** The uploader's server has this long to end a right before a cached copy is served. */
    private static final long CONFIRMATION_TIMEOUT_MILLIS = 3000;

    /** While that server has no connection, a request starts a search in one room in this interval. */
    private static final long SEARCH_INTERVAL_MILLIS = 2000;

    private final MediaContext context;
    private final PathSearches pathSearches;
    private final UncitedFiles uncitedFiles;
    private final DirectFetcher fetcher;

    UncitedFetcher(MediaContext context, PathSearches pathSearches) {
        this.context = context;
        this.pathSearches = pathSearches;
        uncitedFiles = context.rights().getUncitedFiles();
        fetcher = new DirectFetcher(
                context,
                MediaFetcher.MAX_FETCH_COUNT,
                MediaFetcher.USER_DEMAND_MILLIS,
                this::recordGrant,
                target -> revokeGrant(target.reference().mediaId(), target.sourceName()));
    }

    /** Completes as {@link MediaFetcher#fetchFile} does. {@code origin} is the server in the file's URI. */
    CompletableFuture<Boolean> fetchFile(MediaId id, Peer origin, String userId, long timeoutMillis) {
        CompletableFuture<Boolean> result = fetcher.fetchFile(createTarget(id, origin), userId, timeoutMillis);
        Request request = new Request(id, origin, userId, result);
        if (origin.isUnreachable()) {
            request.advanceRequest();
        } else {
            request.scheduleStep();
        }
        return result;
    }

    /** Asks the server that has granted the right to the cached file, if that is reachable, and completes with whether the right still holds. */
    CompletableFuture<Boolean> confirmGrant(MediaId id, String userId, long timeoutMillis) {
        String grantorName = uncitedFiles.findGrantor(id);
        Peer grantor =
                grantorName == null ? null : context.peers().getDirectory().findPeer(grantorName);
        if (grantor == null || grantor.isUnreachable()) {
            return CompletableFuture.completedFuture(grantorName != null);
        }
        return fetcher.fetchFile(
                        createTarget(id, grantor), userId, Math.min(timeoutMillis, CONFIRMATION_TIMEOUT_MILLIS))
                .handle((_, _) -> uncitedFiles.findGrantor(id) != null);
    }

    /** Without an acknowledgement, as on a full disk, the sender repeats {@code revocation}. */
    void handleRevocation(Connection connection, MediaMessage.GrantRevocation revocation) {
        if (context.peers().isStorageAvailable()) {
            revokeGrant(revocation.mediaId(), connection.getPeer().getName());
            MediaMessage reply =
                    new MediaMessage.Reply(revocation.requestId(), MediaMessage.Status.AVAILABLE, 0, new byte[0]);
            context.node().scheduler().runAfterSync(() -> connection.sendMessage(new Message.Media(reply)));
        }
    }

    private void recordGrant(DirectFetcher.Target target) {
        uncitedFiles.recordGrant(target.reference().mediaId(), target.sourceName());
    }

    /** No erasure would reach the cached copy, because no stored event cites it. */
    private void revokeGrant(MediaId id, String sourceName) {
        if (sourceName.equals(uncitedFiles.findGrantor(id)) && context.files().findUploader(id) == null) {
            uncitedFiles.revokeGrant(id);
            var _ = context.files().deleteFile(id);
        }
    }

    private static DirectFetcher.Target createTarget(MediaId id, Peer origin) {
        return new DirectFetcher.Target(MediaMessage.Reference.createUncited(id), origin.getName(), Long.MAX_VALUE);
    }

    /** The path searches of one waiting request. The room of the file is unknown, so they try the user's rooms in turn. */
    private final class Request {
        private final MediaId id;
        private final Peer origin;
        private final String userId;
        private final CompletableFuture<Boolean> result;
        private int searchCount;

        Request(MediaId id, Peer origin, String userId, CompletableFuture<Boolean> result) {
            this.id = id;
            this.origin = origin;
            this.userId = userId;
            this.result = result;
        }

        void scheduleStep() {
            context.node().scheduler().scheduleAction(context.getNow() + SEARCH_INTERVAL_MILLIS, this::advanceRequest);
        }

        void advanceRequest() {
            if (result.isDone()) {
                return;
            }
            scheduleStep();
            Connection connection = origin.getConnection();
            if ((connection != null && !connection.isOverdue())
                    || context.transfers().isTransferring(id)
                    || uncitedFiles.hasCitation(id)) {
                return;
            }
            var _ = context.files().findManifest(id).thenAccept(stored -> {
                if (stored.isPresent() && uncitedFiles.findGrantor(id) != null) {
                    // The search of another request has found the file.
                    result.complete(true);
                } else {
                    startSearch();
                }
            });
        }

        private void startSearch() {
            List<Room> rooms = context.node().rooms().getRooms().stream()
                    .filter(room -> room.getServers().findLatestBranch(origin.getName()) != null
                            && context.rights().isJoined(userId, room))
                    .sorted(Comparator.comparingLong(this::getLastWriteMillis).reversed())
                    .toList();
            if (rooms.isEmpty()) {
                return;
            }
            Citation citation = Citation.createUncited(id, rooms.get(searchCount++ % rooms.size()));
            CompletableFuture<Optional<PathSearches.Path>> search = pathSearches.tryStartSearch(citation);
            if (search != null) {
                var _ = search.thenAccept(path -> path.ifPresent(found -> transferFile(citation, found)));
            }
        }

        private void transferFile(Citation citation, PathSearches.Path path) {
            DirectFetcher.Target target =
                    new DirectFetcher.Target(citation.toReference(), origin.getName(), Long.MAX_VALUE);
            var _ = fetcher.storeFile(target, path.link(), path.manifest()).whenComplete((isStored, failure) -> {
                if (failure != null) {
                    result.completeExceptionally(failure);
                } else if (isStored) {
                    recordGrant(target);
                    result.complete(true);
                }
            });
        }

        /** Returns the timestamp of the origin's last event in {@code room}. It only orders the searches. */
        private long getLastWriteMillis(Room room) {
            return room.getEvent(requireNonNull(room.getServers().findLatestBranch(origin.getName()))
                            .getHeadPosition())
                    .getTimestamp();
        }
    }
}
