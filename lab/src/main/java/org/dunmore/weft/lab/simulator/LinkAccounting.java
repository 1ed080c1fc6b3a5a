package org.dunmore.weft.lab.simulator;

import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.wire.AbbreviatedPacks;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.MessageCodec;
import org.dunmore.weft.federation.wire.PackCodec;
import org.dunmore.weft.federation.wire.RelayMessage;
import org.jspecify.annotations.Nullable;

/** Attributes the frames that arrive over links with a {@link LinkUsage} to their causes. */
public final class LinkAccounting {
    /** About what an event adds to a pack beyond its text and signature. */
    private static final int EVENT_OVERHEAD_BYTES = 16;

    private record StreamKey(Route route, int streamId) {}

    private final IntFunction<String> siteByServer;
    private final long startWallMillis;
    private final Map<ServerKey, SimulatedServer> serversByKey = new HashMap<>();
    private final PackExpander<StreamKey> expander = new PackExpander<>();
    private final Map<StreamKey, ByteWriter> partialPacks = new HashMap<>();
    private final Map<StreamKey, Room> roomsByStream = new HashMap<>();
    private final Map<String, LongSet> eventsBySite = new HashMap<>();
    private final Map<LinkUsage, LongSet> eventsByLink = new HashMap<>();

    /** Events from before this call are the gap, and later ones are live. {@code siteByServer} takes a server's index. */
    public LinkAccounting(Simulation simulation, IntFunction<String> siteByServer) {
        this.siteByServer = siteByServer;
        startWallMillis = ServerProcess.EPOCH_MILLIS + simulation.getNowMillis();
        simulation
                .getServers()
                .forEach(server ->
                        serversByKey.put(server.getIdentity().certificate().key(), server));
    }

    /** Divides {@code wireBytes} among {@code frames}, one or a whole batch, in proportion to their lengths. */
    void recordFrames(Route route, SimulatedServer source, List<byte[]> frames, int wireBytes) {
        long remainingLength = frames.stream().mapToLong(frame -> frame.length).sum();
        long remainingBytes = wireBytes;
        for (byte[] frame : frames) {
            long byteCount = remainingBytes * frame.length / Math.max(1, remainingLength);
            remainingBytes -= byteCount;
            remainingLength -= frame.length;
            recordFrame(route, source, frame, byteCount);
        }
    }

    private void recordFrame(Route route, SimulatedServer source, byte[] frame, long wireBytes) {
        List<LinkUsage> usages = route.listUsages();
        if (usages.isEmpty()) {
            return;
        }
        try {
            switch (MessageCodec.decode(frame)) {
                case PackChunk chunk -> {
                    route.attributePayload(LinkUsage.HEADERS, frame.length - chunk.bytes().length);
                    recordChunk(new StreamKey(route, chunk.streamId()), source, chunk);
                }
                case Message.Relay(RelayMessage.Data _) -> route.attributePayload("relayed", frame.length);
                case Message.DirectPack _ -> route.attributePayload("direct_packs", frame.length);
                case Message.Media _ -> route.attributePayload("files", frame.length);
                case Message.Mailbox _ -> route.attributePayload("mailbox", frame.length);
                case Message.ServerLog _ -> route.attributePayload("server_log", frame.length);
                case Message message ->
                    usages.forEach(
                            usage -> usage.attributeControl(message.getClass().getSimpleName(), wireBytes));
            }
        } catch (MalformedDataException _) {
            // The bytes of a hostile server's invalid frame or pack stay unfinished.
        }
    }

    private void recordChunk(StreamKey stream, SimulatedServer source, PackChunk chunk) {
        if (chunk.offset() == 0) {
            partialPacks.put(stream, new ByteWriter());
        }
        ByteWriter partialPack = partialPacks.get(stream);
        if (partialPack == null || partialPack.size() != chunk.offset()) {
            stream.route.attributePayload("resumed_packs", chunk.bytes().length);
        } else if (partialPack.writeBytes(chunk.bytes()).size() == chunk.packLength()) {
            partialPacks.remove(stream);
            byte[] bytes = expander.expandPack(stream, partialPack.toByteArray(), chunk);
            Pack pack = AbbreviatedPacks.hasPrefixes(bytes)
                    ? decodeLivePack(stream, source, bytes)
                    : PackCodec.decode(bytes);
            if (pack != null) {
                attributePack(stream.route, pack, bytes.length);
            }
        }
    }

    /** A chunk does not name its room, which is the one that holds the events that the pack cites. */
    private @Nullable Pack decodeLivePack(StreamKey stream, SimulatedServer source, byte[] bytes) {
        Room formerRoom = roomsByStream.get(stream);
        Pack pack = formerRoom == null ? null : tryDecode(bytes, formerRoom);
        if (pack == null && source.isRunning()) {
            for (Room room : source.getProcess().getNode().getRooms().getRooms()) {
                pack = tryDecode(bytes, room);
                if (pack != null) {
                    roomsByStream.put(stream, room);
                    break;
                }
            }
        }
        return pack;
    }

    private static @Nullable Pack tryDecode(byte[] livePack, Room room) {
        try {
            return AbbreviatedPacks.decodePack(livePack, room);
        } catch (MalformedDataException _) {
            return null;
        }
    }

    /** Divides {@code packBytes} among the events in proportion to their uncompressed sizes. */
    private void attributePack(Route route, Pack pack, int packBytes) {
        String site = siteByServer.apply(route.target.getIndex());
        LongSet siteEvents = eventsBySite.computeIfAbsent(site, _ -> new LongOpenHashSet());
        List<LinkUsage> usages = route.listUsages();
        long remainingWeight =
                pack.entries().stream().mapToLong(LinkAccounting::getWeight).sum();
        long remainingBytes = packBytes;
        for (Pack.Entry entry : pack.entries()) {
            long byteCount = remainingBytes * getWeight(entry) / remainingWeight;
            remainingBytes -= byteCount;
            remainingWeight -= getWeight(entry);
            SimulatedServer origin = serversByKey.get(entry.origin());
            boolean isLive = origin != null && entry.timestamp() - origin.getClockSkewMillis() > startWallMillis;
            long eventHash = hashEvent(entry);
            boolean isNewInSite = siteEvents.add(eventHash)
                    && (origin == null || !siteByServer.apply(origin.getIndex()).equals(site));
            for (LinkUsage usage : usages) {
                boolean isNewOnLink = eventsByLink
                        .computeIfAbsent(usage, _ -> new LongOpenHashSet())
                        .add(eventHash);
                usage.attributePayload(
                        (isLive ? "live" : "gap") + (isNewInSite && isNewOnLink ? "" : "_duplicates"), byteCount);
            }
        }
    }

    private static long getWeight(Pack.Entry entry) {
        byte[] signature = entry.signature();
        return EVENT_OVERHEAD_BYTES + entry.packedBody().textLength() + (signature == null ? 0L : signature.length);
    }

    /** A pack holds no event IDs, and only its room could compute them. */
    private static long hashEvent(Pack.Entry entry) {
        ByteWriter fields = new ByteWriter()
                .writeInt(entry.origin().hashCode())
                .writeInt(entry.sequence())
                .writeLong(entry.timestamp());
        entry.packedBody().writeText(fields);
        return Hashing.komihash5_0().hashBytesToLong(fields.getBuffer(), 0, fields.size());
    }
}
