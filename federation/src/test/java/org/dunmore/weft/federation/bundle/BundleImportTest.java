package org.dunmore.weft.federation.bundle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.crypto.CertificateAuthority;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.crypto.SigningKey;
import org.dunmore.weft.core.crypto.TrustRoot;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.store.MemoryStore;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.ViewRegistry;
import org.dunmore.weft.federation.Effect;
import org.dunmore.weft.federation.Node;
import org.dunmore.weft.federation.NodeSettings;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.federation.erasure.Eraser;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Records that an authenticated but hostile writer can produce. */
class BundleImportTest implements TimeSource {
    private final CertificateAuthority authority = new CertificateAuthority(createKey("root"));
    private final ServerIdentity writer = createIdentity("writer");
    private final ServerIdentity recipient = createIdentity("recipient");

    private final List<BundleRecord> records = exportRecords();

    @Test
    void aWriterRecordIsValidOnlyInItsOwnBundle() {
        assertThat(importRecords(records, true).newEventCount()).isEqualTo(3);
        BundleImport.Report replayed = importRecords(records, false);
        assertThat(replayed.failure()).isEqualTo("the bundle is not signed by writer");
        assertThat(replayed.newEventCount()).isZero();
    }

    @Test
    void mutatedRecordsEndInAReport() {
        Random random = new Random(1);
        for (int iteration = 0; iteration < 400; iteration++) {
            List<BundleRecord> mutated = new ArrayList<>(records);
            int index = random.nextInt(1, records.size());
            int type = records.get(index).type();
            byte[] payload = records.get(index).payload();
            switch (payload.length == 0 ? 0 : random.nextInt(5)) {
                case 0 -> Collections.swap(mutated, index, random.nextInt(1, records.size()));
                case 1 -> mutated.set(index, new BundleRecord(random.nextInt(8), payload));
                case 2 ->
                    mutated.set(index, new BundleRecord(type, Arrays.copyOf(payload, random.nextInt(payload.length))));
                default -> {
                    byte[] altered = payload.clone();
                    altered[random.nextInt(altered.length)] = (byte) random.nextInt();
                    mutated.set(index, new BundleRecord(type, altered));
                }
            }
            assertThat(importRecords(mutated, true).newEventCount()).isIn(0L, 3L);
        }
    }

    @Test
    void bundleOfAReleaseWithoutInviteReportsIsRefused() {
        BundleImport.Report report = importRecords(
                records.stream()
                        .filter(record -> !(findMessage(record) instanceof Message.Pull))
                        .toList(),
                true);

        assertThat(report.failure()).contains("before 0.4.0");
        assertThat(report.newEventCount()).isZero();
    }

    @Override
    public long getMonotonicMillis() {
        return 0;
    }

    @Override
    public long getWallMillis() {
        return 1_800_000_000_000L;
    }

    /** Omits the record that would defer the import of the room. */
    private List<BundleRecord> exportRecords() {
        Node node = createNode(writer);
        Room room = node.getRooms().createRoom("@a:writer", "{}".getBytes(UTF_8));
        node.getRooms().authorEvent(room, createMemberBody("@a:writer", "join"));
        node.getRooms().authorEvent(room, createMemberBody("@b:recipient", "invite"));
        return exportRecords(node);
    }

    private static Stream<byte[]> exportChunks(Node node, ServerIdentity target) {
        node.poll();
        BundleExport export = node.getBundles()
                .startExport(target.certificate().name(), target.certificate().encoded(), false);
        for (Effect effect : node.drainEffects()) {
            if (effect instanceof Effect.Sync sync) {
                node.onSynced(sync.token());
            }
        }
        return Stream.generate(export::readChunk).takeWhile(Objects::nonNull);
    }

    private List<BundleRecord> exportRecords(Node node) {
        RecordReader reader = new RecordReader(recipient.signingKey());
        exportChunks(node, recipient).forEach(reader::addBytes);
        return Stream.generate(reader::readRecord)
                .takeWhile(Objects::nonNull)
                .filter(record -> record.type() != BundleRecord.INVITED_ROOM)
                .toList();
    }

    private static @Nullable Message findMessage(BundleRecord record) {
        return record.type() == BundleRecord.MESSAGE ? MessageCodec.decode(record.payload()) : null;
    }

    private BundleImport.Report importRecords(List<BundleRecord> plaintexts, boolean signsAgain) {
        return importRecords(createNode(recipient), plaintexts, signsAgain);
    }

    private BundleImport.Report importRecords(Node node, List<BundleRecord> plaintexts, boolean signsAgain) {
        BundleCipher cipher =
                BundleCipher.createForWriting(recipient.certificate().key());
        BundleImport bundle = node.getBundles().startImport();
        bundle.addBytes(cipher.getHeader());
        bundle.addBytes((signsAgain ? BundleRecord.createWriterRecord(writer, cipher) : plaintexts.getFirst())
                .encryptWith(cipher));
        plaintexts.stream().skip(1).forEach(record -> bundle.addBytes(record.encryptWith(cipher)));
        for (int sliceCount = 0; bundle.runSlice(); sliceCount++) {
            assertThat(sliceCount).isLessThan(100);
        }
        return bundle.finishImport();
    }

    private Node createNode(ServerIdentity identity) {
        MemoryStore store = new MemoryStore();
        Node node = new Node(
                identity,
                new TrustRoot(createKey("root").getPublicKey()),
                new NodeSettings(List.of(), "", false, List.of()),
                store,
                this,
                new Random(1));
        ViewRegistry views = new ViewRegistry(store, node.getRooms());
        node.startEraser(
                room -> {
                    RoomView view = views.getView(room);
                    assertThat(view.getRedactions().listPositions().size())
                            .as("redactions in the room")
                            .isZero();
                    return view;
                },
                Eraser.DEFAULT_QUARANTINE);
        node.getRooms().addErasureListener((_, position, _) -> {
            throw new AssertionError("the event at position " + position + " is erased, but the room has no redaction");
        });
        return node;
    }

    private ServerIdentity createIdentity(String name) {
        return new ServerIdentity(
                authority.issueCertificate(name, createKey(name).getPublicKey(), 1), createKey(name));
    }

    private static SigningKey createKey(String name) {
        return SigningKey.fromSeed(Sha256.hash(name.getBytes(UTF_8)));
    }

    private static EventBody createMemberBody(String userId, String membership) {
        return new EventBody(
                "@a:writer",
                EventTypes.MEMBER,
                userId,
                Json.MAPPER.writeValueAsBytes(Map.of("membership", membership)));
    }
}
