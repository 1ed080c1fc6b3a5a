package org.dunmore.weft.server.client.status;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.federation.RoomGateway.UndeliveredInvite;
import org.dunmore.weft.federation.RoomGateway.UndeliveredInvite.Cause;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The part of a room's status that tells inviters which invites have not reached their users. */
final class UndeliveredInvites {
    private static final int MAX_LISTED_COUNT = 100;

    private UndeliveredInvites() {}

    /** Adds {@code invites} to {@code status}, and the servers that they have not reached to its {@code unreachable}. */
    static void addToStatus(List<UndeliveredInvite> invites, RoomState state, ObjectNode status) {
        ArrayNode listed =
                status.put("undelivered_invite_count", invites.size()).putArray("undelivered_invites");
        Map<String, Long> sinceByServer = new LinkedHashMap<>();
        for (UndeliveredInvite invite : invites) {
            String serverName = Identifiers.getServerName(invite.userId());
            if (listed.size() < MAX_LISTED_COUNT) {
                StateEvent member = state.get(EventTypes.MEMBER, invite.userId());
                listed.addObject()
                        .put("user_id", invite.userId())
                        .put("sender", member == null ? null : member.getSender())
                        .put("server", serverName)
                        .put("state", invite.cause().name().toLowerCase(Locale.ROOT))
                        .put("since_ts", invite.timestamp());
            }
            if (invite.cause() == Cause.UNREACHABLE
                    || invite.cause() == Cause.AT_HOME
                    || invite.cause() == Cause.UNKNOWN_SERVER) {
                sinceByServer.merge(serverName, invite.timestamp(), Math::min);
            }
        }
        ArrayNode unreachable = status.withArrayProperty("unreachable");
        sinceByServer.entrySet().stream()
                .limit(MAX_LISTED_COUNT)
                .forEach(entry -> unreachable
                        .addObject()
                        .put("server", entry.getKey())
                        .put("since_ts", entry.getValue())
                        .put("invited", true));
    }
}
