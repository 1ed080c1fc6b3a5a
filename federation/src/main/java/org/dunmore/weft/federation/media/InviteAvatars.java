package org.dunmore.weft.federation.media;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.view.Declines;
import org.dunmore.weft.core.view.ForkedInvites;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.federation.wire.MediaMessage;
import org.jspecify.annotations.Nullable;

/** Transfers the avatar of a room to a server that has only an invite to it. The reference names the invite. */
final class InviteAvatars {
    /** Any server can send an invite, so its avatar may take little of a link and a disk. */
    private static final int MAX_BYTES = 2 << 20;

    private static final int MAX_FETCH_COUNT = 16;
    private static final int MAX_VERIFIED_COUNT = 256;
    private static final long MANIFEST_TIMEOUT_MILLIS = 60_000;

    /** This server would learn of no erasure, so it keeps the file only for this long, unless a stored event cites it. */
    private static final long RETENTION_MILLIS = 3_600_000;

    private final MediaContext context;
    private final CitationIndex index;
    private final DirectFetcher fetcher;
    private final Set<MediaId> expiringIds = new HashSet<>();
    private final Function<String, List<RoomGateway.RemoteInvite>> inviteFinder;

    /** An inviter's server proves its right to a file by the manifest. */
    private final SequencedSet<MediaMessage.Reference> verifiedReferences = new LinkedHashSet<>();

    InviteAvatars(
            MediaContext context, CitationIndex index, Function<String, List<RoomGateway.RemoteInvite>> inviteFinder) {
        this.context = context;
        this.index = index;
        this.inviteFinder = inviteFinder;
        fetcher = new DirectFetcher(
                context, MAX_FETCH_COUNT, MANIFEST_TIMEOUT_MILLIS, target -> recordAvatar(target.reference()), _ -> {});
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
                    String sourceName = Identifiers.getServerName(
                            invite.strippedState().getLast().sender());
                    if (stored.isEmpty()) {
                        scheduleDeletion(id);
                    }
                    return fetcher.fetchFile(
                                    new DirectFetcher.Target(reference, sourceName, MAX_BYTES), userId, timeoutMillis)
                            .thenCompose(isStored -> isStored
                                    ? context.files().findManifest(id)
                                    : CompletableFuture.completedFuture(Optional.empty()));
                });
    }

    private void recordAvatar(MediaMessage.Reference reference) {
        if (verifiedReferences.add(reference) && verifiedReferences.size() > MAX_VERIFIED_COUNT) {
            verifiedReferences.removeFirst();
        }
        scheduleDeletion(reference.mediaId());
    }

    private void scheduleDeletion(MediaId id) {
        if (!expiringIds.add(id)) {
            return;
        }
        context.node().scheduler().scheduleAction(context.getNow() + RETENTION_MILLIS, () -> {
            expiringIds.remove(id);
            if (!index.hasVerifiedCitation(id)
                    && context.files().findUploader(id) == null
                    && !context.transfers().isTransferring(id)) {
                var _ = context.files().deleteFile(id);
            }
        });
    }
}
