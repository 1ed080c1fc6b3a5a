package org.dunmore.weft.core.view;

import java.time.Duration;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.SalvagedExpiry;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import tools.jackson.databind.JsonNode;

/** Which {@code m.room.retention} events count (docs/reference/retention.md). */
public final class RetentionPolicies {
    public static final String EVENT_TYPE = SalvagedExpiry.POLICY_TYPE;
    public static final String MAX_LIFETIME = "max_lifetime";

    private static final long MAX_LIFETIME_MILLIS = Duration.ofDays(36_500).toMillis();

    private RetentionPolicies() {}

    /** Returns 0 unless {@code policy} has a positive integer lifetime, and a sender who could redact any message. */
    public static long readLifetimeMillis(RoomView view, StateEvent policy) {
        Room room = view.getRoom();
        return view.isShownInFull(policy.getPosition())
                        && room.getState(policy.getFrontierBefore())
                                .getPowerLevels()
                                .permitsRedaction(policy.getSender())
                ? parseLifetimeMillis(room, policy)
                : 0;
    }

    /** Returns the lifetime in the stored content of {@code policy}, even if that is redacted or sealed, or 0 if it has none. */
    public static long parseLifetimeMillis(Room room, StateEvent policy) {
        JsonNode lifetime = Contents.parseContent(
                        room.getEvent(policy.getPosition()).getBody())
                .path(MAX_LIFETIME);
        return lifetime.isIntegralNumber() && lifetime.canConvertToLong()
                ? Math.clamp(lifetime.longValue(), 0, MAX_LIFETIME_MILLIS)
                : 0;
    }

    /** Returns false if all policies of {@code room} were stored by a release that ignored them. */
    public static boolean isEnforced(KeyValueStore store, Room room) {
        return store.get(Table.RETENTION.createKey(room.getNumber())) != null;
    }

    /** Returns whether a release that ignored {@code policy} had stored it, even if this release has imported it again since. */
    public static boolean isIgnored(KeyValueStore store, Room room, StateEvent policy) {
        return store.get(createIgnoredKey(room, policy.getId())) != null;
    }

    /** Returns the key of the empty row that marks {@code policyId} as {@linkplain #isIgnored ignored}. */
    public static byte[] createIgnoredKey(Room room, EventId policyId) {
        ByteWriter key = Table.REPLICATED_EXPIRIES.startKey();
        room.getId().write(key);
        policyId.write(key);
        return key.toByteArray();
    }
}
