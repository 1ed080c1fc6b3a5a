package org.dunmore.weft.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.RoomGateway.UndeliveredInvite;
import org.dunmore.weft.federation.RoomGateway.UndeliveredInvite.Cause;
import org.dunmore.weft.federation.mailbox.PayloadTopics;
import org.dunmore.weft.federation.wire.MailboxMessage;
import org.dunmore.weft.federation.wire.Message;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Invites, declines and joins between two camps that are never online together. */
class HomeInviteTest {
    private static final int HUB_SIZE = 6;
    private static final long CONTACT_MILLIS = 15_000;
    private static final int MAX_STAGED_BYTES = 4 << 20;
    private static final int INVALID_PACK_BYTES = 256 << 10;

    private HomesFixture homes;
    private Simulation simulation;
    private Fixture room;
    private SimulatedUser inviter;
    private SimulatedUser invitee;

    @ParameterizedTest
    @EnumSource
    void inviteeJoinsOfflineAfterOneContactOfEachCamp(HomesTest.Federation federation) {
        int hubSize = federation == HomesTest.Federation.ONE_UNLABELED_HUB ? 1 : HUB_SIZE;
        startFederation(hubSize, federation.createConfigurer(hubSize));
        inviteUser();
        EventId messageId = sendMessages(3, 100);

        assertThat(listUndeliveredInvites())
                .extracting(UndeliveredInvite::cause)
                .containsExactly(Cause.UNREACHABLE);
        runContacts(inviter, invitee);
        assertThat(invitee.hasRemoteInvite(room.roomId())).isTrue();
        assertThat(invitee.server().findRoom(room.roomId())).isNull();
        assertThat(tryJoin()).isTrue();

        assertThat(invitee.server().hasEvent(room.roomId(), messageId)).isTrue();
        assertThat(listUndeliveredInvites())
                .extracting(UndeliveredInvite::cause)
                .containsExactly(Cause.AT_HOME);
        EventId answerId = simulation.awaitResult(invitee.sendMessage(room.roomId()));
        runContacts(invitee, inviter);
        assertThat(listUndeliveredInvites()).isEmpty();
        assertThat(inviter.server().hasEvent(room.roomId(), answerId)).isTrue();
    }

    @Test
    void partAfterTheJoinIsImportedAtOnce() {
        startFederation(HUB_SIZE, _ -> {});
        inviteUser();
        runContacts(inviter, invitee);
        assertThat(tryJoin()).isTrue();
        EventId messageId = sendMessages(1, 100);

        runContacts(inviter, invitee);

        assertThat(invitee.server().hasEvent(room.roomId(), messageId)).isTrue();
        assertThat(countStagedRows()).isZero();
    }

    @Test
    void thirdCampJoinsARoomOfTwoAndReachesBoth() {
        homes = new HomesFixture(1, HUB_SIZE, 3, _ -> {});
        selectUsers(HUB_SIZE);
        SimulatedUser member = invitee;
        inviteUser();
        runContacts(inviter, member);
        assertThat(tryJoin()).isTrue();
        runContacts(member, inviter);
        invitee = simulation.getUser(HUB_SIZE + 2);
        inviteUser();
        EventId concurrentId = simulation.awaitResult(member.sendMessage(room.roomId()));
        runContacts(inviter, invitee);
        assertThat(tryJoin()).isTrue();
        EventId answerId = simulation.awaitResult(invitee.sendMessage(room.roomId()));

        runContacts(invitee, member, inviter, invitee, member, inviter, invitee);

        assertThat(List.of(inviter, member, invitee))
                .allMatch(user -> user.server().hasEvent(room.roomId(), answerId)
                        && user.server().hasEvent(room.roomId(), concurrentId));
    }

    @Test
    void banBeatsAJoinFromAnEarlierHistory() {
        startFederation(HUB_SIZE, _ -> {});
        inviteUser();
        runContacts(inviter, invitee);
        assertThat(tryJoin()).isTrue();
        setMembership("ban");
        EventId secretId = sendMessages(1, 100);

        runContacts(inviter, invitee, inviter, invitee);

        assertThat(room.getMembership(HUB_SIZE + 1, HUB_SIZE + 1)).isEqualTo(Membership.BAN);
        assertThat(invitee.server().hasEvent(room.roomId(), secretId)).isFalse();
    }

    @Test
    void laterMessagesFollowTheInviteAfterARestartWithoutARepetition() {
        startFederation(HUB_SIZE, _ -> {});
        inviteUser();
        runContacts(inviter);
        room.restartServer(inviter.server().getIndex(), _ -> {});
        EventId messageId = sendMessages(3, 100);

        runContacts(inviter, invitee);

        assertThat(tryJoin()).isTrue();
        assertThat(invitee.server().hasEvent(room.roomId(), messageId)).isTrue();
        // The report, the history up to the invite, and the later messages.
        assertThat(homes.receivedBatchCounts[invitee.server().getIndex()]).isEqualTo(3);
    }

    @Test
    void historyOfManyPartsArrivesInSeveralContacts() {
        startFederation(HUB_SIZE, _ -> {});
        for (int index = 0; index < 20; index++) {
            sendMessages(10, 1000);
        }
        EventId inviteId = inviteUser();

        runContacts(inviter, inviter, inviter, inviter, invitee, invitee);

        assertThat(tryJoin()).isTrue();
        assertThat(invitee.server().hasEvent(room.roomId(), inviteId)).isTrue();
        assertThat(countStagedRows()).isZero();
    }

    @Test
    void declineReachesTheRoomAndDeletesTheHistory() {
        startFederation(HUB_SIZE, _ -> {});
        inviteUser();
        runContacts(inviter, invitee);
        assertThat(countStagedRows()).isPositive();

        invitee.declineInvite(room.roomId());
        simulation.runFor(10_000);
        runContacts(invitee, inviter);

        assertThat(room.isDeclined(inviter.server().getIndex(), invitee)).isTrue();
        assertThat(countStagedRows()).isZero();
        runContacts(inviter, invitee, inviter, invitee);
        assertThat(homes.mail.countQueuedBatches()).isZero();
    }

    @Test
    void withdrawalEndsTheInviteAndDeletesTheHistory() {
        startFederation(HUB_SIZE, _ -> {});
        inviteUser();
        runContacts(inviter, invitee);

        setMembership("leave");
        runContacts(inviter, invitee);

        assertThat(invitee.hasRemoteInvite(room.roomId())).isFalse();
        assertThat(countStagedRows()).isZero();
    }

    @Test
    void banBeforeTheUploadKeepsTheRoomAtItsCamp() {
        startFederation(HUB_SIZE, _ -> {});
        inviteUser();
        sendMessages(20, 1000);
        setMembership("ban");

        runContacts(inviter, invitee);

        assertThat(invitee.hasRemoteInvite(room.roomId())).isFalse();
        assertThat(countStagedRows()).isZero();
        assertThat(homes.receivedBatchBytes[invitee.server().getIndex()]).isBetween(1L, 2000L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void redactedTextReachesNoInvitee(boolean isAfterUpload) {
        startFederation(HUB_SIZE, _ -> {});
        inviteUser();
        EventId messageId = sendMessages(1, 100);
        if (isAfterUpload) {
            runContacts(inviter);
        }
        room.redactEvent(inviter.server().getIndex(), messageId);
        simulation.runFor(10_000);

        runContacts(inviter, invitee);

        assertThat(tryJoin()).isTrue();
        simulation.runFor(10_000);
        assertThat(room.isErased(invitee.server().getIndex(), messageId)).isTrue();
    }

    @Test
    void failedJoinRequestsALostHistory() {
        startFederation(HUB_SIZE, _ -> {});
        inviteUser();
        runContacts(inviter, invitee);
        invitee.server().getProcess().runTask(() -> {
            var store = invitee.server().getNode().getReplicatedStore();
            store.listKeys(Table.BUNDLE_ROOMS.createKey()).forEach(store::delete);
        });

        assertThat(tryJoin()).isFalse();
        runContacts(invitee, inviter, invitee);

        assertThat(tryJoin()).isTrue();
    }

    @Test
    void userAtTheHubAcceptsWhileTheInvitingCampIsOffline() {
        startFederation(HUB_SIZE, _ -> {});
        invitee = simulation.getUser(HUB_SIZE - 1);
        homes.startContact(inviter.server());
        simulation.runFor(CONTACT_MILLIS);
        inviteUser();
        homes.endContact(inviter.server());

        assertThat(tryJoin()).isTrue();
    }

    @Test
    void largeHistoryComesFromAMemberAtTheHub() {
        startFederation(HUB_SIZE, _ -> {});
        List<String> homeNames = listHomes(invitee.server());
        homes.startContact(inviter.server());
        SimulatedUser member = homes.hub.reversed().stream()
                .filter(server -> !homeNames.contains(server.getName()))
                .map(server -> simulation.getUser(server.getIndex()))
                .findFirst()
                .orElseThrow();
        simulation.awaitResult(inviter.setMembership(room.roomId(), member, "invite"));
        simulation.runFor(CONTACT_MILLIS);
        simulation.awaitResult(member.joinRoom(room.roomId(), inviter.server()));
        sendMessages(60, 1000);
        simulation.awaitConvergence(room.roomId(), List.of(inviter.server(), member.server()));
        inviteUser();
        simulation.runFor(CONTACT_MILLIS);
        homes.endContact(inviter.server());

        runContacts(invitee);
        assertThat(homes.receivedBatchBytes[invitee.server().getIndex()]).isBetween(1L, 3000L);
        assertThat(invitee.server().getNode().getBundles().listMemberNames(room.roomId()))
                .containsExactly(member.server().getName());
        homes.startContact(invitee.server());

        assertThat(tryJoin()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void inviteArrivesBesideAHomeThatWithholds(int homeIndex) {
        Set<String> hostileNames = new HashSet<>();
        startFederation(
                HUB_SIZE,
                server -> Fixture.rewriteMessages(
                        server,
                        message -> hostileNames.contains(server.getName())
                                        && message instanceof Message.Mailbox(MailboxMessage.SignedBatch _)
                                ? new Message.Pong()
                                : message));
        hostileNames.add(listHomes(inviter.server()).get(homeIndex));
        inviteUser();

        runContacts(inviter, inviter, invitee);

        assertThat(tryJoin()).isTrue();
    }

    @Test
    void hostileOriginStoresPartsOnlyBehindItsInviteAndWithinItsQuota() {
        startFederation(HUB_SIZE, _ -> {});
        inviter = simulation.getUser(0);
        invitee = simulation.getUser(HUB_SIZE + 1);
        room = new Fixture(simulation, simulation.awaitResult(inviter.createRoom("invite")));
        homes.startContact(invitee.server());
        sendInvalidParts(2);
        assertThat(countStagedRows()).isZero();

        inviteUser();
        sendInvalidParts(30);

        // Each part has a row of its own, and one each for its pack, its expiry and its members.
        assertThat(countStagedRows()).isEqualTo(4 * (MAX_STAGED_BYTES / INVALID_PACK_BYTES));
        assertThat(tryJoin()).isTrue();
        assertThat(countStagedRows()).isZero();
    }

    @Test
    void inviteAndHistoryReturnAfterAWipeOfTheInviteesServer() {
        startFederation(HUB_SIZE, _ -> {});
        inviteUser();
        runContacts(inviter, invitee, inviter);
        room.restartServer(invitee.server().getIndex(), SimulatedServer::wipeDisk);

        for (SimulatedUser user : List.of(invitee, inviter, invitee)) {
            homes.runContact(user.server(), 90_000);
        }

        assertThat(invitee.hasRemoteInvite(room.roomId())).isTrue();
        assertThat(tryJoin()).isTrue();
    }

    @Test
    void serverWithoutTheFeatureGetsNoPayload() {
        startFederation(
                HUB_SIZE,
                server -> Fixture.rewriteMessages(
                        server,
                        message -> message instanceof Message.Hello hello && server.getIndex() == HUB_SIZE + 1
                                ? new Message.Hello(
                                        hello.features().stream()
                                                .filter(name -> !name.equals(MailboxMessage.HomeRequest.FEATURE))
                                                .toList(),
                                        hello.siteName())
                                : message));
        simulation.getNetwork().healNetwork();
        inviteUser();
        simulation.runUntil(() -> invitee.hasRemoteInvite(room.roomId()), 60_000, () -> "no invite");
        simulation.runFor(CONTACT_MILLIS);

        assertThat(countStagedRows()).isZero();
        assertThat(tryJoin()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newKeysReachTheOtherCampInShortContacts(boolean isMetered) {
        startFederation(HUB_SIZE, server -> server.setMetered(isMetered && server.getIndex() >= HUB_SIZE));
        String userId = "@new:" + invitee.server().getName();
        homes.mail.publishKeys(invitee.server().getIndex(), userId, new byte[] {7});
        simulation.runFor(5000);
        runContacts(invitee);

        var mailbox = homes.mail.getMailbox(inviter.server().getIndex());
        inviter.server().getProcess().runTask(() -> {
            var _ = mailbox.fetchRecords(invitee.server().getName(), List.of(userId));
        });
        simulation.runFor(60_000);
        assertThat(mailbox.hasRecord(userId)).isFalse();
        runContacts(inviter);

        assertThat(mailbox.findRecordBody(userId)).containsExactly(7);
    }

    private void startFederation(int hubSize, Consumer<SimulatedServer> configurer) {
        homes = new HomesFixture(1, hubSize, 2, configurer);
        selectUsers(hubSize);
    }

    private void selectUsers(int hubSize) {
        simulation = homes.simulation;
        inviter = simulation.getUser(hubSize);
        invitee = simulation.getUser(hubSize + 1);
        simulation.runFor(120_000);
        room = new Fixture(simulation, simulation.awaitResult(inviter.createRoom("invite")));
    }

    private EventId inviteUser() {
        return setMembership("invite");
    }

    private EventId setMembership(String membership) {
        EventId eventId = simulation.awaitResult(inviter.setMembership(room.roomId(), invitee, membership));
        simulation.runFor(10_000);
        return eventId;
    }

    /** The texts are random, so that they do not compress. */
    private EventId sendMessages(int count, int textLength) {
        List<EventBody> bodies = Stream.generate(() -> inviter.createBody(
                        "m.room.message",
                        null,
                        "{\"body\":\""
                                + Base64.getEncoder().encodeToString(homes.mail.createRandomBytes(textLength * 3 / 4))
                                + "\"}"))
                .limit(count)
                .toList();
        EventId eventId = simulation.awaitResult(inviter.sendEvents(room.roomId(), bodies));
        simulation.runFor(2000);
        return eventId;
    }

    private void sendInvalidParts(int count) {
        PayloadTopics topics = inviter.server().getNode().getMailbox().getTopics();
        topics.addTopic(PayloadTopics.Kind.HISTORY, new PayloadTopics.Topic() {
            @Override
            public byte[] buildContent(String destination, byte[] reference) {
                ByteWriter out = new ByteWriter().writeByte(0);
                room.roomId().write(out);
                return out.writeVarint(1L + reference[0])
                        .writeVarint(0)
                        .writeSizedBytes(new byte[0])
                        .writeSizedBytes(new byte[INVALID_PACK_BYTES])
                        .toByteArray();
            }

            @Override
            public void applyContent(String origin, byte[] content) {}
        });
        inviter.server().getProcess().runTask(() -> {
            for (byte index = 0; index < count; index++) {
                topics.trySendReference(
                        PayloadTopics.Kind.HISTORY, invitee.server().getName(), new byte[] {index});
            }
        });
        simulation.runUntil(
                () -> !topics.isPending(
                        PayloadTopics.Kind.HISTORY, invitee.server().getName()),
                60_000,
                () -> "the parts are pending");
    }

    private void runContacts(SimulatedUser... users) {
        for (SimulatedUser user : users) {
            homes.runContact(user.server(), CONTACT_MILLIS);
        }
    }

    private boolean tryJoin() {
        return simulation.awaitResult(invitee.joinRoom(room.roomId()).handle((_, failure) -> failure == null));
    }

    private List<String> listHomes(SimulatedServer camp) {
        homes.startContact(camp);
        simulation.runFor(CONTACT_MILLIS);
        List<String> names = homes.getStatus(camp).homes();
        homes.endContact(camp);
        return names;
    }

    private List<UndeliveredInvite> listUndeliveredInvites() {
        return inviter.server().getNode().listUndeliveredInvites(room.roomId());
    }

    private int countStagedRows() {
        return homes.mail
                .getStore(invitee.server().getIndex())
                .listKeys(Table.BUNDLE_ROOMS.createKey())
                .size();
    }
}
