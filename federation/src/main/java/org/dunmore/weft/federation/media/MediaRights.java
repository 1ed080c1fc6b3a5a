package org.dunmore.weft.federation.media;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.ReadAccess;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.MediaId;
import org.jspecify.annotations.Nullable;

/**
 * Who may read a file: whoever is shown a verified citation of it. A citation is verified if its sender uploaded the file
 * or could read it, or if a member of its room supplied the manifest for it. So a media ID alone gives no right.
 */
final class MediaRights {
    /** Bounds the citations that one request tries to verify. */
    private static final int MAX_CANDIDATE_COUNT = 8;

    private final NodeContext context;
    private final CitationIndex index;
    private final Function<Room, RoomView> views;
    private Consumer<MediaId> verificationListener = _ -> {};

    MediaRights(NodeContext context, CitationIndex index, Function<Room, RoomView> views) {
        this.context = context;
        this.index = index;
        this.views = views;
    }

    /** Sets the callback for when {@link #markVerified} has changed a citation of a file. */
    void setVerificationListener(Consumer<MediaId> listener) {
        verificationListener = listener;
    }

    /** Returns a citation that {@code userId} is shown, a verified one if possible, or null. */
    @Nullable
    Citation findCitation(MediaId id, String userId) {
        List<Citation> citations = listShownCitations(id, userId);
        return citations.stream()
                .filter(index::isVerified)
                .findFirst()
                .or(() -> citations.stream()
                        .limit(MAX_CANDIDATE_COUNT)
                        .filter(this::tryVerify)
                        .findFirst())
                .or(() -> findOldest(citations.stream()))
                .orElse(null);
    }

    /** Returns whether {@code citation} is verified, and makes it so if its sender is shown a verified one. */
    boolean tryVerify(Citation citation) {
        return index.isVerified(citation)
                || (listShownCitations(citation.mediaId(), citation.getSender()).stream()
                                .anyMatch(index::isVerified)
                        && markVerified(citation));
    }

    /** Returns false if the citation has been erased. */
    boolean markVerified(Citation citation) {
        boolean exists = index.hasCitation(citation);
        if (exists && !index.isVerified(citation)) {
            index.putCitation(citation, true);
            verificationListener.accept(citation.mediaId());
        }
        return exists;
    }

    /** Returns whether the event cites the file, and is neither redacted nor sealed. */
    boolean isShown(Citation citation) {
        return index.hasCitation(citation) && views.apply(citation.room()).isShownInFull(citation.position());
    }

    /** If a local user forwarded the file with {@code citation}, returns the original citation, and otherwise the argument. */
    Citation findOriginal(Citation citation) {
        String serverName = context.getServerName();
        return citation.getSenderServer().equals(serverName)
                ? findOldest(listShownCitations(citation.mediaId(), citation.getSender()).stream()
                                .filter(other -> !other.getSenderServer().equals(serverName)))
                        .orElse(citation)
                : citation;
    }

    private List<Citation> listShownCitations(MediaId id, String userId) {
        return index.streamRooms(id)
                .flatMap(room -> {
                    ReadAccess access = views.apply(room).getAccess(userId);
                    return access.canReadRoom()
                            ? index.streamCitations(id, room)
                                    .filter(citation -> access.canSee(citation.position()) && isShown(citation))
                            : Stream.empty();
                })
                .toList();
    }

    private static Optional<Citation> findOldest(Stream<Citation> citations) {
        return citations.min(Comparator.comparingLong(
                citation -> citation.room().getEvent(citation.position()).getTimestamp()));
    }
}
