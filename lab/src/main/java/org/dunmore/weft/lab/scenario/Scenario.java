package org.dunmore.weft.lab.scenario;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.lab.cluster.ClusterSpec;
import org.dunmore.weft.lab.load.PartialViewClients;
import org.dunmore.weft.lab.load.Population;
import org.dunmore.weft.lab.load.Traffic;
import org.dunmore.weft.lab.network.Flow;
import org.dunmore.weft.lab.network.Link;
import org.dunmore.weft.lab.network.LinkTable;
import tools.jackson.databind.JsonNode;

/**
 * A validated scenario file.
 *
 * @param source the file's JSON
 * @param cluster the servers; the command line adds its options
 * @param links the links of the file, even if the network between the hosts provides them
 */
record Scenario(
        JsonNode source,
        String name,
        ClusterSpec cluster,
        List<Link> links,
        Population population,
        Traffic traffic,
        List<PartialViewClients.Group> clients,
        List<Step> steps) {
    Set<String> findFilledClasses() {
        return steps.stream()
                .flatMap(step -> step instanceof Step.Fill fill ? Stream.of(fill.roomClass()) : Stream.empty())
                .collect(Collectors.toSet());
    }

    LinkTable createLinkTable() {
        return new LinkTable(cluster.serverCount, cluster.sites, links, cluster.natServers);
    }

    /** Returns what honest servers send in each direction of the links, and then the same for hostile servers. */
    List<Flow> listCountedFlows() {
        return Stream.of(true, false)
                .flatMap(isHonest -> createLinkTable().listFlows().stream()
                        .map(flow -> new Flow(
                                flow.sources().stream()
                                        .filter(server -> population.isHonest(server) == isHonest)
                                        .collect(Collectors.toSet()),
                                flow.destinations())))
                .toList();
    }

    /** Returns the index of the step before which the attacks stop, or -1. */
    int findAttackEndIndex() {
        return steps.lastIndexOf(new Step.Load(0));
    }

    /** Returns whether an await follows step {@code index} before any step restarts the clock. */
    boolean isClockAwaited(int index) {
        return steps.stream()
                .skip(index + 1L)
                .takeWhile(step -> !step.restartsClock())
                .anyMatch(Step.AwaitConvergence.class::isInstance);
    }

    JsonNode getStepSource(int index) {
        return source.get("steps").get(index);
    }
}
