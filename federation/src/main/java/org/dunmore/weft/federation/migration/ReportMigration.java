package org.dunmore.weft.federation.migration;

import java.util.Base64;
import java.util.function.BiConsumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.erasure.RedactionStatement;
import org.dunmore.weft.federation.pull.PullTarget;
import org.dunmore.weft.federation.runtime.NodeContext;
import tools.jackson.databind.node.ObjectNode;

/** Reads once the statements that data format 8 kept in this server's erasure events at the end of a room's log. */
public final class ReportMigration {
    private static final byte[] MARKER_KEY = Table.EARLIER_REDACTIONS_QUEUED.createKey(2);
    private static final String PROPERTY = "redactions";

    private ReportMigration() {}

    /** {@code visitor} receives the statements of each room in the order of their events. */
    public static void readStatements(NodeContext context, BiConsumer<PullTarget, RedactionStatement> visitor) {
        if (context.store().get(MARKER_KEY) != null) {
            return;
        }
        for (Room room : context.rooms().getRooms()) {
            int position = room.getLength();
            while (position > 0
                    && !room.hasLocalMember()
                    && room.getEvent(position - 1).isMerge()) {
                position--;
            }
            for (; position < room.getLength(); position++) {
                StoredEvent event = room.getEvent(position);
                if (event.getType().equals(EventTypes.ERASURE)
                        && room.getOrigin(event).getCertificate().name().equals(context.getServerName())) {
                    readStatement(room, event, visitor);
                }
            }
        }
        context.store().put(MARKER_KEY, new byte[0]);
    }

    private static void readStatement(
            Room room, StoredEvent event, BiConsumer<PullTarget, RedactionStatement> visitor) {
        ObjectNode content = Json.parseObject(event.getLocalBody().content());
        if (content != null && content.has(PROPERTY)) {
            ByteReader in = new ByteReader(
                    Base64.getDecoder().decode(content.get(PROPERTY).stringValue()));
            String sourceName = Identifiers.getServerName(in.readTrustedString());
            // This ID named the key of the signature.
            var _ = EventId.read(in);
            visitor.accept(new PullTarget(room.getId(), sourceName), RedactionStatement.read(in));
        }
    }
}
