package org.dunmore.weft.federation.peer;

import java.util.EnumMap;
import java.util.Map;
import java.util.function.DoubleSupplier;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.runtime.Scheduler;

/** The bytes that dials may cost this server, and its whole site on WAN links (docs/internals/connections.md#the-budget). */
final class DialRateLimiter {
    static final int SYN_BYTES = 60;
    /** An answered probe has four packets. */
    static final int PROBE_BYTES = 4 * SYN_BYTES;

    static final int HANDSHAKE_BYTES = 3000;

    /** Retries continue in an idle split: 4.8 of the permitted 8 kbit/s, or 240 of a metered server's 300 bit/s. */
    private static final int METERED_DIVISOR = 20;

    /** An account without a waiting dial accrues credit for at most this long. */
    private static final long ACCRUAL_MILLIS = 500;

    /** A reserved part of the budget, so that no kind of dial starves another. */
    enum Share {
        URGENT_RETRY(360, 4000, Integer.MAX_VALUE),
        PACED_HANDSHAKE(6000, 18_000, Integer.MAX_VALUE),
        /** For the dials that convergence needs, while their own share is lowered: a server's handshake in 3 s. */
        RESERVED(1000, 36_000, Integer.MAX_VALUE),
        SEARCH_RETRY(240, 6000, 8),
        FIRST_PROBE(7200, 50_000, 1),
        LAZY_LINK(6000, 100_000, 1),
        AUDIT(500, 3000, 8);

        private final int serverBytesPerSecond;
        private final int siteBytesPerSecond;
        /** The share keeps its full site rate up to this {@link UplinkMonitor#getSlowdown}. */
        private final int toleratedSlowdown;

        Share(int serverBytesPerSecond, int siteBytesPerSecond, int toleratedSlowdown) {
            this.serverBytesPerSecond = serverBytesPerSecond;
            this.siteBytesPerSecond = siteBytesPerSecond;
            this.toleratedSlowdown = toleratedSlowdown;
        }
    }

    /** What a dial costs this server, and what it costs the site's links if each server of the site makes one. */
    record Cost(Share share, int serverBytes, int siteBytes, boolean saturatedSite) {
        /** Returns the same bytes as a cost of {@link Share#RESERVED}, whose rate does not depend on saturation. */
        Cost toReserved() {
            return new Cost(Share.RESERVED, serverBytes, siteBytes, true);
        }
    }

    /** The site's part is paid before a dial, from credit that accrues while it waits. Otherwise all would dial at once. */
    private static final class SiteCredit {
        double bytes;
        long accruedMillis = Scheduler.DISTANT_PAST;
    }

    /** Dials to saturated sites have their own credit, so that they do not delay the others. */
    private static final class Account {
        final TokenBucket server;
        final SiteCredit saturatedCredit = new SiteCredit();
        final SiteCredit unsaturatedCredit = new SiteCredit();

        Account(int serverBytesPerSecond) {
            server = new TokenBucket(serverBytesPerSecond, serverBytesPerSecond);
        }
    }

    private final Map<Share, Account> accounts = new EnumMap<>(Share.class);
    private final boolean metered;
    private final UplinkMonitor uplink;
    private final DoubleSupplier randomFractions;

    DialRateLimiter(boolean metered, UplinkMonitor uplink, DoubleSupplier randomFractions) {
        this.randomFractions = randomFractions;
        this.metered = metered;
        this.uplink = uplink;
    }

    /** Charges {@code cost} and returns {@code now}, or else returns the later time at which to call again. */
    long tryCharge(Cost cost, long now) {
        Share share = cost.share;
        Account account = accounts.computeIfAbsent(
                share, _ -> new Account(share.serverBytesPerSecond / (metered ? METERED_DIVISOR : 1)));
        SiteCredit credit = cost.saturatedSite ? account.saturatedCredit : account.unsaturatedCredit;
        if (credit.bytes < cost.siteBytes) {
            double bytesPerMilli = share.siteBytesPerSecond
                    / Math.max(1, uplink.getSlowdown(cost.saturatedSite, now) / share.toleratedSlowdown)
                    / 1000;
            if (cost.serverBytes == HANDSHAKE_BYTES && now - credit.accruedMillis > cost.siteBytes / bytesPerMilli) {
                // The servers of a site start to wait at the same heal, so each starts at a random part of the wait.
                credit.bytes = randomFractions.getAsDouble() * cost.siteBytes;
            }
            credit.bytes += bytesPerMilli * Math.min(ACCRUAL_MILLIS, now - credit.accruedMillis);
            credit.accruedMillis = now;
            if (credit.bytes < cost.siteBytes) {
                return now + Math.clamp((long) ((cost.siteBytes - credit.bytes) / bytesPerMilli), 1, ACCRUAL_MILLIS);
            }
        }
        long availableMillis = account.server.getAvailableMillis(now);
        if (availableMillis == now) {
            account.server.spendTokens(now, cost.serverBytes);
            credit.bytes -= cost.siteBytes;
        }
        return availableMillis;
    }
}
