package org.dunmore.weft.server.client.timeline;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.Contents;
import tools.jackson.databind.node.ObjectNode;

/** A public room on three servers, which exchange events only on demand and write repairs only when they run tasks. */
abstract class ThreeServerRoom {
    static final String REPAIR_MARKER = "org.dunmore.weft.repair";

    final TestServer west = new TestServer("west.test");
    final TestServer east = new TestServer("east.test");
    final TestServer north = new TestServer("north.test");
    final List<TestServer> servers = List.of(west, east, north);
    final TestUser creator = west.getUser("creator");
    final TestUser westAdmin = west.getUser("admin");
    final TestUser eastAdmin = east.getUser("admin");
    final TestUser northAdmin = north.getUser("admin");
    final TestUser moderator = east.getUser("moderator");
    final TestUser member = east.getUser("member");
    final TestUser bystander = north.getUser("bystander");
    final RoomId room;

    ThreeServerRoom(RoomVersion version) {
        room = creator.createRoom(version, westAdmin, eastAdmin, northAdmin, moderator, member, bystander);
        setLevel(creator, westAdmin, 90);
        setLevel(creator, eastAdmin, 75);
        setLevel(creator, northAdmin, 100);
        setLevel(creator, moderator, 50);
        exchangeEvents();
    }

    /** Edits one entry as clients do, with all other properties of the current content. */
    final EventId setLevel(TestUser sender, TestUser target, long level) {
        return editLevels(sender, content -> content.withObjectProperty("users").put(target.id(), level));
    }

    final EventId removeLevel(TestUser sender, TestUser target) {
        return editLevels(sender, content -> content.withObjectProperty("users").remove(target.id()));
    }

    final EventId setDefaultLevel(TestUser sender, long level) {
        return editLevels(sender, content -> content.put("users_default", level));
    }

    /** Sets a level with the marker of a repair of the current levels, as a hostile server can. */
    final EventId forgeRepair(TestUser sender, TestUser target, long level) {
        Room stored = sender.server().getRoom(room);
        StateEvent current = stored.getCurrentState().get(EventTypes.POWER_LEVELS, "");
        ObjectNode content = Json.MAPPER.createObjectNode();
        content.putObject("users");
        content.setAll(readContent(stored, current));
        content.withObjectProperty("users").put(target.id(), level);
        String bits = new BigInteger(1, current.getId().toBytes())
                .setBit(256)
                .toString(2)
                .substring(1);
        String marker = bits.replace('0', ' ').replace('1', '\t');
        return sender.setState(
                room,
                EventTypes.POWER_LEVELS,
                "",
                "{" + marker + content.toString().substring(1));
    }

    final EventId editLevels(TestUser sender, Consumer<ObjectNode> edit) {
        Room stored = sender.server().getRoom(room);
        ObjectNode content = readContent(stored, stored.getCurrentState().get(EventTypes.POWER_LEVELS, ""));
        edit.accept(content);
        return sender.sendEvent(room, EventTypes.POWER_LEVELS, "", Json.MAPPER.writeValueAsBytes(content));
    }

    final void exchangeEvents() {
        TestServer.healServers(room, west, east, north);
    }

    final void settleServers() {
        TestServer.settleServers(room, 2, west, east, north);
    }

    /** A start evaluates every revocation again. */
    final void restartServers() {
        servers.forEach(server -> server.restartServer(server.copyStore()));
        settleServers();
    }

    /** Erases, on every server, the content of each event that has the label of a repair. */
    final void eraseRepairs() {
        for (TestServer server : servers) {
            Room stored = server.getRoom(room);
            listStateEvents(server).stream()
                    .filter(event -> readContent(stored, event).has(REPAIR_MARKER))
                    .forEach(event -> stored.eraseContent(event.getPosition(), null));
        }
    }

    final RoomState getState() {
        return west.getRoom(room).getCurrentState();
    }

    final Membership getMembership(TestUser user) {
        return getState().getMembership(user.id());
    }

    final long getLevel(TestUser user) {
        return getState().getPowerLevels().getUserLevel(user.id());
    }

    final List<StateEvent> listStateEvents(TestServer server) {
        List<StateEvent> events = new ArrayList<>();
        for (int index = 0; index < server.getRoom(room).getStateGraph().getCommittedEventCount(); index++) {
            events.add(server.getRoom(room).getStateGraph().getEvent(index));
        }
        return events;
    }

    static ObjectNode readContent(Room stored, StateEvent event) {
        return Contents.parseContent(stored.getEvent(event.getPosition()).getBody());
    }
}
