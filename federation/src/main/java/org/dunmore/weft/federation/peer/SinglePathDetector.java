package org.dunmore.weft.federation.peer;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * Decides whether a peer that has recovered is the only one of its site to do so (docs/internals/connections.md#bridges). If it is,
 * the link has not healed, and no other server is likely to cross the cut.
 */
final class SinglePathDetector {
    /** This many other peers of the site must leave a dial unanswered. */
    private static final int WITNESS_COUNT = 2;

    private static final int DELAYED_WITNESS_COUNT = 4;

    /** If a site has at most this many servers, all others may be down while every server can reach the remaining one. */
    static final int SMALL_SITE_SIZE = 3;

    /** With more reachable peers than this for each unreachable one, the site has failed servers and no cut. */
    private static final int MAX_REACHABLE_RATIO = 3;

    /** A failure within this time of a recovery may come from a full link. */
    static final long RECENT_RECOVERY_MILLIS = 60_000;

    /** Connects the checks to the planner. */
    interface Listener {
        long getLastDialMillis(Peer peer);

        void probeWitness(Peer peer, boolean bypassesBudget);

        void onConfirmed(Peer peer);
    }

    private static final class Check {
        final Peer contact;
        /** Whether the answer took a longer route, or waited in a queue that may also drop the witnesses' packets. */
        final boolean answerDelayed;

        final long timeoutMillis;
        final List<Peer> unreachablePeers;
        /** Those that have not been dialed since the contact's answered dial. */
        final List<Peer> undialedPeers;

        int missingWitnessCount;
        long deadlineMillis;

        Check(Peer contact, List<Peer> unreachablePeers) {
            this.contact = contact;
            this.unreachablePeers = unreachablePeers;
            undialedPeers = new ArrayList<>(unreachablePeers);
            // The answer may be the contact's first sample, so the others' routes count too.
            answerDelayed = Stream.concat(Stream.of(contact), unreachablePeers.stream())
                    .anyMatch(peer -> peer.path.isDelayed(contact.getRoundTripMillis()));
            missingWitnessCount =
                    Math.min(answerDelayed ? DELAYED_WITNESS_COUNT : WITNESS_COUNT, unreachablePeers.size());
            // The period lets the tree reach the server of a small site first.
            timeoutMillis = contact.path.getAnswerTimeoutMillis()
                    + (unreachablePeers.size() < SMALL_SITE_SIZE ? contact.getPeriodMillis() : 0);
        }

        void recordDial(Peer peer, long dialMillis) {
            if (missingWitnessCount > 0 && undialedPeers.remove(peer)) {
                missingWitnessCount--;
                deadlineMillis = Math.max(deadlineMillis, dialMillis + timeoutMillis);
            }
        }
    }

    private final Listener listener;
    private final List<Check> checks = new ArrayList<>();

    SinglePathDetector(Listener listener) {
        this.listener = listener;
    }

    /** Records that a peer has recovered, so that none of {@code sitePeers}, the others of its site, is a sole contact. */
    void recordRecovery(Collection<Peer> sitePeers) {
        sitePeers.forEach(peer -> peer.soleContact = false);
    }

    /** Starts the check of {@code contact}, unless one of {@code sitePeers}, the others of its site, has recovered before it. */
    void startCheck(Peer contact, Collection<Peer> sitePeers, long now) {
        long outageMillis = Math.min(contact.getUnreachableSinceMillis(), now - RECENT_RECOVERY_MILLIS);
        if (sitePeers.stream().anyMatch(peer -> !peer.hasFailed() && peer.getRecoveredMillis() >= outageMillis)) {
            return;
        }
        List<Peer> unreachablePeers = sitePeers.stream()
                .filter(Peer::hasFailed)
                // A peer that failed before the split says nothing about the link.
                .sorted(Comparator.comparingLong(Peer::getUnreachableSinceMillis)
                        .reversed())
                .toList();
        if (!unreachablePeers.isEmpty() && sitePeers.size() <= (1 + MAX_REACHABLE_RATIO) * unreachablePeers.size()) {
            Check check = new Check(contact, unreachablePeers);
            // The dials in flight would time out before a delayed answer.
            unreachablePeers.stream()
                    .filter(peer -> !check.answerDelayed
                            && listener.getLastDialMillis(peer) >= now - contact.getRoundTripMillis())
                    .forEach(peer -> check.recordDial(peer, listener.getLastDialMillis(peer)));
            checks.removeIf(other -> other.contact.equals(contact));
            checks.add(check);
        }
    }

    void recordDial(Peer peer, long now) {
        checks.forEach(check -> check.recordDial(peer, now));
    }

    /** Returns the least timeout of a dial of {@code peer} that lets it count as a witness, or 0. */
    long getWitnessTimeoutMillis(Peer peer) {
        long millis = 0;
        for (Check check : checks) {
            millis = check.undialedPeers.contains(peer) ? Math.max(millis, check.timeoutMillis) : millis;
        }
        return millis;
    }

    /** Requests the missing probes, confirms the contacts whose witnesses stayed silent, and returns when to call again. */
    long advanceChecks(long now) {
        long nextMillis = Scheduler.NEVER;
        for (var iterator = checks.iterator(); iterator.hasNext(); ) {
            Check check = iterator.next();
            if (check.contact.hasFailed() || !check.unreachablePeers.stream().allMatch(Peer::hasFailed)) {
                iterator.remove();
            } else if (check.missingWitnessCount > 0) {
                check.undialedPeers
                        .subList(0, check.missingWitnessCount)
                        .forEach(peer -> listener.probeWitness(peer, !check.answerDelayed));
            } else if (now < check.deadlineMillis) {
                nextMillis = Math.min(nextMillis, check.deadlineMillis);
            } else {
                iterator.remove();
                check.contact.soleContact = true;
                listener.onConfirmed(check.contact);
            }
        }
        return nextMillis;
    }
}
