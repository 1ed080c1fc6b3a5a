package org.dunmore.weft.server.client.keys;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.function.LongSupplier;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.LruMap;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Cites the attachments of encrypted events, which name them only in their ciphertext. Without a citation, no other user
 * could fetch such a file, and it would expire. The server cannot tell which event has which file, so each encrypted
 * event cites all recent encrypted uploads of its device (docs/reference/media.md#encrypted-files).
 */
public final class EncryptedUploads {
    private static final String PROPERTY = "org.dunmore.weft.files";
    private static final int MAX_DEVICE_COUNT = 1024;
    private static final int MAX_UPLOADS_PER_DEVICE = 64;

    /** Counts from the first event after the last upload, so an upload outlasts any wait for a connection. */
    private static final long CITATION_PERIOD_MILLIS = 120_000;

    private final LongSupplier monotonicClock;
    private final Map<Long, RecentUploads> uploadsByDevice = new LruMap<>(MAX_DEVICE_COUNT);

    private static final class RecentUploads {
        final Deque<String> uris = new ArrayDeque<>();
        long deadlineMillis;
    }

    public EncryptedUploads(LongSupplier monotonicClock) {
        this.monotonicClock = monotonicClock;
    }

    /** Clients upload ciphertext with neither a name nor a specific type, and most other files with one of them. */
    public void recordUpload(Session session, String contentType, String fileName, String uri) {
        if (fileName.isEmpty() && contentType.equals("application/octet-stream")) {
            RecentUploads uploads = uploadsByDevice.computeIfAbsent(session.deviceNumber(), _ -> new RecentUploads());
            if (uploads.deadlineMillis <= monotonicClock.getAsLong()) {
                uploads.uris.clear();
            } else if (uploads.uris.size() == MAX_UPLOADS_PER_DEVICE) {
                uploads.uris.removeFirst();
            }
            uploads.uris.addLast(uri);
            uploads.deadlineMillis = Long.MAX_VALUE;
        }
    }

    /**
     * Forgets each upload that the {@code content} of an unencrypted event names. It is plaintext, which a citation would
     * disclose to another room.
     */
    public void removePlainUploads(Session session, String type, ObjectNode content) {
        RecentUploads uploads = uploadsByDevice.get(session.deviceNumber());
        if (uploads == null || type.equals(KeyCitations.ENCRYPTED_TYPE)) {
            return;
        }
        String text = content.toString();
        uploads.uris.removeIf(text::contains);
        if (uploads.uris.isEmpty()) {
            uploadsByDevice.remove(session.deviceNumber());
        }
    }

    /** Adds the citations to the {@code content} of an encrypted event, unless its client has added its own. */
    public void addCitations(Session session, String type, ObjectNode content) {
        if (!type.equals(KeyCitations.ENCRYPTED_TYPE) || content.has(PROPERTY)) {
            return;
        }
        RecentUploads uploads = uploadsByDevice.get(session.deviceNumber());
        long now = monotonicClock.getAsLong();
        if (uploads == null || uploads.deadlineMillis <= now) {
            return;
        }
        uploads.deadlineMillis = Math.min(uploads.deadlineMillis, now + CITATION_PERIOD_MILLIS);
        ArrayNode citations = content.putArray(PROPERTY);
        uploads.uris.forEach(uri -> citations.addObject().put("url", uri));
        if (JsonFields.serializeValue(content).length > EventBody.MAX_CONTENT_BYTES) {
            content.remove(PROPERTY);
        }
    }
}
