package org.dunmore.weft.lab.network;

/**
 * One link that all traffic between two sites shares. If one of them is {@link #OUTSIDE}, it is the uplink of the other.
 *
 * @param megabitsPerSecond the rate from {@code firstSite} to {@code secondSite}, in IP bytes
 * @param lossPercent the probability that a packet is lost, in each direction
 */
public record Link(
        String firstSite,
        String secondSite,
        double roundTripMillis,
        double megabitsPerSecond,
        double reverseMegabitsPerSecond,
        double lossPercent) {
    /** Stands for every server that is not in the link's other site. */
    public static final String OUTSIDE = "*";

    public Link {
        if (firstSite.equals(secondSite)) {
            throw new IllegalArgumentException("link joins site '" + firstSite + "' to itself");
        }
        double minMegabitsPerSecond = Math.min(megabitsPerSecond, reverseMegabitsPerSecond);
        if (!(roundTripMillis >= 0 && minMegabitsPerSecond > 0 && lossPercent >= 0 && lossPercent <= 100)) {
            throw new IllegalArgumentException(
                    "link has rtt_ms %s, mbit_s %s and loss_percent %s, expected at least 0, above 0 and 0 to 100"
                            .formatted(roundTripMillis, minMegabitsPerSecond, lossPercent));
        }
    }

    /** Creates a link with the same rate in both directions. */
    public Link(
            String firstSite, String secondSite, double roundTripMillis, double megabitsPerSecond, double lossPercent) {
        this(firstSite, secondSite, roundTripMillis, megabitsPerSecond, megabitsPerSecond, lossPercent);
    }

    /** Returns the same link with its sites swapped. */
    public Link reverse() {
        return new Link(
                secondSite, firstSite, roundTripMillis, reverseMegabitsPerSecond, megabitsPerSecond, lossPercent);
    }

    boolean joinsSites(String first, String second) {
        return firstSite.equals(first) && secondSite.equals(second);
    }
}
