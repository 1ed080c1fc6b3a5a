package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.wire.Descriptor;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.federation.wire.ReadReceipt;
import org.dunmore.weft.federation.wire.Release;
import org.jspecify.annotations.Nullable;

/** Fills the record of any {@link Message} type, by reflection, with real IDs, extreme numbers and arbitrary bytes. */
final class MessageGenerator {
    private static final int MAX_ATTEMPT_COUNT = 20_000;
    private static final int DESCRIPTOR_RECORD = 1;

    /** Its numbers are three times as long after a serialization. */
    private static final String EXPANDING_CONTENT =
            "{\"membership\":\"invite\",\"users\":[" + "1e6,".repeat(900) + "0]}";

    private final Random random;
    private final Room room;
    private final SimulatedUser sender;
    private final SimulatedUser recipient;
    private final ServerIdentity signer;
    private long lastVersion = 2 * ServerProcess.EPOCH_MILLIS;

    MessageGenerator(Random random, Room room, SimulatedUser sender, SimulatedUser recipient) {
        this.random = random;
        this.room = room;
        this.sender = sender;
        this.recipient = recipient;
        signer = sender.server().getIdentity();
    }

    /** Returns the records that implement the sealed {@code type}. */
    static List<Class<?>> listRecordTypes(Class<?> type) {
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses())
                        .flatMap(subtype -> listRecordTypes(subtype).stream())
                        .distinct()
                        .toList()
                : List.of(type);
    }

    /** Returns a frame that {@link MessageCodec#decode} accepts. */
    byte[] drawFrame(Class<?> messageType) {
        RuntimeException failure = null;
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            try {
                byte[] frame = MessageCodec.encode((Message) drawValue(messageType));
                var _ = MessageCodec.decode(frame);
                return frame;
            } catch (MalformedDataException | IllegalArgumentException e) {
                failure = e;
            }
        }
        throw new AssertionError("no drawn " + messageType + " is well-formed", failure);
    }

    private Object drawValue(Type type) {
        if (type instanceof ParameterizedType generic) {
            Type[] arguments = generic.getActualTypeArguments();
            if (arguments.length == 1) {
                return drawList(() -> drawValue(arguments[0]));
            }
            Map<Object, Object> map = new TreeMap<>();
            drawList(() -> drawValue(arguments[0])).forEach(key -> map.put(key, drawValue(arguments[1])));
            return map;
        }
        Class<?> rawType = (Class<?>) type;
        Object value = drawKnownValue(rawType);
        if (value != null) {
            return value;
        }
        return rawType.isEnum()
                ? pickElement(rawType.getEnumConstants())
                : drawRecord(pickElement(listRecordTypes(rawType).toArray(Class<?>[]::new)));
    }

    private @Nullable Object drawKnownValue(Class<?> type) {
        Map<Class<?>, Supplier<Object>> suppliers = Map.ofEntries(
                Map.entry(boolean.class, random::nextBoolean),
                Map.entry(int.class, this::drawInteger),
                Map.entry(Integer.class, this::drawInteger),
                Map.entry(long.class, this::drawLong),
                Map.entry(Long.class, this::drawLong),
                Map.entry(byte[].class, this::drawBytes),
                Map.entry(String.class, this::drawString),
                Map.entry(EventId.class, this::drawEventId),
                Map.entry(RoomId.class, () -> random.nextInt(5) == 0 ? new RoomId(drawEventId()) : room.getId()),
                Map.entry(ServerKey.class, () -> signer.certificate().key()),
                Map.entry(MediaId.class, () -> MediaId.fromHash(drawEventId().toBytes())),
                Map.entry(Release.class, () -> Release.CURRENT),
                Map.entry(EventBody.class, this::drawBody),
                Map.entry(ReadReceipt.class, this::drawReceipt),
                Map.entry(
                        Message.RoomDigests.class,
                        () -> new Message.RoomDigests(random.ints(Message.RoomDigests.BUCKET_COUNT)
                                .boxed()
                                .toList())));
        return suppliers.getOrDefault(type, () -> null).get();
    }

    private Object drawRecord(Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        try {
            return type.getDeclaredConstructor(
                            Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new))
                    .newInstance(Stream.of(components)
                            .map(component -> drawValue(component.getGenericType()))
                            .toArray());
        } catch (InvocationTargetException e) {
            throw new IllegalArgumentException(e);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot construct " + type, e);
        }
    }

    private int drawInteger() {
        return pickElement(0, 1, random.nextInt(4), random.nextInt(100), random.nextInt(70_000), Integer.MAX_VALUE);
    }

    private long drawLong() {
        return pickElement(0L, 1L, (long) drawInteger(), random.nextLong(), Long.MAX_VALUE);
    }

    private String drawString() {
        return pickElement(
                "",
                "@",
                "\n",
                sender.id(),
                recipient.id(),
                sender.server().getName(),
                recipient.server().getName());
    }

    private EventId drawEventId() {
        return pickElement(
                room.getEvent(random.nextInt(room.getLength())).getId(),
                new EventId(1, 2, 3, random.nextInt(3)),
                EventId.ZERO);
    }

    private byte[] drawBytes() {
        if (random.nextInt(5) == 0) {
            ByteWriter record = new ByteWriter().writeByte(DESCRIPTOR_RECORD);
            new Descriptor(signer.certificate(), ++lastVersion, List.of(), "", false)
                    .writeSigned(record, signer.signingKey());
            return record.toByteArray();
        }
        byte[] bytes = new byte[pickElement(0, random.nextInt(20), 16, 32, 64, 64, 1000)];
        if (random.nextBoolean()) {
            random.nextBytes(bytes);
        }
        return bytes;
    }

    private EventBody drawBody() {
        return new EventBody(
                random.nextInt(4) == 0 ? drawString() : sender.id(),
                pickElement(EventTypes.MEMBER, EventTypes.MEMBER, EventTypes.CREATE, EventTypes.POWER_LEVELS),
                random.nextInt(4) == 0 ? drawString() : recipient.id(),
                pickElement("[]", "{\"membership\":\"invite\"}", "{\"membership\":{}}", EXPANDING_CONTENT)
                        .getBytes(UTF_8));
    }

    /** The signature is invalid if it covers another room. */
    private ReadReceipt drawReceipt() {
        return ReadReceipt.signReceipt(
                signer,
                random.nextBoolean() ? room.getId() : new RoomId(EventId.ZERO),
                sender.id(),
                ++lastVersion,
                List.of(new ReadReceipt.ReadRange(1, true, List.of(drawEventId()))));
    }

    private <T> List<T> drawList(Supplier<T> supplier) {
        return Stream.generate(supplier).limit(random.nextInt(4)).toList();
    }

    @SafeVarargs
    private <T> T pickElement(T... elements) {
        return elements[random.nextInt(elements.length)];
    }
}
