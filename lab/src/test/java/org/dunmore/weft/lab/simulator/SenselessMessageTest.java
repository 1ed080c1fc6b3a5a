package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.view.ViewRegistry;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.Node;
import org.dunmore.weft.federation.NodeSettings;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.federation.archive.ArchiveSettings;
import org.dunmore.weft.federation.bundle.BundleExport;
import org.dunmore.weft.federation.bundle.BundleImport;
import org.dunmore.weft.federation.bundle.ForgedBundles;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Server 1 sends well-formed messages of every type to a node on a copy of the disk of server 0, which restarts after each refusal. */
class SenselessMessageTest implements TimeSource {
    private static final int ROUND_COUNT = 60;

    private final Fixture fixture = new MailboxFixture(new Simulation(1, 2)).fixture;
    private final SimulatedDisk disk = createDisk();
    private long nowMillis;
    private long connectionId;
    private Node node = startNode();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void refusedMessageWritesNothingAndTheNodeRestarts(long seed) {
        MessageGenerator generator =
                new MessageGenerator(new Random(seed), fixture.getRoom(0), fixture.getUser(1), fixture.getUser(0));
        int refusalCount = 0;
        for (int round = 0; round < ROUND_COUNT; round++) {
            for (Class<?> type : MessageGenerator.listRecordTypes(Message.class)) {
                byte[] frame = generator.drawFrame(type);
                long writeCount = disk.getWriteCount();
                node.onFrame(connectionId, frame);
                if (runUntilIdle(node)) {
                    assertThat(disk.getWriteCount())
                            .as(
                                    "writes after the refused %s %s",
                                    type, HexFormat.of().formatHex(frame))
                            .isEqualTo(writeCount);
                    refusalCount++;
                    node = startNode();
                }
                nowMillis += 200;
                if (runUntilIdle(node)) {
                    node = startNode();
                }
            }
        }
        assertThat(refusalCount).isPositive();
        assertThat(startNode().getRooms().findRoom(fixture.roomId())).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void refusedRecordOfABundleWritesNothingAndTheNodeRestarts(long seed) {
        MessageGenerator generator =
                new MessageGenerator(new Random(seed), fixture.getRoom(0), fixture.getUser(1), fixture.getUser(0));
        for (int round = 0; round < ROUND_COUNT; round++) {
            for (Class<?> type : MessageGenerator.listRecordTypes(Message.class)) {
                importMessage(generator.drawFrame(type));
                nowMillis += 200;
                if (runUntilIdle(node)) {
                    node = startNode();
                }
            }
            node = startNode();
            BundleExport export =
                    node.getBundles().startExport(fixture.getServer(1).getName(), null, false);
            assertThat(Stream.generate(export::readChunk).takeWhile(Objects::nonNull))
                    .isNotEmpty();
        }
    }

    private void importMessage(byte[] frame) {
        BundleImport bundle = node.getBundles().startImport();
        bundle.addBytes(ForgedBundles.encodeBundle(
                fixture.getServer(1).getIdentity(),
                fixture.getServer(0).getIdentity().certificate().key(),
                fixture.roomId(),
                frame));
        long writeCount;
        do {
            writeCount = disk.getWriteCount();
        } while (bundle.runSlice());
        assertThat(disk.getWriteCount())
                .as("writes of the refused record %s", HexFormat.of().formatHex(frame))
                .isEqualTo(writeCount);
        bundle.finishImport();
    }

    @Override
    public long getMonotonicMillis() {
        return nowMillis;
    }

    @Override
    public long getWallMillis() {
        return fixture.getServer(0).getProcess().getWallMillis() + nowMillis;
    }

    private SimulatedDisk createDisk() {
        ServerProcess process = fixture.getServer(0).getProcess();
        MemoryStore store = process.disk.copyAfterCrash(new Random(1));
        return new SimulatedDisk(store, process.cpu, fixture.getServer(0).pageCacheBytes);
    }

    private Node startNode() {
        Node started = new Node(
                fixture.getServer(0).getIdentity(),
                Identities.AUTHORITY.getTrustRoot(),
                new NodeSettings(List.of(fixture.getServer(0).getAddress()), "", false, List.of()),
                disk,
                this,
                new Random(nowMillis));
        started.startEraser(new ViewRegistry(disk, started.getRooms())::getView, Duration.ofDays(7));
        started.startArchives(ArchiveSettings.NONE, () -> {});
        started.getServerLog().startReplication();
        started.getMailbox()
                .startMailbox(fixture.simulation().mailboxHandlerFactory.apply(started));
        started.getInvites(fixture.getUser(0).id());
        connectionId = started.onAccepted(fixture.getServer(1).getIdentity().certificate(), 1, 1);
        started.onFrame(connectionId, MessageCodec.encode(new Message.Hello(Protocol.FEATURES, "")));
        assertThat(runUntilIdle(started)).isFalse();
        return started;
    }

    /** Returns whether {@code target} has closed the connection. */
    private boolean runUntilIdle(Node target) {
        boolean isClosed = false;
        for (boolean isBusy = true; isBusy && !isClosed; ) {
            isBusy = target.poll() == 0;
            for (Effect effect : target.drainEffects()) {
                isBusy = true;
                switch (effect) {
                    case Effect.Send(long id, byte[] frame) -> target.onWritten(id, frame.length);
                    case Effect.Sync(long token) -> target.onSynced(token);
                    case Effect.Close(long id) -> isClosed |= id == connectionId;
                    default -> {}
                }
            }
        }
        return isClosed;
    }
}
