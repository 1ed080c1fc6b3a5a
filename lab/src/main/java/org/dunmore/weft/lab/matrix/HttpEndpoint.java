package org.dunmore.weft.lab.matrix;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** An asynchronous HTTP/1.1 client for one server, with a pool of keep-alive connections on one event loop. */
public final class HttpEndpoint {
    /** Counts from the call, so it includes the wait for a connection. It exceeds the long-poll timeout. */
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

    private static final int MAX_RESPONSE_BYTES = 256 << 20;
    private static final int MAX_QUEUED_REQUESTS = 200_000;

    private final URI baseUrl;
    private final EventLoop eventLoop;
    private final FixedChannelPool pool;

    public HttpEndpoint(EventLoopGroup group, URI baseUrl, int maxConnections) {
        this.baseUrl = baseUrl;
        eventLoop = group.next();
        Bootstrap bootstrap = new Bootstrap()
                .group(eventLoop)
                .channel(NioSocketChannel.class)
                .remoteAddress(new InetSocketAddress(baseUrl.getHost(), baseUrl.getPort()));
        AbstractChannelPoolHandler initializer = new AbstractChannelPoolHandler() {
            @Override
            public void channelCreated(Channel channel) {
                channel.pipeline()
                        .addLast(
                                new HttpClientCodec(4096, 16_384, 1 << 20),
                                new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                                new ResponseHandler());
            }
        };
        pool = new FixedChannelPool(bootstrap, initializer, maxConnections, MAX_QUEUED_REQUESTS);
    }

    /** Creates daemon threads for endpoints. Shutting the group down closes their connections. */
    public static EventLoopGroup createEventLoops(String name, int threadCount) {
        return new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
    }

    /** Returns the thread that completes this endpoint's futures. Their callbacks must not block. */
    public EventLoop getEventLoop() {
        return eventLoop;
    }

    /** Returns the body of a 200 response. Any other status fails the future with {@link HttpStatusException}. */
    public CompletableFuture<byte[]> sendRequest(HttpMethod method, String path, @Nullable String token, byte[] body) {
        return sendRequest(method, path, token, body, (bytes, length) -> Arrays.copyOf(bytes, length));
    }

    /** Like the other overload, with the result of {@code reader} instead of a copy of the body. */
    <T> CompletableFuture<T> sendRequest(
            HttpMethod method, String path, @Nullable String token, byte[] body, BodyReader<T> reader) {
        FullHttpRequest request =
                new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, method, path, Unpooled.wrappedBuffer(body));
        request.headers()
                .set(HttpHeaderNames.HOST, baseUrl.getAuthority())
                .set(HttpHeaderNames.ACCEPT_ENCODING, HttpHeaderValues.ZSTD)
                .set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        if (token != null) {
            request.headers().set(HttpHeaderNames.AUTHORIZATION, "Bearer " + token);
        }
        Exchange<T> exchange = new Exchange<>(request, reader);
        eventLoop.execute(exchange::startRequest);
        return exchange.result;
    }

    /** Reads a response body on the event loop. {@code bytes} are valid up to {@code length}, and only during the call. */
    @FunctionalInterface
    public interface BodyReader<T> {
        T readBody(byte[] bytes, int length);
    }

    /** One request and its response. Confined to the event loop. */
    @SuppressWarnings("FutureReturnValueIgnored") // Closing or releasing a connection has no failure to handle.
    private final class Exchange<T> {
        final FullHttpRequest request;
        final BodyReader<T> reader;
        final CompletableFuture<T> result = new CompletableFuture<>();

        @Nullable
        Channel channel;

        @Nullable
        Future<?> timeout;

        Exchange(FullHttpRequest request, BodyReader<T> reader) {
            this.reader = reader;
            this.request = request;
        }

        void startRequest() {
            timeout = eventLoop.schedule(
                    () -> failRequest(new TimeoutException("no response in " + REQUEST_TIMEOUT.toSeconds() + " s")),
                    REQUEST_TIMEOUT.toMillis(),
                    TimeUnit.MILLISECONDS);
            Future<Channel> acquisition = pool.acquire();
            acquisition.addListener(_ -> {
                if (!acquisition.isSuccess()) {
                    failRequest(acquisition.cause());
                } else if (result.isDone()) {
                    pool.release(acquisition.getNow());
                } else {
                    channel = acquisition.getNow();
                    channel.pipeline().get(ResponseHandler.class).exchange = this;
                    channel.writeAndFlush(request).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
                }
            });
        }

        @SuppressWarnings("ByteBufferBackingArray") // decodeBody wraps an array from index 0.
        void completeRequest(FullHttpResponse response) {
            ByteBuffer body = BodyDecoder.decodeBody(response, MAX_RESPONSE_BYTES);
            releaseConnection(HttpUtil.isKeepAlive(response));
            int status = response.status().code();
            if (status == 200) {
                result.completeAsync(() -> reader.readBody(body.array(), body.limit()), Runnable::run);
            } else {
                result.completeExceptionally(new HttpStatusException(
                        describeRequest(), status, new String(body.array(), 0, body.limit(), UTF_8)));
            }
        }

        void failRequest(Throwable cause) {
            releaseConnection(false);
            result.completeExceptionally(new IOException(describeRequest() + " failed: " + cause, cause));
        }

        private String describeRequest() {
            return request.method() + " " + baseUrl + request.uri();
        }

        private void releaseConnection(boolean reusable) {
            requireNonNull(timeout).cancel(false);
            if (channel != null) {
                ResponseHandler handler = channel.pipeline().get(ResponseHandler.class);
                if (handler != null) {
                    handler.exchange = null;
                }
                if (!reusable) {
                    channel.close();
                }
                pool.release(channel);
                channel = null;
            }
        }
    }

    private static final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
        @Nullable
        Exchange<?> exchange;

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
            if (response.decoderResult().isFailure()) {
                exceptionCaught(context, response.decoderResult().cause());
            } else if (exchange != null) {
                exchange.completeRequest(response);
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            if (exchange != null) {
                exchange.failRequest(new IOException("the connection closed before the response"));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (exchange != null) {
                exchange.failRequest(cause);
            }
        }
    }
}
