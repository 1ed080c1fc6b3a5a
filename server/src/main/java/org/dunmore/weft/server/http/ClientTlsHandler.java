package org.dunmore.weft.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/**
 * TLS whose handshakes and buffered input count toward the client's share. The input is an incomplete record of up to
 * 16 KiB, and the records since the last application data: the engine retains the fragments of a handshake message.
 */
final class ClientTlsHandler extends SslHandler {
    /** Twice the JDK's limit for a handshake message, of which the engine holds the bytes and the parsed form. */
    private static final int MAX_ENGINE_BYTES = 64 << 10;

    /** A session retains parts of its handshake, so a larger handshake stays charged with the excess. */
    private static final int ORDINARY_HANDSHAKE_BYTES = 4 << 10;

    private final HttpConnection connection;
    private int engineBytes;
    private int sessionBytes;
    private int reservedBytes;
    private boolean hasDecodedData;

    ClientTlsHandler(SSLEngine engine, HttpConnection connection) {
        super(engine, connection::scheduleTask);
        this.connection = connection;
        // The connection's own timeout covers the handshake, and spares a client that makes progress.
        setHandshakeTimeoutMillis(0);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) throws Exception {
        super.handlerAdded(context);
        context.pipeline().addAfter(context.name(), null, new ChannelInboundHandlerAdapter() {
            @Override
            public void channelRead(ChannelHandlerContext nextContext, Object data) {
                hasDecodedData = true;
                nextContext.fireChannelRead(data);
            }
        });
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object input) throws Exception {
        super.channelRead(context, input);
        int previousBytes = reservedBytes;
        reservedBytes = actualReadableBytes() + engineBytes + sessionBytes;
        if (context.channel().isActive() && !connection.share.tryReserveRequestBytes(reservedBytes - previousBytes)) {
            connection.close();
        }
    }

    /** Netty decodes one record in a call, and the engine refuses application data between two fragments. */
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws SSLException {
        int startIndex = input.readerIndex();
        hasDecodedData = false;
        super.decode(context, input, output);
        if (hasDecodedData) {
            sessionBytes = Math.max(sessionBytes, engineBytes - ORDINARY_HANDSHAKE_BYTES);
        }
        engineBytes = hasDecodedData ? 0 : Math.min(MAX_ENGINE_BYTES, engineBytes + input.readerIndex() - startIndex);
    }
}
