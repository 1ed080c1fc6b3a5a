package org.dunmore.weft.server.transport;

import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.federation.Protocol;
import org.jspecify.annotations.Nullable;

/**
 * Converts between one connection's TLS records and its length-prefixed frames. All codecs of a thread share their
 * buffers, so a codec retains only an incomplete record and frame. See journal/live-cpu.md.
 */
final class TlsCodec {
    private static final int LENGTH_BYTES = 3;

    /** The limit of RFC 8446, less the padding and the content type that the JDK adds. */
    private static final int MAX_PLAINTEXT_BYTES = (16 << 10) - 17;

    /** Holds one record of any size, or its plaintext. */
    private static final int RECORD_BUFFER_BYTES = 17 << 10;

    private static final byte[] NO_BYTES = {};

    private static final FastThreadLocal<Buffers> BUFFERS = new FastThreadLocal<>() {
        @Override
        protected Buffers initialValue() {
            return new Buffers();
        }
    };

    /** Receives the bytes for the peer. It must not call a codec. */
    interface Output {
        /**
         * Takes the first {@code length} bytes of {@code records}, which are valid only during the call.
         *
         * @param frameCount the number of frames that end in these records
         */
        void writeRecords(byte[] records, int length, int frameCount);
    }

    private static final class Buffers {
        final ByteBuffer inbound = ByteBuffer.allocate(4 * RECORD_BUFFER_BYTES);
        final ByteBuffer plaintext = ByteBuffer.allocate(RECORD_BUFFER_BYTES);
        final ByteBuffer outbound = ByteBuffer.allocate(RECORD_BUFFER_BYTES + (4 << 10));
    }

    private final FederationTls tls;
    private final SSLEngine engine;
    private final Output output;
    private @Nullable ServerCertificate peer;
    private byte[] partialRecord = NO_BYTES;

    /** Null while a length prefix is being read. */
    private byte @Nullable [] partialFrame;

    /** The bytes received of {@code partialFrame}, or else of its length prefix. */
    private int receivedBytes;

    private int frameLength;

    TlsCodec(FederationTls tls, boolean client, Output output) {
        this.tls = tls;
        this.output = output;
        engine = tls.createEngine(client);
    }

    /** Returns the authenticated peer, or null until the handshake is complete. */
    @Nullable
    ServerCertificate getPeer() {
        return peer;
    }

    /** Starts the handshake. A client writes its first message. */
    void startHandshake() throws SSLException, CertificateException {
        engine.beginHandshake();
        advanceHandshake(engine.getHandshakeStatus(), BUFFERS.get());
    }

    /** Consumes {@code input}, writes the replies that TLS requires, and returns the frames that it completes. */
    List<byte[]> decodeFrames(ByteBuffer input) throws SSLException, CertificateException {
        Buffers buffers = BUFFERS.get();
        ByteBuffer inbound = buffers.inbound.clear().put(partialRecord);
        List<byte[]> frames = new ArrayList<>(2);
        try {
            while (input.hasRemaining()) {
                int length = Math.min(input.remaining(), inbound.remaining());
                input.get(buffers.inbound.array(), inbound.position(), length);
                inbound.limit(inbound.position() + length).position(0);
                decodeRecords(buffers, frames);
                inbound.compact();
            }
        } catch (SSLException e) {
            writeAlert(buffers);
            throw e;
        }
        partialRecord = inbound.position() == 0 ? NO_BYTES : Arrays.copyOf(buffers.inbound.array(), inbound.position());
        return frames;
    }

    /** Writes {@code frames} in as few records as possible. Call it only after the handshake. */
    void encodeFrames(List<byte[]> frames) throws SSLException {
        Buffers buffers = BUFFERS.get();
        ByteBuffer plaintext = buffers.plaintext.clear().limit(MAX_PLAINTEXT_BYTES);
        int frameCount = 0;
        for (byte[] frame : frames) {
            for (int offset = -LENGTH_BYTES; offset < frame.length; ) {
                if (!plaintext.hasRemaining()) {
                    writePlaintext(buffers, frameCount);
                    frameCount = 0;
                }
                if (offset < 0) {
                    offset++;
                    plaintext.put((byte) (frame.length >> (-offset * Byte.SIZE)));
                } else {
                    int length = Math.min(plaintext.remaining(), frame.length - offset);
                    plaintext.put(frame, offset, length);
                    offset += length;
                }
            }
            frameCount++;
        }
        writePlaintext(buffers, frameCount);
    }

    private void writePlaintext(Buffers buffers, int frameCount) throws SSLException {
        ByteBuffer plaintext = buffers.plaintext.flip();
        while (plaintext.hasRemaining()) {
            // A key update can take a record of its own.
            requireOk(engine.wrap(plaintext, buffers.outbound.clear()));
            drainOutbound(buffers, plaintext.hasRemaining() ? 0 : frameCount);
        }
        plaintext.clear().limit(MAX_PLAINTEXT_BYTES);
    }

    private void decodeRecords(Buffers buffers, List<byte[]> frames) throws SSLException, CertificateException {
        while (buffers.inbound.hasRemaining()) {
            SSLEngineResult result = engine.unwrap(buffers.inbound, buffers.plaintext.clear());
            if (result.getStatus() == Status.BUFFER_UNDERFLOW) {
                return;
            }
            requireOk(result);
            splitFrames(buffers.plaintext.array(), buffers.plaintext.position(), frames);
            if (result.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING) {
                advanceHandshake(result.getHandshakeStatus(), buffers);
            }
        }
    }

    private void splitFrames(byte[] plaintext, int endOffset, List<byte[]> frames) throws SSLException {
        for (int offset = 0; offset < endOffset; ) {
            if (partialFrame == null) {
                readLengthByte(plaintext[offset++]);
            } else {
                int length = Math.min(endOffset - offset, frameLength - receivedBytes);
                System.arraycopy(plaintext, offset, partialFrame, receivedBytes, length);
                offset += length;
                receivedBytes += length;
            }
            if (partialFrame != null && receivedBytes == frameLength) {
                frames.add(partialFrame);
                partialFrame = null;
                receivedBytes = 0;
                frameLength = 0;
            }
        }
    }

    private void readLengthByte(byte value) throws SSLException {
        frameLength = frameLength << Byte.SIZE | Byte.toUnsignedInt(value);
        if (peer == null) {
            throw new SSLException("peer sent application data before the end of the handshake");
        }
        if (frameLength > Protocol.MAX_FRAME_BYTES) {
            throw new SSLException("frame length " + frameLength + " exceeds " + Protocol.MAX_FRAME_BYTES);
        }
        if (++receivedBytes == LENGTH_BYTES) {
            partialFrame = new byte[frameLength];
            receivedBytes = 0;
        }
    }

    /** Runs the engine until it needs input. A flight of the handshake is written at once, so that it shares packets. */
    private void advanceHandshake(HandshakeStatus initialStatus, Buffers buffers)
            throws SSLException, CertificateException {
        HandshakeStatus status = initialStatus;
        buffers.outbound.clear();
        while (status == HandshakeStatus.NEED_TASK || status == HandshakeStatus.NEED_WRAP) {
            if (status == HandshakeStatus.NEED_TASK) {
                engine.getDelegatedTask().run();
                status = engine.getHandshakeStatus();
            } else if (buffers.outbound.remaining() < RECORD_BUFFER_BYTES) {
                drainOutbound(buffers, 0);
            } else {
                SSLEngineResult result = engine.wrap(ByteBuffer.wrap(NO_BYTES), buffers.outbound);
                requireOk(result);
                status = result.getHandshakeStatus();
            }
        }
        drainOutbound(buffers, 0);
        if (status == HandshakeStatus.FINISHED && peer == null) {
            peer = tls.getPeer(engine);
        }
    }

    /** Tells the peer why the engine has failed. */
    private void writeAlert(Buffers buffers) throws SSLException {
        if (engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
            engine.wrap(ByteBuffer.wrap(NO_BYTES), buffers.outbound.clear());
            drainOutbound(buffers, 0);
        }
    }

    private void drainOutbound(Buffers buffers, int frameCount) {
        if (buffers.outbound.position() > 0) {
            output.writeRecords(buffers.outbound.array(), buffers.outbound.position(), frameCount);
            buffers.outbound.clear();
        }
    }

    private static void requireOk(SSLEngineResult result) throws SSLException {
        if (result.getStatus() != Status.OK) {
            throw new SSLException("the TLS engine returned the status " + result.getStatus());
        }
    }
}
