package org.dunmore.weft.lab.simulator;

import java.util.List;
import java.util.function.Consumer;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.federation.Protocol;
import org.dunmore.weft.federation.relay.TlsSession;

/** TLS within a relayed connection, without cryptography: three flights of the usual sizes, then length-prefixed frames. */
final class SimulatedTlsSession implements TlsSession {
    private static final int CLIENT_HELLO_BYTES = 350;
    private static final int CERTIFICATE_FLIGHT_PADDING_BYTES = 300;
    private static final int RECORD_PAYLOAD_BYTES = 16_384;
    private static final int RECORD_OVERHEAD_BYTES = 22;

    private final ServerCertificate certificate;
    private final boolean client;
    private final TlsSession.Listener listener;
    private final Consumer<byte[]> sentFrameListener;
    private ByteWriter input = new ByteWriter();
    private boolean secured;

    SimulatedTlsSession(
            ServerCertificate certificate,
            boolean client,
            TlsSession.Listener listener,
            Consumer<byte[]> sentFrameListener) {
        this.certificate = certificate;
        this.client = client;
        this.listener = listener;
        this.sentFrameListener = sentFrameListener;
        if (client) {
            writeRecord(new byte[0], CLIENT_HELLO_BYTES);
        }
    }

    @Override
    public void receiveBytes(byte[] bytes) {
        input.writeBytes(bytes);
        ByteReader reader = new ByteReader(input.getBuffer(), 0, input.size());
        while (reader.getRemaining() >= Integer.BYTES
                && reader.getRemaining() - Integer.BYTES >= ByteReader.getInt(input.getBuffer(), reader.getOffset())) {
            handlePayload(new ByteReader(reader.readBytes(reader.readInt()))
                    .readSizedBytes(Protocol.MAX_FRAME_BYTES, "frame length"));
        }
        input = new ByteWriter().writeBytes(reader.readBytes(reader.getRemaining()));
    }

    @Override
    public void sendFrames(List<byte[]> frames) {
        int byteCount = 0;
        for (byte[] frame : frames) {
            if (frame[0] != (byte) 0xFF) {
                sentFrameListener.accept(frame);
            }
            int recordCount = Math.ceilDiv(byteCount + frame.length, RECORD_PAYLOAD_BYTES)
                    - Math.ceilDiv(byteCount, RECORD_PAYLOAD_BYTES);
            writeRecord(frame, recordCount * RECORD_OVERHEAD_BYTES);
            byteCount += frame.length;
        }
    }

    @Override
    public void close() {}

    private void handlePayload(byte[] payload) {
        if (secured) {
            listener.onFrame(payload);
            return;
        }
        if (client || payload.length == 0) {
            writeRecord(certificate.encoded(), CERTIFICATE_FLIGHT_PADDING_BYTES);
        }
        if (payload.length > 0) {
            secured = true;
            listener.onSecured(Identities.AUTHORITY.getTrustRoot().verifyCertificate(payload));
        }
    }

    private void writeRecord(byte[] payload, int paddingBytes) {
        byte[] record = new ByteWriter()
                .writeSizedBytes(payload)
                .writeBytes(new byte[paddingBytes])
                .toByteArray();
        listener.onOutput(
                new ByteWriter().writeInt(record.length).writeBytes(record).toByteArray());
    }
}
