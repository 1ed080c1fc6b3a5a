package org.dunmore.weft.federation.media;

import java.util.Arrays;
import java.util.function.Predicate;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.federation.wire.MediaMessage.Status;

/**
 * The right to a file by its ID alone, which lasts until an unencrypted event cites the file. An app names an attachment only
 * in ciphertext, which no server can read. The uploader's server decides (docs/reference/media.md#encrypted-files).
 */
final class UncitedFiles {
    // The values of Table.CITED_UPLOADS.
    private static final byte[] CITED_BY_ENCRYPTED_EVENTS = {0};
    private static final byte[] CITED_IN_CLEARTEXT = {1};
    private static final int MAX_EXAMINED_CITATIONS = 64;

    private final KeyValueStore store;
    private final CitationIndex index;
    private final MediaFiles files;
    private final Predicate<Citation> isShown;
    private Predicate<MediaId> mayLackCitations = _ -> false;

    UncitedFiles(KeyValueStore store, CitationIndex index, MediaFiles files, Predicate<Citation> isShown) {
        this.store = store;
        this.index = index;
        this.files = files;
        this.isShown = isShown;
    }

    void setRecoveryCheck(Predicate<MediaId> check) {
        mayLackCitations = check;
    }

    /** Returns whether the file is a local user's upload that, as far as this disk knows, no event has ever cited. */
    boolean isUncitedUpload(MediaId id) {
        return isUpload(id) && store.get(createKey(Table.CITED_UPLOADS, id)) == null && !index.hasVerifiedCitation(id);
    }

    /** Returns whether this server supplies the file to whoever names it. It is pending while a lost event may cite it. */
    Status getUploadStatus(MediaId id) {
        byte[] usage = store.get(createKey(Table.CITED_UPLOADS, id));
        if (Arrays.equals(usage, CITED_IN_CLEARTEXT)) {
            return Status.UNAVAILABLE;
        }
        boolean isServed = isUncitedUpload(id)
                || (usage != null
                        && isUpload(id)
                        && index.listCitationsAfter(id, null, MAX_EXAMINED_CITATIONS).stream()
                                .anyMatch(citation -> index.isVerified(citation) && isShown.test(citation)));
        if (mayLackCitations.test(id) && (isServed || (usage == null && !isUpload(id)))) {
            return Status.PENDING;
        }
        return isServed ? Status.AVAILABLE : Status.UNAVAILABLE;
    }

    /** Call it for each verified citation. */
    void recordCitation(Citation citation) {
        MediaId id = citation.mediaId();
        boolean isEncrypted = citation.room()
                .getEvent(citation.position())
                .getLocalPackedBody()
                .type()
                .equals(EventTypes.ENCRYPTED);
        byte[] key = createKey(Table.CITED_UPLOADS, id);
        byte[] usage = store.get(key);
        if (isUpload(id) && (usage == null || (!isEncrypted && !Arrays.equals(usage, CITED_IN_CLEARTEXT)))) {
            store.put(key, isEncrypted ? CITED_BY_ENCRYPTED_EVENTS : CITED_IN_CLEARTEXT);
        }
        revokeGrant(id);
    }

    /** Returns whether another server has supplied the file for its ID. */
    private boolean hasGrant(MediaId id) {
        return store.get(createKey(Table.FILE_GRANTS, id)) != null;
    }

    /** The redaction of a citation would not reach a grant, so a cited file gets none. */
    void recordGrant(MediaId id) {
        if (!index.hasVerifiedCitation(id)) {
            store.put(createKey(Table.FILE_GRANTS, id), new byte[0]);
        }
    }

    /** Returns whether a cached copy needs no request. Any citation, verified or not, may have ended the right at the origin. */
    boolean hasValidGrant(MediaId id) {
        return hasGrant(id) && index.listCitationsAfter(id, null, 1).isEmpty();
    }

    /** Returns whether the file had a grant. */
    boolean revokeGrant(MediaId id) {
        boolean hadGrant = hasGrant(id);
        if (hadGrant) {
            store.delete(createKey(Table.FILE_GRANTS, id));
        }
        return hadGrant;
    }

    private boolean isUpload(MediaId id) {
        return files.findUploader(id) != null && !files.isRetained(id);
    }

    private static byte[] createKey(Table table, MediaId id) {
        return table.startKey().writeBytes(id.toBytes()).toByteArray();
    }
}
