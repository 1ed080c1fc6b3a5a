package org.dunmore.weft.core.graph;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A server without a chain cannot write merge events, so its first event omits tips if there are over 64. */
class FirstEventTest {
    private static final int PACK_SIZE = 32;

    @ParameterizedTest
    @CsvSource({"invite, join", "invite, leave", "public, join"})
    void citesTheOldestTipIfThatAuthorizesIt(String permission, String membership) {
        TestServer creator = new TestServer("creator.test");
        TestServer newcomer = new TestServer("newcomer.test");
        RoomId roomId = creator.createPublicRoom();
        List<TestServer> members = IntStream.rangeClosed(0, Event.MAX_PARENTS)
                .mapToObj(index -> new TestServer("s" + index + ".test"))
                .toList();
        for (TestServer member : members) {
            member.pullFrom(creator, roomId, PACK_SIZE);
            member.joinRoom(roomId);
            creator.pullFrom(member, roomId, PACK_SIZE);
        }
        creator.setState(roomId, EventTypes.JOIN_RULES, "", "{\"join_rule\":\"invite\"}");
        members.forEach(member -> member.pullFrom(creator, roomId, PACK_SIZE));
        if (permission.equals("invite")) {
            creator.setState(roomId, EventTypes.MEMBER, newcomer.getUserId(), "{\"membership\":\"invite\"}");
        } else {
            creator.setState(roomId, EventTypes.JOIN_RULES, "", "{\"join_rule\":\"public\"}");
        }
        for (TestServer member : members) {
            member.send(roomId, "concurrent");
            creator.pullFrom(member, roomId, PACK_SIZE);
        }
        newcomer.pullFrom(creator, roomId, PACK_SIZE);
        assertThat(newcomer.getRoom(roomId).getTipIds()).hasSize(Event.MAX_PARENTS + 2);

        newcomer.setState(roomId, EventTypes.MEMBER, newcomer.getUserId(), "{\"membership\":\"" + membership + "\"}");

        creator.pullFrom(newcomer, roomId, PACK_SIZE);
        assertThat(creator.getRoom(roomId).getCurrentState().getMembership(newcomer.getUserId()))
                .isEqualTo(Membership.parse(membership));
    }
}
