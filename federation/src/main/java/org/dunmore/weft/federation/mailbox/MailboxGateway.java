package org.dunmore.weft.federation.mailbox;

import java.util.Collection;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the client API uses of the {@link Mailbox}. The bodies of records and the payloads are opaque here. */
public interface MailboxGateway {
    /** The limit on the body of a record, and on a payload. */
    int MAX_BODY_BYTES = 320 << 10;

    /** What is known of another server. */
    enum Availability {
        /** It is connected, or no attempt to reach it has failed. */
        REACHABLE,
        UNREACHABLE,
        /** Its release has no mailbox. */
        UNSUPPORTED,
        /** The directory does not list it. */
        UNKNOWN
    }

    /** What the server of a remote user has said about that user's record. Stored rows have the ordinal. */
    enum Freshness {
        UNCONFIRMED,
        /** It has answered, so a missing record means that the user had no keys. */
        CONFIRMED,
        /** It has answered, but may not have sent this server the later changes. */
        OUTDATED
    }

    /** Starts the mailbox. Call it once, before the first poll. */
    void startMailbox(MailboxHandler handler);

    /** Publishes the record of the local {@code userId} soon, if its body has changed. */
    void invalidateRecord(String userId);

    /** Queues the record of {@code userId} for the servers in {@code destinations}, which may have missed its last change. */
    void sendRecord(String userId, Set<String> destinations);

    boolean hasRecord(String userId);

    Freshness getFreshness(String userId);

    /** Does nothing while the disk is full. */
    void setFreshness(String userId, Freshness freshness);

    /** Returns null if this server has no record of {@code userId}. */
    byte @Nullable [] findRecordBody(String userId);

    /** Returns the result of {@link MailboxHandler#createPatchBody} that is newer than the record, or null. */
    byte @Nullable [] findPatchBody(String userId);

    /** Fetches newer records from their origin. Completes within a few seconds, or about ten if a record is missing, with {@code REACHABLE} if it has answered. */
    CompletableFuture<Availability> fetchRecords(String serverName, Collection<String> userIds);

    Availability getAvailability(String serverName);

    /** Returns whether the undelivered payloads of {@code senderId} are below their quotas. */
    boolean hasQuota(String senderId, String destination);

    /** Stores {@code payload} until {@code destination} has passed it to its handler, after the earlier ones. */
    void sendPayload(String senderId, String destination, byte[] payload);

    /** Returns the ID of the last payload of {@code senderId} if {@code destination} has not acknowledged it, or else 0. */
    long findLastPendingPayload(String senderId, String destination);

    boolean hasAppliedPayload(String origin, long payloadId);
}
