package org.dunmore.weft.federation.media;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Declines;
import org.dunmore.weft.core.view.ReadAccess;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.MediaId;

/**
 * Who may read a file: whoever is shown a verified citation of it. A citation is verified if its sender uploaded the file
 * or could read it, or if a member of its room supplied the manifest for it. So the ID of a cited file gives no right.
 */
final class MediaRights {
    /** Bounds the citations that one request tries to verify. */
    private static final int MAX_CANDIDATE_COUNT = 8;

    /** Bounds the scans for the citations of one room. */
    private static final int MAX_MEMBER_EVENT_COUNT = 16;

    private final NodeContext context;
    private final CitationIndex index;
    private final Function<Room, RoomView> views;
    private final MediaFiles files;
    private final UncitedFiles uncitedFiles;
    private BiPredicate<String, String> uploadsForUser = (_, _) -> false;
    private Consumer<MediaId> verificationListener = _ -> {};
    private BiPredicate<String, Room> isForgotten = (_, _) -> false;

    MediaRights(NodeContext context, CitationIndex index, Function<Room, RoomView> views, MediaFiles files) {
        this.files = files;
        this.context = context;
        this.index = index;
        this.views = views;
        uncitedFiles =
                new UncitedFiles(context.store(), index, files, citation -> isShown(citation) && !isExpired(citation));
    }

    void setForgottenCheck(BiPredicate<String, Room> check) {
        isForgotten = check;
    }

    UncitedFiles getUncitedFiles() {
        return uncitedFiles;
    }

    /** See {@link MediaService#setUploaderCheck}. */
    void setUploaderCheck(BiPredicate<String, String> check) {
        uploadsForUser = check;
    }

    /** Sets the callback for when {@link #markVerified} has changed a citation of a file. */
    void setVerificationListener(Consumer<MediaId> listener) {
        verificationListener = listener;
    }

    /** Returns whether {@code reader} is shown a citation that is or can be verified. */
    boolean hasRight(MediaId id, MediaReader reader) {
        List<Citation> citations = listShownCitations(id, reader);
        return citations.stream().anyMatch(index::isVerified)
                || citations.stream().limit(MAX_CANDIDATE_COUNT).anyMatch(this::tryVerify);
    }

    /** Returns the best citation of each of a few rooms in which {@code reader} is shown one. Any may lead to the file. */
    List<Citation> listCandidates(MediaId id, MediaReader reader) {
        Set<Room> rooms = new HashSet<>();
        return sortCitations(listShownCitations(id, reader).stream())
                .filter(citation -> rooms.add(citation.room()))
                .limit(MAX_CANDIDATE_COUNT)
                .toList();
    }

    /** Returns whether {@code citation} is verified, and makes it so if its sender is the uploader or is shown a verified one. */
    boolean tryVerify(Citation citation) {
        return index.isVerified(citation)
                || ((needsNoOriginal(citation)
                                || listShownCitations(citation.mediaId(), citation.getSender()).stream()
                                        .anyMatch(index::isVerified))
                        && markVerified(citation));
    }

    /** Returns whether {@code citation} is the uploader's, or one that this server verified before a data loss. */
    boolean needsNoOriginal(Citation citation) {
        return isByUploader(citation)
                || (isLocal(citation) && index.hasVerifiedForward(citation))
                || index.hasSalvagedVerification(citation);
    }

    /** Makes the verified {@code citation} outlast a data loss and its own erasure, as far as either would change a right. */
    void recordForward(Citation citation) {
        uncitedFiles.recordCitation(citation);
        if (isLocal(citation) && !isByUploader(citation)) {
            index.putVerifiedForward(citation);
        }
    }

    private boolean isLocal(Citation citation) {
        return citation.getSenderServer().equals(context.getServerName());
    }

    boolean isByUploader(Citation citation) {
        String uploader = files.findUploader(citation.mediaId());
        return uploader != null
                && (citation.getSender().equals(uploader) || uploadsForUser.test(uploader, citation.getSender()));
    }

    /** Returns false if the citation has been erased. */
    boolean markVerified(Citation citation) {
        boolean exists = index.hasCitation(citation);
        if (exists && !index.isVerified(citation)) {
            index.putCitation(citation, true);
            recordForward(citation);
            verificationListener.accept(citation.mediaId());
        }
        return exists;
    }

    /** Returns whether the event cites the file, and is neither redacted nor sealed. */
    boolean isShown(Citation citation) {
        return index.hasCitation(citation)
                && citation.isOwnStatement()
                && views.apply(citation.room()).isShownInFull(citation.position());
    }

    /**
     * Returns whether {@code citation} gives the member {@code serverName} a right. A server that has left receives no lift of a seal and no
     * cancellation of a redaction, so it relies on the servers of the room's moderators, which request only files that they show.
     */
    boolean isShownToServer(Citation citation, String serverName) {
        Room room = citation.room();
        return isShown(citation)
                || (!room.getServers().getAdmittingServers().contains(context.getServerName())
                        && index.hasCitation(citation)
                        && citation.isOwnStatement()
                        && hasModerator(room, serverName)
                        && views.apply(room).isRestorable(room.getEvent(citation.position())));
    }

    private static boolean hasModerator(Room room, String serverName) {
        RoomState state = room.getCurrentState();
        PowerLevels levels = state.getPowerLevels();
        return levels.listUsersAbove(levels.getRedactLevel() - 1).stream()
                .anyMatch(userId -> Identifiers.isUserOfServer(userId, serverName)
                        && state.getMembership(userId) == Membership.JOIN);
    }

    private boolean isExpired(Citation citation) {
        return views.apply(citation.room())
                .getExpiredEvents()
                .containsEvent(citation.room().getEvent(citation.position()));
    }

    boolean isJoined(String userId, Room room) {
        return views.apply(room).getAccess(userId).getMembership() == Membership.JOIN;
    }

    /** If a local user forwarded the file with {@code citation}, returns the original citation, and otherwise the argument. */
    Citation findOriginal(Citation citation) {
        String serverName = context.getServerName();
        return citation.getSenderServer().equals(serverName)
                ? sortCitations(listShownCitations(citation.mediaId(), citation.getSender()).stream()
                                .filter(other -> !other.getSenderServer().equals(serverName)))
                        .findFirst()
                        .orElse(citation)
                : citation;
    }

    private List<Citation> listShownCitations(MediaId id, MediaReader reader) {
        List<Citation> citations = listShownCitations(id, reader.userId());
        Function<Room, IntPredicate> serviceFilters = reader.serviceFilters();
        if (serviceFilters == null) {
            return citations;
        }
        Stream<Citation> receivedCitations = index.streamRooms(id).flatMap(room -> {
            IntPredicate isReceived = serviceFilters.apply(room);
            return index.streamCitations(
                    id,
                    room,
                    IntStream.of(0),
                    room.getLength(),
                    citation -> isReceived.test(citation.position()) && isShown(citation));
        });
        return Stream.concat(citations.stream(), receivedCitations).distinct().toList();
    }

    private List<Citation> listShownCitations(MediaId id, String userId) {
        return index.streamRooms(id)
                .flatMap(room -> {
                    ReadAccess access = views.apply(room).getAccess(userId);
                    Stream<Citation> citations = access.canReadRoom() && !isForgotten.test(userId, room)
                            ? index.streamCitations(
                                    id,
                                    room,
                                    streamStartPositions(room, access),
                                    access.getEndPosition(),
                                    citation -> isReadable(citation, access) && isShown(citation))
                            : Stream.empty();
                    return Stream.concat(citations, streamInviteCitations(id, room, access));
                })
                .toList();
    }

    /** Returns the citation by the room's avatar, which an invite shows, if the reader is invited. */
    private Stream<Citation> streamInviteCitations(MediaId id, Room room, ReadAccess access) {
        return Stream.ofNullable(
                        access.getMembership() == Membership.INVITE
                                        && !Declines.isDeclined(context.store(), access.getMemberEvent())
                                ? room.getCurrentState().get("m.room.avatar", "")
                                : null)
                .map(avatar -> new Citation(id, room, avatar.getPosition()))
                .filter(this::isShown);
    }

    /** Returns where the events that the reader may see can begin: at 0, at the room's avatar, and at their member events. */
    private static IntStream streamStartPositions(Room room, ReadAccess access) {
        Stream<StateEvent> memberEvents = Stream.iterate(
                        access.getMemberEvent(), Objects::nonNull, StateEvent::getReplacedEvent)
                .limit(MAX_MEMBER_EVENT_COUNT);
        StateEvent avatar = room.getStateGraph().getStateEvent(access.getStateFrontier(), "m.room.avatar", "");
        return IntStream.concat(
                IntStream.of(0),
                Stream.concat(Stream.ofNullable(avatar), memberEvents).mapToInt(StateEvent::getPosition));
    }

    /** Returns whether the citing event is in the reader's timeline, or in the state that the reader may request. */
    private static boolean isReadable(Citation citation, ReadAccess access) {
        if (access.canSee(citation.position())) {
            return true;
        }
        EventBody body = citation.room().getEvent(citation.position()).getLocalBody();
        String stateKey = body.stateKey();
        StateEvent current = stateKey == null
                ? null
                : citation.room().getStateGraph().getStateEvent(access.getStateFrontier(), body.type(), stateKey);
        return current != null && current.getPosition() == citation.position();
    }

    /** Sorts those in joined rooms first, then verified ones, then old ones. */
    private Stream<Citation> sortCitations(Stream<Citation> citations) {
        return citations.sorted(Comparator.comparing(
                        (Citation citation) -> !citation.room().getServers().isJoined(context.getServerName()))
                .thenComparing(citation -> !index.isVerified(citation))
                .thenComparingLong(citation ->
                        citation.room().getEvent(citation.position()).getTimestamp()));
    }
}
