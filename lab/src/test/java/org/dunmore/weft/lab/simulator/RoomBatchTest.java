package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.lab.simulator.RoomBatchFixture.CONTACT_MILLIS;
import static org.dunmore.weft.lab.simulator.RoomBatchFixture.HUB_SIZE;

import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.RoomGateway.BatchProgress;
import org.dunmore.weft.federation.media.MediaService;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.federation.wire.ReadReceipt;
import org.dunmore.weft.lab.simulator.HomesTest.Federation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Small rooms of camps that are never online together, and what a contact costs. */
class RoomBatchTest {
    @ParameterizedTest
    @EnumSource
    void directChatConvergesInAlternatingContacts(Federation federation) {
        int hubSize = federation == Federation.ONE_UNLABELED_HUB ? 1 : HUB_SIZE;
        RoomBatchFixture camps = new RoomBatchFixture(1, hubSize, 3, (_, server) -> {
            boolean isCamp = server.getIndex() >= hubSize;
            server.setMetered(isCamp && federation == Federation.METERED);
            server.setBehindNat(isCamp && federation == Federation.BEHIND_NAT);
            if (federation == Federation.ONE_UNLABELED_HUB) {
                server.setSite("");
            }
        });
        RoomId roomId = camps.createRoom(camps.origin, camps.destination);
        camps.disconnectCamps();
        long contactMillis = federation == Federation.METERED ? 2 * CONTACT_MILLIS : CONTACT_MILLIS;
        EventId question = camps.sendMessages(camps.origin, roomId, 10);
        camps.simulation.runFor(30_000);
        assertThat(camps.getProgress(roomId, question)).isEqualTo(BatchProgress.WAITING);

        camps.homes.runContact(camps.origin, contactMillis);
        assertThat(camps.getProgress(roomId, question)).isEqualTo(BatchProgress.AT_HOME);
        camps.sendMessages(camps.destination, roomId, 3);
        camps.homes.runContact(camps.destination, contactMillis);
        assertThat(camps.destination.hasEvent(roomId, question)).isTrue();
        camps.homes.runContact(camps.origin, contactMillis);

        assertThat(camps.getProgress(roomId, question)).isEqualTo(BatchProgress.DELIVERED);
        assertThat(camps.simulation.hasConverged(roomId, List.of(camps.origin, camps.destination)))
                .isTrue();
        assertThat(camps.homes.sentBatchCounts[camps.origin.getIndex()]).isEqualTo(1);
        assertThat(camps.homes.receivedBatchCounts[camps.destination.getIndex()])
                .isEqualTo(1);
        assertThat(camps.sumHeldBytes()).isZero();
        assertThat(camps.homes.hub).allMatch(home -> home.findRoom(roomId) == null);
    }

    @Test
    void readReceiptArrivesWithoutAnEvent() {
        RoomBatchFixture camps = new RoomBatchFixture(2);
        RoomId roomId = camps.createRoom(camps.origin, camps.destination);
        EventId eventId = camps.sendMessages(camps.destination, roomId, 1);
        camps.disconnectCamps();
        String userId = camps.getUser(camps.origin).id();
        List<ReadReceipt.ReadRange> ranges = List.of(new ReadReceipt.ReadRange(1, true, List.of(eventId)));
        camps.origin
                .getProcess()
                .runTask(() -> camps.origin
                        .getNode()
                        .getReceipts()
                        .publishReceipt(camps.origin.getRoom(roomId), userId, ranges));

        camps.runContacts(camps.origin, camps.destination);

        assertThat(camps.destination.getNode().getReceipts().findReceipt(camps.destination.getRoom(roomId), userId))
                .extracting(ReadReceipt::ranges)
                .isEqualTo(ranges);
    }

    @Test
    void campUploadsEachEventOnceForAllMembers() {
        RoomBatchFixture camps = new RoomBatchFixture(6);
        List<SimulatedServer> members = camps.homes.camps;
        RoomId roomId = camps.simulation.createRoom(members);
        camps.disconnectCamps();
        EventId eventId = camps.sendMessages(camps.origin, roomId, 50);

        camps.runContacts(camps.origin);

        // One copy has 21 kB, in four packs.
        assertThat(camps.getSentBatchBytes(camps.origin)).isBetween(21_000L, 28_000L);
        members.subList(1, members.size()).forEach(camps::runContacts);
        assertThat(members).allMatch(member -> member.hasEvent(roomId, eventId));
    }

    @Test
    void membersWhoAllWriteConvergeInTwoRounds() {
        RoomBatchFixture camps = new RoomBatchFixture(4);
        List<SimulatedServer> members = camps.homes.camps;
        RoomId roomId = camps.simulation.createRoom(members);
        camps.disconnectCamps();

        for (SimulatedServer camp : camps.homes.camps) {
            camps.sendMessages(camp, roomId, 3);
            camps.homes.startContact(camp);
            camps.simulation.runFor(7000);
            camps.sendMessages(camp, roomId, 1);
            camps.simulation.runFor(3000);
            camps.homes.endContact(camp);
        }
        camps.homes.camps.forEach(camps::runContacts);

        assertThat(camps.simulation.hasConverged(roomId, members)).isTrue();
    }

    @Test
    void roomWithAServerAtTheHubUsesNoBatches() {
        RoomBatchFixture camps = new RoomBatchFixture(2);
        RoomId roomId = camps.createRoom(camps.origin, camps.destination, camps.homes.hub.getLast());
        camps.disconnectCamps();
        EventId eventId = camps.sendMessages(camps.origin, roomId, 3);

        camps.runContacts(camps.origin, camps.destination);

        assertThat(camps.destination.hasEvent(roomId, eventId)).isTrue();
        assertThat(camps.homes.sentBatchCounts).containsOnly(0);
    }

    @Test
    @ExpectedToFail(
            value = "only a server that is alone at its camp uses room batches",
            withExceptions = AssertionError.class)
    void campOfTwoServersChatsThroughHomes() {
        RoomBatchFixture camps = new RoomBatchFixture(1, HUB_SIZE, 3, (_, server) -> {
            if (server.getIndex() > HUB_SIZE) {
                server.setSite("shared");
            }
        });
        RoomId roomId = camps.createRoom(camps.origin, camps.destination);
        camps.disconnectCamps();
        EventId eventId = camps.sendMessages(camps.origin, roomId, 1);

        camps.runContacts(camps.origin, camps.destination);

        assertThat(camps.destination.hasEvent(roomId, eventId)).isTrue();
    }

    @Test
    void quietContactDialsNoPeerAndOnlineCampsChatAtNormalSpeed() {
        RoomBatchFixture camps = new RoomBatchFixture(12);
        List<RoomId> roomIds = camps.homes.camps.stream()
                .skip(1)
                .map(camp -> camps.createRoom(camps.origin, camp))
                .toList();
        camps.disconnectCamps();
        long startBytes = camps.countSentBytes(camps.origin);

        camps.network.healNetwork();
        camps.simulation.runFor(60_000);

        assertThat(camps.countSentBytes(camps.origin) - startBytes).isLessThan(40_000);
        assertThat(camps.origin.getNode().getRoomStatus(roomIds.getFirst()).unreachableSince())
                .isEmpty();
        for (int count = 0; count < 10; count++) {
            EventId eventId = camps.sendMessages(camps.origin, roomIds.getFirst(), 1);
            // The path takes 700 ms, and the batch 130 ms on the two links.
            assertThat(camps.awaitEvent(camps.destination, roomIds.getFirst(), eventId))
                    .isLessThan(1100);
            camps.simulation.runFor(count * 5000L);
        }
        assertThat(camps.origin.getNode().getConnections())
                .noneMatch(connection -> connection.getPeer().getName().equals(camps.destination.getName()));
    }

    @Test
    void fileArrivesFromAnOnlineCampThatTheRoomDoesNotDial() {
        RoomBatchFixture camps = new RoomBatchFixture(2);
        MemoryMediaFiles uploads = new MemoryMediaFiles(camps.simulation, camps.origin);
        MemoryMediaFiles downloads = new MemoryMediaFiles(camps.simulation, camps.destination);
        var _ = camps.origin.getNode().startMedia(uploads, camps.origin.getProcess()::getView, _ -> -1);
        MediaService service =
                camps.destination.getNode().startMedia(downloads, camps.destination.getProcess()::getView, _ -> -1);
        RoomId roomId = camps.createRoom(camps.origin, camps.destination);
        camps.disconnectCamps();
        SimulatedUser user = camps.getUser(camps.origin);
        MediaId mediaId = uploads.addUpload(user.id(), 2000);
        String content = "{\"msgtype\":\"m.file\",\"url\":\"mxc://" + camps.origin.getName() + "/" + mediaId + "\"}";
        EventId eventId = camps.simulation.awaitResult(
                user.sendEvents(roomId, List.of(user.createBody(EventTypes.MESSAGE, null, content))));
        camps.network.healNetwork();
        camps.awaitEvent(camps.destination, roomId, eventId);
        camps.simulation.runFor(1000);

        camps.destination.getProcess().runTask(() -> {
            var _ = service.openFile(mediaId, camps.getUser(camps.destination).id(), 0);
        });
        camps.simulation.runFor(15_000);

        assertThat(downloads.hasFile(mediaId)).isTrue();
    }

    @Test
    void idleMemberStopsCountingAsUnreachableAfterAHeal() {
        RoomBatchFixture camps = new RoomBatchFixture(2);
        camps.createRoom(camps.origin, camps.destination);
        camps.disconnectCamps();
        camps.homes.startContact(camps.origin);
        camps.simulation.runFor(600_000);
        Peer peer = camps.origin.getNode().getDirectory().getPeer(camps.destination.getName());
        assertThat(peer.isUnreachable()).isTrue();

        camps.network.healNetwork();
        camps.simulation.runFor(90_000);

        assertThat(peer.isUnreachable()).isFalse();
    }

    @Test
    void urgentAndSmallRoomsPrecedeABacklogThatKeepsItsProgress() {
        RoomBatchFixture camps = new RoomBatchFixture(3);
        SimulatedServer third = camps.homes.camps.getLast();
        RoomId busyId = camps.createRoom(camps.origin, camps.destination);
        RoomId urgentId = camps.createRoom(camps.origin, camps.destination);
        RoomId smallId = camps.createRoom(camps.origin, third);
        camps.disconnectCamps();
        EventId lastId = camps.sendMessages(camps.origin, busyId, 500);
        camps.sendMessages(camps.origin, urgentId, 20);
        EventId urgentEventId = camps.sendUrgentMessage(camps.origin, urgentId);
        EventId smallEventId = camps.sendMessages(camps.origin, smallId, 1);

        camps.runContacts(camps.origin, camps.destination, third);
        assertThat(camps.destination.hasEvent(urgentId, urgentEventId)).isTrue();
        assertThat(third.hasEvent(smallId, smallEventId)).isTrue();
        assertThat(camps.destination.hasEvent(busyId, lastId)).isFalse();
        // A contact can carry 56 kB after its first 3 s, and the backlog has 210 kB.
        for (int contact = 0; contact < 5; contact++) {
            camps.runContacts(camps.origin);
        }
        camps.runContacts(camps.destination, camps.destination);

        assertThat(camps.destination.hasEvent(busyId, lastId)).isTrue();
    }

    @Test
    void erasureVoidsTheBatchAtItsHomes() {
        RoomBatchFixture camps = new RoomBatchFixture(2);
        RoomId roomId = camps.createRoom(camps.origin, camps.destination);
        camps.disconnectCamps();
        EventId eventId = camps.sendMessages(camps.origin, roomId, 1);
        camps.runContacts(camps.origin);
        camps.redactEvent(camps.origin, roomId, eventId);
        camps.simulation.runFor(60_000);
        List<EventId> erasedAfterArrival = new ArrayList<>();
        camps.destination
                .getNode()
                .getRooms()
                .addErasureListener((room, position, _) ->
                        erasedAfterArrival.add(room.getEvent(position).getId()));

        camps.runContacts(camps.origin, camps.destination);

        Room room = camps.destination.getRoom(roomId);
        assertThat(room.getEvent(room.findPosition(eventId)).getErasure()).isNotNull();
        assertThat(erasedAfterArrival).isEmpty();
    }

    @Test
    void bannedServerGetsItsBanAndNothingLater() {
        RoomBatchFixture camps = new RoomBatchFixture(2);
        RoomId roomId = camps.createRoom(camps.origin, camps.destination);
        camps.disconnectCamps();
        EventId earlierId = camps.sendMessages(camps.origin, roomId, 1);
        camps.simulation.awaitResult(
                camps.getUser(camps.origin).setMembership(roomId, camps.getUser(camps.destination), "ban"));
        EventId laterId = camps.sendMessages(camps.origin, roomId, 1);
        camps.origin.kill();
        camps.origin.start();

        camps.runContacts(camps.origin, camps.destination, camps.origin, camps.destination);

        assertThat(camps.destination.isJoined(roomId)).isFalse();
        assertThat(camps.destination.hasEvent(roomId, earlierId)).isTrue();
        assertThat(camps.destination.hasEvent(roomId, laterId)).isFalse();
        assertThat(camps.homes.getStatus(camps.origin).pendingDestinations()).isEmpty();
    }

    @Test
    void concurrentBanVoidsTheBatchAtItsHomes() {
        RoomBatchFixture camps = new RoomBatchFixture(3);
        SimulatedServer moderator = camps.homes.camps.getLast();
        RoomId roomId = camps.createRoom(moderator, camps.origin, camps.destination);
        camps.disconnectCamps();
        EventId eventId = camps.sendMessages(camps.origin, roomId, 1);
        camps.runContacts(camps.origin);
        camps.simulation.awaitResult(
                camps.getUser(moderator).setMembership(roomId, camps.getUser(camps.destination), "ban"));

        camps.runContacts(moderator, camps.origin, camps.destination);

        assertThat(moderator.hasEvent(roomId, eventId)).isTrue();
        assertThat(camps.destination.isJoined(roomId)).isFalse();
        assertThat(camps.destination.hasEvent(roomId, eventId)).isFalse();
    }

    @Test
    void leaveReachesTheOtherMember() {
        RoomBatchFixture camps = new RoomBatchFixture(2);
        RoomId roomId = camps.createRoom(camps.destination, camps.origin);
        camps.disconnectCamps();
        EventId leaveId =
                camps.simulation.awaitResult(camps.getUser(camps.origin).leaveRoom(roomId));

        camps.runContacts(camps.origin, camps.destination);

        assertThat(camps.destination.hasEvent(roomId, leaveId)).isTrue();
    }
}
