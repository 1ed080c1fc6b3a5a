package org.dunmore.weft.federation.media;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.federation.wire.MediaMessage;
import org.dunmore.weft.federation.wire.MediaMessage.ManifestRequest;
import org.dunmore.weft.federation.wire.MediaMessage.PathQuery;
import org.dunmore.weft.federation.wire.MediaMessage.RangeRequest;
import org.dunmore.weft.federation.wire.MediaMessage.Reply;
import org.dunmore.weft.federation.wire.MediaMessage.Request;
import org.dunmore.weft.federation.wire.MediaMessage.Status;
import org.dunmore.weft.federation.wire.Message;
import org.jspecify.annotations.Nullable;

/** Answers the media requests of one connection. It reads a file only when the socket can take it, and checks the right each time. */
final class MediaResponder implements Connection.StreamWorker {
    private static final int MAX_UNANSWERED_COUNT = 1024;
    private static final int MAX_READ_COUNT = 2;
    private static final int MAX_FORWARDED_BYTES = 1 << 20;
    private static final int REQUEST_COST = 200;

    /** A transfer counts as running for this long after its last range. */
    private static final long TRANSFER_IDLE_MILLIS = 3000;

    private final MediaContext context;
    private final MediaFetcher fetcher;
    private final UncitedFetcher uncitedFetcher;
    private final GrantRevocations revocations;
    private final UploadRefetcher refetcher;
    private final PathSearches pathSearches;
    private final RemovalChecks removalChecks;
    private final Connection connection;
    private final RepetitionBudget budget;
    private final Alarm resumeAlarm;
    private final ArrayDeque<Request> requests = new ArrayDeque<>();
    private int heldCount;
    private int readCount;
    private int forwardedBytes;
    private long transferEndMillis = Long.MIN_VALUE;

    /** The requests that wait for a {@link RemovalChecks} result. Those of one room stay in order. */
    private final Map<Room, List<Request>> deferredRequestsByRoom = new HashMap<>();

    MediaResponder(
            MediaContext context,
            MediaFetcher fetcher,
            UncitedFetcher uncitedFetcher,
            GrantRevocations revocations,
            UploadRefetcher refetcher,
            PathSearches pathSearches,
            RemovalChecks removalChecks,
            Connection connection,
            RepetitionBudget budget) {
        this.context = context;
        this.fetcher = fetcher;
        this.uncitedFetcher = uncitedFetcher;
        this.revocations = revocations;
        this.refetcher = refetcher;
        this.pathSearches = pathSearches;
        this.removalChecks = removalChecks;
        this.connection = connection;
        this.budget = budget;
        resumeAlarm = new Alarm(context.node().scheduler(), this::scheduleWork);
    }

    /** Returns how long a server holds a manifest request from or to {@code peer} while it fetches the file. */
    static long getHoldMillis(Peer peer) {
        return MediaSources.isNear(peer) ? 2000 : 10_000;
    }

    boolean isServingOtherSite() {
        return context.getNow() < transferEndMillis && !MediaSources.isNear(connection.getPeer());
    }

    void enqueueRequest(Request request) {
        if (requests.size() + heldCount >= MAX_UNANSWERED_COUNT) {
            sendStatus(request, Status.UNAVAILABLE);
        } else {
            requests.add(request);
            scheduleWork();
        }
    }

    @Override
    public boolean hasWork() {
        long now = context.getNow();
        return !requests.isEmpty()
                && readCount < MAX_READ_COUNT
                && forwardedBytes < MAX_FORWARDED_BYTES
                && budget.getAvailableMillis(now) <= now;
    }

    @Override
    public long runSlice() {
        Request request = requests.remove();
        MediaMessage.Reference reference = request.reference();
        UncitedFiles uncitedFiles = context.rights().getUncitedFiles();
        MediaId id = reference.mediaId();
        String peerName = connection.getPeer().getName();
        if (reference.equals(MediaMessage.Reference.createLostUpload(id))
                && uncitedFiles.mayReturnFile(id, peerName, context.node().getServerName())) {
            // The uploader's server has lost the file.
            readFile(request, () -> sendStatus(request, Status.UNAVAILABLE));
            return REQUEST_COST;
        }
        // A peer's citation of an uncited upload stays unverified, or its erasure would delete the upload.
        if (reference.equals(MediaMessage.Reference.createUncited(id)) || uncitedFiles.isUncitedUpload(id)) {
            Status status = uncitedFiles.getUploadStatus(id);
            if (status == Status.AVAILABLE) {
                // The server log or another server can still return a missing upload.
                grantUpload(request, () -> {
                    var _ = refetcher.startFetches(id, peerName, 0);
                    sendStatus(request, Status.PENDING);
                });
                return REQUEST_COST;
            }
            if (reference.equals(MediaMessage.Reference.createUncited(id))) {
                sendReply(request, status, uncitedFiles.hasRightEnded(id) ? Reply.RIGHT_ENDED : 0, new byte[0]);
                return REQUEST_COST;
            }
        }
        Room room = context.node().rooms().findRoom(reference.roomId());
        if (room == null
                || room.isWithheldFrom(connection.getPeer().getName())
                || !room.getServers()
                        .getJoinedServers()
                        .contains(connection.getPeer().getName())) {
            answerRequest(
                    request,
                    room == null
                            ? null
                            : InviteAvatars.findCitation(
                                    context.node().store(),
                                    room,
                                    reference,
                                    connection.getPeer().getName()));
            return REQUEST_COST;
        }
        CompletableFuture<RemovalChecks.Result> check = removalChecks.checkRemoval(
                room, connection.getPeer().getName(), MediaMessage.RemovalQuery.MAX_HOP_LIMIT);
        if (!check.isDone() || deferredRequestsByRoom.containsKey(room)) {
            deferRequest(request, room, check);
            return REQUEST_COST;
        }
        if (check.resultNow() == RemovalChecks.Result.REMOVED) {
            sendStatus(request, Status.UNAVAILABLE);
            return REQUEST_COST;
        }
        Citation citation = new Citation(reference.mediaId(), room, room.findPosition(reference.eventId()));
        if (citation.position() < 0) {
            // The event is on its way. A refusal would make the requester fetch a second copy for the site.
            sendStatus(request, getHopLimit(request) > 0 ? Status.PENDING : Status.UNAVAILABLE);
        } else if (citation.equals(Citation.createUncited(id, room))
                && !context.rights().isShown(citation)) {
            answerUncitedRequest(request, citation);
        } else {
            answerRequest(request, citation);
        }
        return REQUEST_COST;
    }

    /** Answers a member that seeks a file by its ID. Only a server that is not the uploader's passes the request on. */
    private void answerUncitedRequest(Request request, Citation citation) {
        UncitedFiles uncitedFiles = context.rights().getUncitedFiles();
        MediaId id = citation.mediaId();
        Runnable missingFileHandler = request instanceof ManifestRequest || uncitedFiles.isUpload(id)
                ? () -> sendStatus(request, Status.UNAVAILABLE)
                : () -> handleMissingFile(request, citation);
        if (uncitedFiles.getUploadStatus(id) == Status.AVAILABLE) {
            grantUpload(request, missingFileHandler);
        } else if (uncitedFiles.findGrantor(id) == null) {
            missingFileHandler.run();
        } else if (request instanceof RangeRequest) {
            // The request for the manifest has confirmed the grant for this transfer.
            readFile(request, missingFileHandler);
        } else {
            Peer peer = connection.getPeer();
            heldCount++;
            var _ = uncitedFetcher
                    .confirmGrant(id, peer.getName(), getHoldMillis(peer))
                    .thenAccept(isGranted -> {
                        heldCount--;
                        if (isGranted) {
                            readFile(request, missingFileHandler);
                        } else {
                            missingFileHandler.run();
                        }
                    });
        }
    }

    private void grantUpload(Request request, Runnable missingFileHandler) {
        if (!(request instanceof RangeRequest) && !connection.lacksFeature(MediaMessage.GrantRevocation.FEATURE)) {
            revocations.recordGrantee(
                    request.reference().mediaId(), connection.getPeer().getName());
        }
        readFile(request, missingFileHandler);
    }

    private void answerRequest(Request request, @Nullable Citation citation) {
        if (citation == null
                || !context.rights()
                        .isShownToServer(citation, connection.getPeer().getName())) {
            sendStatus(request, Status.UNAVAILABLE);
        } else if (context.rights().tryVerify(citation)) {
            readFile(request, () -> handleMissingFile(request, citation));
        } else {
            handleMissingFile(request, citation);
        }
    }

    private void deferRequest(Request request, Room room, CompletableFuture<?> check) {
        List<Request> deferredRequests = deferredRequestsByRoom.computeIfAbsent(room, _ -> new ArrayList<>());
        deferredRequests.add(request);
        heldCount++;
        if (deferredRequests.size() == 1) {
            var _ = check.thenRun(() -> {
                deferredRequestsByRoom.remove(room);
                heldCount -= deferredRequests.size();
                deferredRequests.reversed().forEach(requests::addFirst);
                scheduleWork();
            });
        }
    }

    private void scheduleWork() {
        long now = context.getNow();
        if (budget.getAvailableMillis(now) > now) {
            resumeAlarm.wakeAt(budget.getAvailableMillis(now));
        } else if (connection.isOpen()) {
            connection.scheduleOutbound(this);
        }
    }

    private void readFile(Request request, Runnable missingFileHandler) {
        MediaId id = request.reference().mediaId();
        CompletableFuture<byte[]> content = request instanceof RangeRequest range
                ? context.files().readRange(id, range.offset(), range.length())
                : context.files()
                        .findManifest(id)
                        .thenApply(manifest -> manifest.orElseThrow().encode());
        readCount++;
        var _ = content.whenComplete((bytes, failure) -> {
            readCount--;
            if (failure == null) {
                sendContent(request, 0, bytes);
            } else {
                missingFileHandler.run();
            }
            scheduleWork();
        });
    }

    private void handleMissingFile(Request request, Citation citation) {
        switch (request) {
            case ManifestRequest manifestRequest -> fetchFile(manifestRequest, citation);
            case PathQuery query -> forwardQuery(query, citation);
            case RangeRequest range -> forwardRange(range, citation);
        }
    }

    private void forwardQuery(PathQuery query, Citation citation) {
        heldCount++;
        var _ = pathSearches
                .forwardQuery(citation, query.hopLimit(), connection.getPeer())
                .thenAccept(path -> {
                    heldCount--;
                    path.ifPresentOrElse(
                            found -> sendContent(
                                    query,
                                    found.relayCount() + 1,
                                    found.manifest().encode()),
                            () -> sendStatus(query, Status.UNAVAILABLE));
                });
    }

    private void forwardRange(RangeRequest request, Citation citation) {
        heldCount++;
        forwardedBytes += request.length();
        var _ = pathSearches
                .forwardRange(citation, request, connection.getPeer())
                .thenAccept(reply -> {
                    heldCount--;
                    forwardedBytes -= request.length();
                    if (reply.status() == Status.AVAILABLE) {
                        sendContent(request, 0, reply.bytes());
                    } else {
                        sendStatus(request, Status.UNAVAILABLE);
                    }
                    scheduleWork();
                });
    }

    private void fetchFile(ManifestRequest request, Citation citation) {
        if (getHopLimit(request) == 0) {
            sendStatus(request, Status.UNAVAILABLE);
            return;
        }
        Peer peer = connection.getPeer();
        heldCount++;
        var _ = fetcher.fetchFile(citation, peer.getName(), getHopLimit(request) - 1, getHoldMillis(peer))
                .whenComplete((stored, failure) -> {
                    heldCount--;
                    if (failure == null && stored) {
                        enqueueRequest(new ManifestRequest(request.requestId(), request.reference(), 0));
                    } else if (failure == null) {
                        sendReply(request, Status.PENDING, fetcher.getProgress(citation), new byte[0]);
                    } else {
                        sendStatus(request, Status.UNAVAILABLE);
                    }
                });
    }

    private void sendStatus(Request request, Status status) {
        sendReply(request, status, 0, new byte[0]);
    }

    private void sendContent(Request request, int relayCount, byte[] bytes) {
        int endOffset = request instanceof RangeRequest range ? range.offset() + range.length() : 0;
        if (endOffset > 0) {
            transferEndMillis = context.getNow() + TRANSFER_IDLE_MILLIS;
        }
        budget.recordReply(request.reference().mediaId(), endOffset, bytes.length, context.getNow());
        sendReply(request, Status.AVAILABLE, relayCount, bytes);
    }

    private void sendReply(Request request, Status status, long progress, byte[] bytes) {
        connection.sendMessage(new Message.Media(new Reply(request.requestId(), status, progress, bytes)));
    }

    private static int getHopLimit(Request request) {
        return request instanceof ManifestRequest manifestRequest ? manifestRequest.hopLimit() : 0;
    }
}
