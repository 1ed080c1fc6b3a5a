package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.federation.media.MediaManifest;
import org.dunmore.weft.federation.media.MediaReader;
import org.dunmore.weft.federation.media.MediaService;
import org.dunmore.weft.federation.wire.MediaId;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The operator's erasure of an uncited upload binds each member that can reach its origin. */
class ErasedUploadPathTest {
    private final Simulation simulation = new Simulation(1, 4);
    private final Fixture fixture = Fixture.createFixture(simulation, 4);
    private final List<MediaService> services = new ArrayList<>();

    @Test
    void memberThatIsConnectedToTheOriginSuppliesNoErasedUpload() {
        List<MemoryMediaFiles> files = new ArrayList<>();
        for (SimulatedServer server : simulation.getServers()) {
            files.add(new MemoryMediaFiles(simulation, server));
            services.add(server.getNode().startMedia(files.getLast(), server.getProcess()::getView, _ -> -1));
        }
        fixture.getNetwork().cutGroups(simulation.selectServers(0), simulation.selectServers(2, 3));
        fixture.getNetwork().cutGroups(simulation.selectServers(1), simulation.selectServers(3));
        simulation.runFor(60_000);
        fixture.awaitEvent(3, fixture.sendMessage(0));
        MediaId id = files.getFirst().addUpload(fixture.getUser(0).id(), 5000);
        var _ = downloadById(1, id).orElseThrow();

        simulation.getServer(0).getProcess().runTask(() -> services.getFirst().eraseUncitedUpload(id));
        simulation.runFor(10_000);

        assertThat(downloadById(3, id)).isEmpty();
    }

    @Test
    @ExpectedToFail(value = "a lost event may cite the file", withExceptions = AssertionError.class)
    void erasedUploadIsDeletedDuringARecovery() {
        SimulatedServer server = simulation.getServer(0);
        MemoryMediaFiles files = new MemoryMediaFiles(simulation, server);
        MediaService service = server.getNode().startMedia(files, server.getProcess()::getView, _ -> -1);
        service.setRecoveryCheck(_ -> true, () -> false);
        MediaId id = files.addUpload(fixture.getUser(0).id(), 5000);

        server.getProcess().runTask(() -> service.eraseUncitedUpload(id));
        simulation.runFor(60_000);

        assertThat(files.hasFile(id)).as("the file is stored").isFalse();
    }

    private Optional<MediaManifest> downloadById(int readerIndex, MediaId id) {
        CompletableFuture<Void> start = new CompletableFuture<>();
        CompletableFuture<Optional<MediaManifest>> download = start.thenCompose(_ -> services.get(readerIndex)
                .openFile(
                        simulation.getServer(0).getName(),
                        id,
                        new MediaReader(fixture.getUser(readerIndex).id(), null),
                        20_000));
        simulation.getServer(readerIndex).getProcess().runTask(() -> start.complete(null));
        simulation.runUntil(download::isDone, 21_000, () -> "the request has not ended");
        return download.exceptionally(_ -> Optional.empty()).join();
    }
}
