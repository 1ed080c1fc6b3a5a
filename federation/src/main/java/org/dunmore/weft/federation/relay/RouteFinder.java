package org.dunmore.weft.federation.relay;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.RelayMessage;
import org.jspecify.annotations.Nullable;

/**
 * Finds the relays that are connected to one server, and chooses among them. A relay is asked once on
 * a connection and then reports changes, so repeated dials of an absent server send nothing.
 */
final class RouteFinder {
    private static final int MAX_ASKED_COUNT = 16;

    /** Bounds the timeouts that a relay can cause with a false round trip. */
    private static final int MAX_CLAIMED_ROUND_TRIP_MILLIS = 2000;

    /** How long the connected relays have to answer, beyond their round trip, before others are dialed. */
    private static final long ANSWER_TIMEOUT_MILLIS = 100;

    /** How long an alternative is sought before a relay that has recently failed is used again. */
    private static final long ALTERNATIVE_TIMEOUT_MILLIS = 1000;

    private static final long MIN_PENALTY_MILLIS = 30_000;
    private static final long MAX_PENALTY_MILLIS = 3_600_000;
    private static final long MIN_DIAL_INTERVAL_MILLIS = 1000;
    private static final long MAX_DIAL_INTERVAL_MILLIS = 20_000;

    /** The candidates that are dialed. The target uses the last ones only if it cannot reach the first. */
    private static final int MAX_DIALED_COUNT = 2 * HomeRelays.HOME_COUNT;

    /** A {@code Watch} takes a packet and an acknowledgement, so this is about 3 kB/s. */
    private static final int SITE_WATCHES_PER_SECOND = 20;

    /** A path through {@code relay}. It is {@code provisional} if a much shorter one is only avoided for a recent failure. */
    record Route(RelayLink relay, int roundTripMillis, boolean provisional) {}

    /**
     * Limits the dials of relays by all finders, at about 3 kB each. A finder's first dials have their own budget, so
     * that servers that are long absent do not delay them. An optional {@code Watch} over a WAN is charged once for each
     * server of the site.
     */
    record DialBudget(TokenBucket firstDials, TokenBucket laterDials, TokenBucket siteWatches) {
        DialBudget(boolean metered) {
            this(
                    new TokenBucket(metered ? 0.02 : 0.5, 8),
                    new TokenBucket(metered ? 0.002 : 0.1, 2),
                    new TokenBucket(SITE_WATCHES_PER_SECOND, 2 * SITE_WATCHES_PER_SECOND));
        }
    }

    private final NodeContext context;
    private final PeerManager peers;
    private final HomeRelays homes;
    private final Map<String, RelayLink> links;
    private final DialBudget dialBudget;
    private final Peer target;

    /** The asked relays, and the round trip that each reports to the target; 0 without a connection. */
    private final Map<RelayLink, Integer> reportedRoundTrips = new LinkedHashMap<>();

    private final Map<Peer, Backoff> penalties = new HashMap<>();
    private final Backoff dialBackoff = new Backoff(MIN_DIAL_INTERVAL_MILLIS, MAX_DIAL_INTERVAL_MILLIS);
    private int dialCount;
    private boolean urgent;
    private long answerDeadline;
    private long alternativeDeadline;

    RouteFinder(
            NodeContext context,
            PeerManager peers,
            HomeRelays homes,
            Map<String, RelayLink> links,
            DialBudget dialBudget,
            Peer target) {
        this.context = context;
        this.peers = peers;
        this.homes = homes;
        this.links = links;
        this.dialBudget = dialBudget;
        this.target = target;
    }

    void handleRoute(RelayLink relay, int roundTripMillis) {
        reportedRoundTrips.replace(relay, Math.min(roundTripMillis, MAX_CLAIMED_ROUND_TRIP_MILLIS));
    }

    /** Records the end of a connection through {@code relay}. The ends cannot tell whether the relay caused it. */
    void recordClosed(Peer relay) {
        long now = context.scheduler().getNow();
        penalties
                .computeIfAbsent(relay, _ -> new Backoff(MIN_PENALTY_MILLIS, MAX_PENALTY_MILLIS))
                .recordFailure(now);
        alternativeDeadline = now + ALTERNATIVE_TIMEOUT_MILLIS;
    }

    /** Asks {@code relay} for its route to the target, unless it has been asked or the site's budget is exhausted. */
    void watchTarget(RelayLink relay) {
        long now = context.scheduler().getNow();
        if (!reportedRoundTrips.containsKey(relay) && tryChargeWatch(relay.getPeer(), now)) {
            reportedRoundTrips.put(relay, 0);
            relay.sendMessage(new RelayMessage.Watch(target.getName()));
            answerDeadline = Math.max(
                    answerDeadline,
                    now + ANSWER_TIMEOUT_MILLIS + relay.getPeer().getResponseRoundTripMillis());
        }
    }

    void cancelWatches() {
        reportedRoundTrips.keySet().forEach(relay -> relay.sendMessage(new RelayMessage.Unwatch(target.getName())));
        reportedRoundTrips.clear();
    }

    /** Returns whether a relay reports a route. One with a penalty counts only if {@code acceptsPenalty}. */
    boolean hasRoute(boolean acceptsPenalty) {
        long now = context.scheduler().getNow();
        return listRelaysWithRoute().stream().anyMatch(relay -> acceptsPenalty || getPenaltyMillis(relay, now) == 0);
    }

    /** Returns the best known route, or null. Unless one has no penalty, it extends the search for a target without an address. */
    @Nullable
    Route findRoute() {
        long now = context.scheduler().getNow();
        List<RelayLink> relays = listRelaysWithRoute();
        RelayLink best = relays.stream()
                .filter(relay -> !relay.connection.isOverdue())
                .min(Comparator.comparingLong((RelayLink relay) -> getPenaltyMillis(relay, now))
                        .thenComparing(relay -> relay.getPeer().isMetered())
                        .thenComparingInt(this::getRoundTripMillis))
                .orElse(null);
        if (best == null || getPenaltyMillis(best, now) > 0) {
            if (target.getAddresses().isEmpty()) {
                extendSearch(now);
            }
            if (best == null || now < alternativeDeadline) {
                return null;
            }
        } else {
            dialCount = 0;
        }
        int roundTripMillis = getRoundTripMillis(best);
        return new Route(
                best,
                roundTripMillis,
                relays.stream().anyMatch(relay -> 2 * getRoundTripMillis(relay) < roundTripMillis));
    }

    private List<RelayLink> listRelaysWithRoute() {
        reportedRoundTrips.keySet().removeIf(relay -> !relay.connection.isOpen());
        return reportedRoundTrips.entrySet().stream()
                .filter(entry -> entry.getValue() > 0)
                .map(Map.Entry::getKey)
                .toList();
    }

    private void extendSearch(long now) {
        updateUrgency();
        if (urgent) {
            dialUnreachableHomes();
        }
        askConnectedRelays(now);
        dialNextRelay(now);
    }

    private void updateUrgency() {
        boolean wasUrgent = urgent;
        urgent = peers.getPlanner().hasUrgentRequest(target);
        if (urgent && !wasUrgent) {
            // The optional requests may have expired while they waited for the site's budget.
            dialBackoff.reset();
            dialCount = 0;
        }
    }

    /** Asks the likeliest relays first, and the others once those have had time to answer. */
    private void askConnectedRelays(long now) {
        boolean asksAll = !reportedRoundTrips.isEmpty() && now >= answerDeadline;
        homes.rankCandidates(target).stream()
                .filter(Peer::isConnected)
                .flatMap(candidate -> Stream.ofNullable(links.get(candidate.getName())))
                .limit(asksAll ? MAX_ASKED_COUNT : HomeRelays.HOME_COUNT)
                .forEach(this::watchTarget);
    }

    private boolean tryChargeWatch(Peer relay, long now) {
        if (urgent || !relay.isOverWan()) {
            return true;
        }
        boolean available = dialBudget.siteWatches.getAvailableMillis(now) <= now;
        if (available) {
            dialBudget.siteWatches.spendTokens(now, peers.getSites().getOwnSiteSize());
        }
        return available;
    }

    /** If a cut separates the target from this server, its homes are the first candidates that this server cannot reach. */
    private void dialUnreachableHomes() {
        homes.rankCandidates(target).stream()
                .filter(Peer::isUnreachable)
                .limit(HomeRelays.HOME_COUNT)
                .forEach(home -> peers.getPlanner().requestConnection(home, DialPriority.REQUIRED));
    }

    private void dialNextRelay(long now) {
        if (now < Math.max(answerDeadline, dialBackoff.getEndMillis())) {
            return;
        }
        dialBackoff.recordFailure(now);
        List<Peer> candidates = homes.rankCandidates(target).stream()
                .filter(peer -> !peer.getName().equals(context.getServerName()))
                .toList();
        candidates.stream()
                .limit(HomeRelays.HOME_COUNT)
                .filter(Peer::isUnreachable)
                .forEach(candidate -> peers.getPlanner().requestProbe(candidate, getPriority(candidate)));
        Optional<Peer> next = candidates.stream()
                .filter(candidate -> !candidate.isUnreachable())
                .limit(MAX_DIALED_COUNT)
                .filter(candidate -> !candidate.isConnected())
                .findFirst();
        if (next.isPresent()
                && (dialCount < MAX_DIALED_COUNT ? dialBudget.firstDials : dialBudget.laterDials).tryAcquire(now)) {
            dialCount++;
            peers.getPlanner().requestConnection(next.get(), getPriority(next.get()));
        }
    }

    /** After a cut, all servers of a site search for all absent members. Urgent dials would bypass the site's budget. */
    private DialPriority getPriority(Peer relay) {
        return urgent || !relay.isOverWan() ? DialPriority.REQUIRED : DialPriority.SEARCH;
    }

    private long getPenaltyMillis(RelayLink relay, long now) {
        Backoff penalty = penalties.get(relay.getPeer());
        return penalty == null ? 0 : Math.max(0, penalty.getEndMillis() - now);
    }

    private int getRoundTripMillis(RelayLink relay) {
        return relay.getPeer().getResponseRoundTripMillis() + reportedRoundTrips.getOrDefault(relay, 0);
    }
}
