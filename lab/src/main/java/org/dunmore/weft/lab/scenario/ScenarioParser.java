package org.dunmore.weft.lab.scenario;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.lab.cluster.ClusterSpec;
import org.dunmore.weft.lab.cluster.DiskSpeed;
import org.dunmore.weft.lab.hostile.Behavior;
import org.dunmore.weft.lab.load.MessageMix;
import org.dunmore.weft.lab.load.PartialViewClients;
import org.dunmore.weft.lab.load.Population;
import org.dunmore.weft.lab.load.RoomClass;
import org.dunmore.weft.lab.load.TextGenerator;
import org.dunmore.weft.lab.load.Traffic;
import org.dunmore.weft.lab.network.Link;
import org.dunmore.weft.lab.network.LinkTable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads a scenario file. An unknown field or a wrong value throws an error that names the field. */
final class ScenarioParser {
    private static final int MAX_SERVERS = 10_000;
    private static final int MAX_COUNT = 100_000_000;
    private static final int MAX_RATE = 1_000_000;
    private static final int MAX_SECONDS = 1_000_000_000;
    private static final int MAX_ZIPF_EXPONENT = 10;
    private static final double MIN_MBIT_S = 0.001;
    private static final int MAX_MBIT_S = 100_000;
    private static final double DEFAULT_FILL_RATE = 2000;
    private static final List<String> BEHAVIORS = listNames(Behavior.values());
    private static final List<String> STEP_NAMES = Stream.concat(
                    Stream.of(
                            "load",
                            "wait",
                            "cut",
                            "block",
                            "heal",
                            "link",
                            "uplink",
                            "interrupt",
                            "fill",
                            "await_convergence",
                            "await_delivery"),
                    listNames(Step.Action.values()).stream())
            .toList();

    private final JsonField root;
    private final int serverCount;
    private final ClusterSpec cluster = new ClusterSpec();
    private final Map<String, RoomClass> roomClasses = new LinkedHashMap<>();
    private final Set<Set<String>> linkedSites = new HashSet<>();
    private final Set<Integer> snapshotServers = new HashSet<>();
    private final Set<Integer> killedServers = new HashSet<>();

    private ScenarioParser(JsonNode source) {
        root = new JsonField("", source)
                .checkFields(
                        "name",
                        "seed",
                        "servers",
                        "users",
                        "sites",
                        "label_sites",
                        "metered",
                        "nat",
                        "links",
                        "uplinks",
                        "rooms",
                        "traffic",
                        "clients",
                        "disks",
                        "hostile",
                        "clock_skew_s",
                        "steps");
        serverCount = root.getField("servers").getInt(1, MAX_SERVERS);
    }

    static Scenario readScenario(Path file) throws IOException {
        try {
            return parseScenario(Files.readString(file));
        } catch (JacksonException exception) {
            String location = exception.getLocation() == null
                    ? ""
                    : ", line " + exception.getLocation().getLineNr();
            throw new IllegalArgumentException(
                    file + location + ": invalid JSON: " + exception.getOriginalMessage(), exception);
        } catch (IllegalArgumentException exception) {
            throw new IllegalArgumentException(file + ": " + exception.getMessage(), exception);
        }
    }

    static Scenario parseScenario(String json) {
        JsonNode source = JsonMapper.shared()
                .reader()
                .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                .readTree(json);
        return new ScenarioParser(source).readScenario();
    }

    private Scenario readScenario() {
        String name = root.getField("name").getString();
        int userCount = root.getField("users").getInt(serverCount, MAX_COUNT);
        readCluster();
        readDisks();
        readRoomClasses(userCount);
        Traffic traffic = readTraffic();
        List<Step> steps = root.getField("steps").listElements(1, MAX_COUNT).stream()
                .map(this::readStep)
                .toList();
        Population population = Population.createPopulation(
                cluster.seed,
                serverCount,
                userCount,
                cluster.hostileBehaviors.keySet(),
                List.copyOf(roomClasses.values()),
                traffic.roomZipf());
        return new Scenario(root.node(), name, cluster, cluster.links, population, traffic, readClients(), steps);
    }

    private List<PartialViewClients.Group> readClients() {
        Set<Integer> assignedServers = new HashSet<>();
        return root.getField("clients").listElements(0, MAX_COUNT).stream()
                .map(group -> new PartialViewClients.Group(
                        readDisjoint(
                                group.checkFields("servers", "count", "keywords")
                                        .getField("servers"),
                                assignedServers),
                        group.getField("count").getInt(1, MAX_COUNT),
                        group.getField("keywords").getBoolean(false)))
                .toList();
    }

    private void readDisks() {
        Set<Integer> assignedServers = new HashSet<>();
        cluster.diskSpeeds = new TreeMap<>();
        for (JsonField disk : root.getField("disks").listElements(0, MAX_COUNT)) {
            disk.checkFields("servers", "flush_ms", "write_mb_s");
            DiskSpeed speed = new DiskSpeed(
                    disk.getField("flush_ms").getDouble(0, 10_000),
                    disk.getField("write_mb_s").getDouble(0.01, MAX_RATE));
            readDisjoint(disk.getField("servers"), assignedServers)
                    .forEach(server -> cluster.diskSpeeds.put(server, speed));
        }
    }

    private void readCluster() {
        cluster.serverCount = serverCount;
        cluster.powerLossServers = new HashSet<>();
        cluster.seed = root.getField("seed").getLong(Long.MIN_VALUE, Long.MAX_VALUE);
        cluster.labelSites = root.getField("label_sites").getBoolean(true);
        JsonField metered = root.getField("metered");
        cluster.metered = metered.isPresent() ? metered.getServers(serverCount) : Set.of();

        JsonField nat = root.getField("nat");
        cluster.natServers = nat.isPresent() ? nat.getServers(serverCount) : Set.of();
        JsonField sites = root.getField("sites");
        Set<Integer> assignedServers = new HashSet<>();
        cluster.sites = new LinkedHashMap<>();
        sites.listNames().forEach(site -> cluster.sites.put(site, readDisjoint(sites.getField(site), assignedServers)));

        if (cluster.sites.containsKey(Link.OUTSIDE) || cluster.sites.containsKey(LinkTable.NO_SITE)) {
            throw sites.createError("names that are neither empty nor '" + Link.OUTSIDE + "'");
        }
        cluster.links = Stream.concat(
                        root.getField("links").listElements(0, MAX_COUNT).stream()
                                .map(link -> readLink(
                                        link.checkFields(
                                                "between", "rtt_ms", "mbit_s", "reverse_mbit_s", "loss_percent"),
                                        linkedSites::add,
                                        "two different sites that no other link joins")),
                        root.getField("uplinks").listElements(0, MAX_COUNT).stream()
                                .map(uplink -> readUplink(
                                        uplink.checkFields(
                                                "site", "rtt_ms", "down_mbit_s", "up_mbit_s", "loss_percent"),
                                        linkedSites::add,
                                        "a site that has no other uplink")))
                .toList();

        cluster.hostileBehaviors = new TreeMap<>();
        for (JsonField hostile : root.getField("hostile").listElements(0, MAX_COUNT)) {
            JsonField server = hostile.checkFields("server", "behavior").getField("server");
            String behavior = hostile.getField("behavior").getChoice(BEHAVIORS);
            if (cluster.hostileBehaviors.put(server.getInt(0, serverCount - 1), behavior) != null) {
                throw server.createError("a server that has no other behavior");
            }
        }
        if (cluster.hostileBehaviors.size() == serverCount) {
            throw root.getField("hostile").createError("at least one server to stay honest");
        }

        if (!Collections.disjoint(cluster.natServers, cluster.listSeedServers())) {
            throw nat.createError("at least one honest, unmetered server to keep its address");
        }
        JsonField skews = root.getField("clock_skew_s");
        cluster.clockSkewSeconds = new TreeMap<>();
        for (String index : skews.listNames()) {
            if (!index.matches("\\d{1,6}") || Integer.parseInt(index) >= serverCount) {
                throw skews.createError("keys that are server indexes below " + serverCount);
            }
            cluster.clockSkewSeconds.put(
                    Integer.valueOf(index), skews.getField(index).getLong(-MAX_SECONDS, MAX_SECONDS));
        }
    }

    private Link readLink(JsonField link, Predicate<Set<String>> acceptsSites, String expectedSites) {
        JsonField between = link.getField("between");
        List<String> names = between.listElements(2, 2).stream()
                .map(site -> site.getChoice(cluster.sites.keySet()))
                .toList();
        if (names.getFirst().equals(names.getLast()) || !acceptsSites.test(Set.copyOf(names))) {
            throw between.createError(expectedSites);
        }
        double megabitsPerSecond = link.getField("mbit_s").getDouble(MIN_MBIT_S, MAX_MBIT_S);
        return new Link(
                names.getFirst(),
                names.getLast(),
                link.getField("rtt_ms").getDouble(0, 60_000),
                megabitsPerSecond,
                link.getField("reverse_mbit_s").getDouble(MIN_MBIT_S, MAX_MBIT_S, megabitsPerSecond),
                link.getField("loss_percent").getDouble(0, 100, 0));
    }

    private Link readUplink(JsonField uplink, Predicate<Set<String>> acceptsSites, String expectedSite) {
        JsonField site = uplink.getField("site");
        String name = site.getChoice(cluster.sites.keySet());
        if (!acceptsSites.test(Set.of(Link.OUTSIDE, name))) {
            throw site.createError(expectedSite);
        }
        if (requireNonNull(cluster.sites.get(name)).size() == serverCount) {
            throw site.createError("a site that does not have all servers");
        }
        return new Link(
                Link.OUTSIDE,
                name,
                uplink.getField("rtt_ms").getDouble(0, 60_000),
                uplink.getField("down_mbit_s").getDouble(MIN_MBIT_S, MAX_MBIT_S),
                uplink.getField("up_mbit_s").getDouble(MIN_MBIT_S, MAX_MBIT_S),
                uplink.getField("loss_percent").getDouble(0, 100, 0));
    }

    /** Reads servers that must not be in {@code assignedServers}, and adds them to it. */
    private Set<Integer> readDisjoint(JsonField field, Set<Integer> assignedServers) {
        Set<Integer> servers = field.getServers(serverCount);
        if (!Collections.disjoint(servers, assignedServers)) {
            throw field.createError("servers that no earlier entry has");
        }
        assignedServers.addAll(servers);
        return servers;
    }

    private void readRoomClasses(int userCount) {
        for (JsonField room : root.getField("rooms").listElements(1, MAX_COUNT)) {
            room.checkFields("name", "count", "servers", "users", "weight", "room_version");
            JsonField version = room.getField("room_version");
            RoomClass roomClass = new RoomClass(
                    room.getField("name").getString(),
                    room.getField("count").getInt(1, MAX_COUNT),
                    readRange(room.getField("servers"), serverCount),
                    readRange(room.getField("users"), userCount),
                    room.getField("weight").getDouble(0, MAX_COUNT),
                    version.isPresent()
                            ? RoomVersion.findVersion(version.getChoice(RoomVersion.listIdentifiers()))
                            : null);
            if (roomClasses.put(roomClass.name(), roomClass) != null) {
                throw room.getField("name").createError("a name that no other class has");
            }
        }
    }

    private static RoomClass.Range readRange(JsonField field, int max) {
        List<JsonField> bounds = field.node().isArray() ? field.listElements(2, 2) : List.of(field);
        int min = bounds.getFirst().getInt(1, max);
        return new RoomClass.Range(min, bounds.getLast().getInt(min, max));
    }

    private Traffic readTraffic() {
        JsonField traffic = root.getField("traffic")
                .checkFields(
                        "room_zipf",
                        "sender_zipf",
                        "body_bytes",
                        "text",
                        "state_change_percent",
                        "retraction_percent",
                        "mix_percent");
        JsonField bodyBytes = traffic.getField("body_bytes").checkFields("median", "p99");
        int median = bodyBytes.getField("median").getInt(1, TextGenerator.MAX_BODY_BYTES);
        String text = traffic.getField("text").getChoice(listNames(Traffic.Text.values()));
        return new Traffic(
                traffic.getField("room_zipf").getDouble(0, MAX_ZIPF_EXPONENT),
                traffic.getField("sender_zipf").getDouble(0, MAX_ZIPF_EXPONENT),
                median,
                bodyBytes.getField("p99").getInt(median, TextGenerator.MAX_BODY_BYTES),
                Traffic.Text.valueOf(text.toUpperCase(Locale.ROOT)),
                traffic.getField("state_change_percent").getDouble(0, 100),
                traffic.getField("retraction_percent").getDouble(0, 100, 0),
                readMix(traffic));
    }

    private static MessageMix.Shares readMix(JsonField traffic) {
        JsonField mix = traffic.getField("mix_percent");
        if (!mix.isPresent()) {
            return MessageMix.Shares.NONE;
        }
        mix.checkFields("reactions", "thread_replies", "mentions", "edits");
        MessageMix.Shares shares = new MessageMix.Shares(
                mix.getField("reactions").getDouble(0, 100, 0),
                mix.getField("thread_replies").getDouble(0, 100, 0),
                mix.getField("mentions").getDouble(0, 100, 0),
                mix.getField("edits").getDouble(0, 100, 0));
        if (shares.sumPercentages() > 100) {
            throw mix.createError("percentages with a sum of at most 100");
        }
        if (traffic.getField("text").getString().equals("megolm")
                || traffic.getField("retraction_percent").getDouble(0, 100, 0) > 0) {
            throw mix.createError("no value beside the text 'megolm' or a 'retraction_percent'");
        }
        return shares;
    }

    private Step readStep(JsonField step) {
        String name = step.getField("do").getChoice(STEP_NAMES);
        return switch (name) {
            case "load" ->
                new Step.Load(step.checkFields("do", "rate").getField("rate").getDouble(0, MAX_RATE));
            case "wait" ->
                new Step.Wait(
                        step.checkFields("do", "seconds").getField("seconds").getDouble(0, MAX_SECONDS));
            case "cut" -> readCut(step.checkFields("do", "groups", "one_way"));
            case "block" ->
                new Step.Block(step.checkFields("do", "pairs").getField("pairs").listElements(1, MAX_COUNT).stream()
                        .map(pair -> pair.listElements(2, 2).stream()
                                .map(side -> side.getServers(serverCount))
                                .toList())
                        .toList());
            case "heal" -> {
                step.checkFields("do");
                yield new Step.Heal();
            }
            case "link" ->
                new Step.ChangeLink(readLink(
                        step.checkFields("do", "between", "rtt_ms", "mbit_s", "reverse_mbit_s", "loss_percent"),
                        linkedSites::contains,
                        "the sites of an entry of 'links'"));
            case "uplink" ->
                new Step.ChangeLink(readUplink(
                        step.checkFields("do", "site", "rtt_ms", "down_mbit_s", "up_mbit_s", "loss_percent"),
                        linkedSites::contains,
                        "the site of an entry of 'uplinks'"));
            case "interrupt" -> readInterrupt(step.checkFields("do", "fault", "end", "after_bytes", "timeout_s"));
            case "fill" ->
                new Step.Fill(
                        step.checkFields("do", "room", "servers", "events", "rate")
                                .getField("room")
                                .getChoice(roomClasses.keySet()),
                        step.getField("servers").getServers(serverCount),
                        step.getField("events").getInt(0, MAX_COUNT),
                        step.getField("rate").getDouble(0.001, MAX_RATE, DEFAULT_FILL_RATE));
            case "await_convergence" ->
                new Step.AwaitConvergence(step.checkFields("do", "timeout_s")
                        .getField("timeout_s")
                        .getDouble(0.001, MAX_SECONDS));
            case "await_delivery" ->
                readAwaitDelivery(step.checkFields("do", "groups", "contact_s", "pause_s", "max_contacts"));
            case "kill" -> readServerFault(Step.Action.KILL, step.checkFields("do", "servers", "power_loss"));
            default ->
                readServerFault(Step.Action.valueOf(name.toUpperCase(Locale.ROOT)), step.checkFields("do", "servers"));
        };
    }

    private Step readCut(JsonField step) {
        return new Step.Cut(readGroups(step), step.getField("one_way").getBoolean(false));
    }

    private Step readAwaitDelivery(JsonField step) {
        return new Step.AwaitDelivery(
                readGroups(step),
                step.getField("contact_s").getDouble(0.001, MAX_SECONDS),
                step.getField("pause_s").getDouble(0, MAX_SECONDS),
                step.getField("max_contacts").getInt(1, MAX_COUNT));
    }

    private List<Set<Integer>> readGroups(JsonField step) {
        Set<Integer> assignedServers = new HashSet<>();
        return step.getField("groups").listElements(2, MAX_COUNT).stream()
                .map(group -> readDisjoint(group, assignedServers))
                .toList();
    }

    private static Step readInterrupt(JsonField step) {
        return new Step.Interrupt(
                step.getField("fault").getChoice(List.of("kill", "pause")).equals("kill")
                        ? Step.Action.KILL
                        : Step.Action.PAUSE,
                step.getField("end").getChoice(List.of("source", "fetcher")).equals("source"),
                step.getField("after_bytes").getLong(1, Long.MAX_VALUE),
                step.getField("timeout_s").getDouble(0.001, MAX_SECONDS));
    }

    private Step readServerFault(Step.Action action, JsonField step) {
        Set<Integer> servers = step.getField("servers").getServers(serverCount);
        switch (action) {
            case KILL -> killedServers.addAll(servers);
            case START -> killedServers.removeAll(servers);
            case SNAPSHOT_DISK -> snapshotServers.addAll(servers);
            case RESTORE_DISK, WIPE_DISK -> {
                if (action == Step.Action.RESTORE_DISK && !snapshotServers.containsAll(servers)) {
                    throw step.getField("servers").createError("servers that an earlier snapshot_disk step names");
                }
                if (!killedServers.containsAll(servers)) {
                    throw step.getField("servers").createError("servers that an earlier step has killed");
                }
            }
            case PAUSE, RESUME -> {}
        }
        boolean losesPower = step.getField("power_loss").getBoolean(false);
        if (losesPower) {
            if (!Collections.disjoint(servers, cluster.diskSpeeds.keySet())) {
                throw step.getField("servers").createError("servers without an entry in 'disks'");
            }
            cluster.powerLossServers.addAll(servers);
        }
        return new Step.ServerFault(action, servers, losesPower);
    }

    private static List<String> listNames(Enum<?>[] values) {
        return Arrays.stream(values)
                .map(value -> value.name().toLowerCase(Locale.ROOT))
                .toList();
    }
}
