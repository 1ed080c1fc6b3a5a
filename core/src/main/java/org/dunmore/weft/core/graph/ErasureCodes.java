package org.dunmore.weft.core.graph;

import java.util.Base64;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/**
 * The erasures without a proof that this server's operator accepts from peers (docs/spec/erasure.md).
 *
 * <p>A code is the event's ID. If the ID does not cover the event's remnant, a dot and the remnant's hash follow, so
 * that a relay cannot choose it. The code of an event that this server's operator has erased is stored with its room ID.
 */
public final class ErasureCodes {
    private static final Pattern CODE = Pattern.compile("\\$[\\w-]{43}(\\.[\\w-]{43})?");

    private final KeyValueStore store;
    private BiConsumer<RoomId, EventId> missingEventListener = (_, _) -> {};

    ErasureCodes(KeyValueStore store) {
        this.store = store;
    }

    public static String createCode(StoredEvent erasedEvent) {
        return createCode(
                erasedEvent.getId(),
                erasedEvent.hasVerifiableRemnant(),
                erasedEvent.getLocalBody().content());
    }

    static String createCode(EventId id, boolean verifiableRemnant, byte[] remnant) {
        return verifiableRemnant
                ? id.toString()
                : id + "." + Base64.getUrlEncoder().withoutPadding().encodeToString(Sha256.hash(remnant));
    }

    /** Returns the event of {@code code}. Throws {@link MalformedDataException} unless it has the form of a code. */
    public EventId acceptCode(String code) {
        if (!CODE.matcher(code).matches()) {
            throw new MalformedDataException(
                    "an erasure code is an event ID, optionally followed by a dot and 43 characters");
        }
        EventId eventId = parseEventId(code);
        if (!isAccepted(code)) {
            store.put(createKey(code), new byte[0]);
        }
        return eventId;
    }

    /** Records that the operator has erased {@code erasedEvent}, and accepts its code. */
    public void recordErasure(RoomId roomId, StoredEvent erasedEvent) {
        storeCode(roomId, createCode(erasedEvent));
    }

    /** The same for an event that the room lacks. Its remnant must be verifiable, as that of any event with a proof is. */
    public void recordErasure(RoomId roomId, EventId erasedId) {
        storeCode(roomId, erasedId.toString());
        missingEventListener.accept(roomId, erasedId);
    }

    /** Sets the callback for each call of {@link #recordErasure(RoomId, EventId)}. */
    public void setMissingEventListener(BiConsumer<RoomId, EventId> listener) {
        missingEventListener = listener;
    }

    private void storeCode(RoomId roomId, String code) {
        ByteWriter value = new ByteWriter();
        roomId.write(value);
        store.put(createKey(code), value.toByteArray());
    }

    /** Visits the events of {@link #recordErasure} whose row key starts with {@code keyPrefix}. */
    public void forEachErasure(byte[] keyPrefix, BiConsumer<RoomId, EventId> visitor) {
        store.scanPrefix(keyPrefix, (key, value) -> {
            if (value.length > 0) {
                String code = new ByteReader(key, 1, key.length).readTrustedString();
                visitor.accept(RoomId.read(new ByteReader(value)), parseEventId(code));
            }
            return true;
        });
    }

    private static EventId parseEventId(String code) {
        return EventId.parse(code.split("\\.", 2)[0]);
    }

    boolean isAccepted(String code) {
        return store.get(createKey(code)) != null;
    }

    private static byte[] createKey(String code) {
        return Table.ERASURE_CODES.startKey().writeString(code).toByteArray();
    }
}
