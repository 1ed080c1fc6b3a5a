package org.dunmore.weft.lab.scenario;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.lab.simulator.SimulatedServer;
import org.dunmore.weft.lab.simulator.Simulation;

/** Collects the suspensions and refusals among simulated servers. Probation follows one of those. */
final class SimulatedPenalties {
    /** The duration of the shortest suspension or refusal. */
    private static final long POLL_INTERVAL_MILLIS = 1000;

    private static final int MAX_LISTED_COUNT = 20;

    /** The evidence for a peer whose requests only wait for its budget. */
    private static final String BUDGET_EVIDENCE_PREFIX = "exceeded its budget";

    private final Set<String> penalties = new LinkedHashSet<>();

    void startPolling(Simulation simulation) {
        simulation.repeatAction(
                POLL_INTERVAL_MILLIS,
                () -> simulation.getServers().stream()
                        .filter(SimulatedServer::isRunning)
                        .forEach(this::pollServer));
    }

    List<String> listPenalties() {
        return penalties.stream().limit(MAX_LISTED_COUNT).toList();
    }

    private void pollServer(SimulatedServer server) {
        server.getNode()
                .getSuspensions()
                .forEach(suspension -> penalties.add(
                        server.getName() + " suspended " + suspension.serverName() + ": " + suspension.evidence()));
        server.getNode().getPeerStatuses().stream()
                .filter(peer -> !peer.throttleEvidence().isEmpty()
                        && !peer.throttleEvidence().startsWith(BUDGET_EVIDENCE_PREFIX))
                .forEach(peer ->
                        penalties.add(server.getName() + " refused " + peer.name() + ": " + peer.throttleEvidence()));
    }
}
