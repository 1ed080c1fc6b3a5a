package org.dunmore.weft.federation.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.ErasureProof;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Pack;
import org.jspecify.annotations.Nullable;

/** Seeded valid inputs for the decoders, and mutations of them. */
final class WireSamples {
    private WireSamples() {}

    static EventId drawId(Random random) {
        return new EventId(random.nextLong(), random.nextLong(), random.nextLong(), random.nextLong());
    }

    static Pack drawPack(Random random, int eventCount) {
        List<EventId> externalIds = Stream.generate(() -> drawId(random))
                .limit(1 + random.nextInt(5))
                .toList();
        List<ServerKey> origins = Stream.generate(
                        () -> new ServerKey(drawId(random).toBytes()))
                .limit(3)
                .toList();
        List<String> contents = List.of(
                "",
                "{\"msgtype\":\"m.text\",\"body\":\"%d\"}",
                "{\"body\":\"%d\",\"msgtype\":\"m.text\"}",
                "{\"body\":\"\"}",
                "{\"msgtype\":\"m.text\",\"body\":\"}",
                "ሰላም %d");
        List<Pack.Entry> entries = new ArrayList<>();
        for (int reference = externalIds.size(); entries.size() < eventCount; reference++) {
            int[] references = random.ints(1 + random.nextInt(6), 0, reference)
                    .distinct()
                    .map(r -> -r)
                    .sorted()
                    .map(r -> -r)
                    .toArray();
            Pack.Entry last = entries.isEmpty() || random.nextBoolean() ? null : entries.getLast();
            EventBody body = new EventBody(
                    "@u" + random.nextInt(5) + ":a",
                    random.nextBoolean() ? EventTypes.MESSAGE : "другой",
                    random.nextInt(4) == 0 ? "k" : null,
                    contents.get(random.nextInt(contents.size()))
                            .replace("%d", Integer.toString(random.nextInt()))
                            .getBytes(UTF_8));
            entries.add(new Pack.Entry(
                    last != null ? last.origin() : origins.get(random.nextInt(3)),
                    last != null ? last.sequence() + 1 : 1 + random.nextInt(3),
                    references,
                    random.nextLong(Event.MAX_TIMESTAMP),
                    random.nextInt(5) == 0 ? body.eraseContent(drawProof(random)) : body,
                    random.nextInt(8) == 0 ? new byte[64] : null));
        }
        return new Pack(externalIds, entries, List.of(new byte[random.nextInt(300)]));
    }

    private static @Nullable ErasureProof drawProof(Random random) {
        byte[] signature = Arrays.copyOf(drawId(random).toBytes(), 64);
        return random.nextInt(4) == 0 ? null : new ErasureProof(signature, new byte[random.nextInt(3)]);
    }

    static byte[] mutateBytes(byte[] bytes, Random random) {
        byte[] mutated =
                Arrays.copyOf(bytes, random.nextInt(10) == 0 ? 1 + random.nextInt(bytes.length + 4) : bytes.length);
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
            mutated[random.nextInt(mutated.length)] = (byte) random.nextInt();
        }
        return mutated;
    }
}
