package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.bundle.ForgedBundles;
import org.dunmore.weft.federation.mailbox.ForgedMail;
import org.dunmore.weft.federation.wire.Descriptor;
import org.dunmore.weft.federation.wire.MailboxMessage;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.federation.wire.ReadReceipt;
import org.dunmore.weft.federation.wire.Release;
import org.dunmore.weft.federation.wire.Report;
import org.jspecify.annotations.Nullable;

/**
 * Fills the record of any {@link Message} type, by reflection, with real IDs, extreme numbers, arbitrary bytes and parts of
 * real messages. It throws for a type that it cannot fill.
 */
public final class MessageGenerator {
    private static final int MAX_ATTEMPT_COUNT = 20_000;
    private static final int MAX_SAMPLE_COUNT = 64;
    private static final int DESCRIPTOR_RECORD = 1;

    /** Its numbers are three times as long after a serialization. */
    private static final String EXPANDING_CONTENT =
            "{\"membership\":\"invite\",\"users\":[" + "1e6,".repeat(900) + "0]}";

    private final Random random;
    private final Parties parties;
    private final ServerIdentity signer;
    private final ForgedMail mail;
    private final Map<Class<?>, List<Record>> samplesByType = new HashMap<>();

    /** By the name of a component, such as {@code requestId}, its value in the last message that had one. */
    private final Map<String, Object> lastIdsByName = new HashMap<>();

    private long lastVersion = 2 * ServerProcess.EPOCH_MILLIS;

    /** {@code signer} is the server of {@code senderId}, and {@code recipientKey} that of {@code recipientId}. */
    public record Parties(
            ServerIdentity signer,
            String senderId,
            ServerKey recipientKey,
            String recipientId,
            RoomId roomId,
            List<EventId> eventIds,
            byte[] deviceRecordBody) {}

    public MessageGenerator(Random random, Parties parties) {
        this.random = random;
        this.parties = parties;
        signer = parties.signer;
        mail = new ForgedMail(signer);
    }

    MessageGenerator(Random random, Room room, SimulatedUser sender, SimulatedUser recipient) {
        this(
                random,
                new Parties(
                        sender.server().getIdentity(),
                        sender.id(),
                        recipient.server().getIdentity().certificate().key(),
                        recipient.id(),
                        room.getId(),
                        IntStream.range(0, room.getLength())
                                .mapToObj(position -> room.getEvent(position).getId())
                                .toList(),
                        new byte[0]));
    }

    /** Lets later frames reuse the parts of {@code value}, which is a real message or a part of one. */
    public void addSample(@Nullable Object value) {
        if (value instanceof List<?> list) {
            list.forEach(this::addSample);
        } else if (value instanceof Record record
                && Modifier.isPublic(record.getClass().getModifiers())) {
            List<Record> samples = samplesByType.computeIfAbsent(record.getClass(), _ -> new ArrayList<>());
            if (samples.size() < MAX_SAMPLE_COUNT) {
                samples.add(record);
            }
            for (RecordComponent component : record.getClass().getRecordComponents()) {
                if (component.getType() == int.class && component.getName().endsWith("Id")) {
                    lastIdsByName.put(component.getName(), readComponent(record, component));
                }
                addSample(readComponent(record, component));
            }
        }
    }

    /** Returns an authentic bundle whose last record has the type {@code lastType}, after some of other types. */
    public byte[] drawBundle(String lastType) {
        List<String> types = new ArrayList<>(drawList(
                () -> pickElement("MESSAGE", "MESSAGE", "PACK", "REMOVAL", "INVITED_ROOM", "RECOVERY_RESPONSE")));
        types.add(lastType);
        List<Map.Entry<Integer, byte[]>> payloads = new ArrayList<>();
        types.forEach(
                type -> payloads.add(Map.entry(ForgedBundles.listRecordTypes().get(type), drawBundlePayload(type))));
        // A pack requires the heads of a listed room.
        Message.Heads heads = (Message.Heads) MessageCodec.decode(drawFrame(Message.Heads.class));
        payloads.add(
                random.nextInt(payloads.size()),
                Map.entry(ForgedBundles.listRecordTypes().get("MESSAGE"), MessageCodec.encode(heads)));
        return ForgedBundles.encodeBundle(signer, parties.recipientKey, List.of(heads.roomId()), payloads);
    }

    private byte[] drawBundlePayload(String type) {
        return switch (type) {
            case "WRITER", "END", "INVITED_ROOM" -> drawBytes();
            case "ROOM_LIST" ->
                new ByteWriter()
                        .writeList(drawList(() -> new RoomId(drawEventId())), RoomId::write)
                        .toByteArray();
            case "MESSAGE" ->
                drawFrame(pickElement(listRecordTypes(Message.class).toArray(Class<?>[]::new)));
            case "OPTIONAL_PULL" -> drawFrame(Message.Pull.class);
            case "RECEIPTS" ->
                new ByteWriter()
                        .writeBytes(drawEventId().toBytes())
                        .writeByte(random.nextInt(5))
                        .toByteArray();
            case "PACK" -> ((Message.PackChunk) MessageCodec.decode(drawFrame(Message.PackChunk.class))).bytes();
            case "EXPIRY" ->
                new ByteWriter()
                        .writeList(drawList(this::drawInteger), (sequence, out) -> {
                            pickElement(signer.certificate().key(), parties.recipientKey)
                                    .write(out);
                            out.writeVarint(sequence & Integer.MAX_VALUE);
                        })
                        .toByteArray();
            case "RECOVERY_REQUEST", "RECOVERY_RESPONSE" ->
                new ByteWriter().writeLong(drawLong()).toByteArray();
            case "REMOVAL" -> drawFrame(Message.Heads.class);
            default -> throw new AssertionError("the bundle record " + type + " has no generator");
        };
    }

    /** Returns the records that implement the sealed {@code type}. */
    public static List<Class<?>> listRecordTypes(Class<?> type) {
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses())
                        .flatMap(subtype -> listRecordTypes(subtype).stream())
                        .distinct()
                        .toList()
                : List.of(type);
    }

    /** Returns a frame that {@link MessageCodec#decode} accepts. */
    public byte[] drawFrame(Class<?> messageType) {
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
                Map.entry(RoomId.class, () -> random.nextInt(5) == 0 ? new RoomId(drawEventId()) : parties.roomId),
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
        Object signed = random.nextInt(4) == 0 ? null : drawSignedRecord(type);
        if (signed != null) {
            return signed;
        }
        RecordComponent[] components = type.getRecordComponents();
        Record sample = random.nextInt(4) == 0 ? null : pickSample(type);
        try {
            return type.getDeclaredConstructor(
                            Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new))
                    .newInstance(Stream.of(components)
                            .map(component -> drawComponent(component, sample))
                            .toArray());
        } catch (InvocationTargetException e) {
            throw new IllegalArgumentException(e);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot construct " + type, e);
        }
    }

    private @Nullable Object drawComponent(RecordComponent component, @Nullable Record sample) {
        if (component.getType() == int.class
                && lastIdsByName.containsKey(component.getName())
                && random.nextBoolean()) {
            return lastIdsByName.get(component.getName());
        }
        if (sample == null || random.nextInt(4) == 0) {
            return drawValue(component.getGenericType());
        }
        Object value = readComponent(sample, component);
        return value instanceof byte[] bytes ? mutateBytes(bytes) : value;
    }

    /** Returns null unless {@code type} has content that is read only if its signature is valid. */
    private @Nullable Object drawSignedRecord(Class<?> type) {
        if (type == MailboxMessage.RecordList.class) {
            return new MailboxMessage.RecordList(
                    drawInteger(),
                    random.nextInt(3),
                    drawList(() -> mail.signRecord(
                            pickElement(parties.senderId, "+" + parties.senderId, drawString()),
                            ++lastVersion,
                            mutateBytes(parties.deviceRecordBody))));
        } else if (type == MailboxMessage.SignedBatch.class) {
            byte[] messages = new ByteWriter()
                    .writeString(parties.senderId)
                    .writeString(drawString())
                    .writeString(pickElement(parties.recipientId, drawString()))
                    .writeString(pickElement("*", drawString()))
                    .writeSizedBytes(mutateBytes("{\"body\":{}}".getBytes(UTF_8)))
                    .toByteArray();
            return new MailboxMessage.SignedBatch(mail.signBatch(
                    createQueueId(parties.senderId, parties.recipientId),
                    parties.recipientKey,
                    mutateBytes(messages),
                    drawPosition(),
                    pickElement(0L, drawPosition()),
                    drawPosition(),
                    pickElement(0L, drawPosition()),
                    drawInteger()));
        } else if (type == MailboxMessage.SignedReceipt.class) {
            return new MailboxMessage.SignedReceipt(
                    mail.signReceipt(createQueueId(parties.recipientId, parties.senderId), drawPosition()));
        } else if (pickSample(type) instanceof Report report) {
            return Report.createSigned(
                    pickElement(Report.Kind.values()),
                    report.id(),
                    report.version() + ++lastVersion,
                    mutateBytes(report.body()),
                    signer);
        }
        return null;
    }

    private static MailboxMessage.QueueId createQueueId(String senderId, String recipientId) {
        return new MailboxMessage.QueueId(Identifiers.getServerName(senderId), Identifiers.getServerName(recipientId));
    }

    private @Nullable Record pickSample(Class<?> type) {
        List<Record> samples = samplesByType.get(type);
        return samples == null ? null : samples.get(random.nextInt(samples.size()));
    }

    private static @Nullable Object readComponent(Record record, RecordComponent component) {
        try {
            return component.getAccessor().invoke(record);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot read " + component, e);
        }
    }

    private byte[] mutateBytes(byte[] bytes) {
        return random.nextInt(3) == 0 ? bytes : Mutator.mutateBytes(bytes, random);
    }

    private long drawPosition() {
        return drawLong() >>> random.nextInt(1, 4);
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
                parties.senderId,
                parties.recipientId,
                Identifiers.getServerName(parties.senderId),
                Identifiers.getServerName(parties.recipientId));
    }

    private EventId drawEventId() {
        return pickElement(
                parties.eventIds.get(random.nextInt(parties.eventIds.size())),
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
                random.nextInt(4) == 0 ? drawString() : parties.senderId,
                pickElement(EventTypes.MEMBER, EventTypes.MEMBER, EventTypes.CREATE, EventTypes.POWER_LEVELS),
                random.nextInt(4) == 0 ? drawString() : parties.recipientId,
                pickElement("[]", "{\"membership\":\"invite\"}", "{\"membership\":{}}", EXPANDING_CONTENT)
                        .getBytes(UTF_8));
    }

    /** The signature is invalid if it covers another room. */
    private ReadReceipt drawReceipt() {
        return ReadReceipt.signReceipt(
                signer,
                random.nextBoolean() ? parties.roomId : new RoomId(EventId.ZERO),
                parties.senderId,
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
