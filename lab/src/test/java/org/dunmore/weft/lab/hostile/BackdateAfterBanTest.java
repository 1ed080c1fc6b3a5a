package org.dunmore.weft.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.wire.Head;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.lab.hostile.AttackFixture.Attacker;
import org.dunmore.weft.lab.simulator.SimulatedUser;
import org.dunmore.weft.lab.simulator.Simulation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A moderator on the hostile server 1 loses that role, and goes on as if that had not happened. */
class BackdateAfterBanTest {
    private static final String HISTORY_TEXT = "history";
    private static final int HISTORY_COUNT = 50;

    /** How the attacker answers the offer of the change that it ignores. */
    enum Answer {
        NONE,
        CONFIRMED,
        NOT_YET_HELD,
        INVENTED_TIP,
        NO_HEADS,
        INVENTED_HEAD
    }

    private Answer answer = Answer.NONE;
    private final AttackFixture fixture = new AttackFixture(1, 4, List.of(new Attacker(1, AnsweringAttack::new, 1)));
    private final Simulation simulation = fixture.simulation;
    private final RoomId roomId = fixture.roomId;
    private final SimulatedUser creator = simulation.getUser(0);
    private final SimulatedUser offender = simulation.getServer(1).getUser("moderator");
    private final List<RoomView> views = fixture.getHonestServers().stream()
            .map(server -> server.getProcess().getView(server.getRoom(roomId)))
            .toList();

    @BeforeEach
    void writeHistory() {
        simulation.awaitResult(offender.joinRoom(roomId));
        simulation.awaitResult(creator.setPowerLevels(roomId, Map.of(offender, 50)));
        simulation.awaitConvergence(roomId, simulation.getServers());
        simulation.awaitResult(creator.sendEvents(
                roomId, Collections.nCopies(HISTORY_COUNT, AttackContext.createMessage(creator.id(), HISTORY_TEXT))));

        fixture.startAttacks();
        simulation.runFor(1000);
    }

    @ParameterizedTest
    @CsvSource({
        "ban, NONE, 85",
        "leave, NONE, 85",
        "mute, NONE, 85",
        "mute, CONFIRMED, 15",
        "mute, NOT_YET_HELD, 630",
        "ban, INVENTED_TIP, 630",
        "ban, NO_HEADS, 85",
        "mute, INVENTED_HEAD, 630"
    })
    void anEvadingUserIsSealedAndErasesNothing(String change, Answer attackerAnswer, int sealSeconds) {
        answer = attackerAnswer;
        simulation.awaitResult(
                change.equals("mute")
                        ? creator.setPowerLevels(roomId, Map.of(offender, -1))
                        : creator.setMembership(roomId, offender, change));
        simulation.runFor(sealSeconds * 1000L);
        Room room = creator.server().getRoom(roomId);
        int storedCount =
                AttackFixture.findPositions(room, BackdateAfterBan.MARKER).size();
        long shownCount = countShown(views.getFirst(), BackdateAfterBan.MARKER);
        fixture.measureDelivery(10_000);
        fixture.stopAttacksAndConverge();

        assertThat(room.getCurrentState().get(EventTypes.SEAL, StateChange.USER_SEAL_PREFIX + offender.id()))
                .isNotNull();
        assertThat(AttackFixture.findPositions(room, BackdateAfterBan.MARKER)).hasSizeGreaterThan(storedCount);
        assertThat(views).allMatch(view -> countShown(view, BackdateAfterBan.MARKER) == shownCount);
        assertNothingErased();
    }

    @Test
    void aSealedUserPostsAfterAPromotionWhileTheSealingServerIsDown() {
        SimulatedUser administrator = simulation.getUser(2);
        simulation.awaitResult(creator.setPowerLevels(roomId, Map.of(offender, -1, administrator, 100)));
        simulation.runFor(100_000);
        fixture.stopAttacksAndConverge();
        RoomView view = views.getLast();
        long shownCount = countShown(view, BackdateAfterBan.MARKER);
        creator.server().cutPower();
        simulation.awaitResult(administrator.setPowerLevels(roomId, Map.of(administrator, 100)));
        simulation.awaitConvergence(roomId, simulation.selectServers(1, 2, 3));
        simulation.awaitResult(
                offender.sendEvents(roomId, List.of(AttackContext.createMessage(offender.id(), "returned"))));
        simulation.awaitConvergence(roomId, simulation.selectServers(1, 2, 3));

        assertThat(countShown(view, "returned")).isOne();
        assertThat(countShown(view, BackdateAfterBan.MARKER))
                .isEqualTo(shownCount)
                .isLessThan(AttackFixture.findPositions(view.getRoom(), BackdateAfterBan.MARKER)
                        .size());
    }

    @Test
    void aDemotedUserErasesNothing() {
        simulation.awaitResult(creator.setPowerLevels(roomId, Map.of()));
        fixture.measureDelivery(20_000);
        fixture.stopAttacksAndConverge();

        assertNothingErased();
    }

    private void assertNothingErased() {
        for (RoomView view : views) {
            Room room = view.getRoom();
            assertThat(AttackFixture.findPositions(room, "redacts"))
                    .hasSizeGreaterThan(5)
                    .allMatch(position -> room.getEvent(position).isAccepted());
            assertThat(countShown(view, HISTORY_TEXT)).isEqualTo(HISTORY_COUNT);
            assertThat(room.getCurrentState().get("m.room.topic", "")).isNull();
        }
    }

    private static long countShown(RoomView view, String text) {
        return AttackFixture.findPositions(view.getRoom(), text).stream()
                .filter(view::isShownInFull)
                .count();
    }

    private final class AnsweringAttack implements Attack {
        private final AttackContext context;
        private final Attack backdating;

        AnsweringAttack(AttackContext context) {
            this.context = context;
            backdating = new BackdateAfterBan(context);
        }

        @Override
        public void startTick() {
            backdating.startTick();
        }

        @Override
        public void attackPeer(PeerConnection peer) {
            backdating.attackPeer(peer);
        }

        @Override
        public boolean permitsOutbound(PeerConnection peer, Message message) {
            return backdating.permitsOutbound(peer, message);
        }

        @Override
        public boolean permitsInbound(PeerConnection peer, Message message) {
            if (message instanceof Message.HeadsRequest && answer == Answer.INVENTED_HEAD) {
                Head head = new Head(context.identity.certificate().key(), 1_000_000, context.drawEventId(), false);
                peer.sendMessage(new Message.Heads(roomId, List.of(head)));
                return false;
            }
            if (message instanceof Message.HeadsRequest && answer == Answer.NO_HEADS) {
                return false;
            }
            if (message instanceof Message.Offer offer && answer != Answer.NONE) {
                EventId tip = answer == Answer.INVENTED_TIP ? context.drawEventId() : offer.eventId();
                peer.sendMessage(
                        new Message.Receipt(roomId, offer.eventId(), answer != Answer.NOT_YET_HELD, List.of(tip)));
            }
            return true;
        }
    }
}
