package org.dunmore.weft.federation.catchup;

import org.dunmore.weft.federation.runtime.Scheduler;

/** Decides whether to fetch from a peer outside the tree whose announced events are missing (docs/internals/catch-up.md#fetches). */
public final class FetchPolicy {
    /** No report delays a fetch over an idle link for longer, which leaves half of P4's 60 s to the transfer. */
    public static final long MAX_WAIT_MILLIS = 30_000;

    /** The limit over a camp's busy link, and for a slow gap on any busy link. A second copy would only delay the first. */
    static final long MAX_BUSY_WAIT_MILLIS = 160_000;

    /** The least turn while a slow link is reported. A pack of 4,096 events takes this long at 200 kbit/s. */
    static final long SLOW_LINK_TURN_MILLIS = 10_000;

    /** A gap that needs longer may have a trickling source. */
    private static final int SLOW_PERIODS = 14;

    /** An idle link delivers a gap of under four ranges within about this many periods. */
    private static final int CROWDED_PERIODS = 3;

    /** A report of a gap crosses a site's tree and returns within this time. */
    private static final long REPORT_DELAY_MILLIS = 500;

    /** What links this server to a peer, in the order in which peers are chosen. */
    public enum Relation {
        /** The peer is not a member. */
        OFFER,
        /** One of the two has chosen the other as a neighbor. */
        NEIGHBOR,
        /** This server has chosen the peer because the tree does not reach it. */
        BRIDGE,
        /** The two are members and happen to be connected. Such pairs are numerous. */
        CONNECTED,
        /** The peer has a proven fault. */
        ON_PROBATION
    }

    /** What a stream or a tree neighbor claims about a gap. */
    public enum Report {
        NONE,
        /** A large gap is on its way. */
        GAP,
        /** A gap waits for a link between sites, or takes seconds there for each pack. */
        SLOW_LINK
    }

    /**
     * The facts about one peer.
     *
     * @param rank how many servers of this site would fetch over the same link first
     * @param large whether the peer has announced a large gap
     * @param linkBusy whether the link from the peer shows a queue, or the peer's own packs wait for it
     * @param onCampLink whether the peer is at another site, and that site or this one has few servers, which share a thin link
     * @param packIntervalMillis the recent time between two packs of a gap
     */
    public record Situation(
            Relation relation,
            Report report,
            int rank,
            boolean large,
            boolean linkBusy,
            boolean onCampLink,
            long periodMillis,
            long packIntervalMillis) {}

    private FetchPolicy() {}

    /** Returns for how long none of the peer's events may have been stored before a fetch starts. */
    public static long getStallTimeoutMillis(Situation situation) {
        long periodMillis = situation.periodMillis;
        long baseMillis = (situation.relation.compareTo(Relation.CONNECTED) >= 0 ? 3 : 1) * periodMillis;
        if (situation.report == Report.NONE) {
            // Twice as many servers start in each step. The first to fetch a large gap reports it to the others.
            long stepMillis = situation.large && !situation.linkBusy ? REPORT_DELAY_MILLIS : periodMillis;
            return baseMillis + Math.round(stepMillis * StrictMath.log1p(situation.rank) / StrictMath.log(2));
        }
        boolean slowLink = situation.report == Report.SLOW_LINK;
        long staggerMillis = situation.rank * (situation.linkBusy ? periodMillis : REPORT_DELAY_MILLIS);
        if (slowLink && situation.linkBusy) {
            return (situation.onCampLink ? MAX_BUSY_WAIT_MILLIS : MAX_WAIT_MILLIS) + staggerMillis;
        }
        // A relay passes on only whole packs. One more server starts in each turn.
        long turnMillis = Math.max(slowLink ? SLOW_LINK_TURN_MILLIS : periodMillis, 2 * situation.packIntervalMillis);
        return Math.min(baseMillis + (1 + situation.rank) * turnMillis, MAX_WAIT_MILLIS + staggerMillis);
    }

    /** Returns for how long a gap that needs {@code remainingMillis} more may have been missing before a fetch starts. */
    public static long getSlowTimeoutMillis(Situation situation, long remainingMillis) {
        long turn = 1L + situation.rank;
        if (situation.relation == Relation.ON_PROBATION
                || remainingMillis <= Math.min(MAX_WAIT_MILLIS, turn * SLOW_PERIODS * situation.periodMillis)) {
            return Scheduler.NEVER;
        }
        if (situation.linkBusy) {
            return turn * MAX_BUSY_WAIT_MILLIS;
        }
        return situation.large && turn <= 2
                ? turn * situation.periodMillis + getStallTimeoutMillis(situation)
                : turn * turn * MAX_WAIT_MILLIS + getStallTimeoutMillis(situation);
    }

    /**
     * Returns whether to go around a relay for a peer on a short path, which is {@code leadMillis} ahead of this server.
     * An import that has waited for {@code idleMillis} beside a link that is not busy shows that the relay limits the gap.
     */
    public static boolean isRelayLagging(Situation situation, long leadMillis, long idleMillis) {
        return situation.relation == Relation.NEIGHBOR
                && situation.report == Report.GAP
                && !situation.linkBusy
                && leadMillis > 2 * situation.periodMillis
                && idleMillis >= Math.max(1, situation.rank) * situation.periodMillis;
    }

    /**
     * Returns whether a further link would shorten a gap by more than its subscription costs. A gap of a few ranges gains only if
     * its own link is crowded, which shows once it has been missing for {@code waitMillis}.
     */
    public static boolean isLinkWorthAdding(
            long missingBytes, long remainingMillis, long waitMillis, long periodMillis) {
        return missingBytes >= 4L * GapSize.LARGE_BYTES
                ? remainingMillis > 2 * periodMillis
                : missingBytes >= GapSize.LARGE_BYTES
                        && Math.min(remainingMillis, waitMillis) > CROWDED_PERIODS * periodMillis;
    }
}
