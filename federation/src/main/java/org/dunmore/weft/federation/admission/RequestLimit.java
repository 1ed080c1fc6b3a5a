package org.dunmore.weft.federation.admission;

import org.dunmore.weft.federation.wire.Message.Announce;
import org.dunmore.weft.federation.wire.Message.HeadsRequest;
import org.dunmore.weft.federation.wire.Message.Link;
import org.dunmore.weft.federation.wire.Message.Offer;
import org.dunmore.weft.federation.wire.Message.RoomMessage;
import org.dunmore.weft.federation.wire.Message.Subscribe;
import org.dunmore.weft.federation.wire.Message.UnknownRoom;

/**
 * The rate at which one peer may send requests about one room. An honest peer changes a link or restarts a stream a few
 * times a second at most, and less often over a long round trip, where a flood to each server of a site fills its link.
 */
public final class RequestLimit {
    private static final int REQUESTS_PER_SECOND = 16;
    private static final int REQUEST_BURST = 512;
    private static final int LONG_ROUND_TRIP_WEIGHT = 8;
    private static final int TIPS_PER_REQUEST = 6;

    private final TokenBucket tokens = new TokenBucket(REQUESTS_PER_SECOND, REQUEST_BURST);

    /** Returns how long a sender waits after an announcement of {@code tipCount} tips, to spend half of the rate on tips. */
    public static long getTipDelayMillis(int tipCount) {
        return 2 * 1000L * LONG_ROUND_TRIP_WEIGHT * (tipCount / TIPS_PER_REQUEST) / REQUESTS_PER_SECOND;
    }

    /** Returns a budget for the requests that users cause: half of what a peer admits over a long round trip. */
    public static TokenBucket createSenderBudget() {
        return new TokenBucket(
                REQUESTS_PER_SECOND / (2.0 * LONG_ROUND_TRIP_WEIGHT), REQUEST_BURST / (2.0 * LONG_ROUND_TRIP_WEIGHT));
    }

    /** Counts {@code message}, and returns false if the peer has exceeded the limit. An honest peer can have dozens of offers, so those count only {@code onProbation}. */
    public boolean admitMessage(RoomMessage message, boolean longRoundTrip, boolean onProbation, long now) {
        int requestCount = switch (message) {
            case Subscribe _, HeadsRequest _, Link _, UnknownRoom _ -> 1;

            case Announce announce when longRoundTrip -> 1 + announce.tips().size() / TIPS_PER_REQUEST;
            case Offer _ when onProbation -> 1;
            default -> 0;
        };
        tokens.spendTokens(now, requestCount * (longRoundTrip ? LONG_ROUND_TRIP_WEIGHT : 1));
        return requestCount == 0 || tokens.getAvailableMillis(now) <= now;
    }
}
