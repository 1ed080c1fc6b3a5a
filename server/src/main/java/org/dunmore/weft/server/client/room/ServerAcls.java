package org.dunmore.weft.server.client.room;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.StateCategory;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.push.Glob;
import org.dunmore.weft.server.client.upgrade.StateWrite;
import org.dunmore.weft.server.http.MatrixException;
import tools.jackson.databind.node.ObjectNode;

/** Writes a client's {@code m.room.server_acl}, which has no effect itself, together with the seals that enforce it. */
public record ServerAcls(ServerContext context, RoomAccess rooms) {
    static final String EVENT_TYPE = "m.room.server_acl";
    /** Marks a seal that a later ACL may lift. */
    private static final String ACL_PROPERTY = "org.dunmore.weft.acl";

    private static final int MAX_WILDCARD_COUNT = 64;
    private static final int MAX_SEAL_CHANGES = 100;

    /** Writes all events, or throws {@link MatrixException} and writes none. */
    StoredEvent writeAcl(Room room, String sender, JsonFields content) {
        var _ = RoomAccess.createBody(sender, EVENT_TYPE, "", content.object());
        Map<String, Boolean> changes = listSealChanges(room, listDeniedServers(room, content));
        if (changes.size() > MAX_SEAL_CHANGES) {
            throw MatrixException.createTooLargeError(
                    "the ACL would seal or unseal " + changes.size() + " servers; the limit is " + MAX_SEAL_CHANGES);
        }
        PowerLevels levels = room.getCurrentState().getPowerLevels();
        long level = levels.getUserLevel(sender);
        for (String serverName : changes.keySet()) {
            if (level < levels.getBanLevel() || !levels.exceedsServer(level, serverName)) {
                throw MatrixException.createForbiddenError(
                        "an ACL is enforced by seals, and the sender cannot seal or unseal " + serverName
                                + ": that needs the ban level, and a level above all users of that server");
            }
        }
        StoredEvent event = rooms.authorEvent(room, sender, EVENT_TYPE, "", content.object());
        changes.forEach((serverName, isSealed) -> {
            ObjectNode seal = JsonFields.createObject();
            rooms.authorEvent(
                    room,
                    sender,
                    EventTypes.SEAL,
                    StateChange.SERVER_SEAL_PREFIX + serverName,
                    isSealed ? seal.put("sealed", true).put(ACL_PROPERTY, true) : seal);
        });
        return event;
    }

    /** A wildcard stands for the servers that are now in the room or in the federation's directory. */
    private Set<String> listDeniedServers(Room room, JsonFields content) {
        if (!content.getStrings("allow").contains("*")) {
            throw MatrixException.createForbiddenError(
                    "allow must contain \"*\": an ACL is enforced by seals, each of which excludes one server");
        }
        Set<String> deniedNames = new TreeSet<>();
        List<String> entries = content.getStrings("deny").stream()
                .map(entry -> entry.toLowerCase(Locale.ROOT))
                .toList();
        entries.stream().filter(Identifiers::isServerName).forEach(deniedNames::add);
        List<Glob> globs =
                entries.stream().filter(Glob::hasWildcard).map(Glob::new).toList();
        if (globs.size() > MAX_WILDCARD_COUNT) {
            throw MatrixException.createTooLargeError(
                    "deny has " + globs.size() + " entries with wildcards; the limit is " + MAX_WILDCARD_COUNT);
        }
        Set<String> knownNames = new TreeSet<>(room.getServers().getJoinedServers());
        context.gateway().getPeerStatuses().forEach(peer -> knownNames.add(peer.name()));
        knownNames.stream()
                .filter(name -> globs.stream().anyMatch(glob -> glob.matchesText(name, false)))
                .forEach(deniedNames::add);
        return deniedNames;
    }

    /** Maps each server to whether it must be sealed. Writing a seal again would show what it has hidden since. */
    private static Map<String, Boolean> listSealChanges(Room room, Set<String> deniedNames) {
        Map<String, Boolean> changes = new TreeMap<>();
        deniedNames.forEach(name -> changes.put(name, true));
        for (StateEvent event : room.getCurrentState().selectEvents(StateCategory.SEAL)) {

            if (event.getStateKey().startsWith(StateChange.SERVER_SEAL_PREFIX)
                    && new StateWrite(room, event).isManualSeal()) {
                String name = event.getStateKey().substring(StateChange.SERVER_SEAL_PREFIX.length());
                if (changes.remove(name) == null
                        && RoomAccess.getStateContent(room, EventTypes.SEAL, event.getStateKey())
                                .has(ACL_PROPERTY)) {
                    changes.put(name, false);
                }
            }
        }
        return changes;
    }
}
