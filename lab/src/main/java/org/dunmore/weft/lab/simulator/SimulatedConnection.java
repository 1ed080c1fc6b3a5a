package org.dunmore.weft.lab.simulator;

import java.util.function.Consumer;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.federation.Protocol;

/** One end of a federation connection: the TLS 1.3 handshake and frames, on a {@link TcpSocket}. */
final class SimulatedConnection implements TcpSocket.Listener {
    // Estimates for X25519, Ed25519 and one certificate in each direction.
    private static final int CLIENT_HELLO_BYTES = 350;
    private static final int SERVER_FLIGHT_BYTES = 750;
    private static final int CLIENT_FLIGHT_BYTES = 500;

    private static final int LENGTH_BYTES = 3;
    private static final int RECORD_PAYLOAD_BYTES = 16_384;
    private static final int RECORD_OVERHEAD_BYTES = 22;
    private static final long SYN_TIMEOUT_MICROS = 1_000_000;

    private record ClientHello() {}

    final TcpSocket socket;
    final SimulatedServer remoteServer;

    private final ServerProcess process;
    private final SimulatedNetwork network;
    private final Route route;
    private final boolean outbound;

    private long id;
    private long handshakeStartMillis;
    private boolean secured;
    private boolean closed;
    private boolean reading = true;
    private int unflushedBytes;

    SimulatedConnection(Simulation simulation, ServerProcess process, SimulatedServer remoteServer, boolean outbound) {
        this.process = process;
        this.remoteServer = remoteServer;
        this.outbound = outbound;
        network = simulation.getNetwork();
        route = network.getRoute(process.getServer(), remoteServer);
        socket = new TcpSocket(simulation.queue, route, network.getRoute(remoteServer, process.getServer()), this);
    }

    void dial(long connectionId) {
        id = connectionId;
        route.dialCount++;
        socket.connect(
                SYN_TIMEOUT_MICROS,
                () -> remoteServer.isRunning() ? remoteServer.getProcess().acceptSocket(process.getServer()) : null);
    }

    void startTls() {
        route.handshakeCount++;
        writeHandshake(new ClientHello(), CLIENT_HELLO_BYTES);
    }

    /** Queues a frame. The frames of one flush share TLS records. */
    void writeFrame(byte[] frame) {
        if (!secured || frame.length > Protocol.MAX_FRAME_BYTES) {
            throw new AssertionError("sent a frame of " + frame.length + " bytes, secured=" + secured);
        }
        int length = LENGTH_BYTES + frame.length;
        int recordCount = Math.ceilDiv(unflushedBytes + length, RECORD_PAYLOAD_BYTES)
                - Math.ceilDiv(unflushedBytes, RECORD_PAYLOAD_BYTES);
        unflushedBytes += length;
        socket.write(frame, length + recordCount * RECORD_OVERHEAD_BYTES);
    }

    void flush() {
        process.cpu.chargeFlush(unflushedBytes);
        unflushedBytes = 0;
        socket.flush();
    }

    void refuseInput() {
        socket.closeReceiveWindow();
        setReading(false);
    }

    void setReading(boolean enabled) {
        reading = enabled;
        updateReading();
    }

    void updateReading() {
        socket.setReading(reading && !process.isPaused());
    }

    void close(boolean sendsReset) {
        closed = true;
        socket.close(sendsReset);
        process.removeConnection(id, this);
    }

    @Override
    public void onConnected() {
        deliverInput(protocol -> protocol.onDialed(id, measureRoundTripMillis()));
    }

    @Override
    public void onRecord(Object payload) {
        if (payload instanceof byte[] frame) {
            network.recordDelivery(remoteServer, process.getServer(), frame);
        }
        deliverInput(protocol -> {
            switch (payload) {
                case byte[] frame -> {
                    process.cpu.chargeReceivedFrame(frame.length);
                    protocol.onFrame(id, frame);
                }
                case ServerCertificate certificate -> finishHandshake(protocol, certificate);
                default -> writeHandshake(process.getIdentity().certificate(), SERVER_FLIGHT_BYTES);
            }
        });
    }

    @Override
    public void onPartialRecord() {
        if (secured) {
            deliverInput(protocol -> protocol.onPartialFrame(id));
        }
    }

    @Override
    public void onWritten(Object payload) {
        if (payload instanceof byte[] frame) {
            deliverInput(protocol -> protocol.onWritten(id, frame.length));
        }
    }

    @Override
    public void onReset() {
        deliverInput(protocol -> {
            close(false);
            if (outbound || secured) {
                protocol.onClosed(id);
            }
        });
    }

    private void finishHandshake(Protocol protocol, ServerCertificate certificate) {
        secured = true;
        process.cpu.chargeHandshake();
        if (outbound) {
            writeHandshake(process.getIdentity().certificate(), CLIENT_FLIGHT_BYTES);
            protocol.onSecured(id, certificate);
        } else {
            id = protocol.onAccepted(
                    certificate, measureRoundTripMillis(), (int) (process.getMonotonicMillis() - handshakeStartMillis));
            process.registerConnection(id, this);
        }
    }

    private int measureRoundTripMillis() {
        return socket.getRoundTripMillis() + network.drawMeasurementErrorMillis();
    }

    private void writeHandshake(Object payload, int length) {
        handshakeStartMillis = process.getMonotonicMillis();
        socket.write(payload, length);
        socket.flush();
    }

    private void deliverInput(Consumer<Protocol> input) {
        process.runTask(() -> {
            if (!closed) {
                input.accept(process.getProtocol());
            }
        });
    }
}
