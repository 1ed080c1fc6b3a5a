package org.dunmore.weft.federation.gateway;

import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.wire.Message;

/** A message about one event, which the {@link Outbox} repeats to one server until an answer completes it. */
public abstract class Delivery {
    /** Each kind has its own queue for a recipient, so that refused invites delay no withdrawal and no offer. */
    public enum Kind {
        /** There are a few offers for each room, and a recipient may refuse one forever, so they have no window. */
        OFFER(Integer.MAX_VALUE, 100, 30_000),
        /** Each repetition also requests the recipient's heads, which take about 70 bytes for each member. */
        PERIODIC_OFFER(Integer.MAX_VALUE, 5000, 60_000),
        /** A full inbox costs 32 invites of about 1 kB in 300 s, which is under 1 kbit/s. */
        INVITE(32, 2000, 300_000),
        INVITE_UPDATE(32, 2000, 300_000),
        DECLINE(32, 2000, 300_000),
        PULL(32, 2000, 300_000),
        ERASURE_REQUEST(32, 2000, 300_000);

        /** The limit on deliveries that were sent and are not complete. */
        final int windowSize;

        final long minRetryMillis;
        final long maxRetryMillis;

        Kind(int windowSize, long minRetryMillis, long maxRetryMillis) {
            this.windowSize = windowSize;
            this.minRetryMillis = minRetryMillis;
            this.maxRetryMillis = maxRetryMillis;
        }

        /** Returns whether the recipient's features select the message, which must therefore wait for them. */
        boolean dependsOnFeatures() {
            return this == PULL || this == INVITE || this == INVITE_UPDATE || this == DECLINE;
        }
    }

    /** How soon the recipient is dialed, in descending order. */
    public enum Priority {
        /** Dial at once, and retry at the rate of a room's parent. */
        URGENT,
        /** Dial at once, and retry within the budget for probes. */
        NORMAL,
        /** Dial when the handshake will not compete with a heal. */
        BACKGROUND
    }

    final Kind kind;
    final String serverName;
    protected final EventId eventId;

    protected Delivery(Kind kind, String serverName, EventId eventId) {
        this.kind = kind;
        this.serverName = serverName;
        this.eventId = eventId;
    }

    protected abstract void sendMessage(Connection connection);

    /** Handles the recipient's answer about {@link #eventId}, and returns whether it completes the delivery. */
    protected abstract boolean handleAnswer(Message.Answer answer);
}
