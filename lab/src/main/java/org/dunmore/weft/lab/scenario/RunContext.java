package org.dunmore.weft.lab.scenario;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.dunmore.weft.lab.cluster.Cluster;
import org.dunmore.weft.lab.cluster.ClusterSpec;
import org.dunmore.weft.lab.load.Accounts;
import org.dunmore.weft.lab.load.Population;
import org.dunmore.weft.lab.load.RunClock;
import org.dunmore.weft.lab.load.Topology;

/** What the parts of a run share. */
record RunContext(
        Scenario scenario, Cluster cluster, HostGroup hosts, RunClock clock, Accounts accounts, AdminClient admin) {
    List<Population.Room> getRooms() {
        return scenario.population().rooms();
    }

    /** Returns the groups of honest, running servers that two-way links join, by room index. */
    List<List<List<Integer>>> findRoomGroups(Topology topology) {
        return getRooms().stream()
                .map(room -> topology.findGroups(room.servers()))
                .toList();
    }

    /** Returns {@link #findRoomGroups}, with the groups merged that a relay must connect. */
    List<List<List<Integer>>> findRelayedRoomGroups(Topology topology) {
        ClusterSpec spec = scenario.cluster();
        Set<Integer> relays = spec.findFirstRelays();
        return getRooms().stream()
                .map(room -> topology.relaysJoinAllGroups(room.servers(), spec.natServers, spec.metered)
                        ? topology.withoutDrops().findGroups(room.servers())
                        : topology.findRelayedGroups(room.servers(), relays, spec.natServers))
                .toList();
    }

    void printProgress(String message) {
        System.out.printf(Locale.ROOT, "[%7.1f s] %s%n", convertToSeconds(clock.getMicros()), message);
    }

    /** Rounds to milliseconds. */
    static double convertToSeconds(long micros) {
        return Math.round(micros / 1e3) / 1e3;
    }
}
