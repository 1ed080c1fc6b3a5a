package org.dunmore.weft.lab.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.dunmore.weft.federation.mailbox.MailboxStatus;
import org.dunmore.weft.federation.wire.MailboxMessage;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.MessageCodec;

/** A hub, and then camps of one server that share only direct chats. Each has 64 kbit/s up, 256 kbit/s down and 700 ms to the hub. */
final class HomesFixture {
    final Simulation simulation;
    final MailboxFixture mail;
    final List<SimulatedServer> hub;
    final List<SimulatedServer> camps;

    /** The batches that each server has sent, and that were sent to it. */
    final int[] sentBatchCounts;

    final int[] receivedBatchCounts;
    final long[] receivedBatchBytes;

    /** Starts with all camps offline. {@code configurer} runs for each server before its start. */
    HomesFixture(long seed, int hubSize, int campCount, Consumer<SimulatedServer> configurer) {
        simulation = new Simulation(seed, hubSize + campCount);
        hub = simulation.getServers().subList(0, hubSize);
        camps = simulation.getServers().subList(hubSize, hubSize + campCount);
        for (SimulatedServer server : simulation.getServers()) {
            server.setSite(hub.contains(server) ? "hub" : "camp-" + server.getIndex());
            server.setSeeds(hub.subList(0, Math.min(2, hubSize)));
            configurer.accept(server);
        }
        addUplinks();
        mail = new MailboxFixture(simulation, 1);
        mail.hasOnlyDirectChats = true;
        simulation.runFor(30_000);
        camps.forEach(camp -> mail.publishKeys(camp.getIndex(), "keys"));
        simulation.runFor(60_000);
        sentBatchCounts = new int[hubSize + campCount];
        receivedBatchCounts = new int[hubSize + campCount];
        receivedBatchBytes = new long[hubSize + campCount];
        simulation.addFrameListener((source, target, frame) -> {
            if (MessageCodec.decode(frame) instanceof Message.Mailbox(MailboxMessage.SignedBatch _)) {
                sentBatchCounts[source.getIndex()]++;
                receivedBatchCounts[target.getIndex()]++;
                receivedBatchBytes[target.getIndex()] += frame.length;
            }
        });
        camps.forEach(simulation.getNetwork()::isolateServer);
    }

    /** Connects {@code camp} to the hub for {@code millis}, and then lets two minutes pass. */
    void runContact(SimulatedServer camp, long millis) {
        startContact(camp);
        simulation.runFor(millis);
        endContact(camp);
    }

    void startContact(SimulatedServer camp) {
        simulation.getNetwork().healNetwork(List.of(camp), hub);
    }

    void endContact(SimulatedServer camp) {
        simulation.getNetwork().isolateServer(camp);
        simulation.runFor(120_000);
    }

    MailboxStatus getStatus(SimulatedServer server) {
        return mail.getMailbox(server.getIndex()).getStatus();
    }

    private void addUplinks() {
        List<SimulatedLink> uplinks = new ArrayList<>();
        List<SimulatedLink> downlinks = new ArrayList<>();
        for (int index = 0; index < camps.size(); index++) {
            uplinks.add(SimulatedLink.createLink(64_000, 700, 0));
            downlinks.add(SimulatedLink.createLink(256_000, 700, 0));
        }
        for (SimulatedServer source : simulation.getServers()) {
            for (SimulatedServer target : simulation.getServers()) {
                List<SimulatedLink> path = new ArrayList<>();
                if (camps.contains(source)) {
                    path.add(uplinks.get(camps.indexOf(source)));
                }
                if (camps.contains(target)) {
                    path.add(downlinks.get(camps.indexOf(target)));
                }
                if (!path.isEmpty() && !source.equals(target)) {
                    simulation.getNetwork().setPath(source, target, path);
                }
            }
        }
    }
}
