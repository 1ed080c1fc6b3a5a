package org.dunmore.weft.lab.scenario;

import static org.dunmore.weft.lab.scenario.GeneratedNetwork.drawElement;
import static org.dunmore.weft.lab.scenario.GeneratedNetwork.drawLogUniform;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.dunmore.weft.lab.cluster.IndexRanges;
import org.dunmore.weft.lab.load.Population;
import tools.jackson.databind.node.ObjectNode;

/** Draws a hub with small camps behind uplinks, of which some fail while a gap grows in many rooms. See docs/internals/simulator.md. */
final class CampScenarioGenerator extends GeneratedScenario {
    /** Of the servers of a message's room. */
    private static final double MEAN_MEMBER_COUNT = 5;

    private static final double MAX_LIVE_LINK_SHARE = 0.15;
    private static final int MAX_LOAD_RATE = 60;
    private static final int MAX_FILL_MESSAGES = 60_000;
    private static final int TIMEOUT_SECONDS = 300;

    private record Camp(
            String name,
            Set<Integer> servers,
            int roundTripMillis,
            double downMbit,
            double upMbit,
            double lossPercent) {}

    private final Set<Integer> hubServers = new TreeSet<>();
    private final List<Camp> camps = new ArrayList<>();
    private final int compressedMessageBytes;

    CampScenarioGenerator(long seed) {
        super(seed);
        addFeature(Feature.NO_LABELS, random.nextDouble() < 0.3);
        addFeature(Feature.NAT, random.nextDouble() < 0.35);
        addFeature(Feature.LOAD, random.nextDouble() < 0.85);
        addFeature(Feature.RANDOM_TEXT, random.nextDouble() < 0.4);
        addFeature(Feature.COLLAPSE, random.nextDouble() < 0.2);
        compressedMessageBytes = features.contains(Feature.RANDOM_TEXT) ? 310 : 50;
        putNetwork();
        source.put("name", "generated-camps-" + seed).put("seed", seed).put("users", 4 * serverCount);
        putRooms();
        putSteps();
    }

    private void putNetwork() {
        hubServers.addAll(addSite("hub", random.nextInt(6, 17)));
        for (int index = random.nextInt(2, 11); index > 0; index--) {
            double downMbit = RunReport.roundValue(drawLogUniform(random, 0.25, 10));
            Camp camp = new Camp(
                    "camp-" + index,
                    addSite("camp-" + index, random.nextInt(1, 4)),
                    random.nextInt(4) == 0 ? random.nextInt(30, 150) : random.nextInt(550, 1000),
                    downMbit,
                    RunReport.roundValue(Math.max(0.064, downMbit / random.nextInt(1, 9))),
                    RunReport.roundValue(random.nextDouble(2)));
            camps.add(camp);
            putUplink(source.withArrayProperty("uplinks").addObject(), camp, 1);
        }
        source.put("servers", serverCount).put("label_sites", !features.contains(Feature.NO_LABELS));
        if (features.contains(Feature.NAT)) {
            source.put("nat", random.nextInt(hubServers.size(), serverCount) + "-" + (serverCount - 1));
        }
    }

    private static void putUplink(ObjectNode json, Camp camp, int rateDivisor) {
        json.put("site", camp.name)
                .put("rtt_ms", camp.roundTripMillis)
                .put("down_mbit_s", camp.downMbit / rateDivisor)
                .put("up_mbit_s", camp.upMbit / rateDivisor)
                .put("loss_percent", camp.lossPercent);
    }

    private void putRooms() {
        int teamCount = (int) drawLogUniform(random, 3 * serverCount, 15 * serverCount);
        addRoomClass("sector", 1 + teamCount / 12, 5, Math.min(12, serverCount), 0.35);
        addRoomClass("team", teamCount, 2, 4, 0.55);
        addRoomClass("alert", 1 + teamCount / 25, 3, 8, 0.1);
        if (features.contains(Feature.RANDOM_TEXT)) {
            putTraffic("random", 330, 1200);
        } else {
            putTraffic("english", 55, 450);
        }
    }

    private void putSteps() {
        double liveMessagesPerMbit = MAX_LIVE_LINK_SHARE * 1e6 / 8 / (compressedMessageBytes + 100);
        double maxLoadRate = liveMessagesPerMbit
                * findMinimum(camp -> Math.min(
                        camp.downMbit / getReceivedShare(camp), camp.upMbit * serverCount / camp.servers.size()));
        long loadRate = features.contains(Feature.LOAD)
                ? Math.round(Math.min(MAX_LOAD_RATE, maxLoadRate) * random.nextDouble(0.3, 1))
                : 0;
        List<Camp> isolatedCamps =
                camps.subList(0, random.nextBoolean() ? camps.size() : random.nextInt(1, camps.size()));
        Set<Integer> connectedServers = listServers(0, serverCount);
        isolatedCamps.forEach(camp -> connectedServers.removeAll(camp.servers));

        addStep("load").put("rate", loadRate);
        addStep("wait").put("seconds", 8);
        addCut(Stream.concat(Stream.of(connectedServers), isolatedCamps.stream().map(Camp::servers))
                .toList());
        addStep("wait").put("seconds", 6);
        addStep("load").put("rate", 0);
        addFills(isolatedCamps);
        addStep("load").put("rate", loadRate);
        addStep("wait").put("seconds", Math.round(drawLogUniform(random, 6, 60)));
        addStep("heal");
        if (features.contains(Feature.COLLAPSE)) {
            addStep("wait").put("seconds", random.nextInt(2, 7));
            putUplink(addStep("uplink"), drawElement(random, isolatedCamps), random.nextInt(2, 5));
        }
        addStep("await_convergence").put("timeout_s", TIMEOUT_SECONDS);
        addStep("load").put("rate", 0);
        addStep("await_convergence").put("timeout_s", TIMEOUT_SECONDS);
    }

    /** The hub's gap takes 5 to 40 s on the slowest downlink, and each camp's at most as long on its uplink. */
    private void addFills(List<Camp> isolatedCamps) {
        double messagesPerMbit = 1e6 / 8 / compressedMessageBytes;
        double gapSeconds = drawLogUniform(random, 5, 40);
        double hubRate = messagesPerMbit * findMinimum(camp -> camp.downMbit / getReceivedShare(camp));
        // Half of that rate lets the connected camps keep up.
        addFill(hubServers, Math.min(MAX_FILL_MESSAGES, gapSeconds * hubRate), hubRate / 2);
        for (Camp camp : isolatedCamps) {
            double messageCount = gapSeconds * random.nextDouble(0.1, 1) * camp.upMbit * messagesPerMbit;
            addFill(camp.servers, Math.min((double) MAX_FILL_MESSAGES / camps.size(), messageCount), Double.MAX_VALUE);
        }
    }

    /** Fills each class of rooms in which one of {@code servers} is a member. */
    private void addFill(Set<Integer> servers, double messageCount, double maxRate) {
        List<Population.Room> rooms = getScenario().population().rooms();
        for (String roomClass : List.of("team", "sector")) {
            if (rooms.stream()
                    .noneMatch(room ->
                            room.className().equals(roomClass) && !Collections.disjoint(room.servers(), servers))) {
                continue;
            }
            addStep("fill")
                    .put("room", roomClass)
                    .put("servers", IndexRanges.formatIndexes(servers))
                    .put("events", (int) (messageCount * (roomClass.equals("team") ? 2 : 1) / 3))
                    .put("rate", Math.ceil(Math.min(3000, maxRate)));
        }
    }

    /** Returns about the share of all messages that {@code camp} receives. */
    private double getReceivedShare(Camp camp) {
        return Math.min(1, MEAN_MEMBER_COUNT * camp.servers.size() / serverCount);
    }

    private double findMinimum(ToDoubleFunction<Camp> getValue) {
        return camps.stream().mapToDouble(getValue).min().orElseThrow();
    }

    /** Most rooms have a gap of few events, which joined bodies would distort. */
    @Override
    int getBodiesPerEvent() {
        return 1;
    }
}
