package org.dunmore.weft.federation.media;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.migration.CitationBackfill;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.reconcile.Replicator;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.federation.wire.MediaMessage;

/** One node's attachments: which events cite them, their transfer between servers, and their erasure (docs/reference/media.md). */
public final class MediaService {
    /** The rate of repeated bytes to a peer at another site, from all servers of this site together. */
    private static final int SHARED_REPETITION_RATE = 32 << 10;

    private static final int LOCAL_REPETITION_RATE = 4 << 20;
    private static final int MANIFEST_REQUEST_COST = 50;
    private static final int UNREQUESTED_BYTES_PER_COST = 100;

    private static final long DELETION_RETRY_MILLIS = 1000;
    private static final int CITATION_PAGE_SIZE = 64;

    private final MediaContext context;
    private final CitationIndex index;
    private final MediaFetcher fetcher;
    private final UncitedFetcher uncitedFetcher;
    private final UncitedFiles uncitedFiles;
    private final GrantRevocations revocations;
    private final UploadRefetcher refetcher;
    private final InviteAvatars inviteAvatars;
    private final PathSearches pathSearches;
    private final RemovalChecks removalChecks;
    private final ForwardVerifier forwardVerifier;
    private final Map<Connection, MediaResponder> responders = new HashMap<>();
    private final Map<Peer, RepetitionBudget> budgets = new HashMap<>();

    /** The uploads whose last known citation or forward is erased, while a lost event may still cite them. */
    private final Set<MediaId> deferredDeletions = new LinkedHashSet<>();

    private final Alarm deletionAlarm;
    private Consumer<MediaId> canceledDeletionListener = _ -> {};
    private Predicate<MediaId> mayLackCitations = _ -> false;
    private Predicate<MediaId> mayLackRooms = _ -> false;

    /** {@code packetRoundTrips} maps a connection ID to TCP's round trip in milliseconds, or to -1 for a relayed one. */
    public MediaService(
            NodeContext node,
            PeerManager peers,
            Replicator replicator,
            MediaFiles files,
            Function<Room, RoomView> views,
            Function<String, List<RoomGateway.RemoteInvite>> inviteFinder,
            LongToIntFunction packetRoundTrips) {
        index = new CitationIndex(node.store(), node.rooms());
        context = new MediaContext(
                node,
                peers,
                replicator,
                files,
                new MediaRights(node, index, views, files),
                new TransferScheduler(node.scheduler(), files, replicator::getLastBulkMillis, packetRoundTrips));
        deletionAlarm = new Alarm(node.scheduler(), this::retryDeletions);
        pathSearches = new PathSearches(context);
        fetcher = new MediaFetcher(context, pathSearches);
        uncitedFiles = context.rights().getUncitedFiles();
        uncitedFetcher = new UncitedFetcher(context, pathSearches);
        revocations = new GrantRevocations(context);
        refetcher = new UploadRefetcher(context, revocations);
        uncitedFiles.setEndListener(revocations::revokeGrants);
        inviteAvatars = new InviteAvatars(context, index, inviteFinder);
        removalChecks = new RemovalChecks(context);
        forwardVerifier = new ForwardVerifier(context, index, fetcher);
        context.rights().setVerificationListener(forwardVerifier::enqueueFile);
        node.store()
                .addListener(
                        Table.VERIFIED_FORWARDS,
                        key -> verifyCitations(MediaId.read(new ByteReader(key, 1, key.length))));
        node.store()
                .addListener(
                        Table.CITED_UPLOADS, key -> repeatErasure(MediaId.read(new ByteReader(key, 1, key.length))));
        node.rooms().setMediaUriListener((room, event) -> addCitations(room, event, _ -> false));
        new CitationBackfill(
                        node, peers::isStorageAvailable, (room, event) -> addCitations(room, event, index::hasCitation))
                .startBackfill();
        node.rooms().addErasureListener(this::removeCitations);
        node.rooms()
                .getDeletedRooms()
                .setCitationListener(key -> deleteIfUncited(MediaId.read(new ByteReader(key, 1, key.length))));
        listPendingDeletions(node.store()).forEach(this::deleteAfterSync);
    }

    /** Returns the files whose last citation is erased, and that may still be on the disk. */
    public static List<MediaId> listPendingDeletions(KeyValueStore store) {
        List<MediaId> ids = new ArrayList<>();
        store.scanPrefix(
                Table.MEDIA_DELETIONS.createKey(),
                (key, _) -> ids.add(MediaId.read(new ByteReader(key, 1, key.length))));
        return ids;
    }

    /**
     * Completes with the manifest once the file is stored, or empty if it is still on its way after {@code timeoutMillis}.
     * Fails with {@link RemoteFailureException} if {@code userId} has no right to it, with {@link MediaTooLargeException}, or
     * with the error of {@link MediaFiles} if this server cannot store it.
     */
    public CompletableFuture<Optional<MediaManifest>> openFile(MediaId id, String userId, long timeoutMillis) {
        return openFile(context.node().getServerName(), id, new MediaReader(userId, null), timeoutMillis);
    }

    /** Also asks {@code originName}, the server of the file's URI, which supplies an uncited upload to whoever names it. */
    public CompletableFuture<Optional<MediaManifest>> openFile(
            String originName, MediaId id, MediaReader reader, long timeoutMillis) {
        String userId = reader.userId();
        return context.files().findManifest(id).thenCompose(manifest -> {
            String uploader = context.files().findUploader(id);
            boolean erased = isAwaitingDeletion(id);
            boolean isUploader = userId.equals(uploader) && !context.files().isRetained(id);
            MediaMessage.Status uploadStatus = uncitedFiles.getUploadStatus(id);
            if (manifest.isPresent()
                    && ((isUploader && !erased)
                            || context.rights().hasRight(id, reader)
                            || uploadStatus == MediaMessage.Status.AVAILABLE)) {
                return completedFuture(manifest);
            }
            long deadline = context.getNow() + timeoutMillis;
            if (manifest.isPresent() && uncitedFiles.findGrantor(id) != null) {
                return uncitedFetcher
                        .confirmGrant(id, userId, timeoutMillis)
                        .thenCompose(isValid -> isValid
                                ? completedFuture(manifest)
                                : openFile(originName, id, reader, Math.max(0, deadline - context.getNow())));
            }
            // No peer can know better than this server whether a local sender could read the file.
            List<Citation> candidates = context.rights().listCandidates(id, reader).stream()
                    .filter(citation -> uploader == null
                            || manifest.isEmpty()
                            || !citation.getSenderServer().equals(context.node().getServerName()))
                    .toList();
            Optional<CompletableFuture<Optional<MediaManifest>>> avatar = candidates.isEmpty()
                    ? inviteAvatars.openFile(id, userId, manifest, timeoutMillis)
                    : Optional.empty();
            if (avatar.isPresent()) {
                return avatar.get();
            }
            List<CompletableFuture<Boolean>> fetches = new ArrayList<>();
            for (Citation citation : candidates) {
                fetches.add(
                        fetcher.fetchFile(citation, userId, MediaMessage.ManifestRequest.MAX_HOP_LIMIT, timeoutMillis));
            }
            CompletableFuture<Boolean> fetchById = mayBeUncited(originName, candidates)
                    ? uncitedFetcher.fetchFile(
                            id, context.peers().getDirectory().getPeer(originName), userId, timeoutMillis)
                    : CompletableFuture.failedFuture(new RemoteFailureException(
                            RemoteFailureException.Reason.NOT_FOUND,
                            "no event that the user may read cites this file"));
            if (fetches.isEmpty()
                    && uploadStatus != MediaMessage.Status.UNAVAILABLE
                    && originName.equals(context.node().getServerName())) {
                List<CompletableFuture<Boolean>> refetches = uploadStatus == MediaMessage.Status.AVAILABLE
                        ? refetcher.startFetches(id, userId, timeoutMillis)
                        : List.of();
                return refetches.isEmpty()
                        ? completedFuture(Optional.empty())
                        : awaitAnyFetch(refetches)
                                .exceptionally(_ -> false)
                                .thenCompose(_ -> uncitedFiles.getUploadStatus(id) == MediaMessage.Status.AVAILABLE
                                        ? context.files().findManifest(id)
                                        : completedFuture(Optional.empty()));
            }
            fetches.addFirst(fetchById);
            return awaitAnyFetch(fetches).thenCompose(stored -> {
                if (!stored) {
                    return completedFuture(Optional.empty());
                }
                return fetchById.state() == Future.State.SUCCESS && fetchById.resultNow()
                        ? context.files().findManifest(id)
                        : openFile(originName, id, reader, deadline - context.getNow());
            });
        });
    }

    /** Returns whether {@code originName} is a peer that may supply the file for its ID, and no candidate leads to it anyway. */
    private boolean mayBeUncited(String originName, List<Citation> candidates) {
        return !originName.equals(context.node().getServerName())
                && context.peers().getDirectory().findPeer(originName) != null
                && candidates.stream()
                        .noneMatch(citation -> index.isVerified(citation)
                                || citation.getSenderServer().equals(originName));
    }

    /**
     * Sets the conditions that follow a data loss.
     *
     * @param check holds while events that a data loss removed may yet return, so that no upload is deleted or denied
     * @param catchUpCheck holds while reachable servers are returning data, so that no upload is served by its ID either
     */
    public void setRecoveryCheck(Predicate<MediaId> check, BooleanSupplier catchUpCheck) {
        mayLackCitations = check;
        uncitedFiles.setRecoveryCheck(check, catchUpCheck);
    }

    /** Sets the test of whether a lost room of unknown members may cite an upload. That defers only its deletion, and no denial. */
    public void setLostRoomCheck(Predicate<MediaId> check) {
        mayLackRooms = check;
    }

    /** Sets the test of whether a user has forgotten a room, whose events then give that user no right to a file. */
    public void setForgottenCheck(BiPredicate<String, Room> check) {
        context.rights().setForgottenCheck(check);
    }

    /** Sets the test of whether its first user uploads files on behalf of its second, as the users of one service do. */
    public void setUploaderCheck(BiPredicate<String, String> check) {
        context.rights().setUploaderCheck(check);
    }

    /** Returns whether a server at another site is fetching a file from this one. */
    public boolean isServingOtherSite() {
        return responders.values().stream().anyMatch(MediaResponder::isServingOtherSite);
    }

    /** Returns whether the upload is erased, and is kept only because a lost event may cite it. */
    public boolean isAwaitingDeletion(MediaId id) {
        return deferredDeletions.contains(id) && !isCited(id);
    }

    /** Sets the callback for each upload whose deferred deletion a citation has ended. */
    public void setCanceledDeletionListener(Consumer<MediaId> listener) {
        canceledDeletionListener = listener;
    }

    /** Verifies the file's citations in the background. Call it when its uploader becomes known. */
    public void verifyCitations(MediaId id) {
        forwardVerifier.enqueueFile(id);
        repeatErasure(id);
    }

    /** Deletes an upload that a backup or an outdated replica has returned after its erasure, unless an event cites it. */
    private void repeatErasure(MediaId id) {
        if (uncitedFiles.needsDeletion(id)) {
            context.node().store().put(createDeletionKey(id), new byte[0]);
            deferredDeletions.add(id);
            deleteAfterSync(id);
        }
    }

    /** See {@link RoomGateway#listUnverifiedFiles}. */
    public Set<String> listUnverifiedFiles(Room room, int position, byte[] content) {
        return FileReferences.findCitedFiles(content).stream()
                .map(id -> new Citation(id, room, position))
                .filter(citation ->
                        !context.rights().isShown(citation) || !context.rights().tryVerify(citation))
                .map(citation -> citation.mediaId().text())
                .collect(Collectors.toSet());
    }

    /** See {@link RoomGateway#fetchCitedFiles}. No peer can know better than this server whether a local sender could read an upload. */
    public void fetchCitedFiles(Room room, int position, Set<String> fileIds, String userId) {
        for (String fileId : fileIds) {
            Citation citation = new Citation(new MediaId(fileId), room, position);
            if (context.rights().isShown(citation)
                    && (context.files().findUploader(citation.mediaId()) == null
                            || !citation.getSenderServer().equals(context.node().getServerName()))) {
                var _ = fetcher.fetchFile(citation, userId, MediaMessage.ManifestRequest.MAX_HOP_LIMIT, 0);
            }
        }
    }

    /** Returns whether a room to which no other server is joined cites the file. */
    public boolean isCitedInSingleServerRoom(MediaId id) {
        return index.streamRooms(id)
                .anyMatch(room -> room.getServers().getJoinedServers().stream()
                        .allMatch(context.node().getServerName()::equals));
    }

    /** Returns whether an event that is not erased gives a right to the file. */
    public boolean isCited(MediaId id) {
        return index.hasVerifiedCitation(id);
    }

    /** Returns whether the file is a local user's upload that no event has ever cited. Ciphertext may name it. */
    public boolean isUncitedUpload(MediaId id) {
        return uncitedFiles.isUncitedUpload(id);
    }

    /** Deletes an upload for which {@link #isUncitedUpload} holds, at the operator's request, and ends the right to its cached copies. */
    public void eraseUncitedUpload(MediaId id) {
        uncitedFiles.endRight(id);
        context.node().store().put(createDeletionKey(id), new byte[0]);
        deleteAfterSync(id);
    }

    /** Returns whether a local user's event that is not erased gives a right to the file. */
    public boolean isForwarded(MediaId id) {
        return streamLocalSenders(id).findAny().isPresent();
    }

    /** Returns whether any event that is not erased cites the file, verified or not. */
    public boolean hasCitation(MediaId id) {
        return uncitedFiles.hasCitation(id);
    }

    /**
     * Starts a scan that passes {@code consumer} each room that cites an upload of this server, or whose citations are not all
     * indexed. Each call of the result reads one page, and returns whether more may follow.
     */
    public BooleanSupplier startUploadScan(Consumer<Room> consumer) {
        List<Citation> page = new ArrayList<>();
        return () -> {
            Citation previous = page.isEmpty() ? null : page.getLast();
            if (previous == null) {
                CitationBackfill.listUnindexedRooms(context.node()).forEach(consumer);
            }
            page.clear();
            page.addAll(index.listCitationsAfter(null, previous, CITATION_PAGE_SIZE));
            page.stream()
                    .filter(citation -> context.files().findUploader(citation.mediaId()) != null)
                    .map(Citation::room)
                    .forEach(consumer);
            return page.size() == CITATION_PAGE_SIZE;
        };
    }

    /** Returns the cost. */
    public long handleMessage(Connection connection, MediaMessage message) {
        return switch (message) {
            case MediaMessage.Reply reply ->
                context.transfers().getLink(connection).handleReply(reply)
                        ? 0
                        : reply.bytes().length / UNREQUESTED_BYTES_PER_COST;
            case MediaMessage.RemovalQuery query ->
                MANIFEST_REQUEST_COST + removalChecks.handleQuery(connection, query);
            case MediaMessage.GrantRevocation revocation -> {
                uncitedFetcher.handleRevocation(connection, revocation);
                yield MANIFEST_REQUEST_COST;
            }
            case MediaMessage.Request request -> {
                responders.computeIfAbsent(connection, this::createResponder).enqueueRequest(request);
                yield request instanceof MediaMessage.RangeRequest ? 0 : MANIFEST_REQUEST_COST;
            }
        };
    }

    public void handleDisconnected(Connection connection) {
        responders.remove(connection);
        context.transfers().checkLinks();
    }

    private MediaResponder createResponder(Connection connection) {
        RepetitionBudget budget = budgets.computeIfAbsent(
                connection.getPeer(),
                peer -> new RepetitionBudget(
                        MediaSources.isNear(peer)
                                ? LOCAL_REPETITION_RATE
                                : Math.ceilDiv(
                                        SHARED_REPETITION_RATE,
                                        context.peers().getSites().getOwnSiteSize())));
        return new MediaResponder(
                context,
                fetcher,
                uncitedFetcher,
                revocations,
                refetcher,
                pathSearches,
                removalChecks,
                connection,
                budget);
    }

    private void addCitations(Room room, StoredEvent event, Predicate<Citation> isIndexed) {
        byte[] content = event.getBody().content();
        Set<MediaId> ids = FileReferences.findCitedFiles(content);
        // An encrypted event may name such a file, so a local user's forward neither ends its right by ID nor deletes
        // it.
        Set<MediaId> encryptedIds = !ids.isEmpty()
                        && Identifiers.isUserOfServer(
                                event.getSender(), context.node().getServerName())
                ? FileReferences.findEncryptedFiles(content, context.node().getServerName())
                : Set.of();
        for (MediaId id : ids) {
            Citation citation = new Citation(id, room, event.getPosition());
            if (isIndexed.test(citation)
                    || !citation.isOwnStatement()
                    || (encryptedIds.contains(id) && uncitedFiles.mayBeAppAttachment(id))) {
                continue;
            }
            boolean isVerified = context.rights().needsNoOriginal(citation);
            index.putCitation(citation, isVerified);
            if (isVerified) {
                uncitedFiles.recordCitation(citation);
            }
            if (!context.rights().isByUploader(citation)) {
                forwardVerifier.enqueueCitation(citation);
            }
        }
    }

    private void removeCitations(Room room, int position, EventBody formerBody) {
        for (MediaId id : FileReferences.findCitedFiles(formerBody.content())) {
            Citation citation = new Citation(id, room, position);
            boolean wasVerified = index.isVerified(citation);
            if (wasVerified) {
                // An earlier release has not recorded it.
                uncitedFiles.recordCitation(citation);
            }
            index.deleteCitation(citation);
            fetcher.failFetch(citation, "the event that cited the file is erased");
            // An upload whose uploader is unknown has no verified citation, but is on the disk.
            boolean mayBeUpload = context.files().findUploader(id) == null
                    && Identifiers.isUserOfServer(
                            formerBody.sender(), context.node().getServerName());
            boolean mayEndRetention = context.files().isRetained(id)
                    && formerBody.sender().equals(context.files().findUploader(id));
            // A copy that was fetched by its ID is cached without a verified citation.
            boolean wasCachedById =
                    uncitedFiles.revokeGrant(id) && context.files().findUploader(id) == null;
            if (mayEndRetention || ((wasVerified || wasCachedById) ? !isCited(id) : mayBeUpload && !hasCitation(id))) {
                context.node().store().put(createDeletionKey(id), new byte[0]);
                deleteAfterSync(id);
            }
        }
    }

    /** Completes as the first fetch that does not fail, or else as the last. */
    private static CompletableFuture<Boolean> awaitAnyFetch(List<CompletableFuture<Boolean>> fetches) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        int[] failureCount = {0};
        for (CompletableFuture<Boolean> fetch : fetches) {
            var _ = fetch.whenComplete((stored, failure) -> {
                if (failure == null) {
                    result.complete(stored);
                } else if (!(failure instanceof RemoteFailureException) || ++failureCount[0] == fetches.size()) {
                    result.completeExceptionally(failure);
                }
            });
        }
        return result;
    }

    /** Lazily returns the local senders of the file's verified citations. */
    private Stream<String> streamLocalSenders(MediaId id) {
        return Stream.iterate(
                        index.listCitationsAfter(id, null, CITATION_PAGE_SIZE),
                        page -> !page.isEmpty(),
                        page -> index.listCitationsAfter(id, page.getLast(), CITATION_PAGE_SIZE))
                .flatMap(List::stream)
                .filter(index::isVerified)
                .map(Citation::getSender)
                .filter(sender ->
                        Identifiers.isUserOfServer(sender, context.node().getServerName()));
    }

    /** No erasure would reach a cached file whose last citation was in a deleted room. */
    private void deleteIfUncited(MediaId id) {
        if (!hasCitation(id) && context.files().findUploader(id) == null) {
            var _ = context.files().deleteFile(id);
        }
    }

    /** Deletes the file if it has no verified citation, and releases a retained one that its forwarder no longer cites. */
    private void deleteAfterSync(MediaId id) {
        context.node().scheduler().runAfterSync(() -> {
            boolean isCited = isCited(id);
            String uploader = context.files().findUploader(id);
            boolean endsRetention = context.files().isRetained(id)
                    && streamLocalSenders(id).noneMatch(sender -> sender.equals(uploader));
            if ((!isCited || endsRetention) && uploader != null && mustDeferDeletion(id)) {
                if (!isCited && uncitedFiles.isUpload(id)) {
                    uncitedFiles.setDeletionPending(id, true);
                }
                if (!isCited && !mayLackCitations.test(id)) {
                    revocations.revokeGrants(id);
                }
                deferredDeletions.add(id);
                deletionAlarm.wakeAfter(DELETION_RETRY_MILLIS);
                return;
            }
            if (deferredDeletions.remove(id) && isCited) {
                uncitedFiles.setDeletionPending(id, false);
                canceledDeletionListener.accept(id);
            }
            CompletableFuture<?> deletion = completedFuture(null);
            if (!isCited) {
                if (uncitedFiles.isUpload(id)) {
                    uncitedFiles.recordErasure(id);
                }
                revocations.revokeGrants(id);
                deletion = context.files().deleteFile(id);
            } else if (endsRetention) {
                deletion = context.files()
                        .releaseFile(id, streamLocalSenders(id).distinct().toList());
            }
            var _ = deletion.thenRun(() -> context.node().store().delete(createDeletionKey(id)));
        });
    }

    private boolean mustDeferDeletion(MediaId id) {
        return mayLackCitations.test(id) || mayLackRooms.test(id);
    }

    private void retryDeletions() {
        deferredDeletions.stream()
                .filter(id -> isCited(id) || !mustDeferDeletion(id))
                .toList()
                .forEach(this::deleteAfterSync);
        if (!deferredDeletions.isEmpty()) {
            deletionAlarm.wakeAfter(DELETION_RETRY_MILLIS);
        }
    }

    private static byte[] createDeletionKey(MediaId id) {
        return Table.MEDIA_DELETIONS.startKey().writeBytes(id.toBytes()).toByteArray();
    }
}
