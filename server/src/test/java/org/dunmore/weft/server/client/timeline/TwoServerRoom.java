package org.dunmore.weft.server.client.timeline;

import static org.assertj.core.api.Assertions.assertThat;

import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.event.RoomId;

/** A public room with its creator and a member on each of two servers. The servers exchange events only on demand. */
abstract class TwoServerRoom {
    final TestServer west = new TestServer("west.test");
    final TestServer east = new TestServer("east.test");
    final TestUser creator = west.getUser("creator");
    final TestUser alice = west.getUser("alice");
    final TestUser bob = east.getUser("bob");
    final TestUser carol = east.getUser("carol");
    RoomId room;

    TwoServerRoom() {
        this(TestUser.DEFAULT_VERSION);
    }

    TwoServerRoom(RoomVersion version) {
        room = creator.createRoom(version, alice, bob, carol);
    }

    /** Exchanges all events, and sets both clocks to the later one. */
    void healServers() {
        TestServer.healServers(room, west, east);
        west.wallMillis = Math.max(west.wallMillis, east.wallMillis);
        east.wallMillis = west.wallMillis;
    }

    void assertOneHistory() {
        assertThat(carol.readHistory(room)).isEqualTo(alice.readHistory(room));
    }
}
