package org.dunmore.weft.lab.load;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The events of one split.
 *
 * @param liveEventCount the events confirmed in the straddling rooms while they were not divided
 * @param straddlingRoomCount the rooms that were divided at some time
 * @param linkLoads by direction of the link table
 */
public record Gap(
        long missingEventCount,
        long bodyBytes,
        long compressedBodyBytes,
        long liveEventCount,
        int straddlingRoomCount,
        List<LinkLoad> linkLoads,
        SiteDemands demands) {
    static final int COPY_BYTES_PER_EVENT = 18;
    private static final double PERMITTED_COPIES = 1.25;
    private static final int PERMITTED_BYTES_PER_ROOM = 5000;
    private static final int PERMITTED_BYTES_PER_LIVE_EVENT = 500;

    /**
     * What one direction of a link must carry.
     *
     * @param eventCount the missing events that cross it if each takes its widest paths
     * @param bodyBytes their bodies, before compression
     * @param roomCount the rooms with members at both ends
     * @param liveEventCount the events confirmed in those rooms since servers reconnected
     */
    public record LinkLoad(long eventCount, long bodyBytes, int roomCount, long liveEventCount) {
        private LinkLoad addHost(LinkLoad other) {
            return new LinkLoad(
                    eventCount + other.eventCount,
                    bodyBytes + other.bodyBytes,
                    roomCount,
                    liveEventCount + other.liveEventCount);
        }
    }

    /** Adds the events that another host's servers confirmed. Each host counts every room. */
    public Gap addHost(Gap other) {
        return new Gap(
                missingEventCount + other.missingEventCount,
                bodyBytes + other.bodyBytes,
                compressedBodyBytes + other.compressedBodyBytes,
                liveEventCount + other.liveEventCount,
                straddlingRoomCount,
                IntStream.range(0, linkLoads.size())
                        .mapToObj(direction -> linkLoads.get(direction).addHost(other.linkLoads.get(direction)))
                        .toList(),
                demands.addHost(other.demands));
    }

    /** Returns the limit on the size of one copy. */
    public long getCopyBytes() {
        return compressedBodyBytes + COPY_BYTES_PER_EVENT * missingEventCount;
    }

    /** Returns the size of what the widest paths carry in {@code direction}. All text is taken to compress alike. */
    public long getCopyBytes(int direction) {
        LinkLoad load = linkLoads.get(direction);
        return Math.round(getCompressionRatio() * load.bodyBytes) + COPY_BYTES_PER_EVENT * load.eventCount;
    }

    /** Returns the limit on the bytes across a healed cut, both ways. */
    public double getPermittedBytes() {
        return computePermittedBytes(getCopyBytes(), straddlingRoomCount, liveEventCount);
    }

    /** Returns the limit on the bytes over the link of {@code direction}, both ways. NAT can force several copies. */
    public double getPermittedBytes(int direction) {
        long copyBytes = Math.max(getCopyBytes(), getCopyBytes(direction) + getCopyBytes(direction ^ 1));
        return computePermittedBytes(
                copyBytes, linkLoads.get(direction).roomCount, linkLoads.get(direction).liveEventCount);
    }

    private static double computePermittedBytes(long copyBytes, int roomCount, long eventCount) {
        return PERMITTED_COPIES * copyBytes
                + PERMITTED_BYTES_PER_ROOM * roomCount
                + PERMITTED_BYTES_PER_LIVE_EVENT * eventCount;
    }

    double getCompressionRatio() {
        return bodyBytes == 0 ? 1 : (double) compressedBodyBytes / bodyBytes;
    }
}
