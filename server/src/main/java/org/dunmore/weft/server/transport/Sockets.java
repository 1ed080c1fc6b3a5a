package org.dunmore.weft.server.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import org.dunmore.weft.server.config.ConfigException;
import org.dunmore.weft.server.config.HostAndPort;

/** Creates the event loop and its listening sockets. */
public final class Sockets {
    private Sockets() {}

    public static EventLoop createEventLoop() {
        IoEventLoopGroup group =
                new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("weft-loop"), EpollIoHandler.newFactory());
        return group.next();
    }

    /** Closes all channels of {@code eventLoop} and returns when its thread has ended. */
    public static void stopEventLoop(EventLoop eventLoop) {
        eventLoop
                .shutdownGracefully(0, 5, java.util.concurrent.TimeUnit.SECONDS)
                .awaitUninterruptibly();
    }

    /**
     * Binds {@code address} and passes each accepted channel to {@code initializer}. Call it outside the event loop.
     *
     * @throws ConfigException naming {@code settingName} if the address is unavailable
     */
    public static InetSocketAddress listen(
            EventLoop eventLoop, String settingName, InetSocketAddress address, Consumer<Channel> initializer) {
        ChannelFuture binding = new ServerBootstrap()
                .group(eventLoop)
                .channelFactory(EpollServerSocketChannel::new)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        initializer.accept(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new ConfigException(
                    settingName + ": cannot listen on " + HostAndPort.format(address) + ": "
                            + binding.cause().getMessage(),
                    binding.cause());
        }
        return (InetSocketAddress) binding.channel().localAddress();
    }
}
