package org.dunmore.weft.lab.simulator;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.federation.live.MemberRanking;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.LinkMode;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.lab.hostile.Behavior;
import org.dunmore.weft.lab.hostile.HostileProtocol;
import org.jspecify.annotations.Nullable;

/** Servers at labeled sites, with rooms in which a server's rank is its index. It records each server's parent. */
final class TreeFixture {
    final Simulation simulation;
    final SimulatedNetwork network;

    private final String siteLabels;
    private final Map<RoomId, Map<Integer, Integer>> parentsByRoom = new HashMap<>();
    private int parentChangeCount;
    private @Nullable RoomId attackedRoomId;

    /** {@code siteLabels} has one letter for each server. A capital makes it a withholder once the attack starts. */
    TreeFixture(String siteLabels) {
        this.siteLabels = siteLabels.toLowerCase(Locale.ROOT);
        simulation = new Simulation(1, siteLabels.length());
        network = simulation.getNetwork();
        for (SimulatedServer server : simulation.getServers()) {
            server.setSite(String.valueOf(this.siteLabels.charAt(server.getIndex())));
            if (Character.isUpperCase(siteLabels.charAt(server.getIndex()))) {
                server.setProtocolWrapper(process -> new HostileProtocol(
                        Behavior.WITHHOLD,
                        process.getNode(),
                        process.getIdentity(),
                        process,
                        process.getRandom(),
                        () -> attackedRoomId));
            }
        }
        simulation.addFrameListener((source, target, frame) -> {
            if (source.isHonest()
                    && MessageCodec.decode(frame) instanceof Message.Link link
                    && link.mode() == LinkMode.EAGER) {
                getParents(link.roomId()).put(source.getIndex(), target.getIndex());
                parentChangeCount++;
            }
        });
    }

    /** Joins the two sites named by the letters of {@code sitePair}. */
    TreeFixture addLink(String sitePair, long bitsPerSecond, int roundTripMillis) {
        network.addLink(
                selectSites(sitePair.substring(0, 1)),
                selectSites(sitePair.substring(1)),
                bitsPerSecond,
                roundTripMillis,
                0);
        return this;
    }

    TreeFixture startServers() {
        simulation.startServers();
        simulation.runFor(10_000);
        return this;
    }

    List<SimulatedServer> selectSites(String labels) {
        return simulation.getServers().stream()
                .filter(server -> labels.indexOf(siteLabels.charAt(server.getIndex())) >= 0)
                .toList();
    }

    void cutSites(String firstLabels, String secondLabels) {
        network.cutGroups(selectSites(firstLabels), selectSites(secondLabels));
    }

    /** Creates rooms until one ranks the servers {@code indexes} in that order, and joins them to it. */
    RoomId createRankedRoom(int... indexes) {
        List<SimulatedServer> members = simulation.selectServers(indexes);
        while (true) {
            RoomId roomId =
                    simulation.awaitResult(simulation.getUser(indexes[0]).createRoom("public"));
            Comparator<SimulatedServer> order = Comparator.comparingLong(server -> MemberRanking.computeRankKey(
                    roomId,
                    ByteBuffer.wrap(Sha256.hash(server.getName().getBytes(StandardCharsets.UTF_8)))
                            .getLong()));
            if (members.stream().sorted(order).toList().equals(members)) {
                for (SimulatedServer member : members.subList(1, members.size())) {
                    simulation.awaitResult(simulation.getUser(member.getIndex()).joinRoom(roomId, members.getFirst()));
                }
                simulation.runFor(60_000);
                return roomId;
            }
        }
    }

    /** Makes the withholders withhold in all rooms, and ask every member of {@code roomId} to follow them. */
    void startAttack(RoomId roomId) {
        attackedRoomId = roomId;
        simulation.runFor(1000);
    }

    /** Returns the index of each honest server's latest parent. */
    Map<Integer, Integer> getParents(RoomId roomId) {
        return parentsByRoom.computeIfAbsent(roomId, _ -> new HashMap<>());
    }

    int getParentChangeCount() {
        return parentChangeCount;
    }

    /** Sends a message from each of the servers {@code indexes}, and returns the milliseconds until all hold all. */
    long exchangeMessages(RoomId roomId, int... indexes) {
        sendMessages(roomId, indexes);
        return simulation.awaitConvergence(roomId, simulation.selectServers(indexes));
    }

    void sendMessages(RoomId roomId, int... indexes) {
        for (int index : indexes) {
            simulation.awaitResult(simulation.getUser(index).sendMessage(roomId));
        }
    }

    /** Returns a list that receives the later announcements between sites. */
    List<Message.Announce> recordRemoteAnnouncements() {
        List<Message.Announce> announcements = new ArrayList<>();
        simulation.addFrameListener((source, target, frame) -> {
            if (siteLabels.charAt(source.getIndex()) != siteLabels.charAt(target.getIndex())
                    && MessageCodec.decode(frame) instanceof Message.Announce announce) {
                announcements.add(announce);
            }
        });
        return announcements;
    }
}
