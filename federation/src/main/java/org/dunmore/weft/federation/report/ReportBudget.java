package org.dunmore.weft.federation.report;

import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.federation.wire.Report;
import org.dunmore.weft.federation.wire.ReportMessage;

/**
 * The bytes that the reports of one kind may cost (docs/spec/reports.md#budgets). Only a metered server's peers share an account:
 * elsewhere, many neighbors or a hostile one would delay the reports of the others.
 */
final class ReportBudget {
    /** The headers and acknowledgements of a message and of its response. */
    private static final int EXCHANGE_OVERHEAD_BYTES = 400;

    private record Account(TokenBucket sends, TokenBucket fetches) {
        Account(int sentBytesPerSecond, int fetchedBytesPerSecond, int burstBytes) {
            this(new TokenBucket(sentBytesPerSecond, burstBytes), new TokenBucket(fetchedBytesPerSecond, burstBytes));
        }
    }

    private final NodeContext context;
    private final boolean isStatus;
    private final Account meteredAccount;
    private final Map<Peer, Account> wanAccounts = new HashMap<>();
    private final Map<Peer, Account> lanAccounts = new HashMap<>();

    ReportBudget(NodeContext context, Report.Kind kind) {
        this.context = context;
        isStatus = kind == Report.Kind.STATUS;
        meteredAccount = isStatus ? new Account(2, 2, 16_000) : new Account(1, 3, 16_000);
    }

    boolean maySend(Peer peer) {
        return hasTokens(getAccount(peer).sends);
    }

    boolean mayFetch(Peer peer) {
        return hasTokens(getAccount(peer).fetches);
    }

    void chargeSent(Peer peer, ReportMessage response) {
        spendTokens(getAccount(peer).sends, response);
    }

    void chargeFetched(Peer peer, ReportMessage response) {
        spendTokens(getAccount(peer).fetches, response);
    }

    private Account getAccount(Peer peer) {
        if (context.settings().metered()) {
            return meteredAccount;
        }
        return peer.isOverWan()
                ? wanAccounts.computeIfAbsent(
                        peer, _ -> isStatus ? new Account(150, 150, 500_000) : new Account(75, 75, 64_000))
                : lanAccounts.computeIfAbsent(peer, _ -> new Account(200, 200, isStatus ? 1_000_000 : 4_000_000));
    }

    private boolean hasTokens(TokenBucket bucket) {
        long now = context.scheduler().getNow();
        return bucket.getAvailableMillis(now) <= now;
    }

    private void spendTokens(TokenBucket bucket, ReportMessage response) {
        bucket.spendTokens(
                context.scheduler().getNow(),
                EXCHANGE_OVERHEAD_BYTES + MessageCodec.encode(new Message.Reports(response)).length);
    }
}
