package org.dunmore.weft.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.socket.SocketChannel;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Writes the responses of one {@link HttpConnection}, each message after earlier writes to the store are durable. */
final class ResponseWriter {
    private final HttpConnection connection;
    private final SocketChannel channel;
    private final ClientShare share;
    private ResponseEncoder.Format format = new ResponseEncoder.Format(ContentCoding.IDENTITY, true, true, false);
    private int unsentBytes;
    private Response.@Nullable ChunkSource openChunks;

    ResponseWriter(HttpConnection connection, SocketChannel channel, ClientShare share) {
        this.connection = connection;
        this.channel = channel;
        this.share = share;
        channel.closeFuture().addListener(_ -> releaseChunks());
    }

    /** Returns the size of the message that the socket has not taken completely, or 0. */
    int getUnsentBytes() {
        return unsentBytes;
    }

    /** Sets the format of the next response. */
    void setFormat(ResponseEncoder.Format value) {
        format = value;
    }

    boolean isKeepAlive() {
        return format.keepAlive();
    }

    void sendContinue() {
        var _ = channel.writeAndFlush(ResponseEncoder.encodeContinue(channel.alloc()));
    }

    /** Sends {@code error} at once. The caller must close the connection. */
    void sendFinalError(MatrixException error) {
        var _ = channel.writeAndFlush(connection.server.encoder.encodeResponse(
                error.toResponse(), ResponseEncoder.Format.FINAL_ERROR, channel.alloc()));
    }

    void sendResponse(Response handlerResponse) {
        if (channel.isActive()) {
            connection.closeOnFailure(() -> {
                Response response =
                        reserveResponse(ResponseEncoder.compressIfAccepted(handlerResponse, format.coding()));
                Response.ChunkSource chunks = response.chunks();
                if (chunks != null && response.headers().containsKey("content-length")) {
                    format = new ResponseEncoder.Format(format.coding(), format.keepAlive(), false, format.omitsBody());
                }
                writeWhenDurable(
                        () -> connection.server.encoder.encodeResponse(response, format, channel.alloc()),
                        chunks == null || format.omitsBody() ? connection::finishResponse : () -> sendChunk(chunks));
            });
        }
    }

    /** Returns {@code response}, or an error if the client may not buffer it. */
    private Response reserveResponse(Response response) {
        Response.ChunkSource chunks = response.chunks();
        return share.trySetResponseBytes(chunks == null ? response.body().length : chunks.estimateRetainedBytes())
                ? response
                : ClientShare.createBufferError("response").toResponse();
    }

    private void sendChunk(Response.ChunkSource chunks) {
        // Only an open channel gets here, so its listener has yet to run.
        openChunks = chunks;
        var _ = chunks.prepareChunk().whenComplete((_, failure) -> {
            if (failure == null && channel.isActive()) {
                sendPreparedChunk(chunks);
            } else {
                connection.close();
            }
        });
    }

    private void sendPreparedChunk(Response.ChunkSource chunks) {
        // One task a chunk: a fast reader must not keep the event loop from other work.
        connection.scheduleTask(() -> {
            byte[] chunk = chunks.readChunk();
            if (chunk == null) {
                releaseChunks();
            }
            if (chunk == null || share.trySetResponseBytes(Math.max(chunk.length, chunks.estimateRetainedBytes()))) {
                writeWhenDurable(
                        () -> connection.server.encoder.encodeChunk(chunk, format, channel.alloc()),
                        chunk == null ? connection::finishResponse : () -> sendChunk(chunks));
            } else {
                connection.close();
            }
        });
    }

    private void releaseChunks() {
        if (openChunks != null) {
            openChunks.releaseResources();
            openChunks = null;
        }
    }

    private void writeWhenDurable(Supplier<ByteBuf> encoder, Runnable continuation) {
        var _ = connection.server.commitGate.awaitDurable().whenComplete((_, failure) -> {
            if (failure == null && channel.isActive()) {
                connection.closeOnFailure(() -> writeMessage(encoder.get(), continuation));
            } else {
                // The client retries a request that it never saw confirmed.
                connection.close();
            }
        });
    }

    private void writeMessage(ByteBuf message, Runnable continuation) {
        connection.recordWrite();
        unsentBytes = message.readableBytes();
        channel.writeAndFlush(message).addListener(outcome -> {
            unsentBytes = 0;
            if (outcome.isSuccess() && channel.isActive()) {
                continuation.run();
            } else {
                connection.close();
            }
        });
    }
}
