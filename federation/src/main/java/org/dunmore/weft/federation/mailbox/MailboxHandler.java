package org.dunmore.weft.federation.mailbox;

import java.util.Collection;
import java.util.Set;

/** What the {@link Mailbox} needs of the client API. */
public interface MailboxHandler {
    /** Returns the local users who may have keys. */
    Collection<String> listLocalUsers();

    /** Returns whether every server may learn the IDs of the local users. */
    boolean publishesUsers();

    /** Returns the current body of a local user's record, which is empty if the user has no keys. */
    byte[] createRecordBody(String userId);

    /** Returns the keys that the user has changed since {@link #clearPatch}, or no bytes. */
    byte[] createPatchBody(String userId);

    /** Reports that the user's published record has all changes. */
    void clearPatch(String userId);

    /** Reports a newer record of a remote user. */
    void handleRecordChange(String userId);

    /** Returns false while the payloads of {@code origin} must stay unacknowledged, because their messages cannot be kept. */
    default boolean acceptsPayloads(String origin) {
        return true;
    }

    /** Stores the messages in {@code payload}. May throw {@code MalformedDataException}, which discards the rest. */
    void deliverPayload(String origin, byte[] payload);

    /** Returns the servers of the encrypted rooms of {@code userId}, and those that have invited the user to one. */
    Set<String> listRoomServers(String userId);

    /** Returns the servers of the encrypted rooms in which a local user's invite of the remote {@code userId} is pending. */
    Set<String> listInviteRoomServers(String userId);

    /** Returns the servers of the encrypted rooms that {@code origin} and {@code destination} share. */
    Set<String> listSharedRoomServers(String origin, String destination);
}
