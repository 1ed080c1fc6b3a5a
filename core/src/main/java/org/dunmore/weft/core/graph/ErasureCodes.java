package org.dunmore.weft.core.graph;

import java.util.Base64;
import java.util.regex.Pattern;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/**
 * The erasures without a proof that this server's operator accepts from peers (docs/erasure.md).
 *
 * <p>A code is the event's ID. If the ID does not cover the event's remnant, a dot and the remnant's hash follow, so
 * that a relay cannot choose it.
 */
public final class ErasureCodes {
    private static final Pattern CODE = Pattern.compile("\\$[\\w-]{43}(\\.[\\w-]{43})?");

    private final KeyValueStore store;

    ErasureCodes(KeyValueStore store) {
        this.store = store;
    }

    public static String createCode(StoredEvent erasedEvent) {
        return createCode(
                erasedEvent.getId(),
                erasedEvent.hasVerifiableRemnant(),
                erasedEvent.getBody().content());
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
        EventId eventId = EventId.parse(code.split("\\.", 2)[0]);
        store.put(createKey(code), new byte[0]);
        return eventId;
    }

    boolean isAccepted(String code) {
        return store.get(createKey(code)) != null;
    }

    private static byte[] createKey(String code) {
        return Table.ERASURE_CODES.startKey().writeString(code).toByteArray();
    }
}
