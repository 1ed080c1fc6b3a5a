package org.dunmore.weft.lab.scenario;

import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.dunmore.weft.lab.cluster.IndexRanges;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A scenario file that a subclass's constructor draws from a seed. */
abstract class GeneratedScenario {
    /** What a generated scenario may contain. */
    enum Feature {
        NO_LABELS,
        NAT,
        HOSTILE,
        LOAD,
        CUT_ACROSS_SITES,
        CHANGE_IN_SPLIT,
        CHANGE_IN_HEAL,
        ONE_PAIR,
        KILL,
        PAUSE,
        RANDOM_TEXT,
        MEGOLM,
        COLLAPSE;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    final RandomGenerator random;
    final Set<Feature> features = EnumSet.noneOf(Feature.class);
    final ObjectNode source = JsonMapper.shared().createObjectNode();

    /** The servers that {@link #addSite} has added. */
    int serverCount;

    GeneratedScenario(long seed) {
        random = new SplittableRandom(seed).split();
    }

    Set<Feature> getFeatures() {
        return features;
    }

    Scenario getScenario() {
        return ScenarioParser.parseScenario(source.toString());
    }

    Set<Integer> addSite(String name, int siteServerCount) {
        Set<Integer> servers = listServers(serverCount, serverCount + siteServerCount);
        serverCount += siteServerCount;
        source.withObjectProperty("sites").put(name, IndexRanges.formatIndexes(servers));
        return servers;
    }

    static Set<Integer> listServers(int startIndex, int endIndex) {
        return new TreeSet<>(IntStream.range(startIndex, endIndex).boxed().toList());
    }

    void putTraffic(String text, int medianBodyBytes, int p99BodyBytes) {
        source.putObject("traffic")
                .put("room_zipf", 1.0)
                .put("sender_zipf", 1.1)
                .put("text", text)
                .put("state_change_percent", 0.5)
                .putObject("body_bytes")
                .put("median", medianBodyBytes)
                .put("p99", p99BodyBytes);
    }

    void addFeature(Feature feature, boolean isPresent) {
        if (isPresent) {
            features.add(feature);
        }
    }

    void addRoomClass(String name, int count, int minServerCount, int maxServerCount, double weight) {
        source.withArrayProperty("rooms")
                .addObject()
                .put("name", name)
                .put("count", count)
                .put("users", 2 * maxServerCount)
                .put("weight", weight)
                .putArray("servers")
                .add(minServerCount)
                .add(maxServerCount);
    }

    void addCut(List<Set<Integer>> groups) {
        addGroups(addStep("cut").putArray("groups"), groups);
    }

    static void addGroups(ArrayNode array, List<Set<Integer>> groups) {
        groups.forEach(group -> array.add(IndexRanges.formatIndexes(group)));
    }

    ObjectNode addStep(String name) {
        return source.withArrayProperty("steps").addObject().put("do", name);
    }

    /** Returns how many messages of a fill a sweep joins into one event. */
    abstract int getBodiesPerEvent();
}
