package org.dunmore.weft.federation.media;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.federation.wire.MediaMessage.Status;
import org.jspecify.annotations.Nullable;

/**
 * The right to a file by its ID alone, which lasts until an unencrypted event cites the file. An app names an attachment only
 * in ciphertext, which no server can read. The uploader's server decides (docs/reference/media.md#encrypted-files).
 */
final class UncitedFiles {
    // The values of Table.CITED_UPLOADS.
    private static final byte[] CITED_BY_ENCRYPTED_EVENTS = {0};
    private static final byte[] CITED_IN_CLEARTEXT = {1};

    /** The upload was deleted with its last citation, or by the operator. An erased event names no file, so only this shows it. */
    private static final byte[] ERASED = {2};

    /** A further byte after one of the first two values says that the upload is deleted, unless a lost event that cites it returns. */
    private static final int PENDING_LENGTH = 2;

    private static final int MAX_EXAMINED_CITATIONS = 64;

    private final KeyValueStore store;
    private final CitationIndex index;
    private final MediaFiles files;
    private final Predicate<Citation> isShown;
    private Predicate<MediaId> mayLackCitations = _ -> false;
    private BooleanSupplier isCatchingUp = () -> true;
    private Consumer<MediaId> endListener = _ -> {};

    UncitedFiles(KeyValueStore store, CitationIndex index, MediaFiles files, Predicate<Citation> isShown) {
        this.store = store;
        this.index = index;
        this.files = files;
        this.isShown = isShown;
    }

    /** See {@link MediaService#setRecoveryCheck}. */
    void setRecoveryCheck(Predicate<MediaId> check, BooleanSupplier catchUpCheck) {
        mayLackCitations = check;
        isCatchingUp = catchUpCheck;
    }

    /** Sets the callback for each upload whose right by its ID ends for good. */
    void setEndListener(Consumer<MediaId> listener) {
        endListener = listener;
    }

    /** Returns whether the file is a local user's upload that, as far as this disk knows, no event has ever cited. */
    boolean isUncitedUpload(MediaId id) {
        return isUpload(id) && store.get(createKey(Table.CITED_UPLOADS, id)) == null && !index.hasVerifiedCitation(id);
    }

    /** Returns whether this server supplies the file to whoever names it. After a data loss, only a denial awaits unreachable servers. */
    Status getUploadStatus(MediaId id) {
        byte[] usage = store.get(createKey(Table.CITED_UPLOADS, id));
        if (endsRight(usage) || isPending(usage)) {
            return Status.UNAVAILABLE;
        }
        if (isUncitedUpload(id)
                || (usage != null && isUpload(id) && streamShownCitations(id).anyMatch(index::isVerified))) {
            return mayLackCitations.test(id) && isCatchingUp.getAsBoolean() ? Status.PENDING : Status.AVAILABLE;
        }
        return !isUpload(id) && usage == null && mayLackCitations.test(id) ? Status.PENDING : Status.UNAVAILABLE;
    }

    /** Returns whether a citation, or its end, has ended the right to an upload by its ID. The loss of the file does not. */
    boolean hasRightEnded(MediaId id) {
        byte[] usage = store.get(createKey(Table.CITED_UPLOADS, id));
        return endsRight(usage)
                || (usage != null
                        && !mayLackCitations.test(id)
                        && streamShownCitations(id).noneMatch(index::isVerified));
    }

    private Stream<Citation> streamShownCitations(MediaId id) {
        return index.listCitationsAfter(id, null, MAX_EXAMINED_CITATIONS).stream()
                .filter(isShown);
    }

    /** Call it for each verified citation. */
    void recordCitation(Citation citation) {
        MediaId id = citation.mediaId();
        boolean isEncrypted = isEncrypted(citation);
        byte[] key = createKey(Table.CITED_UPLOADS, id);
        byte[] usage = store.get(key);
        if (isUpload(id) && (usage == null || (!isEncrypted && !endsRight(usage)))) {
            if (isEncrypted) {
                store.put(key, CITED_BY_ENCRYPTED_EVENTS);
            } else {
                endRight(id);
            }
        }
        revokeGrant(id);
    }

    /** Ends the right to an upload by its ID for good, as a cleartext citation does. */
    void endRight(MediaId id) {
        store.put(createKey(Table.CITED_UPLOADS, id), CITED_IN_CLEARTEXT);
        endListener.accept(id);
    }

    /** Records the deletion of an upload, so that it is repeated if a backup returns the file. */
    void recordErasure(MediaId id) {
        store.put(createKey(Table.CITED_UPLOADS, id), ERASED);
    }

    static boolean isErased(KeyValueStore store, MediaId id) {
        return Arrays.equals(store.get(createKey(Table.CITED_UPLOADS, id)), ERASED);
    }

    static boolean hasRightEndedForGood(KeyValueStore store, MediaId id) {
        return endsRight(store.get(createKey(Table.CITED_UPLOADS, id)));
    }

    private static boolean endsRight(byte @Nullable [] usage) {
        return usage != null && usage[0] != CITED_BY_ENCRYPTED_EVENTS[0];
    }

    /** Records that the deletion of a cited upload is deferred, so that it outlasts a further data loss, or that a citation has canceled it. */
    void setDeletionPending(MediaId id, boolean isPending) {
        byte[] key = createKey(Table.CITED_UPLOADS, id);
        byte[] usage = store.get(key);
        if (usage != null && !Arrays.equals(usage, ERASED)) {
            store.put(key, Arrays.copyOf(usage, isPending ? PENDING_LENGTH : 1));
        }
    }

    boolean needsDeletion(MediaId id) {
        return isUpload(id) && (isErased(store, id) || isPending(store.get(createKey(Table.CITED_UPLOADS, id))));
    }

    private static boolean isPending(byte @Nullable [] usage) {
        return usage != null && usage.length == PENDING_LENGTH;
    }

    /** Records that the file was supplied for its ID. The redaction of a citation would not reach a grant, so a cited file gets none. */
    void recordGrant(MediaId id, String originName) {
        if (!index.hasVerifiedCitation(id)) {
            store.put(createKey(Table.FILE_GRANTS, id), originName.getBytes(UTF_8));
        }
    }

    /** Returns the server that has granted the right to a cached copy, or null. Any citation, verified or not, may have ended it. */
    @Nullable
    String findGrantor(MediaId id) {
        byte[] name = store.get(createKey(Table.FILE_GRANTS, id));
        return name == null || hasCitation(id) ? null : new String(name, UTF_8);
    }

    /** Returns whether {@code serverName} may fetch this server's copy by its ID: it granted that copy, or shares a room that cites it. */
    boolean mayReturnFile(MediaId id, String serverName, String ownName) {
        return serverName.equals(findGrantor(id))
                || (!isUpload(id)
                        && streamShownCitations(id)
                                .anyMatch(citation -> index.isVerified(citation)
                                        && citation.room().getServers().isJoined(serverName)
                                        && citation.room().getServers().isJoined(ownName)
                                        && !citation.room().isWithheldFrom(serverName)));
    }

    /** Returns whether no citation shows that the file is the web client's. An unverified one may be another forward. */
    boolean mayBeAppAttachment(MediaId id) {
        return isUncitedUpload(id)
                || (!index.hasVerifiedCitation(id)
                        && index.listCitationsAfter(id, null, MAX_EXAMINED_CITATIONS).stream()
                                .noneMatch(UncitedFiles::isEncrypted));
    }

    private static boolean isEncrypted(Citation citation) {
        return citation.room()
                .getEvent(citation.position())
                .getLocalPackedBody()
                .type()
                .equals(EventTypes.ENCRYPTED);
    }

    boolean hasCitation(MediaId id) {
        return !index.listCitationsAfter(id, null, 1).isEmpty();
    }

    /** Returns whether the file had a grant. */
    boolean revokeGrant(MediaId id) {
        boolean hadGrant = store.get(createKey(Table.FILE_GRANTS, id)) != null;
        if (hadGrant) {
            store.delete(createKey(Table.FILE_GRANTS, id));
        }
        return hadGrant;
    }

    boolean isUpload(MediaId id) {
        return files.findUploader(id) != null && !files.isRetained(id);
    }

    private static byte[] createKey(Table table, MediaId id) {
        return table.startKey().writeBytes(id.toBytes()).toByteArray();
    }
}
