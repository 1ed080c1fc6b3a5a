package org.dunmore.weft.federation.wire;

/** A message with which the two ends of a connection schedule its bulk bytes. docs/internals/link-scheduler.md defines each. */
public sealed interface LinkMessage {
    String FEATURE = "grants";

    /** The reason for a {@link Report}. */
    enum Kind {
        /** Asks the receiver for grants. */
        DEMAND,
        /** Follows the bytes of the receiver's oldest open {@link Grant}. */
        GRANT_END,
        /** Says that bulk bytes wait for the sender's own scheduler. */
        WAITING,
        /** Follows the bytes of a grant of the sender's own scheduler, and asks for a {@link Receipt}. */
        RECEIPT_REQUEST;

        /** Returns whether the receiver of the report schedules the reported backlog. */
        public boolean requestsGrants() {
            return this == DEMAND || this == GRANT_END;
        }
    }

    /** How much users wait for a room's gap. */
    enum Urgency {
        QUIET,
        /** The room has had a new event since the gap was requested. */
        ACTIVE,
        /** The gap holds an urgent message. */
        URGENT
    }

    /**
     * Describes the bulk bytes that the sender has yet to send.
     *
     * @param priority the remaining bytes of its first stream, plus 2^30 if that holds background frames
     * @param urgency that of the same stream. Releases up to 0.5.0 neither send nor read it
     * @param sentBytes what the grant that the report ends has carried
     * @param clockMillis the low 32 bits of a monotonic clock
     * @param packetRoundTripMillis TCP's estimate, or 0 if there is none
     */
    record Report(
            Kind kind,
            int priority,
            int backlogBytes,
            int sentBytes,
            int clockMillis,
            int packetRoundTripMillis,
            Urgency urgency)
            implements LinkMessage {}

    /** Permits {@code byteCount} bulk bytes, at once or not at all. */
    record Grant(int byteCount) implements LinkMessage {}

    /** Proposes that both ends hold back acknowledgements and announcements for up to {@code millis}. */
    record Interval(int millis) implements LinkMessage {}

    /** Says when a {@link Kind#RECEIPT_REQUEST} arrived. It needs no response. */
    record Receipt(int clockMillis) implements LinkMessage {}
}
