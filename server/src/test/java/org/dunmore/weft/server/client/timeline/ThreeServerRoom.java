package org.dunmore.weft.server.client.timeline;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.auth.Membership;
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
    final RoomId room = creator.createRoom(westAdmin, eastAdmin, northAdmin, moderator, member, bystander);

    ThreeServerRoom() {
        setLevel(creator, westAdmin, 90);
        setLevel(creator, eastAdmin, 75);
        setLevel(creator, northAdmin, 100);
        setLevel(creator, moderator, 50);
        exchangeEvents();
    }

    /** Edits one entry as clients do, with all other properties of the current content. */
    final EventId setLevel(TestUser sender, TestUser target, long level) {
        Room stored = sender.server().getRoom(room);
        ObjectNode content = readContent(stored, stored.getCurrentState().get(EventTypes.POWER_LEVELS, ""));
        content.withObjectProperty("users").put(target.id(), level);
        return sender.sendEvent(room, EventTypes.POWER_LEVELS, "", Json.MAPPER.writeValueAsBytes(content));
    }

    final void exchangeEvents() {
        TestServer.healServers(room, west, east, north);
    }

    final void settleServers() {
        TestServer.settleServers(room, 2, west, east, north);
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
