package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.federation.media.MediaManifest;
import org.dunmore.weft.federation.media.MediaReader;
import org.dunmore.weft.federation.media.MediaService;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.federation.wire.MediaMessage.PathQuery;
import org.dunmore.weft.federation.wire.MediaMessage.RangeRequest;
import org.dunmore.weft.federation.wire.MediaMessage.Reply;
import org.dunmore.weft.federation.wire.MediaMessage.Status;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.params.IntRangeSource;

/** A file arrives whenever the messages of its room do. Times are simulated. */
@Tag("slow")
class MediaPathTest {
    private static final int FILE_BYTES = 300_000;
    private static final long DOWNLOAD_TIMEOUT_MILLIS = 120_000;
    private static final long OTHER_DOWNLOAD_INTERVAL_MILLIS = 15_000;
    private static final long REQUEST_INTERVAL_MILLIS = 10_000;

    private final Map<SimulatedServer, MemoryMediaFiles> files = new HashMap<>();
    private final Map<SimulatedServer, MediaService> services = new HashMap<>();
    private Set<Integer> meteredIndexes = Set.of();
    private Simulation simulation;
    private Fixture fixture;

    /** Only the pairs of a random tree are connected. The uploader may have left, and the reader may have asked in an outage. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void fileArrivesDespiteRandomCutsFullDisksAndDepartures(int seed) {
        Random random = new Random(seed * 7919L);
        startServers(seed, random.ints(3 + random.nextInt(4), 0, 1 + seed % 3).toArray());
        List<SimulatedServer> servers = new ArrayList<>(simulation.getServers());
        Collections.shuffle(servers, random);
        SimulatedServer uploader = servers.removeLast();
        SimulatedServer reader = servers.get(random.nextInt(servers.size()));
        servers.forEach(server -> files.get(server).setDiskFull(!server.equals(reader) && random.nextInt(3) == 0));
        MediaId id = shareFile(uploader);
        fixture.awaitConvergence(simulation.getServers().stream()
                .mapToInt(SimulatedServer::getIndex)
                .toArray());
        if (random.nextInt(3) == 0) {
            EventId leaveId = fixture.setMembership(uploader.getIndex(), uploader.getIndex(), "leave");
            servers.forEach(server -> fixture.awaitEvent(server.getIndex(), leaveId));
        }
        fixture.getNetwork().cutGroups(List.of(uploader), servers);
        for (int index = 1; index < servers.size(); index++) {
            List<SimulatedServer> cutServers = new ArrayList<>(servers.subList(0, index));
            cutServers.remove(Math.max(0, index - 1 - random.nextInt(2)));
            fixture.getNetwork().cutGroups(List.of(servers.get(index)), cutServers);
        }
        if (random.nextBoolean()) {
            var _ = openFile(reader, id, 0);
            simulation.runFor(330_000);
        }
        fixture.getNetwork().healNetwork(List.of(uploader), List.of(servers.get(random.nextInt(servers.size()))));
        simulation.runFor(45_000);

        // Each round repeats the reader's request, and starts the download of another file elsewhere.
        for (long elapsedMillis = 0;
                elapsedMillis < DOWNLOAD_TIMEOUT_MILLIS && !files.get(reader).hasFile(id);
                elapsedMillis += OTHER_DOWNLOAD_INTERVAL_MILLIS) {
            var _ = openFile(reader, id, 0);
            if (seed % 2 == 1) {
                var _ = openFile(servers.getFirst(), id, 0);
            }
            MediaId otherId = shareFile(reader);
            simulation.runFor(OTHER_DOWNLOAD_INTERVAL_MILLIS);
            servers.forEach(server -> {
                var _ = openFile(server, otherId, 0);
            });
        }

        assertThat(files.get(reader).getStoredLength(id)).isEqualTo(FILE_BYTES);
    }

    /** In one of the two cases the server with the full disk ranks above the reader. */
    @CartesianTest
    void neighborWithAFullDiskDelaysNoFile(@IntRangeSource(from = 1, to = 3) int readerIndex) {
        startServers(1, 0, 1, 1);
        files.get(simulation.getServer(3 - readerIndex)).setDiskFull(true);
        MediaId id = shareFile(simulation.getServer(0));
        fixture.awaitConvergence(0, 1, 2);

        var _ = openFile(simulation.getServer(readerIndex), id, 0);

        awaitFile(simulation.getServer(readerIndex), id, 10_000);
    }

    @Test
    void uncitedUploadCrossesAChainOfMembersAndThenComesFromAMember() {
        startServers(1, 0, 1, 2, 3);
        fixture.getNetwork().cutGroups(simulation.selectServers(0), simulation.selectServers(2, 3));
        fixture.getNetwork().cutGroups(simulation.selectServers(1), simulation.selectServers(3));
        simulation.runFor(60_000);
        fixture.awaitEvent(3, fixture.sendMessage(0));
        MediaId id =
                files.get(simulation.getServer(0)).addUpload(fixture.getUser(0).id(), FILE_BYTES);

        assertThat(downloadById(3, id)).isPresent();

        simulation.getServer(0).kill();
        simulation.runFor(60_000);
        assertThat(downloadById(2, id)).isPresent();
    }

    @Test
    void readerWithAFullDiskGetsTheErrorAndLaterTheFile() {
        startServers(1, 0, 0);
        SimulatedServer reader = simulation.getServer(1);
        files.get(reader).setDiskFull(true);
        MediaId id = shareFile(simulation.getServer(0));
        fixture.awaitConvergence(0, 1);

        CompletableFuture<?> download = openFile(reader, id, 20_000);
        simulation.runFor(5000);

        assertThat(download).isCompletedExceptionally();
        assertThat(download.exceptionNow()).isInstanceOf(IOException.class);
        files.get(reader).setDiskFull(false);
        awaitFile(reader, id, 60_000);
    }

    @Test
    void searchForAnOfflineFileHasABoundedRateAndReportsNoEndlessProgress() {
        startServers(1, 0, 0, 0, 0, 0, 0);
        MediaId id = shareFile(simulation.getServer(0));
        fixture.awaitConvergence(0, 1, 2, 3, 4, 5);
        simulation.getServer(0).kill();
        simulation.selectServers(1, 2, 3, 4, 5).forEach(server -> {
            var _ = openFile(server, id, 0);
        });
        simulation.runFor(300_000);
        List<PathQuery> queries = new ArrayList<>();
        Map<SimulatedServer, List<Long>> progressByServer = new HashMap<>();
        simulation.addFrameListener((source, _, frame) -> {
            switch (MessageCodec.decode(frame)) {
                case Message.Media(PathQuery query) -> queries.add(query);
                case Message.Media(Reply reply)
                when reply.status() == Status.PENDING ->
                    progressByServer
                            .computeIfAbsent(source, _ -> new ArrayList<>())
                            .add(reply.progress());
                default -> {}
            }
        });

        simulation.runFor(240_000);

        // Each of 5 servers starts 2 searches, and each search crosses at most 10 links twice.
        assertThat(queries).hasSizeBetween(1, 200);
        assertThat(progressByServer.values())
                .isNotEmpty()
                .allSatisfy(values -> assertThat(values).containsOnly(values.getFirst()));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, FILE_BYTES - 1, FILE_BYTES})
    void meteredServerForwardsOnlyFilesWithinItsSizeLimit(int maxFetchedBytes) {
        meteredIndexes = Set.of(1);
        startServers(1, 0, 1, 2);
        files.get(simulation.getServer(1)).setMaxFetchedBytes(maxFetchedBytes);
        MediaId id = shareFile(simulation.getServer(0));
        isolateDepartedUploader(2);
        List<SimulatedServer> rangeRequesters = recordRangeRequesters();

        var _ = openFile(simulation.getServer(2), id, 0);
        simulation.runFor(DOWNLOAD_TIMEOUT_MILLIS);

        boolean isWithinLimit = maxFetchedBytes == FILE_BYTES;
        assertThat(rangeRequesters.contains(simulation.getServer(1))).isEqualTo(isWithinLimit);
        assertThat(files.get(simulation.getServer(2)).hasFile(id)).isEqualTo(isWithinLimit);
    }

    /** Servers 1 and 2 both reach the uploader. One of them is metered, or has a size limit below the file's length. */
    @CartesianTest
    void pathAvoidsAMeteredOrLimitedServer(
            @IntRangeSource(from = 1, to = 3) int avoidedIndex,
            @CartesianTest.Values(booleans = {false, true}) boolean isMetered) {
        meteredIndexes = isMetered ? Set.of(avoidedIndex) : Set.of();
        startServers(1, 0, 1, 2, 3);
        files.get(simulation.getServer(avoidedIndex)).setMaxFetchedBytes(isMetered ? FILE_BYTES : 1);
        MediaId id = shareFile(simulation.getServer(0));
        fixture.awaitConvergence(0, 1, 2, 3);
        EventId leaveId = fixture.setMembership(0, 0, "leave");
        IntStream.rangeClosed(1, 3).forEach(index -> fixture.awaitEvent(index, leaveId));
        fixture.getNetwork().cutGroups(simulation.selectServers(0), simulation.selectServers(3));
        List<SimulatedServer> rangeRequesters = recordRangeRequesters();

        var _ = openFile(simulation.getServer(3), id, 0);

        awaitFile(simulation.getServer(3), id, DOWNLOAD_TIMEOUT_MILLIS);
        assertThat(rangeRequesters).doesNotContain(simulation.getServer(avoidedIndex));
    }

    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "1, 3", "2, 3"})
    void pathBehindAMeteredServerAvoidsASecondOne(int avoidedIndex, int branchHopCount) {
        assertPathAvoidsMeteredBranch(avoidedIndex, branchHopCount);
    }

    @Test
    @ExpectedToFail(
            value = "only the first 4 hops of a search delay their queries to metered peers",
            withExceptions = AssertionError.class)
    void pathAvoidsAMeteredServerFromTheFifthHop() {
        // Either branch can win the race, so a single distance can pass by chance.
        IntStream.rangeClosed(4, 8).forEach(branchHopCount -> assertPathAvoidsMeteredBranch(2, branchHopCount));
    }

    /**
     * The reader is at the end of a chain, {@code branchHopCount} hops from the metered server 3. Servers 1 and 2 reach
     * both that server and the uploader.
     */
    private void assertPathAvoidsMeteredBranch(int avoidedIndex, int branchHopCount) {
        int readerIndex = 3 + branchHopCount;
        int[] indexes = IntStream.rangeClosed(0, readerIndex).toArray();
        meteredIndexes = Set.of(avoidedIndex, 3);
        startServers(1, indexes);
        MediaId id = shareFile(simulation.getServer(0));
        fixture.awaitConvergence(indexes);
        fixture.setMembership(0, 0, "leave");
        simulation.runFor(30_000);
        List<SimulatedServer> servers = simulation.getServers();
        for (int index = 4; index <= readerIndex; index++) {
            fixture.getNetwork().cutGroups(List.of(servers.get(index)), servers.subList(0, index - 1));
        }
        fixture.getNetwork().cutGroups(simulation.selectServers(3), simulation.selectServers(0));
        fixture.awaitEvent(readerIndex, fixture.sendMessage(1));
        fixture.awaitEvent(readerIndex, fixture.sendMessage(2));
        simulation.runFor(60_000);
        List<SimulatedServer> rangeRequesters = recordRangeRequesters();

        var _ = openFile(servers.get(readerIndex), id, 0);

        awaitFile(servers.get(readerIndex), id, DOWNLOAD_TIMEOUT_MILLIS);
        assertThat(rangeRequesters).doesNotContain(servers.get(avoidedIndex));
    }

    /** Only servers with adjacent indexes are connected, and every {@code meteredInterval}th server is metered. */
    @ParameterizedTest
    @CsvSource({"8, 1", "16, 2"})
    void fileCrossesAChainOfMeteredServers(int serverCount, int meteredInterval) {
        int[] indexes = IntStream.range(0, serverCount).toArray();
        meteredIndexes = Arrays.stream(indexes)
                .filter(index -> index % meteredInterval == 0)
                .boxed()
                .collect(Collectors.toSet());
        startServers(1, indexes);
        MediaId id = shareFile(simulation.getServer(0));
        fixture.awaitConvergence(indexes);
        fixture.setMembership(0, 0, "leave");
        simulation.runFor(30_000);
        List<SimulatedServer> servers = simulation.getServers();
        for (int index = 2; index < serverCount; index++) {
            fixture.getNetwork().cutGroups(List.of(servers.get(index)), servers.subList(0, index - 1));
        }
        fixture.awaitEvent(serverCount - 1, fixture.sendMessage(1));

        repeatRequests(servers.getLast(), List.of(id), DOWNLOAD_TIMEOUT_MILLIS);

        assertThat(files.get(servers.getLast()).hasFile(id)).isTrue();
    }

    @Test
    void repeatedRequestsForAnOfflineFileRarelyReachAMeteredMember() {
        meteredIndexes = Set.of(3);
        startServers(1, 0, 1, 2, 3);
        MediaId id = shareFile(simulation.getServer(0));
        fixture.awaitConvergence(0, 1, 2, 3);
        simulation.getServer(0).kill();
        repeatRequests(simulation.getServer(1), List.of(id), 200_000);
        List<PathQuery> queries = new ArrayList<>();
        simulation.addFrameListener((_, target, frame) -> {
            if (target.getIndex() == 3 && MessageCodec.decode(frame) instanceof Message.Media(PathQuery query)) {
                queries.add(query);
            }
        });

        repeatRequests(simulation.getServer(1), List.of(id), 600_000);

        // Each of 2 neighbors sends at most 3 queries.
        assertThat(queries).hasSizeBetween(1, 6);
    }

    @Test
    void requestsForOfflineFilesDoNotStarveAnotherPathSearch() {
        startServers(1, 0, 1, 2, 3);
        List<MediaId> offlineIds = IntStream.range(0, 120)
                .mapToObj(_ -> shareFile(simulation.getServer(3)))
                .toList();
        MediaId id = shareFile(simulation.getServer(0));
        fixture.awaitConvergence(0, 1, 2, 3);
        simulation.getServer(3).kill();
        isolateDepartedUploader(2);
        SimulatedServer reader = simulation.getServer(2);
        repeatRequests(reader, offlineIds, 60_000);

        var _ = openFile(reader, id, 0);
        repeatRequests(reader, offlineIds, 60_000);

        assertThat(files.get(reader).hasFile(id)).isTrue();
    }

    /** The uploader's removal check for each room lasts until its timeout, because server 2 is unreachable. */
    @Test
    void departedUploaderChecksItsRoomsConcurrently() {
        startServers(1, 0, 1, 2);
        List<MediaId> ids = new ArrayList<>();
        for (int roomIndex = 0; roomIndex < 12; roomIndex++) {
            fixture = new Fixture(simulation, simulation.createRoom(simulation.getServers()));
            ids.add(shareFile(simulation.getServer(0)));
            leaveRoomAsUploader();
        }
        fixture.getNetwork().cutGroups(simulation.selectServers(0), simulation.selectServers(2));
        simulation.runFor(10_000);
        SimulatedServer reader = simulation.getServer(2);

        repeatRequests(reader, ids, 60_000);

        assertThat(ids).allMatch(files.get(reader)::hasFile);
    }

    /** With seed 90, two servers with full disks lie between the uploader and the reader. */
    static IntStream listSeeds() {
        return IntStream.concat(IntStream.range(0, 40), IntStream.of(90));
    }

    /** Starts one server for each element of {@code siteIndexes}. */
    private void startServers(long seed, int... siteIndexes) {
        simulation = new Simulation(seed, siteIndexes.length);
        simulation.setRoomVersion(RoomVersion.WEFT_1);
        simulation.getServers().forEach(server -> server.setSite("site" + siteIndexes[server.getIndex()]));
        meteredIndexes.forEach(index -> simulation.getServer(index).setMetered(true));
        fixture = Fixture.createFixture(simulation, siteIndexes.length);
        for (SimulatedServer server : simulation.getServers()) {
            files.put(server, new MemoryMediaFiles(simulation, server));
            services.put(server, server.getNode().startMedia(files.get(server), server.getProcess()::getView, _ -> -1));
        }
        simulation.runFor(30_000);
    }

    private void leaveRoomAsUploader() {
        fixture.awaitConvergence(0, 1, 2);
        EventId leaveId = fixture.setMembership(0, 0, "leave");
        fixture.awaitEvent(1, leaveId);
        fixture.awaitEvent(2, leaveId);
    }

    /** Makes server 0 leave the room, and cuts it from the server at {@code readerIndex}. */
    private void isolateDepartedUploader(int readerIndex) {
        leaveRoomAsUploader();
        fixture.getNetwork().cutGroups(simulation.selectServers(0), simulation.selectServers(readerIndex));
    }

    private List<SimulatedServer> recordRangeRequesters() {
        List<SimulatedServer> requesters = new ArrayList<>();
        simulation.addFrameListener((source, _, frame) -> {
            if (MessageCodec.decode(frame) instanceof Message.Media(RangeRequest _)) {
                requesters.add(source);
            }
        });
        return requesters;
    }

    private void repeatRequests(SimulatedServer reader, List<MediaId> ids, long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += REQUEST_INTERVAL_MILLIS) {
            ids.forEach(id -> {
                var _ = openFile(reader, id, 0);
            });
            simulation.runFor(REQUEST_INTERVAL_MILLIS);
        }
    }

    private MediaId shareFile(SimulatedServer server) {
        SimulatedUser user = fixture.getUser(server.getIndex());
        MediaId id = files.get(server).addUpload(user.id(), FILE_BYTES);
        String content = "{\"msgtype\":\"m.file\",\"url\":\"mxc://" + server.getName() + "/" + id + "\"}";
        simulation.awaitResult(
                user.sendEvents(fixture.roomId(), List.of(user.createBody(EventTypes.MESSAGE, null, content))));
        return id;
    }

    private CompletableFuture<?> openFile(SimulatedServer server, MediaId id, long timeoutMillis) {
        CompletableFuture<Void> start = new CompletableFuture<>();
        CompletableFuture<?> download = start.thenCompose(_ -> services.get(server)
                .openFile(id, fixture.getUser(server.getIndex()).id(), timeoutMillis));
        server.getProcess().runTask(() -> start.complete(null));
        return download;
    }

    /** Requests the upload {@code id} of server 0 once, with the default timeout. */
    private Optional<MediaManifest> downloadById(int readerIndex, MediaId id) {
        SimulatedServer reader = simulation.getServer(readerIndex);
        CompletableFuture<Void> start = new CompletableFuture<>();
        CompletableFuture<Optional<MediaManifest>> download = start.thenCompose(_ -> services.get(reader)
                .openFile(
                        simulation.getServer(0).getName(),
                        id,
                        new MediaReader(fixture.getUser(readerIndex).id(), null),
                        20_000));
        reader.getProcess().runTask(() -> start.complete(null));
        simulation.runUntil(download::isDone, 21_000, () -> "the request has not ended");
        return download.join();
    }

    private void awaitFile(SimulatedServer server, MediaId id, long timeoutMillis) {
        simulation.runUntil(
                () -> files.get(server).hasFile(id),
                timeoutMillis,
                () -> "stored length: " + files.get(server).getStoredLength(id));
    }
}
