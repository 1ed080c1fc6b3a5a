package org.dunmore.weft.federation.media;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.view.Declines;
import org.dunmore.weft.core.view.ForkedInvites;
import org.dunmore.weft.federation.RemoteFailureException;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.federation.wire.MediaMessage;
import org.jspecify.annotations.Nullable;

/** Transfers the avatar of a room to a server that has only an invite to it. The reference names the invite. */
final class InviteAvatars {
    /** Any server can send an invite, so its avatar may take little of a link and a disk. */
    private static final int MAX_BYTES = 2 << 20;

    private static final int MAX_FETCH_COUNT = 16;
    private static final int MAX_VERIFIED_COUNT = 256;
    private static final long POLL_MILLIS = 200;
    private static final long MANIFEST_TIMEOUT_MILLIS = 60_000;

    /** This server would learn of no erasure, so it keeps the file only for this long, unless a stored event cites it. */
    private static final long RETENTION_MILLIS = 3_600_000;

    private final MediaContext context;
    private final CitationIndex index;
    private final Function<String, List<RoomGateway.RemoteInvite>> inviteFinder;
    private final Map<MediaMessage.Reference, CompletableFuture<Boolean>> fetches = new HashMap<>();

    /** An inviter's server proves its right to a file by the manifest. */
    private final SequencedSet<MediaMessage.Reference> verifiedReferences = new LinkedHashSet<>();

    InviteAvatars(
            MediaContext context, CitationIndex index, Function<String, List<RoomGateway.RemoteInvite>> inviteFinder) {
        this.context = context;
        this.index = index;
        this.inviteFinder = inviteFinder;
    }

    /** Returns the citation by the room's avatar, if {@code reference} names a pending invite of a user of {@code serverName}. */
    static @Nullable Citation findCitation(
            KeyValueStore store, Room room, MediaMessage.Reference reference, String serverName) {
        int position = room.findPosition(reference.eventId());
        String userId = position < 0
                ? null
                : room.getEvent(position).getLocalPackedBody().stateKey();
        if (userId == null || !Identifiers.isUserOfServer(userId, serverName)) {
            return null;
        }
        RoomState state = room.getCurrentState();
        StateEvent member = state.get(EventTypes.MEMBER, userId);
        StateEvent avatar = state.get("m.room.avatar", "");
        return avatar != null
                        && member != null
                        && member.getMembership() == Membership.INVITE
                        && !Declines.isDeclined(store, member)
                        && !new ForkedInvites(room.getStateGraph()).hasForkedInvite(state, userId)
                        && room.getServers().isFederated()
                ? new Citation(reference.mediaId(), room, avatar.getPosition())
                : null;
    }

    /** Like {@link MediaService#openFile}, but empty unless an invite of {@code userId} shows the file. */
    Optional<CompletableFuture<Optional<MediaManifest>>> openFile(
            MediaId id, String userId, Optional<MediaManifest> stored, long timeoutMillis) {
        return inviteFinder.apply(userId).stream()
                .filter(invite -> invite.strippedState().stream()
                        .anyMatch(body -> body.type().equals("m.room.avatar")
                                && FileReferences.findCitedFiles(body.content()).contains(id)))
                .findFirst()
                .map(invite -> {
                    MediaMessage.Reference reference =
                            new MediaMessage.Reference(invite.roomId(), invite.eventId(), id);
                    if (stored.isPresent() && verifiedReferences.contains(reference)) {
                        return CompletableFuture.completedFuture(stored);
                    }
                    CompletableFuture<Boolean> fetch = startFetch(
                                    reference,
                                    Identifiers.getServerName(
                                            invite.strippedState().getLast().sender()))
                            .copy();
                    scheduleAction(timeoutMillis, () -> fetch.complete(false));
                    return fetch.thenCompose(isStored -> isStored
                            ? context.files().findManifest(id)
                            : CompletableFuture.completedFuture(Optional.empty()));
                });
    }

    private CompletableFuture<Boolean> startFetch(MediaMessage.Reference reference, String sourceName) {
        CompletableFuture<Boolean> running = fetches.get(reference);
        Peer source = context.peers().getDirectory().findPeer(sourceName);
        if (running != null || source == null || fetches.size() >= MAX_FETCH_COUNT) {
            return running != null ? running : CompletableFuture.completedFuture(false);
        }
        CompletableFuture<Boolean> fetch =
                requestManifest(reference, source, context.getNow() + MANIFEST_TIMEOUT_MILLIS);
        fetches.put(reference, fetch);
        var _ = fetch.whenComplete((_, _) -> fetches.remove(reference));
        checkLinksUntilDone(fetch);
        return fetch;
    }

    private CompletableFuture<Boolean> requestManifest(
            MediaMessage.Reference reference, Peer source, long deadlineMillis) {
        Connection connection = source.getConnection();
        if (context.getNow() >= deadlineMillis) {
            return CompletableFuture.completedFuture(false);
        }
        if (connection == null
                || context.transfers().isTransferring(reference.mediaId())
                || !context.transfers().tryAcquireLink(source)) {
            context.peers().getPlanner().requestConnection(source, DialPriority.REQUIRED);
            return retryLater(reference, source, deadlineMillis);
        }
        MediaLink link = context.transfers().getLink(connection);
        return link.requestManifest(reference, MediaMessage.ManifestRequest.MAX_HOP_LIMIT)
                .thenCompose(reply -> {
                    if (reply.status() == MediaMessage.Status.PENDING || !connection.isOpen()) {
                        return retryLater(reference, source, deadlineMillis);
                    }
                    try {
                        return transferFile(link, reference, MediaManifest.decode(reply.bytes(), reference.mediaId()));
                    } catch (MalformedDataException _) {
                        throw new RemoteFailureException(
                                RemoteFailureException.Reason.NOT_FOUND,
                                source.getName() + " does not supply the avatar of its invite");
                    }
                });
    }

    private CompletableFuture<Boolean> transferFile(
            MediaLink link, MediaMessage.Reference reference, MediaManifest manifest) {
        MediaId id = reference.mediaId();
        if (verifiedReferences.add(reference) && verifiedReferences.size() > MAX_VERIFIED_COUNT) {
            verifiedReferences.removeFirst();
        }
        return context.files().findManifest(id).thenCompose(stored -> {
            if (stored.isPresent() || context.transfers().isTransferring(id)) {
                return CompletableFuture.completedFuture(stored.isPresent());
            }
            long maxBytes = Math.min(MAX_BYTES, context.files().getMaxFetchedBytes());
            if (manifest.length() > maxBytes) {
                throw new MediaTooLargeException(manifest.length(), maxBytes);
            }
            return context.transfers()
                    .transferFile(link, reference, manifest)
                    .whenComplete((_, _) -> scheduleAction(RETENTION_MILLIS, () -> {
                        if (!index.hasVerifiedCitation(id)
                                && context.files().findUploader(id) == null
                                && !context.transfers().isTransferring(id)) {
                            var _ = context.files().deleteFile(id);
                        }
                    }));
        });
    }

    private CompletableFuture<Boolean> retryLater(MediaMessage.Reference reference, Peer source, long deadlineMillis) {
        CompletableFuture<Void> delay = new CompletableFuture<>();
        scheduleAction(POLL_MILLIS, () -> delay.complete(null));
        return delay.thenCompose(_ -> requestManifest(reference, source, deadlineMillis));
    }

    private void checkLinksUntilDone(CompletableFuture<Boolean> fetch) {
        if (!fetch.isDone()) {
            context.transfers().checkLinks();
            scheduleAction(POLL_MILLIS, () -> checkLinksUntilDone(fetch));
        }
    }

    private void scheduleAction(long delayMillis, Runnable action) {
        context.node().scheduler().scheduleAction(context.getNow() + delayMillis, action);
    }
}
