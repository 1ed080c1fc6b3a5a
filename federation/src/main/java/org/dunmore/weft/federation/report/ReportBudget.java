package org.dunmore.weft.federation.report;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.federation.wire.Report;
import org.dunmore.weft.federation.wire.ReportMessage;

/**
 * The bytes that the reports of one kind may cost (docs/spec/reports.md#budgets). Each peer has an account, which
 * limits a hostile one. User lists also have one for the whole server, so that their traffic does not grow with its
 * neighbors. Status reports are few and urgent, and share one only on a metered server.
 */
final class ReportBudget {
    /** The headers and acknowledgements of a message and of its response. */
    private static final int EXCHANGE_OVERHEAD_BYTES = 400;

    /** With the burst, this is 4 kbit/s in any ten minutes. Pings take the rest of an idle server's 8 kbit/s. */
    private static final int USER_LIST_BYTES_PER_SECOND = 440;

    private static final int USER_LIST_BURST_BYTES = 32_000;

    private record Account(TokenBucket sends, TokenBucket fetches) {
        Account(int sentBytesPerSecond, int fetchedBytesPerSecond, int burstBytes) {
            this(new TokenBucket(sentBytesPerSecond, burstBytes), new TokenBucket(fetchedBytesPerSecond, burstBytes));
        }
    }

    private final NodeContext context;
    private final boolean isStatus;
    private final Account meteredAccount;
    private final TokenBucket userListTokens = new TokenBucket(USER_LIST_BYTES_PER_SECOND, USER_LIST_BURST_BYTES);
    private final Account userListAccount = new Account(userListTokens, userListTokens);
    private final Map<Peer, Account> wanAccounts = new HashMap<>();
    private final Map<Peer, Account> lanAccounts = new HashMap<>();

    ReportBudget(NodeContext context, Report.Kind kind) {
        this.context = context;
        isStatus = kind == Report.Kind.STATUS;
        meteredAccount = isStatus ? new Account(2, 2, 16_000) : new Account(1, 3, 16_000);
    }

    boolean maySend(Peer peer) {
        return listAccounts(peer).stream().map(Account::sends).allMatch(this::hasTokens);
    }

    boolean mayFetch(Peer peer) {
        return listAccounts(peer).stream().map(Account::fetches).allMatch(this::hasTokens);
    }

    void chargeSent(Peer peer, ReportMessage response) {
        listAccounts(peer).forEach(account -> spendTokens(account.sends, response));
    }

    void chargeFetched(Peer peer, ReportMessage response) {
        listAccounts(peer).forEach(account -> spendTokens(account.fetches, response));
    }

    private List<Account> listAccounts(Peer peer) {
        if (context.settings().metered()) {
            return List.of(meteredAccount);
        }
        return isStatus ? List.of(getPeerAccount(peer)) : List.of(getPeerAccount(peer), userListAccount);
    }

    private Account getPeerAccount(Peer peer) {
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
