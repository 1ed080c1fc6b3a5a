package org.dunmore.weft.server;

import io.netty.channel.EventLoop;
import org.dunmore.weft.core.graph.RoomRegistry;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.federation.RoomGateway;
import org.dunmore.weft.federation.TimeSource;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.feed.ChangeFeed;
import org.dunmore.weft.server.http.FairScheduler;
import org.dunmore.weft.server.http.RemoteWaits;
import org.dunmore.weft.server.storage.CommitGate;
import org.dunmore.weft.server.transport.PollInterval;

/** What the HTTP APIs use of a running server. All of it belongs to the thread of {@code eventLoop}. */
public record ServerContext(
        ServerConfig config,
        String serverName,
        EventLoop eventLoop,
        PollInterval pollInterval,
        KeyValueStore store,
        RoomRegistry rooms,
        RoomGateway gateway,
        TimeSource time,
        CommitGate commitGate,
        ChangeFeed feed,
        FairScheduler backgroundTasks,
        RemoteWaits remoteWaits) {
    /** Starts the change feed. Call it before the server receives any event. */
    public ServerContext(
            ServerConfig config,
            String serverName,
            EventLoop eventLoop,
            PollInterval pollInterval,
            KeyValueStore store,
            RoomRegistry rooms,
            RoomGateway gateway,
            TimeSource time,
            CommitGate commitGate) {
        this(
                config,
                serverName,
                eventLoop,
                pollInterval,
                store,
                rooms,
                gateway,
                time,
                commitGate,
                new ChangeFeed(store, rooms, eventLoop, commitGate),
                new FairScheduler(eventLoop, FairScheduler.SLICE_NANOS, _ -> 0),
                new RemoteWaits(
                        () -> config.client().rateLimit(),
                        name -> gateway.getPeerStatuses().stream()
                                .anyMatch(peer -> peer.name().equals(name))));
    }
}
