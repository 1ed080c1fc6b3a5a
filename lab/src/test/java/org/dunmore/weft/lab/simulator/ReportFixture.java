package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.federation.report.ListedUser;
import org.dunmore.weft.federation.report.ReportedServer;
import org.dunmore.weft.federation.report.ReportedServer.Contact;
import org.dunmore.weft.federation.report.UserDirectory;

/** Sites of equal size on satellite links of 1 Mbit/s, whose servers share no room and have skewed clocks. */
final class ReportFixture {
    final Simulation simulation;
    final List<SimulatedServer> servers;
    final List<List<SimulatedServer>> sites;

    ReportFixture(long seed, int siteCount, int siteSize) {
        simulation = new Simulation(seed, siteCount * siteSize);
        simulation.enableReports();
        servers = simulation.getServers();
        sites = servers.stream().gather(Gatherers.windowFixed(siteSize)).toList();
        for (SimulatedServer server : servers) {
            server.setSite("site" + server.getIndex() / siteSize);
            server.setClockSkewMillis(simulation.getRandom().nextLong(-86_400_000, 86_400_000));
        }
        for (int index = 1; index < siteCount; index++) {
            simulation.getNetwork().addLink(servers.subList(0, index * siteSize), sites.get(index), 1_000_000, 600, 0);
        }
    }

    static ReportedServer findReport(SimulatedServer observer, SimulatedServer subject) {
        return observer.getNode().getReports().getServersByName().get(subject.getName());
    }

    static void publishUsers(SimulatedServer server, List<ListedUser> users) {
        server.getProcess().runTask(() -> server.getNode().getUserDirectory().publishUsers(users));
    }

    static Map<String, String> getNamesByUserId(SimulatedServer observer) {
        Map<String, String> names = new HashMap<>();
        UserDirectory directory = observer.getNode().getUserDirectory();
        IntStream.range(0, directory.countParts()).forEach(index -> directory.visitPart(index, names::put));
        return names;
    }

    /** Returns users whose names are random letters, which compress less than real ones. */
    List<ListedUser> createUsers(int count) {
        return Stream.generate(() -> drawWord() + " " + drawWord())
                .limit(count)
                .map(name -> new ListedUser(name.replace(' ', '.'), name.toUpperCase(Locale.ROOT)))
                .toList();
    }

    long startServers() {
        simulation.startServers();
        return awaitContact(servers, servers, Contact.REACHABLE, 900_000);
    }

    List<SimulatedServer> listOthers(List<SimulatedServer> excluded) {
        return servers.stream().filter(server -> !excluded.contains(server)).toList();
    }

    boolean hasContact(List<SimulatedServer> observers, List<SimulatedServer> subjects, Contact expected) {
        return observers.stream()
                .map(observer -> observer.getNode().getReports().getServersByName())
                .allMatch(reports -> subjects.stream()
                        .map(subject -> reports.get(subject.getName()))
                        .allMatch(report -> report != null && report.contact() == expected));
    }

    long awaitContact(
            List<SimulatedServer> observers, List<SimulatedServer> subjects, Contact expected, long timeoutMillis) {
        return waitUntil(() -> hasContact(observers, subjects, expected), timeoutMillis);
    }

    /** Checks {@code condition} once a second, and returns the elapsed milliseconds. */
    long waitUntil(BooleanSupplier condition, long timeoutMillis) {
        long elapsedMillis = 0;
        for (; !condition.getAsBoolean(); elapsedMillis += 1000) {
            assertThat(elapsedMillis)
                    .as("milliseconds until the condition holds")
                    .isLessThan(timeoutMillis);
            simulation.runFor(1000);
        }
        return elapsedMillis;
    }

    /** Runs for {@code seconds}, and returns the bits a second that each server sent and received, by index. */
    long[] measureBitRates(int seconds) {
        long[] startBytes = servers.stream().mapToLong(this::countBytes).toArray();
        simulation.runFor(seconds * 1000L);
        return servers.stream()
                .mapToLong(server -> (countBytes(server) - startBytes[server.getIndex()]) * Byte.SIZE / seconds)
                .toArray();
    }

    private long countBytes(SimulatedServer server) {
        return simulation.getNetwork().countBytes(List.of(server), servers)
                + simulation.getNetwork().countBytes(servers, List.of(server));
    }

    private String drawWord() {
        return simulation
                .getRandom()
                .ints(6, 'a', 'z' + 1)
                .mapToObj(Character::toString)
                .collect(Collectors.joining());
    }
}
