package org.dunmore.weft.lab.load;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What must move between sites during an await, whatever path it takes.
 *
 * @param missing the events that were confirmed before servers reconnected
 * @param livePerSecond the events since, divided by that time
 * @param contacts the pairs of a source and a target site whose honest, running servers can connect
 */
public record SiteDemands(List<Demand> missing, List<Demand> livePerSecond, Set<List<String>> contacts) {
    /** Events that each of {@code targetSites} needs from any of {@code sourceSites}. Bodies are not compressed. */
    public record Demand(Set<String> sourceSites, Set<String> targetSites, double eventCount, double bodyBytes) {}

    SiteDemands addHost(SiteDemands other) {
        return new SiteDemands(
                Stream.concat(missing.stream(), other.missing.stream()).toList(),
                Stream.concat(livePerSecond.stream(), other.livePerSecond.stream())
                        .toList(),
                contacts);
    }
}
