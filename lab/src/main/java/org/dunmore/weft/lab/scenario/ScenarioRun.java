package org.dunmore.weft.lab.scenario;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.dunmore.weft.federation.admission.Penalty;
import org.dunmore.weft.lab.cluster.ClusterSpec;
import org.dunmore.weft.lab.cluster.ResourceUsage;
import org.dunmore.weft.lab.cluster.ServerEndpoint;
import org.dunmore.weft.lab.load.Accounts;
import org.dunmore.weft.lab.load.Attachments;
import org.dunmore.weft.lab.load.EventSender;
import org.dunmore.weft.lab.load.EventTable;
import org.dunmore.weft.lab.load.GapMeter;
import org.dunmore.weft.lab.load.LatencyRecorder;
import org.dunmore.weft.lab.load.PartialViewClients;
import org.dunmore.weft.lab.load.Population;
import org.dunmore.weft.lab.load.RecordFile;
import org.dunmore.weft.lab.load.Retractions;
import org.dunmore.weft.lab.load.RunClock;
import org.dunmore.weft.lab.load.SendLedger;
import org.dunmore.weft.lab.load.SideDeliveries;
import org.dunmore.weft.lab.load.SyncClients;
import org.dunmore.weft.lab.load.Topology;
import org.dunmore.weft.lab.load.TrafficGenerator;
import org.dunmore.weft.lab.matrix.MatrixClient;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** One host's part of a run on a started cluster: set-up, steps, audit and the run record. */
final class ScenarioRun {
    private static final int MAX_READ_COUNT = 4;
    private static final int MAX_RELAY_WAIT_COUNT = 10;

    /** P4's bound. */
    private static final long CONVERGENCE_MICROS = 60_000_000;

    record Options(
            int syncClientsPerServer,
            boolean runsFillsConcurrently,
            boolean runsChecker,
            long attachmentBytes,
            boolean requiresSplitDelivery) {}

    private final RunContext context;
    private final Path runDirectory;
    private final Path hostDirectory;
    private final RunReport report;

    ScenarioRun(RunContext context, Path runDirectory) {
        this.context = context;
        this.runDirectory = runDirectory;
        hostDirectory = runDirectory.resolve("host-" + context.scenario().cluster().hostIndex);
        report = new RunReport(context);
    }

    /** Returns the report without the checker's violations. The run directory then holds this host's record. */
    ObjectNode runScenario(long startMicros, Options options) throws IOException {
        Scenario scenario = context.scenario();
        Accounts accounts = context.accounts();
        RunClock clock = context.clock();
        new RoomSetup(context).setUpRooms();

        LatencyRecorder latencies = new LatencyRecorder(clock::getMicros, new Topology(scenario.population()));
        List<String> problems = new ArrayList<>();
        StepExecutor executor;
        RunReport.HostTotals totals;
        double setupSeconds;
        List<List<List<Integer>>> finalGroups;
        try (RecordFile sends = new RecordFile(hostDirectory, "sends");
                RecordFile events = new RecordFile(hostDirectory, "events")) {
            SendLedger ledger = new SendLedger();
            Retractions retractions =
                    new Retractions(accounts, ledger, scenario.traffic().retractionPercent());
            EventTable table = new EventTable(
                    events,
                    context.cluster().getServers().stream()
                            .collect(Collectors.toMap(ServerEndpoint::name, ServerEndpoint::index)),
                    retractions::mayBeHidden);
            GapMeter gapMeter = new GapMeter(scenario.population(), () -> System.nanoTime() / 1000);
            SyncClients syncClients = new SyncClients(accounts, table, latencies, clock);
            EventSender sender =
                    new EventSender(accounts, clock, sends, ledger, latencies, gapMeter, retractions, syncClients);
            TrafficGenerator traffic = new TrafficGenerator(
                    scenario.cluster().seed, scenario.traffic(), accounts, sender, gapMeter, clock, retractions);
            PendingAttachments attachments = new PendingAttachments(context, new Attachments(accounts, sender, clock));
            PartialViewClients partialViews = new PartialViewClients(accounts, clock);
            executor = new StepExecutor(
                    context,
                    new StepExecutor.Clients(
                            traffic, syncClients, partialViews, ledger, latencies, gapMeter, attachments),
                    report);
            try (syncClients;
                    partialViews) {
                syncClients.startClients(options.syncClientsPerServer);
                partialViews.startClients(scenario.clients());
                if (options.attachmentBytes > 0) {
                    attachments.sendFiles(options.attachmentBytes);
                }
                setupSeconds = RunContext.convertToSeconds(context.hosts().awaitBarrier() - startMicros);
                context.printProgress("set-up took " + setupSeconds + " s");
                UsageMeter meter = new UsageMeter(context);
                executor.executeSteps(options.runsFillsConcurrently);
                totals = new RunReport.HostTotals(
                        addLifetimePeaks(meter.finishMeasurement()),
                        sender.getOutcomeCounts(),
                        syncClients.getClientCount(),
                        context.hosts().getClockErrorMicros());
                finalGroups = options.runsChecker ? recordRooms(executor, table, syncClients, problems) : List.of();
            }
            problems.addAll(syncClients.getErrors());
        }
        report.addViolations(
                "crash", context.hosts().gatherElements(context.cluster().describeCrashes(), String[].class));
        report.addViolations("read", context.hosts().gatherElements(problems, String[].class));
        List<Penalty.Kind> penaltyKinds = gatherPenalties();
        SplitDeliveryReport splitDelivery = new SplitDeliveryReport(
                context.hosts().gatherElements(latencies.listSideCounts(), SideDeliveries.Counts[].class));
        if (options.requiresSplitDelivery) {
            report.addViolations("split_delivery", splitDelivery.describeMisses());
        } else {
            splitDelivery.describeMisses().forEach(context::printProgress);
        }
        ObjectNode json = report.gatherReport(totals, latencies, setupSeconds);
        splitDelivery.putFigures(json);
        PenaltyCounts.putCounts(json, penaltyKinds);
        writeRunFile(executor, finalGroups, json.required("clock_error_ms"));
        return json;
    }

    /** Returns the kind of each penalty in a run without a hostile server, and reports all but throttles as violations. */
    private List<Penalty.Kind> gatherPenalties() throws IOException {
        List<Penalty.Kind> kinds = new ArrayList<>();
        if (context.scenario().population().hostileServers().isEmpty()) {
            for (Penalty.Kind kind : Penalty.Kind.values()) {
                List<String> lines =
                        context.hosts().gatherElements(context.cluster().listPenalties(kind), String[].class);
                kinds.addAll(Collections.nCopies(lines.size(), kind));
                if (kind != Penalty.Kind.THROTTLE) {
                    report.addViolations("honest_penalty", lines);
                }
            }
        }
        return kinds;
    }

    /**
     * Records the rooms and the observers' timelines, and returns the final groups. A server can write an event by itself
     * meanwhile, such as an automatic seal, so it repeats until the record shows one set of events. A room that changes during
     * the last read is a problem, and gets no group, so that the checker does not compare reads of different times.
     */
    private List<List<List<Integer>>> recordRooms(
            StepExecutor executor, EventTable table, SyncClients syncClients, List<String> problems)
            throws IOException {
        List<List<List<Integer>>> roomGroups = executor.isConverged()
                ? context.findRelayedRoomGroups(executor.getTopology())
                : context.findRoomGroups(executor.getTopology());
        List<DigestComparison.Group> groups = DigestComparison.listGroups(roomGroups);
        if (!roomGroups.equals(context.findRoomGroups(executor.getTopology()))) {
            awaitRelayedGroups(groups);
        }
        for (int readCount = 1; ; readCount++) {
            context.printProgress("reading the rooms back");
            List<DigestComparison.Digest> formerDigests = DigestComparison.readDigests(context, groups);
            if (executor.isConverged()) {
                problems.addAll(DigestComparison.awaitEqualDigests(
                                context, groups, context.hosts().awaitBarrier() + CONVERGENCE_MICROS)
                        .differences());
            }
            RunAudit audit = new RunAudit(context, table, hostDirectory);
            problems.addAll(audit.recordRooms(roomGroups));
            syncClients.awaitFinalReads();
            try (RecordFile timelines = new RecordFile(hostDirectory, "timelines")) {
                for (int server : context.accounts().listHonestLocalServers()) {
                    syncClients
                            .getObserver(server)
                            .writeTimelines(timelines, context.accounts().getUserId(server));
                }
            }
            context.hosts().awaitBarrier();
            Set<Integer> changedRooms = executor.isConverged()
                    ? DigestComparison.findChangedRooms(context, groups, formerDigests)
                    : Set.of();
            if (changedRooms.isEmpty() || readCount == MAX_READ_COUNT) {
                List<List<List<Integer>>> finalGroups =
                        new ArrayList<>(audit.removeLostGroups(roomGroups, executor.getReplacedDisks()));
                for (int room : changedRooms) {
                    problems.add("room " + room + " changed during read " + readCount
                            + ", so its final reads are not checked");
                    finalGroups.set(room, List.of());
                }
                return finalGroups;
            }
        }
    }

    /** The gaps of blocked pairs cross only after those of a heal, so this waits for equal groups while any room changes. */
    private void awaitRelayedGroups(List<DigestComparison.Group> groups) throws IOException {
        context.printProgress("awaiting the rooms of blocked pairs");
        for (int waitCount = 0; waitCount < MAX_RELAY_WAIT_COUNT; waitCount++) {
            List<DigestComparison.Digest> formerDigests = DigestComparison.readDigests(context, groups);
            List<String> differences = DigestComparison.awaitEqualDigests(
                            context, groups, context.hosts().awaitBarrier() + CONVERGENCE_MICROS)
                    .differences();
            if (differences.isEmpty()
                    || DigestComparison.findChangedRooms(context, groups, formerDigests)
                            .isEmpty()) {
                return;
            }
        }
    }

    /** Replaces sampled peaks by the kernel's, which also cover set-up. */
    private UsageMeter.Usage addLifetimePeaks(UsageMeter.Usage usage) {
        Map<Integer, ResourceUsage> servers = context.cluster().readResourceUsage();
        List<Double> peaks = context.accounts().listHonestLocalServers().stream()
                .map(server -> requireNonNull(servers.get(server)).peakRssMib())
                .toList();
        return new UsageMeter.Usage(
                usage.cpuSeconds(), peaks, usage.hostCpuPercent(), usage.hostStealPercent(), usage.runnerCpuSeconds());
    }

    private void writeRunFile(StepExecutor executor, List<List<List<Integer>>> finalGroups, JsonNode clockErrorMs) {
        Accounts accounts = context.accounts();
        ClusterSpec spec = context.scenario().cluster();
        ObjectNode run = MatrixClient.createObject()
                .put("host_index", spec.hostIndex)
                .put("converged", executor.isConverged())
                .set("clock_error_ms", clockErrorMs)
                .set("scenario", context.scenario().source())
                .putPOJO("steps", executor.getStepRecords())
                .putPOJO("final_groups", finalGroups);
        ArrayNode servers = run.putArray("servers");
        for (ServerEndpoint server : context.cluster().getServers()) {
            servers.addObject()
                    .put("name", server.name())
                    .put("host", spec.getHostIndexOf(server.index()))
                    .put("behavior", spec.hostileBehaviors.get(server.index()))
                    .put("observer", accounts.getUserId(server.index()));
        }
        ArrayNode rooms = run.putArray("rooms");
        for (Population.Room room : context.getRooms()) {
            rooms.addObject()
                    .put("room_id", accounts.getRoomId(room.index()))
                    .put("room_class", room.className())
                    .put("creator", accounts.getUserId(room.creator()))
                    .putPOJO("servers", room.servers());
        }
        JsonMapper.shared().writeValue(runDirectory.resolve("run.json"), run);
    }
}
