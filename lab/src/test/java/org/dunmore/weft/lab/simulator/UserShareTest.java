package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.wire.MailboxMessage;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.junit.jupiter.api.Test;

/** What one user or peer does must not delay the traffic of other users from server 0 to server 1. */
class UserShareTest {
    private static final String BOT_ID = "@bot:s0.weft.test";

    private final Simulation simulation = new Simulation(1, 3);

    @Test
    void keyUploadsOfOneUserDelayOnlyThatUsersRecord() {
        MailboxFixture mail = new MailboxFixture(simulation);
        for (int count = 0; count < 700; count++) {
            mail.publishKeys(0, BOT_ID, mail.createRandomBytes(30 << 10));
            simulation.runFor(1000);
        }
        byte[] lastKeys = mail.createRandomBytes(30 << 10);
        mail.publishKeys(0, BOT_ID, lastKeys);
        simulation.runFor(1000);

        mail.publishKeys(0, "keys");
        simulation.runFor(3000);
        assertThat(mail.hasCurrentKeys(1, 0)).isTrue();

        simulation.runFor(120_000);
        assertThat(mail.getMailbox(1).findRecordBody(BOT_ID)).isEqualTo(lastKeys);
    }

    @Test
    void messagesOvertakeTheBacklogOfAnotherSender() {
        MailboxFixture mail = new MailboxFixture(simulation);
        int floodCount = 1000;
        simulation
                .getServer(0)
                .getProcess()
                .runTask(() -> IntStream.range(0, floodCount)
                        .forEach(index -> mail.getMailbox(0)
                                .sendPayload(
                                        BOT_ID,
                                        mail.getName(1),
                                        new ByteWriter()
                                                .writeInt(-1 - index)
                                                .writeBytes(new byte[50_000])
                                                .toByteArray())));
        simulation.runFor(5000);

        mail.sendMessages(0, 1, 3);
        simulation.runFor(30_000);
        assertThat(mail.listReceived(0, 1)).containsSubsequence(1, 2, 3);

        simulation.runUntil(() -> mail.countQueuedBatches() == 0, 600_000, () -> "batches are queued");
        assertThat(mail.listReceived(0, 1))
                .hasSize(floodCount + 3)
                .filteredOn(number -> number < 0)
                .isEqualTo(IntStream.range(0, floodCount)
                        .mapToObj(index -> -1 - index)
                        .toList());
    }

    @Test
    void batchThatNamesAnInventedReceiptMakesNoOtherOriginRepeat() {
        assertThat(countRepeatedBatches(1)).isZero();
    }

    @Test
    void forwardedBatchThatNamesAnInventedReceiptMakesNoOtherOriginRepeat() {
        assertThat(countRepeatedBatches(0)).isZero();
    }

    /** Server 2 sends a false batch for server 1 to the server {@code hopIndex}. Returns how many own batches server 0 then sends. */
    private long countRepeatedBatches(int hopIndex) {
        MailboxFixture mail = new MailboxFixture(simulation);
        mail.publishKeys(1, "keys");
        mail.sendMessages(0, 1, 3);
        mail.awaitDelivery(0, 1);
        byte[] falseBatch = signFalseBatch(mail);
        Message forged = new Message.Mailbox(new MailboxMessage.SignedBatch(falseBatch));
        mail.fixture.restartServer(
                2,
                server -> Fixture.rewriteMessages(
                        server, message -> message instanceof Message.Query ? forged : message));
        simulation.runFor(30_000);
        List<byte[]> batches = new ArrayList<>();
        simulation.addFrameListener((_, _, frame) -> {
            if (MessageCodec.decode(frame) instanceof Message.Mailbox(MailboxMessage.SignedBatch batch)) {
                batches.add(batch.bytes());
            }
        });

        SimulatedServer forger = simulation.getServer(2);
        forger.getProcess().runTask(() -> {
            var _ = forger.getNode().sendQuery(mail.getName(hopIndex), new byte[0]);
        });
        simulation.runFor(60_000);

        if (batches.isEmpty()) {
            throw new IllegalStateException("server 2 has not sent the false batch");
        }
        return batches.stream()
                .filter(batch -> MailboxMessage.QueueId.read(new ByteReader(batch))
                        .origin()
                        .equals(mail.getName(0)))
                .count();
    }

    @Test
    void rejoinsOfOneUserMakeNoServerRefuseTheOther() {
        simulation.getNetwork().addLink(simulation.selectServers(0), simulation.selectServers(1, 2), 10_000_000, 40, 0);
        Fixture fixture = Fixture.createFixture(simulation, 2);
        RoomId roomId = simulation.createRoom(simulation.selectServers(0, 1));
        SimulatedUser bot = fixture.getUser(1);

        for (int count = 0; count < 150; count++) {
            simulation.awaitResult(bot.setMembership(roomId, bot, "leave"));
            simulation.runFor(200);
            simulation.awaitResult(bot.joinRoom(roomId, fixture.getServer(0)));
            simulation.runFor(200);
            assertThat(simulation.selectServers(0, 1))
                    .flatMap(server -> server.getNode().getPeerStatuses())
                    .allMatch(peer -> peer.throttleEvidence().isEmpty());
        }
    }

    /** The fields are the position, its predecessor, the payload ID, the position of the last receipt and the generations. */
    private byte[] signFalseBatch(MailboxFixture mail) {
        ByteWriter fields = new ByteWriter().writeString(mail.getName(2)).writeString(mail.getName(1));
        IntStream.of(2, 0, 1, 1, 2).forEach(fields::writeVarint);
        byte[] input = new ByteWriter()
                .writeBytes("weft mailbox v1 BATCH\0".getBytes(UTF_8))
                .writeBytes(fields.writeBytes(new byte[64]).toByteArray())
                .toByteArray();
        return fields.writeBytes(
                        simulation.getServer(2).getIdentity().signingKey().sign(input))
                .toByteArray();
    }
}
