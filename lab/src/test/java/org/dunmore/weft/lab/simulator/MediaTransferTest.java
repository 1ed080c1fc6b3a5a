package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.lab.simulator.Fixture.rewriteMessages;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.ForwardingProtocol;
import org.dunmore.weft.federation.media.MediaService;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.federation.wire.MediaMessage;
import org.dunmore.weft.federation.wire.MediaMessage.Reply;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.params.IntRangeSource;

/** Files between two unlabeled sites with a satellite link. Server 0, in the west, uploads. Times are simulated. */
@Tag("slow")
class MediaTransferTest {
    private static final int FILE_BYTES = 3_000_000;
    private static final int INJECTED_REQUEST_ID = 1000;

    private final Map<SimulatedServer, MemoryMediaFiles> files = new HashMap<>();
    private final Map<SimulatedServer, MediaService> services = new HashMap<>();
    private final Map<String, List<Long>> connectionIds = new HashMap<>();
    private Simulation simulation;
    private Fixture fixture;
    private List<SimulatedServer> members;
    private List<SimulatedServer> west;
    private List<SimulatedServer> east;
    private long eastboundFileBytes;

    @Test
    void fileCrossesOnceForASiteAndResumesAfterCuts() {
        createSites(6, 2_000_000);
        startServers();
        MediaId id = shareFile(FILE_BYTES);
        east.forEach(server -> requestFile(server, id));
        simulation.runUntil(
                () -> eastboundFileBytes > FILE_BYTES / 2, 30_000, () -> "half of the file has not crossed");
        fixture.getNetwork().cutGroups(west, east);
        simulation.runFor(200_000);
        fixture.getNetwork().healNetwork();
        awaitFile(east, id, 60_000);
        // The cut loses the window in flight. A restart of the transfer would add half of the file.
        assertThat(eastboundFileBytes).isLessThan(FILE_BYTES * 5L / 4);
    }

    @Test
    void citationsOfEarlierEventsAreIndexedAfterAnUpgrade() {
        fixture = Fixture.createFixture(1);
        SimulatedServer server = fixture.getServer(0);
        MemoryMediaFiles uploads = new MemoryMediaFiles(fixture.simulation(), server);
        MediaId id = uploads.addUpload(fixture.getUser(0).id(), 100);
        citeFile(fixture.getUser(0), fixture.roomId(), id);
        fixture.sendMessages(0, 3000);

        MediaService service = server.getNode().startMedia(uploads, server.getProcess()::getView, _ -> -1);
        fixture.simulation().runFor(2000);

        assertThat(service.isCited(id)).isTrue();
    }

    /** The wiped server imports a remote user's forward and then the uploader's, before the upload returns. */
    @Test
    void forwardsOfAnEncryptedAttachmentEndNoRightAfterAWipe() {
        createSites(1, 2_000_000);
        startServers();
        SimulatedServer origin = west.getFirst();
        MediaId id = files.get(origin).addUpload(fixture.getUser(0).id(), 2000);
        String content = "{\"msgtype\":\"m.file\",\"file\":{\"url\":\"mxc://" + origin.getName() + "/" + id + "\"}}";
        for (SimulatedUser user : List.of(fixture.getUser(1), fixture.getUser(0))) {
            simulation.awaitResult(
                    user.sendEvents(fixture.roomId(), List.of(user.createBody(EventTypes.MESSAGE, null, content))));
            fixture.awaitConvergence(0, 1);
        }

        fixture.restartServer(0, SimulatedServer::wipeDisk);
        MemoryMediaFiles newFiles = new MemoryMediaFiles(simulation, origin);
        MediaService service = origin.getNode().startMedia(newFiles, origin.getProcess()::getView, _ -> -1);
        fixture.awaitConvergence(0, 1);
        assertThat(service.hasCitation(id)).as("the remote forward is indexed").isTrue();
        newFiles.restoreUpload(files.get(origin), id);
        origin.getProcess().runTask(() -> service.verifyCitations(id));
        simulation.runFor(60_000);

        assertThat(service.isUncitedUpload(id))
                .as("the file is served by its ID")
                .isTrue();
    }

    @Test
    void pendingFilesWaitForAHeal() {
        createSites(3, 1_000_000);
        startServers();
        List<MediaId> ids =
                Stream.generate(() -> shareFile(50_000_000)).limit(10).toList();
        fixture.getNetwork().cutGroups(west, east);
        EventId lastEventId = fixture.sendMessages(0, 15_000);
        ids.forEach(id -> east.forEach(server -> requestFile(server, id)));
        simulation.runFor(90_000);
        fixture.getNetwork().healNetwork();
        fixture.awaitEvent(east.getFirst().getIndex(), lastEventId);
        assertThat(eastboundFileBytes).isLessThan(50_000);
        simulation.runFor(60_000);
        assertThat(eastboundFileBytes).isGreaterThan(4_000_000);
    }

    @Test
    void anyMemberSuppliesAFileWhoseOriginIsOffline() {
        createSites(6, 10_000_000);
        startServers();
        MediaId id = shareFile(FILE_BYTES);
        requestFile(west.getLast(), id);
        awaitFile(List.of(west.getLast()), id, 5000);
        west.getFirst().kill();
        east.forEach(server -> requestFile(server, id));
        awaitFile(east, id, 20_000L * west.size());
        assertThat(eastboundFileBytes).isLessThan(FILE_BYTES * 11L / 10);
    }

    @Test
    void fileTakesTheOnlyPathBetweenTwoSites() {
        createSites(3, 10_000_000);
        startServers();
        fixture.getNetwork().cutGroups(west, east);
        fixture.getNetwork().healNetwork(List.of(west.getLast()), List.of(east.getLast()));
        simulation.runFor(60_000);
        MediaId id = shareFile(FILE_BYTES);
        east.forEach(server -> requestFile(server, id));
        awaitFile(east, id, 120_000);
    }

    /** Depending on the ranks of its ends, the path is an edge of the room's tree or a bridge between two trees. */
    @CartesianTest
    void fileCrossesOnceThroughAnyPairOfServers(
            @IntRangeSource(from = 0, to = 4) int westIndex, @IntRangeSource(from = 0, to = 4) int eastIndex) {
        MediaId id = shareFileThroughPair(westIndex, eastIndex);

        east.forEach(server -> requestFile(server, id));

        awaitFile(east, id, 120_000);
        assertThat(eastboundFileBytes).isLessThan(FILE_BYTES * 11L / 10);
    }

    @Test
    void fileCrossesABridgeWhoseServerHasNoReader() {
        for (int westIndex = 0; westIndex < 4; westIndex++) {
            for (int eastIndex = 0; eastIndex < 4; eastIndex++) {
                MediaId id = shareFileThroughPair(westIndex, eastIndex);
                SimulatedServer reader = east.get((eastIndex + 1) % east.size());

                requestFile(reader, id);

                awaitFile(List.of(reader), id, 120_000);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void memberThatOnlyClaimsToFetchIsBypassed(boolean claimsProgress) {
        createSites(3, 10_000_000);
        List<SimulatedServer> withholders = new ArrayList<>();
        east.forEach(server -> rewriteMessages(
                server,
                message -> withholders.contains(server) && message instanceof Message.Media(Reply reply)
                        ? new Message.Media(new Reply(
                                reply.requestId(),
                                MediaMessage.Status.PENDING,
                                claimsProgress ? simulation.getNowMillis() : 0,
                                new byte[0]))
                        : message));
        startServers();
        for (SimulatedServer reader : east.subList(0, 2)) {
            withholders.clear();
            east.stream().filter(server -> !server.equals(reader)).forEach(withholders::add);
            MediaId id = shareFile(100_000);
            requestFile(reader, id);
            awaitFile(List.of(reader), id, claimsProgress ? 1_860_000 : 60_000);
        }
    }

    /** The uploader leaves before the east joins. With {@code witnessLeaves}, so does the only member that it knows. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laterMembersGetTheFileOfAServerThatHasLeft(boolean witnessLeaves) {
        createSites(3, 10_000_000);
        startServers(2);
        MediaId id = shareFile(FILE_BYTES);
        fixture.awaitEvent(1, fixture.setMembership(0, 0, "leave"));
        for (SimulatedServer server : east) {
            simulation.awaitResult(fixture.getUser(server.getIndex()).joinRoom(fixture.roomId(), west.get(1)));
        }
        fixture.awaitConvergence(1, 3, 4, 5);
        if (witnessLeaves) {
            fixture.setMembership(1, 1, "leave");
        }
        simulation.runFor(30_000);

        east.forEach(server -> requestFile(server, id));

        awaitFile(east, id, 30_000);
        assertThat(eastboundFileBytes).isLessThan(FILE_BYTES * 11L / 10);
    }

    /** Server 3 has not learned of its ban. With {@code witnessLeaves}, the uploader does not know the banning server. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void serverThatHasLeftSuppliesNoServerThatWasBannedLater(boolean witnessLeaves) {
        createSites(3, 10_000_000);
        startServers(2);
        simulation.awaitResult(fixture.getUser(3).joinRoom(fixture.roomId(), west.getFirst()));
        simulation.awaitResult(fixture.getUser(0)
                .setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(1), 50, fixture.getUser(2), 50)));
        fixture.awaitConvergence(0, 1, 3);
        MediaId id = shareFile(FILE_BYTES);
        fixture.awaitEvent(3, fixture.setMembership(0, 0, "leave"));
        simulation.runFor(10_000);
        fixture.getNetwork().cutGroups(simulation.selectServers(1, 2), east);
        if (witnessLeaves) {
            fixture.awaitEvent(1, simulation.awaitResult(fixture.getUser(2).joinRoom(fixture.roomId(), west.get(1))));
            fixture.awaitEvent(2, fixture.setMembership(1, 1, "leave"));
        }
        fixture.setMembership(witnessLeaves ? 2 : 1, 3, "ban");

        requestFile(east.getFirst(), id);
        simulation.runFor(120_000);

        assertThat(east.getFirst().isJoined(fixture.roomId())).isTrue();
        assertThat(eastboundFileBytes).isZero();
    }

    @Test
    void serverThatHasLeftSuppliesAMemberWhileTheOthersAreDown() {
        createSites(2, 10_000_000);
        startServers(3);
        MediaId id = shareFile(FILE_BYTES);
        fixture.awaitEvent(2, fixture.setMembership(0, 0, "leave"));
        west.get(1).kill();

        requestFile(east.getFirst(), id);

        awaitFile(List.of(east.getFirst()), id, 30_000);
    }

    /** Server 1 uploads and leaves. Server 2 has no moderator. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void serverThatHasLeftSuppliesAFileWhoseSealIsLiftedLater(int readerIndex) {
        createSites(2, 10_000_000);
        startServers(3);
        setSeal(1, true);
        fixture.awaitConvergence(0, 1, 2);
        MediaId id = files.get(west.get(1)).addUpload(fixture.getUser(1).id(), 2000);
        citeFile(fixture.getUser(1), fixture.roomId(), id);
        fixture.awaitEvent(0, fixture.setMembership(1, 1, "leave"));
        simulation.runFor(30_000);
        EventId liftId = setSeal(1, false);
        fixture.awaitEvent(2, liftId);

        requestFile(fixture.getServer(readerIndex), id);

        awaitFile(simulation.selectServers(readerIndex), id, 30_000);
        assertThat(fixture.hasEvent(1, liftId)).isFalse();
    }

    /** Server 1 uploads and leaves. Server 0, which has the only moderator, stops after the lift. */
    @Test
    @ExpectedToFail(
            value = "a server that has left supplies a sealed file only to a moderator's server",
            withExceptions = AssertionError.class)
    void serverThatHasLeftSuppliesAnUnsealedFileWhileTheModeratorIsDown() {
        createSites(2, 10_000_000);
        startServers(3);
        setSeal(1, true);
        fixture.awaitConvergence(0, 1, 2);
        MediaId id = files.get(west.get(1)).addUpload(fixture.getUser(1).id(), 2000);
        citeFile(fixture.getUser(1), fixture.roomId(), id);
        fixture.awaitEvent(0, fixture.setMembership(1, 1, "leave"));
        simulation.runFor(30_000);
        fixture.awaitEvent(2, setSeal(1, false));
        west.getFirst().kill();

        requestFile(east.getFirst(), id);

        awaitFile(List.of(east.getFirst()), id, 120_000);
    }

    @Test
    void serverThatHasLeftSuppliesAFileWhoseRedactionIsCanceledLater() {
        createSites(2, 10_000_000);
        simulation.setErasureQuarantine(Duration.ofDays(7));
        startServers(3);
        simulation.awaitResult(fixture.getUser(0).setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(2), 50)));
        MediaId id = files.get(west.get(1)).addUpload(fixture.getUser(1).id(), 2000);
        EventId eventId = citeFile(fixture.getUser(1), fixture.roomId(), id);
        fixture.awaitConvergence(0, 1, 2);
        fixture.getNetwork().cutGroups(simulation.selectServers(0), simulation.selectServers(1, 2, 3));
        EventId demotionId = simulation.awaitResult(
                fixture.getUser(0).setPowerLevels(fixture.roomId(), Map.of(fixture.getUser(2), 0)));
        fixture.awaitEvent(1, fixture.redactEvent(2, eventId));
        fixture.awaitEvent(2, fixture.setMembership(1, 1, "leave"));
        simulation.runFor(30_000);
        fixture.getNetwork().healNetwork();
        fixture.awaitConvergence(0, 2);

        requestFile(west.getFirst(), id);

        awaitFile(List.of(west.getFirst()), id, 30_000);
        assertThat(fixture.hasEvent(1, demotionId)).isFalse();
    }

    /** Server 1 uploads a sealed file. Only server 0 has a moderator. */
    @ParameterizedTest
    @CsvSource({
        "0, true, false, AVAILABLE",
        "2, true, false, UNAVAILABLE",
        "0, false, false, UNAVAILABLE",
        "0, true, true, UNAVAILABLE"
    })
    void hiddenFileIsSuppliedOnlyByAServerThatHasLeftAndOnlyToAModerator(
            int requesterIndex, boolean uploaderLeaves, boolean uploaderRedacts, MediaMessage.Status expected) {
        createSites(2, 10_000_000);
        recordConnections(west.get(1));
        startServers(3);
        setSeal(1, true);
        fixture.awaitConvergence(0, 1, 2);
        MediaId id = files.get(west.get(1)).addUpload(fixture.getUser(1).id(), 2000);
        EventId eventId = citeFile(fixture.getUser(1), fixture.roomId(), id);
        if (uploaderRedacts) {
            fixture.redactEvent(1, eventId);
        }
        if (uploaderLeaves) {
            fixture.setMembership(1, 1, "leave");
        }
        simulation.runFor(10_000);

        assertThat(requestManifest(requesterIndex, 1, new MediaMessage.Reference(fixture.roomId(), eventId, id)))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void grantRevocationGoesOnlyToAServerThatCanAcknowledgeIt(boolean hasFeature) {
        createSites(1, 10_000_000);
        recordConnections(west.getFirst());
        rewriteMessages(
                east.getFirst(),
                message -> message instanceof Message.Hello hello
                        ? new Message.Hello(
                                hello.features().stream()
                                        .filter(name ->
                                                hasFeature || !name.equals(MediaMessage.GrantRevocation.FEATURE))
                                        .toList(),
                                hello.siteName(),
                                hello.run(),
                                hello.release())
                        : message);
        startServers();
        List<MediaId> revokedIds = new ArrayList<>();
        simulation.addFrameListener((_, _, frame) -> {
            if (MessageCodec.decode(frame) instanceof Message.Media(MediaMessage.GrantRevocation revocation)) {
                revokedIds.add(revocation.mediaId());
            }
        });
        MediaId id = files.get(west.getFirst()).addUpload(fixture.getUser(0).id(), 2000);
        assertThat(requestManifest(1, 0, MediaMessage.Reference.createUncited(id)))
                .isEqualTo(MediaMessage.Status.AVAILABLE);

        citeFile(fixture.getUser(0), fixture.roomId(), id);
        simulation.runFor(60_000);

        assertThat(revokedIds).hasSize(hasFeature ? 1 : 0);
    }

    @Test
    void bannedServerGetsNoPartOfAFile() {
        createSites(1, 10_000_000);
        List<Message> injectedMessages = new ArrayList<>();
        rewriteMessages(
                east.getFirst(), message -> injectedMessages.isEmpty() ? message : injectedMessages.removeFirst());
        startServers();
        MediaId id = shareFile(FILE_BYTES);
        Room room = fixture.getRoom(0);
        MediaMessage.Reference reference = new MediaMessage.Reference(
                room.getId(), room.getEvent(room.getLength() - 1).getId(), id);
        List<Message> requests = List.of(
                new Message.Media(new MediaMessage.ManifestRequest(1, reference, 8)),
                new Message.Media(new MediaMessage.RangeRequest(2, reference, 0, 100)));
        List<MediaMessage.Status> statuses = new ArrayList<>();
        simulation.addFrameListener((_, _, frame) -> {
            if (MessageCodec.decode(frame) instanceof Message.Media(Reply reply)) {
                statuses.add(reply.status());
            }
        });
        for (MediaMessage.Status expected : List.of(MediaMessage.Status.AVAILABLE, MediaMessage.Status.UNAVAILABLE)) {
            statuses.clear();
            injectedMessages.addAll(requests);
            simulation.runUntil(() -> statuses.size() == requests.size(), 120_000, () -> "replies: " + statuses);
            assertThat(statuses).containsOnly(expected);
            fixture.setMembership(0, 1, "ban");
        }
    }

    /** The first case exceeds the limit of concurrent fetches, and the second the lifetime of a fetch. */
    @ParameterizedTest
    @CsvSource({"300, 60000", "1, 90000000"})
    void forwardsOfASplitAreFetchedAfterTheHeal(int fileCount, long splitMillis) {
        List<MediaId> ids = forwardFilesInASplit(fileCount);
        simulation.runFor(splitMillis);
        fixture.getNetwork().healNetwork();
        awaitRetention(ids);
    }

    @Test
    void forwardIsFetchedWhenItsServerRejoinsTheRoomOfTheOriginal() {
        List<MediaId> ids = forwardFilesInASplit(1);
        leaveAndHeal();
        simulation.awaitResult(fixture.getUser(1).joinRoom(fixture.roomId(), west.getFirst()));
        awaitRetention(ids);
    }

    @Test
    @ExpectedToFail(
            value = "only a server with a joined user may read the files of a room",
            withExceptions = AssertionError.class)
    void forwardIsFetchedAfterItsServerHasLeftTheRoomOfTheOriginal() {
        List<MediaId> ids = forwardFilesInASplit(1);
        leaveAndHeal();
        awaitRetention(ids);
    }

    private MediaId shareFileThroughPair(int westIndex, int eastIndex) {
        createSites(4, 10_000_000);
        simulation.setRoomVersion(RoomVersion.WEFT_1);
        startServers();
        fixture.getNetwork().cutGroups(west, east);
        fixture.getNetwork().healNetwork(List.of(west.get(westIndex)), List.of(east.get(eastIndex)));
        simulation.runFor(60_000);
        return shareFile(FILE_BYTES);
    }

    private List<MediaId> forwardFilesInASplit(int fileCount) {
        createSites(1, 10_000_000);
        startServers();
        List<MediaId> ids =
                Stream.generate(() -> shareFile(2000)).limit(fileCount).toList();
        SimulatedUser forwarder = fixture.getUser(1);
        RoomId targetRoomId = simulation.awaitResult(forwarder.createRoom("public"));
        fixture.getNetwork().cutGroups(west, east);
        ids.forEach(id -> citeFile(forwarder, targetRoomId, id));
        return ids;
    }

    private void leaveAndHeal() {
        EventId leaveId = fixture.setMembership(1, 1, "leave");
        simulation.runFor(60_000);
        fixture.getNetwork().healNetwork();
        fixture.awaitEvent(0, leaveId);
    }

    private void awaitRetention(List<MediaId> ids) {
        MemoryMediaFiles forwarderFiles = files.get(east.getFirst());
        simulation.runUntil(
                () -> ids.stream().allMatch(forwarderFiles::isRetained),
                600_000,
                () -> "retained files: "
                        + ids.stream().filter(forwarderFiles::isRetained).count());
    }

    private EventId setSeal(int targetIndex, boolean isSealed) {
        SimulatedUser owner = fixture.getUser(0);
        String stateKey = "user:" + fixture.getUser(targetIndex).id();
        return simulation.awaitResult(owner.sendEvents(
                fixture.roomId(),
                List.of(owner.createBody(EventTypes.SEAL, stateKey, "{\"sealed\":" + isSealed + "}"))));
    }

    /** Records the connections of {@code source} to each peer, from its next start. */
    private void recordConnections(SimulatedServer source) {
        source.setProtocolWrapper(process -> new ForwardingProtocol(process.getNode()) {
            @Override
            public long poll() {
                return delegate.poll();
            }

            @Override
            public List<Effect> drainEffects() {
                return delegate.drainEffects();
            }

            @Override
            public void onSecured(long connectionId, ServerCertificate certificate) {
                connectionIds
                        .computeIfAbsent(certificate.name(), _ -> new ArrayList<>())
                        .add(connectionId);
                delegate.onSecured(connectionId, certificate);
            }

            @Override
            public long onAccepted(ServerCertificate certificate, int roundTripMillis, int handshakeMillis) {
                long connectionId = delegate.onAccepted(certificate, roundTripMillis, handshakeMillis);
                connectionIds
                        .computeIfAbsent(certificate.name(), _ -> new ArrayList<>())
                        .add(connectionId);
                return connectionId;
            }
        });
    }

    /** Sends the request whether or not the requester shows the citation. */
    private MediaMessage.Status requestManifest(int requesterIndex, int sourceIndex, MediaMessage.Reference reference) {
        SimulatedServer requester = fixture.getServer(requesterIndex);
        List<MediaMessage.Status> statuses = new ArrayList<>();
        simulation.addFrameListener((_, target, sentFrame) -> {
            if (target.equals(requester)
                    && MessageCodec.decode(sentFrame) instanceof Message.Media(Reply reply)
                    && reply.requestId() == INJECTED_REQUEST_ID) {
                statuses.add(reply.status());
            }
        });
        SimulatedServer source = fixture.getServer(sourceIndex);
        // Another room keeps the two connected.
        RoomId otherRoomId = simulation.awaitResult(fixture.getUser(sourceIndex).createRoom("public"));
        simulation.awaitResult(fixture.getUser(requesterIndex).joinRoom(otherRoomId, source));
        byte[] frame = MessageCodec.encode(
                new Message.Media(new MediaMessage.ManifestRequest(INJECTED_REQUEST_ID, reference, 0)));
        connectionIds
                .get(requester.getName())
                .forEach(
                        id -> source.getProcess().runTask(() -> source.getNode().onFrame(id, frame)));
        simulation.runUntil(() -> !statuses.isEmpty(), 30_000, () -> "no reply");
        return statuses.getFirst();
    }

    private EventId citeFile(SimulatedUser user, RoomId roomId, MediaId id) {
        String content =
                "{\"msgtype\":\"m.file\",\"url\":\"mxc://" + user.server().getName() + "/" + id + "\"}";
        return fixture.simulation()
                .awaitResult(user.sendEvents(roomId, List.of(user.createBody(EventTypes.MESSAGE, null, content))));
    }

    private void createSites(int siteSize, int bitsPerSecond) {
        simulation = new Simulation(1, 2 * siteSize);
        west = simulation.getServers().subList(0, siteSize);
        east = simulation.getServers().subList(siteSize, 2 * siteSize);
        simulation.getNetwork().addLink(west, east, bitsPerSecond, 600, 0);
        simulation.addFrameListener((source, target, frame) -> {
            if (west.contains(source)
                    && east.contains(target)
                    && MessageCodec.decode(frame) instanceof Message.Media(Reply reply)) {
                eastboundFileBytes += reply.bytes().length;
            }
        });
    }

    private void startServers() {
        startServers(simulation.getServers().size());
    }

    private void startServers(int memberCount) {
        members = simulation.getServers().subList(0, memberCount);
        fixture = Fixture.createFixture(simulation, memberCount);
        for (SimulatedServer server : simulation.getServers()) {
            files.put(server, new MemoryMediaFiles(simulation, server));
            services.put(server, server.getNode().startMedia(files.get(server), server.getProcess()::getView, _ -> -1));
        }
        simulation.runFor(30_000);
    }

    private MediaId shareFile(int length) {
        SimulatedUser user = fixture.getUser(0);
        MediaId id = files.get(user.server()).addUpload(user.id(), length);
        EventId eventId = citeFile(user, fixture.roomId(), id);
        members.forEach(server -> fixture.awaitEvent(server.getIndex(), eventId));
        return id;
    }

    private void requestFile(SimulatedServer server, MediaId id) {
        server.getProcess().runTask(() -> {
            var _ = services.get(server)
                    .openFile(id, fixture.getUser(server.getIndex()).id(), 0);
        });
    }

    private void awaitFile(List<SimulatedServer> servers, MediaId id, long timeoutMillis) {
        simulation.runUntil(
                () -> servers.stream().allMatch(server -> files.get(server).hasFile(id)),
                timeoutMillis,
                () -> "stored lengths: "
                        + servers.stream()
                                .map(server -> files.get(server).getStoredLength(id))
                                .toList());
    }
}
