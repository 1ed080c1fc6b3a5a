package org.dunmore.weft.lab.scenario;

import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Set;
import org.dunmore.weft.federation.admission.Penalty;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.dunmore.weft.lab.simulator.Simulation;
import tools.jackson.databind.node.ObjectNode;

/** Collects the throttles, refusals and suspensions among simulated servers. Each pair counts once for each evidence. */
final class SimulatedPenalties {
    /** The duration of the shortest suspension. */
    private static final long POLL_INTERVAL_MILLIS = 1000;

    private static final int MAX_LISTED_COUNT = 20;

    private record Entry(SimulatedServer server, Penalty penalty) {}

    private final Set<Entry> entries = new LinkedHashSet<>();

    void startRecording(Simulation simulation) {
        simulation.addPenaltyListener((server, penalty) -> entries.add(new Entry(server, penalty)));
        simulation.repeatAction(
                POLL_INTERVAL_MILLIS,
                () -> simulation.getServers().stream()
                        .filter(SimulatedServer::isRunning)
                        .forEach(this::pollSuspensions));
    }

    /** Puts the penalties since the last call into {@code report}. */
    void drainFigures(ObjectNode report) {
        PenaltyCounts.putCounts(
                report, entries.stream().map(entry -> entry.penalty.kind()).toList());
        entries.stream()
                .limit(MAX_LISTED_COUNT)
                .map(entry -> "%s of %s by %s: %s"
                        .formatted(
                                entry.penalty.kind().name().toLowerCase(Locale.ROOT),
                                entry.penalty.serverName(),
                                entry.server.getName(),
                                entry.penalty.evidence()))
                .forEach(report.putArray("penalties")::add);
        entries.clear();
    }

    private void pollSuspensions(SimulatedServer server) {
        server.getNode()
                .getSuspensions()
                .forEach(suspension -> entries.add(new Entry(
                        server, new Penalty(Penalty.Kind.SUSPENSION, suspension.serverName(), suspension.evidence()))));
    }
}
