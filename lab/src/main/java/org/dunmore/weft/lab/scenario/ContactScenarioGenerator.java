package org.dunmore.weft.lab.scenario;

import static org.dunmore.weft.lab.scenario.GeneratedNetwork.drawLogUniform;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Draws sites of 2 to 6 servers that take turns to reach a hub in contacts of 6 to 15 s, and then all return. */
final class ContactScenarioGenerator extends FieldScenario {
    private static final double MAX_LIVE_LINK_SHARE = 0.1;
    private static final int MAX_LOAD_RATE = 30;

    private record Camp(Set<Integer> servers, double downMbit, double upMbit) {}

    private final Set<Integer> hub;
    private final List<Camp> camps = new ArrayList<>();

    ContactScenarioGenerator(long seed) {
        super(seed, "contacts", 0.5);
        hub = addSite("hub", random.nextInt(6, 17));
        for (int index = random.nextInt(3, 8); index > 0; index--) {
            double downMbit = drawLogUniform(random, 1, 4);
            Camp camp =
                    new Camp(addSite("camp-" + index, random.nextInt(2, 7)), downMbit, downMbit / random.nextInt(2, 7));
            addUplink("camp-" + index, camp.downMbit, camp.upMbit);
            camps.add(camp);
        }
        putServerCount();
        addRoomClass("operations", random.nextInt(1, 4), serverCount, serverCount, 0.3);
        addRoomClass("sector", serverCount / 2, 5, 12, 0.3);
        addRoomClass("team", 3 * serverCount, 2, 4, 0.4);
        putSteps();
    }

    private void putSteps() {
        double minDownMbit = camps.stream().mapToDouble(Camp::downMbit).min().orElseThrow();
        double loadRate = Math.min(MAX_LOAD_RATE, MAX_LIVE_LINK_SHARE * countLiveMessages(minDownMbit));
        addSplit(listSides(List.of()), loadRate);
        // Every site receives all of the gap, of which the hub writes half.
        double gapSeconds = drawLogUniform(random, 15, 35);
        addFill(hub, countGapMessages(gapSeconds * minDownMbit / 2), Double.MAX_VALUE);
        for (Camp camp : camps) {
            double mbit = Math.min(camp.upMbit, minDownMbit / 2 / camps.size());
            addFill(camp.servers, countGapMessages(gapSeconds * mbit), Double.MAX_VALUE);
        }
        addLoad(loadRate, 6);
        for (Camp camp : camps) {
            addCut(listSides(List.of(camp)));
            addStep("wait").put("seconds", random.nextInt(6, 16));
        }
        addCut(listSides(List.of()));
        addStep("wait").put("seconds", random.nextInt(5, 40));
        addStep("heal");
        addAwait();
        addFinalAwait();
    }

    private List<Set<Integer>> listSides(List<Camp> connectedCamps) {
        Set<Integer> connectedServers = new TreeSet<>(hub);
        connectedCamps.forEach(camp -> connectedServers.addAll(camp.servers));
        return Stream.concat(
                        Stream.of(connectedServers),
                        camps.stream()
                                .filter(camp -> !connectedCamps.contains(camp))
                                .map(Camp::servers))
                .toList();
    }
}
