package org.dunmore.weft.federation.report;

import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.federation.wire.Report;
import org.dunmore.weft.federation.wire.ReportMessage;
import org.jspecify.annotations.Nullable;

/** The bytes that the reports of one kind may cost (docs/reports.md#budgets). */
final class ReportBudget {
    /** The headers and acknowledgements of a message and of its response. */
    private static final int EXCHANGE_OVERHEAD_BYTES = 400;

    private final NodeContext context;
    private final PeerManager peers;
    private final TokenBucket meteredSends;
    private final TokenBucket meteredFetches;
    private final TokenBucket wanFetches;
    private final TokenBucket lanFetches;
    private final Map<Peer, TokenBucket> wanSendsByPeer = new HashMap<>();
    private final boolean isStatus;

    ReportBudget(NodeContext context, PeerManager peers, Report.Kind kind) {
        this.context = context;
        this.peers = peers;
        isStatus = kind == Report.Kind.STATUS;
        meteredSends = new TokenBucket(isStatus ? 2 : 1, 16_000);
        meteredFetches = new TokenBucket(isStatus ? 2 : 3, 16_000);
        wanFetches = createWanBucket();
        lanFetches = isStatus ? new TokenBucket(200, 1_000_000) : new TokenBucket(300, 4_000_000);
    }

    boolean maySend(Peer peer) {
        TokenBucket bucket = findSendBucket(peer);
        return bucket == null || hasTokens(bucket);
    }

    boolean mayFetch(Peer peer) {
        return hasTokens(getFetchBucket(peer));
    }

    void chargeSent(Peer peer, ReportMessage response) {
        TokenBucket bucket = findSendBucket(peer);
        if (bucket != null) {
            spendTokens(bucket, peer, response);
        }
    }

    void chargeFetched(Peer peer, ReportMessage response) {
        spendTokens(getFetchBucket(peer), peer, response);
    }

    private TokenBucket createWanBucket() {
        return isStatus ? new TokenBucket(150, 256_000) : new TokenBucket(250, 128_000);
    }

    private @Nullable TokenBucket findSendBucket(Peer peer) {
        if (context.settings().metered()) {
            return meteredSends;
        }
        return peer.isOverWan() ? wanSendsByPeer.computeIfAbsent(peer, _ -> createWanBucket()) : null;
    }

    private TokenBucket getFetchBucket(Peer peer) {
        if (context.settings().metered()) {
            return meteredFetches;
        }
        return peer.isOverWan() ? wanFetches : lanFetches;
    }

    private boolean hasTokens(TokenBucket bucket) {
        long now = context.scheduler().getNow();
        return bucket.getAvailableMillis(now) <= now;
    }

    private void spendTokens(TokenBucket bucket, Peer peer, ReportMessage response) {
        int byteCount = EXCHANGE_OVERHEAD_BYTES + MessageCodec.encode(new Message.Reports(response)).length;
        bucket.spendTokens(
                context.scheduler().getNow(), byteCount * peers.getSites().getShareFactor(peer));
    }
}
