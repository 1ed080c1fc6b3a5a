package org.dunmore.weft.server.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandler;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Creates the event loop and its listening sockets. */
public final class Sockets {
    /** By default the epoll transport accepts one connection a poll, so a burst delays a new one for seconds on a busy loop. */
    private static final int MAX_ACCEPTS_PER_POLL = 1024;

    private Sockets() {}

    public static EventLoop createEventLoop() {
        return createEventLoop(new PollInterval());
    }

    public static EventLoop createEventLoop(PollInterval pollInterval) {
        IoHandlerFactory epoll = EpollIoHandler.newFactory();
        IoEventLoopGroup group = new MultiThreadIoEventLoopGroup(
                1,
                new DefaultThreadFactory("weft-loop"),
                executor -> new PacedIoHandler(
                        epoll.newHandler(executor), new ClientPoller(epoll.newHandler(executor)), pollInterval));
        return group.next();
    }

    /** Skips TLS's close_notify, which would wait behind unsent bytes while the TLS handler goes on reading. */
    public static void closeAtOnce(Channel channel) {
        ChannelHandlerContext first = channel.pipeline().firstContext();
        var _ = first != null ? first.close() : channel.close();
    }

    /** Returns a number that grows whenever the other end of the open {@code channel} sends or acknowledges a byte. */
    public static long countTransferredBytes(Channel channel) {
        return TcpInfo.countTransferredBytes(channel);
    }

    static long getNowMicros() {
        return System.nanoTime() / 1000;
    }

    /** Runs {@code task} after {@code delayMicros}, unless {@code channel} has closed by then. */
    static void scheduleWhileOpen(Channel channel, long delayMicros, Runnable task) {
        Runnable guardedTask = () -> {
            if (channel.isOpen()) {
                task.run();
            }
        };
        var _ = channel.eventLoop().schedule(guardedTask, delayMicros, TimeUnit.MICROSECONDS);
    }

    /** Closes all channels of {@code eventLoop} and returns when its thread has ended. */
    public static void stopEventLoop(EventLoop eventLoop) {
        eventLoop.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    /** Passes each federation connection accepted on {@code address} to {@code driver}. Returns the bound address. */
    public static CompletableFuture<InetSocketAddress> openFederationListener(
            EventLoop eventLoop, InetSocketAddress address, ProtocolDriver driver) {
        return openListener(
                eventLoop,
                address,
                new ServerBootstrap()
                        .channelFactory(() -> TcpOptions.openReceiveWindow(new EpollServerSocketChannel())),
                new ChannelInboundHandlerAdapter(),
                driver::acceptChannel);
    }

    /**
     * Passes each client's channel accepted on {@code address} through {@code acceptor} to {@code initializer}. Returns the
     * bound address.
     */
    public static CompletableFuture<InetSocketAddress> openListener(
            EventLoop eventLoop,
            InetSocketAddress address,
            ChannelInboundHandler acceptor,
            Consumer<SocketChannel> initializer) {
        ServerBootstrap bootstrap = new ServerBootstrap()
                .channel(EpollServerSocketChannel.class)
                .attr(ClientPoller.IS_CLIENT, true)
                .childAttr(ClientPoller.IS_CLIENT, true);
        return openListener(eventLoop, address, bootstrap, acceptor, initializer);
    }

    private static CompletableFuture<InetSocketAddress> openListener(
            EventLoop eventLoop,
            InetSocketAddress address,
            ServerBootstrap bootstrap,
            ChannelInboundHandler acceptor,
            Consumer<SocketChannel> initializer) {
        CompletableFuture<InetSocketAddress> result = new CompletableFuture<>();
        ChannelFuture binding = bootstrap
                .group(eventLoop)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator()
                                .respectMaybeMoreData(false)
                                .maxMessagesPerRead(MAX_ACCEPTS_PER_POLL))
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel listener) {
                        listener.pipeline().addLast(acceptor, new ShutdownFilter());
                    }
                })
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        initializer.accept(channel);
                    }
                })
                .bind(address);
        binding.addListener(outcome -> {
            if (outcome.isSuccess()) {
                result.complete((InetSocketAddress) binding.channel().localAddress());
            } else {
                result.completeExceptionally(outcome.cause());
            }
        });
        return result;
    }

    /** Closes the connections that the last poll accepts. Netty would log a stack trace for each that it cannot register. */
    private static final class ShutdownFilter extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            if (context.executor().isShuttingDown()) {
                ((Channel) message).unsafe().closeForcibly();
            } else {
                context.fireChannelRead(message);
            }
        }
    }
}
