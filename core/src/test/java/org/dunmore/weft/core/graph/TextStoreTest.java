package org.dunmore.weft.core.graph;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Compression;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.PackedBody;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TextStoreTest {
    private static final int PACK_EVENT_COUNT = 600;

    private final TestServer west = new TestServer("west.test");
    private final TestServer east = new TestServer("east.test");
    private final RoomId roomId = west.createPublicRoom();
    private final Room source = west.getRoom(roomId);
    private final Random random = new Random(1);

    @Test
    void bodiesInBlocksSurviveRestartAndAreServedAgain() {
        for (int packCount = 0; packCount < 3; packCount++) {
            int startPosition = east.getRoom(roomId).getLength();
            sendEvents(PACK_EVENT_COUNT, 300);
            Pack pack = buildPackWithBlock(startPosition);
            assertThat(east.importPack(roomId, pack).getStoredSuffixLength()).isPositive();
            assertThat(east.getRoom(roomId).getTextBlock(startPosition))
                    .isEqualTo(pack.textBlock().copyEncoded());
        }
        assertSameEvents(east);
        east.restartServer(east.store);
        assertSameEvents(east);
        TestServer north = new TestServer("north.test");
        north.pullFrom(east, roomId, 100);
        assertSameEvents(north);
    }

    @Test
    void messagesBetweenSlicesPrecedeThePack() {
        east.pullFrom(west, roomId, 100);
        east.joinRoom(roomId);
        int startPosition = source.getLength();
        for (int index = 0; index < 5; index++) {
            west.setState(roomId, "org.example.note", "key" + index, "{}");
            sendEvents(PACK_EVENT_COUNT / 5, 300);
        }
        PackImport packImport = east.startImport(roomId, buildPackWithBlock(startPosition));
        packImport.resolveReferences();
        packImport.verifyEvents();
        int stateEventCount = east.getRoom(roomId).getStateGraph().getCommittedEventCount();
        int sendCount = 0;
        for (; !packImport.authorizeEvents(1); sendCount++) {
            east.send(roomId, "between slices");
            // A crash here must leave no state event without its row.
            assertThat(new RoomRegistry(east.store.copy(), east.identity, () -> 0)
                            .openRoom(roomId)
                            .getStateGraph()
                            .getCommittedEventCount())
                    .isEqualTo(stateEventCount);
        }
        assertThat(sendCount).isGreaterThan(2);
        assertThat(packImport.isAborted()).isFalse();
        packImport.commitEvents();
        assertThat(packImport.getStoredSuffixLength()).isPositive();

        west.pullFrom(east, roomId, 100);
        for (int round = 0; round < 2; round++) {
            Room room = east.getRoom(roomId);
            for (int position = 0; position < room.getLength(); position++) {
                StoredEvent event = room.getEvent(position);
                assertThat(room.rebuildEvent(event).id()).isEqualTo(event.getId());
            }
            for (int index = 0; index < room.getStateGraph().getCommittedEventCount(); index++) {
                StateEvent event = room.getStateGraph().getEvent(index);
                assertThat(room.getEvent(event.getPosition()).getId()).isEqualTo(event.getId());
            }
            assertThat(room.getCurrentState().computeDigest())
                    .isEqualTo(source.getCurrentState().computeDigest());
            east.restartServer(east.store);
        }
    }

    @Test
    void packWithDuplicatesKeepsTextsInRows() {
        east.pullFrom(west, roomId, 100);
        sendEvents(PACK_EVENT_COUNT, 300);
        assertThat(east.importPack(roomId, buildPackWithBlock(0)).getStoredSuffixLength())
                .isZero();
        assertSameEvents(east);
    }

    @Test
    void blockAboveTheLimitIsNotStored() {
        sendEvents(PACK_EVENT_COUNT, 4 * TextStore.MAX_BLOCK_BYTES / PACK_EVENT_COUNT);
        assertThat(east.importPack(roomId, buildPackWithBlock(0)).getStoredSuffixLength())
                .isZero();
        assertSameEvents(east);
    }

    /** The pack has erased and whole events of every kind, and more are erased before each scrub. */
    @Test
    void scrubChangesNoEvent() {
        sendEvents(PACK_EVENT_COUNT, 300);
        eraseRandomEvents(source);
        assertThat(east.importPack(roomId, buildPackWithBlock(0)).getStoredSuffixLength())
                .isPositive();
        for (int round = 0; round < 3; round++) {
            eraseRandomEvents(east.getRoom(roomId));
            ErasureScrubber scrubber = new ErasureScrubber(east.store, east.rooms);
            while (scrubber.scrubSlice()) {}
            east.restartServer(east.store);
            assertSameEvents(east);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repairRestoresZeroedRemnants(boolean erasedAgain) {
        sendEvents(PACK_EVENT_COUNT, 300);
        eraseRandomEvents(source);
        east.importPack(roomId, buildPackWithBlock(0));
        Room room = east.getRoom(roomId);
        Map<Boolean, List<StoredEvent>> eventsByErased = IntStream.range(0, room.getLength())
                .mapToObj(room::getEvent)
                .collect(Collectors.partitioningBy(event -> event.getErasure() != null));
        room.getTexts().scrubBlock(0, eventsByErased.get(false));
        east.restartServer(east.store);
        if (erasedAgain) {
            eventsByErased.get(true).forEach(event -> east.getRoom(roomId).eraseContent(event.getPosition(), null));
        }
        byte[] packKey = Table.PACK_RANGES.createKey(room.getNumber(), 0);
        east.store.put(packKey, new byte[0]);

        StoreRepair.repairOnce(east.store, east.identity);
        east.restartServer(east.store);
        assertSameEvents(east);
        assertThat(east.store.get(packKey)).isNull();
    }

    private void eraseRandomEvents(Room room) {
        for (int position = 3; position < room.getLength(); position++) {
            StoredEvent event = room.getEvent(position);
            if (random.nextInt(3) == 0 && event.getErasure() == null) {
                EventBody erased = event.getBody().eraseContent(null);
                east.rooms.getErasureCodes().acceptCode(ErasureCodes.createCode(event.getId(), true, erased.content()));
                room.eraseContent(position, null);
            }
        }
    }

    /** Sends every form of content, state events, and texts around the limit of a short one. */
    private void sendEvents(int count, int maxTextLength) {
        List<String> formats =
                List.of("{\"msgtype\":\"m.text\",\"body\":\"%s\"}", "{\"body\":\"%s\",\"msgtype\":\"m.text\"}", "%s");
        for (int index = 0; index < count; index++) {
            int length = index % 20 == 0
                    ? TextStore.MAX_SHORT_TEXT_BYTES + random.nextInt(-1, 2)
                    : random.nextInt(maxTextLength);
            String text = random.ints(length, 0, 10).mapToObj(Integer::toString).collect(Collectors.joining());
            if (index % 50 == 1) {
                west.setState(roomId, "m.room.topic", "", "{\"topic\":\"" + text + "\"}");
            } else {
                byte[] content =
                        formats.get(index % formats.size()).formatted(text).getBytes(UTF_8);
                String stateKey = index % 15 < 2 ? "key" + index : null;
                west.rooms.authorEvent(source, new EventBody(west.getUserId(), EventTypes.MESSAGE, stateKey, content));
            }
        }
    }

    /** Lays out the texts as a decoded pack has them. */
    private Pack buildPackWithBlock(int startPosition) {
        Pack pack = PackBuilder.buildPack(source, startPosition, source.getLength(), Pack.MAX_EVENTS, _ -> false)
                .pack();
        ByteWriter texts = new ByteWriter(Pack.MAX_WEIGHT);
        List<Pack.Entry> entries = new ArrayList<>();
        for (Pack.Entry entry : pack.entries()) {
            PackedBody body = entry.packedBody();
            PackedBody movedBody = new PackedBody(
                    body.sender(),
                    body.type(),
                    body.stateKey(),
                    body.form(),
                    texts.getBuffer(),
                    texts.size(),
                    body.textLength(),
                    body.erasure());
            body.writeText(texts);
            entries.add(new Pack.Entry(
                    entry.format(),
                    entry.origin(),
                    entry.sequence(),
                    entry.references(),
                    entry.timestamp(),
                    movedBody,
                    entry.signature()));
        }
        ByteWriter encoded = new ByteWriter().writeInt(0);
        new Compression(1, 0).writeBlock(texts.getBuffer(), 0, texts.size(), encoded);
        Pack.TextBlock block = new Pack.TextBlock(encoded.toByteArray(), Integer.BYTES, texts.size(), 0);
        return new Pack(pack.externalIds(), entries, pack.certificates(), block);
    }

    /** An ID that is computed anew covers the whole body. */
    private void assertSameEvents(TestServer server) {
        Room room = server.getRoom(roomId);
        assertThat(room.getLength()).isEqualTo(source.getLength());
        for (int position = room.getLength() - 1; position >= 0; position--) {
            assertThat(room.rebuildEvent(room.getEvent(position)).id())
                    .isEqualTo(source.getEvent(position).getId());
        }
    }
}
