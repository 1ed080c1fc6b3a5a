package org.dunmore.weft.federation.wire;

import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;

/** A message of the optional feature {@link #FEATURE}. docs/spec/files.md defines each. */
public sealed interface MediaMessage {
    String FEATURE = "media";

    /** A file, and the event by which the requester has a right to it. */
    record Reference(RoomId roomId, EventId eventId, MediaId mediaId) {
        /** Returns the reference of a requester that knows only the file's ID. */
        public static Reference createUncited(MediaId mediaId) {
            return new Reference(new RoomId(EventId.ZERO), EventId.ZERO, mediaId);
        }

        /** Returns the reference with which a server seeks its own lost upload. Its answer shows no right of a user. */
        public static Reference createLostUpload(MediaId mediaId) {
            return new Reference(new RoomId(EventId.ZERO), EventId.read(new ByteReader(mediaId.toBytes())), mediaId);
        }
    }

    /** A message that is answered by one {@link Reply}. */
    sealed interface Request extends MediaMessage {
        int requestId();

        Reference reference();
    }

    /** With a {@code hopLimit} above 0, a receiver that lacks the file fetches it, with {@code hopLimit - 1}. */
    record ManifestRequest(int requestId, Reference reference, int hopLimit) implements Request {
        public static final int MAX_HOP_LIMIT = 8;
    }

    record RangeRequest(int requestId, Reference reference, int offset, int length) implements Request {
        public static final int MAX_LENGTH = 32 << 10;
    }

    /**
     * Asks for the manifest. With a {@code hopLimit} above 0, a receiver that lacks the file asks its links in the room,
     * with {@code hopLimit - 1}, and then forwards each {@link RangeRequest} to the first that had the manifest. The
     * progress of an available {@link Reply} is the number of servers that forward.
     */
    record PathQuery(int requestId, Reference reference, int hopLimit) implements Request {
        public static final String FEATURE = "media-paths";
        public static final int MAX_HOP_LIMIT = 32;
    }

    /**
     * Asks whether {@code serverName} is kicked or banned. An available {@link Reply} has the progress 1 if so, and else 0.
     *
     * @param hopLimit above 0, a receiver that has left the room asks its former members, with {@code hopLimit - 1}
     */
    record RemovalQuery(int requestId, RoomId roomId, String serverName, int hopLimit) implements MediaMessage {
        public static final int MAX_HOP_LIMIT = 4;
    }

    /** The uploader's server ends the right to a file by its ID. An available {@link Reply} acknowledges it. */
    record GrantRevocation(int requestId, MediaId mediaId) implements MediaMessage {
        /** It came with this message. A peer without it keeps no file by its ID, and would never acknowledge. */
        public static final String FEATURE = Message.InviteDecline.FEATURE;
    }

    /**
     * The answer to a request.
     *
     * @param progress with {@link Status#PENDING}, a number that grows while the sender advances toward this file
     * @param bytes with {@link Status#AVAILABLE}, the manifest or the range
     */
    record Reply(int requestId, Status status, long progress, byte[] bytes) implements MediaMessage {
        public static final int MAX_BYTES = 132 << 10;

        /** The progress of an unavailable reply by which the uploader's server ends the right to a file by its ID. */
        public static final long RIGHT_ENDED = 1;

        public static Reply createUnavailable(int requestId) {
            return new Reply(requestId, Status.UNAVAILABLE, 0, new byte[0]);
        }
    }

    /** The wire carries the ordinal. A forbidden file and a missing one are both unavailable. */
    enum Status {
        AVAILABLE,
        PENDING,
        UNAVAILABLE
    }
}
