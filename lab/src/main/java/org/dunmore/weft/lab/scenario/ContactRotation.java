package org.dunmore.weft.lab.scenario;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Runs one {@code await_delivery} step, on real or simulated servers: its groups take turns until all events have arrived. */
final class ContactRotation {
    /** The servers of a run. */
    interface Driver<E extends Exception> {
        void applyCut(Step.Cut cut) throws E;

        void waitSeconds(double seconds) throws E;

        /** Returns the number of servers that lack an awaited event after {@code seconds}. It may return 0 earlier. */
        int awaitServers(double seconds) throws E;
    }

    /** {@code failure} is null if all events have arrived. */
    record Result(ObjectNode figures, @Nullable String failure) {}

    private ContactRotation() {}

    /** Leaves all groups offline. */
    static <E extends Exception> Result runContacts(
            Scenario scenario, int stepIndex, Step.AwaitDelivery step, Driver<E> driver) throws E {
        ObjectNode figures = JsonMapper.shared().createObjectNode().put("step", stepIndex);
        ArrayNode counts = figures.putArray("incomplete_servers");
        int incompleteCount;
        do {
            driver.applyCut(createCut(scenario, step, Set.of()));
            driver.waitSeconds(step.pauseSeconds());
            driver.applyCut(createCut(
                    scenario,
                    step,
                    step.groups().get(counts.size() % step.groups().size())));
            incompleteCount = driver.awaitServers(step.contactSeconds());
            counts.add(incompleteCount);
        } while (incompleteCount > 0 && counts.size() < step.maxContactCount());
        driver.applyCut(createCut(scenario, step, Set.of()));
        return new Result(
                figures.put("contacts", counts.size()),
                incompleteCount == 0
                        ? null
                        : incompleteCount + " servers lack events after " + counts.size() + " contacts");
    }

    /** An offline server reaches only the offline servers of its own site. */
    private static Step.Cut createCut(Scenario scenario, Step.AwaitDelivery step, Set<Integer> onlineGroup) {
        Set<Integer> offlineServers = new TreeSet<>();
        step.groups().forEach(offlineServers::addAll);
        offlineServers.removeAll(onlineGroup);
        Set<Integer> onlineServers = new TreeSet<>();
        IntStream.range(0, scenario.cluster().serverCount)
                .filter(server -> !offlineServers.contains(server))
                .forEach(onlineServers::add);
        List<Set<Integer>> groups = new ArrayList<>(List.of(onlineServers));
        for (Set<Integer> site : scenario.cluster().sites.values()) {
            Set<Integer> offlinePart = new TreeSet<>(site);
            offlinePart.retainAll(offlineServers);
            offlineServers.removeAll(offlinePart);
            groups.add(offlinePart);
        }
        offlineServers.forEach(server -> groups.add(Set.of(server)));
        groups.removeIf(Set::isEmpty);
        return new Step.Cut(groups, false);
    }
}
