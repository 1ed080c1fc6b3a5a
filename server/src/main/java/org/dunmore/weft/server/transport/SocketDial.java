package org.dunmore.weft.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Connects to all IP addresses of one host at once and keeps the first socket that connects, at 60 bytes an address. */
final class SocketDial {
    /** Completes on the event loop. Canceling it closes the sockets. */
    final CompletableFuture<Channel> result = new CompletableFuture<>();

    private final EventLoop eventLoop;
    private final InetAddress localAddress;
    private final SegmentLimits segmentLimits;
    private int pendingCount;

    /** {@code localAddress} is the source address of the sockets of its IP version, unless it is the wildcard address. */
    SocketDial(EventLoop eventLoop, InetAddress localAddress, SegmentLimits segmentLimits) {
        this.segmentLimits = segmentLimits;
        this.eventLoop = eventLoop;
        this.localAddress = localAddress;
    }

    void connectSockets(List<InetSocketAddress> remoteAddresses) {
        pendingCount = remoteAddresses.size();
        for (InetSocketAddress remote : remoteAddresses) {
            try {
                if (!result.isDone()) {
                    connectSocket(TcpOptions.openReceiveWindow(new EpollSocketChannel()), remote);
                }
            } catch (ChannelException e) {
                recordFailure(e);
            }
        }
    }

    private void connectSocket(Channel channel, InetSocketAddress remote) {
        TcpOptions.configureSocket(channel);
        TcpOptions.limitSegmentSize(channel, segmentLimits.getLimitBytes(remote.getAddress()));
        channel.config().setOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0);
        channel.config().setOption(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true);
        var _ = eventLoop.register(channel);
        var _ = result.whenComplete((connected, _) -> {
            if (!channel.equals(connected)) {
                Sockets.closeAtOnce(channel);
            }
        });
        boolean bindsSource = !localAddress.isAnyLocalAddress()
                && localAddress.getAddress().length == remote.getAddress().getAddress().length;
        channel.connect(remote, bindsSource ? new InetSocketAddress(localAddress, 0) : null)
                .addListener(outcome -> {
                    if (outcome.isSuccess() && channel.isActive()) {
                        result.complete(channel);
                    } else if (!result.isDone()) {
                        recordFailure(new ConnectException("cannot connect to " + remote));
                    }
                });
    }

    private void recordFailure(Throwable cause) {
        if (--pendingCount == 0) {
            result.completeExceptionally(cause);
        }
    }
}
