package org.dunmore.weft.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SocketsTest {
    @Test
    @Timeout(60)
    void connectionThatIsAcceptedDuringTheShutdownIsClosedWithoutARegistration() throws Exception {
        EventLoop eventLoop = Sockets.createEventLoop();
        CompletableFuture<Channel> acceptedChannel = new CompletableFuture<>();
        ChannelInboundHandlerAdapter acceptor = new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                var _ = eventLoop.shutdownGracefully(0, 5, TimeUnit.SECONDS);
                context.fireChannelRead(message);
                acceptedChannel.complete((Channel) message);
            }
        };
        try (Socket socket = new Socket()) {
            socket.connect(Sockets.openListener(
                            eventLoop, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), acceptor, _ -> {})
                    .get());

            // ServerBootstrap adds the initializer to the pipeline before it attempts the registration.
            assertThat(acceptedChannel.get().pipeline().first()).isNull();
            assertThat(acceptedChannel.get().isOpen()).isFalse();
        } finally {
            Sockets.stopEventLoop(eventLoop);
        }
    }
}
