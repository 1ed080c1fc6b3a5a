package org.dunmore.weft.federation.archive;

import java.util.function.BooleanSupplier;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.HistoryChunk;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.ArchiveMessage;
import org.dunmore.weft.federation.wire.ArchiveMessage.Outcome;
import org.dunmore.weft.federation.wire.ArchiveMessage.Result;
import org.dunmore.weft.federation.wire.Message;

/** Stores the chunks of the servers that the operator has named, and serves contents to a room's members. */
final class ArchiveHost {
    private static final int LOOKUP_COST = 100;
    private static final int BYTES_PER_COST = 256;

    private final HostedChunks chunks;
    private final NodeContext context;
    private final ArchiveSettings settings;
    private final BooleanSupplier storageAvailable;

    ArchiveHost(NodeContext context, ArchiveSettings settings, BooleanSupplier storageAvailable) {
        this.context = context;
        chunks = new HostedChunks(context.store());
        this.settings = settings;
        this.storageAvailable = storageAvailable;
    }

    /** Answers {@code request}, and returns the cost. */
    long handleRequest(Connection connection, Message.Archive request) {
        String ownerName = connection.getPeer().getName();
        Result result = computeResult(ownerName, request.body());
        long cost = result.payload().length / BYTES_PER_COST
                + (long) LOOKUP_COST
                        * switch (request.body()) {
                            case ArchiveMessage.CheckChunks check ->
                                check.names().size();
                            case ArchiveMessage.FetchContents fetch ->
                                fetch.eventIds().size();
                            default -> 1;
                        };
        if (settings.clientNames().contains(ownerName)) {
            connection.grantAllowance(cost);
            connection.grantResponseAllowance(result.payload().length);
        }
        connection.markUsed();
        Runnable responder = () -> connection.sendMessage(new Message.Archive(request.requestId(), result));
        if (request.body() instanceof ArchiveMessage.StoreChunk && result.outcome() == Outcome.OK) {
            context.scheduler().runAfterSync(responder);
        } else {
            responder.run();
        }
        return cost;
    }

    /** A former client may still read its chunks. */
    private Result computeResult(String ownerName, ArchiveMessage request) {
        return switch (request) {
            case ArchiveMessage.StoreChunk chunk -> new Result(storeChunk(ownerName, chunk));
            case ArchiveMessage.FetchChunk fetch -> {
                byte[] ciphertext = chunks.findChunk(ownerName, fetch.name());
                yield ciphertext == null ? new Result(Outcome.MISSING) : new Result(Outcome.OK, ciphertext);
            }
            case ArchiveMessage.CheckChunks check -> {
                ByteWriter flags = new ByteWriter();
                check.names().forEach(name -> flags.writeBoolean(chunks.findChunk(ownerName, name) != null));
                yield new Result(Outcome.OK, flags.toByteArray());
            }
            case ArchiveMessage.FetchContents fetch -> readContents(ownerName, fetch);
            case Result _ -> throw new IllegalArgumentException("request is a result");
        };
    }

    private Outcome storeChunk(String ownerName, ArchiveMessage.StoreChunk chunk) {
        if (!settings.clientNames().contains(ownerName)) {
            return Outcome.FORBIDDEN;
        }
        long quotaBytes = storageAvailable.getAsBoolean() ? settings.quotaBytes() : 0;
        return chunks.tryStoreChunk(ownerName, chunk.name(), chunk.ciphertext(), quotaBytes)
                ? Outcome.OK
                : Outcome.FULL;
    }

    private Result readContents(String serverName, ArchiveMessage.FetchContents fetch) {
        Room room = context.rooms().findRoom(fetch.roomId());
        // A server that has left does not learn of a ban.
        if (room == null
                || !room.getServers().isJoined(serverName)
                || !room.getServers().isJoined(context.getServerName())
                || room.isWithheldFrom(serverName)) {
            return new Result(Outcome.FORBIDDEN);
        }
        ByteWriter contents = new ByteWriter();
        for (EventId eventId : fetch.eventIds()) {
            int position = room.findPosition(eventId);
            StoredEvent event = position < 0 ? null : room.getEvent(position);
            byte[] content = event == null || event.isEvicted()
                    ? new byte[0]
                    : event.getBody().content();
            if (contents.size() + Integer.BYTES + content.length > HistoryChunk.MAX_BYTES) {
                break;
            }
            contents.writeSizedBytes(content);
        }
        return new Result(Outcome.OK, contents.toByteArray());
    }
}
