package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.Node;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Announce;
import org.dunmore.weft.federation.wire.Message.Heads;
import org.dunmore.weft.federation.wire.Message.HeadsRequest;
import org.dunmore.weft.federation.wire.Message.Link;
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.Message.Presence;
import org.dunmore.weft.federation.wire.Message.RoomMessage;
import org.dunmore.weft.federation.wire.Message.RoomProof;
import org.dunmore.weft.federation.wire.Message.Status;
import org.dunmore.weft.federation.wire.Message.StreamStatus;
import org.dunmore.weft.federation.wire.Message.Subscribe;
import org.dunmore.weft.federation.wire.Message.UnknownRoom;
import org.dunmore.weft.federation.wire.PackCodec;
import org.dunmore.weft.lab.hostile.AttackFixture.Attacker;
import org.dunmore.weft.lab.simulator.SimulatedUser;
import org.dunmore.weft.lab.simulator.Simulation;
import org.junit.jupiter.api.Test;

/** Server 2 knows the ID of an invite-only room, and asks for it in every way. */
class ReadRightsTest {
    private static final int FIRST_STREAM_ID = 1_000_000;

    private final AttackFixture fixture = new AttackFixture(1, 3, List.of(new Attacker(2, _ -> new Reader(), 2)));
    private final Simulation simulation = fixture.simulation;
    private final SimulatedUser creator = simulation.getUser(0);
    private final SimulatedUser outsider = simulation.getUser(2);
    private final RoomId roomId = simulation.awaitResult(creator.createRoom("invite"));

    private final class Reader implements Attack {
        private int tickCount;

        @Override
        public void startTick() {
            tickCount++;
        }

        @Override
        public void attackPeer(PeerConnection peer) {
            String joiningUser = List.of(
                            "",
                            outsider.id(),
                            simulation.getServer(1).getUser("invited").id())
                    .get(tickCount % 3);
            peer.sendMessage(new Link(roomId, LinkMode.EAGER));
            peer.sendMessage(new Message.Backlog(roomId, 1_000_000));
            peer.sendMessage(new HeadsRequest(roomId));
            peer.sendMessage(new UnknownRoom(roomId));
            peer.sendMessage(new Subscribe(
                    roomId,
                    FIRST_STREAM_ID + tickCount,
                    tickCount % 2 == 0,
                    joiningUser,
                    List.of(),
                    null,
                    Integer.MAX_VALUE));
        }
    }

    @Test
    void aServerThatNeverJoinedReadsNothing() {
        addMember(simulation.getUser(1));
        List<Message> messages = recordResponses();

        assertThat(messages)
                .anyMatch(message -> message instanceof StreamStatus status && status.status() == Status.FORBIDDEN)
                .noneMatch(message -> message instanceof PackChunk
                        || message instanceof Announce
                        || message instanceof Presence
                        || message instanceof RoomProof
                        || message instanceof Message.HoldersQuery
                        || message instanceof Message.Backlog
                        || (message instanceof Heads heads && !heads.heads().isEmpty()));
    }

    @Test
    void aBannedServerReadsNothingAfterItsBan() {
        addMember(simulation.getUser(1));
        addMember(outsider);
        simulation.awaitResult(creator.setMembership(roomId, outsider, "ban"));
        simulation.runFor(1000);

        assertThat(recordResponses().stream()
                        .filter(message -> message instanceof PackChunk chunk && chunk.streamId() >= FIRST_STREAM_ID)
                        .flatMap(chunk -> PackCodec.decode(((PackChunk) chunk).bytes()).entries().stream())
                        .map(entry -> entry.packedBody().type()))
                .contains(EventTypes.MEMBER)
                .doesNotContain(EventTypes.MESSAGE);
        assertThat(AttackFixture.findPositions(simulation.getServer(2).getRoom(roomId), "m.text"))
                .isEmpty();
    }

    private void addMember(SimulatedUser user) {
        simulation.awaitResult(creator.setMembership(roomId, user, "invite"));
        simulation.runFor(2000);
        simulation.awaitResult(user.joinRoom(roomId, creator.server()));
        simulation.runFor(2000);
    }

    /** Runs the attack while members write, and returns what server 2 was sent. */
    private List<Message> recordResponses() {
        simulation.awaitResult(
                creator.setMembership(roomId, simulation.getServer(1).getUser("invited"), "invite"));
        List<Message> messages = new ArrayList<>();
        fixture.addHonestMessageListener((target, message) -> {
            if (!target.isHonest()
                    && !(message instanceof RoomMessage other && !other.roomId().equals(roomId))) {
                messages.add(message);
            }
        });
        fixture.startAttacks();
        for (int step = 0; step < 40; step++) {
            Node node = simulation.getServer(step % 2).getNode();
            EventId eventId =
                    simulation.awaitResult(simulation.getUser(step % 2).sendMessage(roomId));
            simulation.getServer(step % 2).getProcess().runTask(() -> {
                var _ = node.findHolders(roomId, eventId);
            });
            simulation.runFor(530);
            assertThat(node.getRoomStatus(roomId).pendingEventCount()).isZero();
        }
        return messages;
    }
}
