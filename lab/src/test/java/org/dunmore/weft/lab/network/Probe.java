package org.dunmore.weft.lab.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A process that stands in for a server: it acknowledges transfers from other probes, and times its own. */
final class Probe implements AutoCloseable {
    static final double TIMED_OUT = -1;

    private final Process process;
    private final String publicAddress;

    Probe(List<String> commandPrefix, ServerAddresses addresses) throws IOException {
        publicAddress = addresses.federationPublic();
        process = new ProcessBuilder(Commands.concatenateArguments(
                        commandPrefix, Commands.buildJavaCommand(Probe.class, addresses.federationListen())))
                .redirectErrorStream(true)
                .start();
        assertThat(process.inputReader(UTF_8).readLine()).isEqualTo("listening");
    }

    /**
     * Returns the milliseconds until {@code peer} acknowledges {@code byteCount} bytes, or {@link #TIMED_OUT}. The
     * connection is reused until it times out. Any other socket error fails the test.
     */
    double timeTransfer(Probe peer, int byteCount, int timeoutMillis) throws IOException {
        process.outputWriter(UTF_8)
                .append(peer.publicAddress + " " + byteCount + " " + timeoutMillis + "\n")
                .flush();
        return Double.parseDouble(process.inputReader(UTF_8).readLine());
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    public static void main(String[] arguments) throws IOException {
        InetSocketAddress listenAddress = parseAddress(arguments[0]);
        ServerSocket listener = new ServerSocket(listenAddress.getPort(), 0, listenAddress.getAddress());
        Thread.ofVirtual().start(() -> acceptConnection(listener));
        IO.println("listening");
        Map<String, Socket> sockets = new HashMap<>();
        for (String line; (line = IO.readln()) != null; ) {
            String[] fields = line.split(" ", -1);
            int timeoutMillis = Integer.parseInt(fields[2]);
            Socket socket = sockets.computeIfAbsent(fields[0], _ -> new Socket());
            try {
                if (!socket.isConnected()) {
                    socket.setTcpNoDelay(true);
                    socket.bind(new InetSocketAddress(listenAddress.getAddress(), 0));
                    socket.connect(parseAddress(fields[0]), timeoutMillis);
                }
                socket.setSoTimeout(timeoutMillis);
                long startNanos = System.nanoTime();
                DataOutputStream output = new DataOutputStream(socket.getOutputStream());
                output.writeInt(Integer.parseInt(fields[1]));
                output.write(new byte[Integer.parseInt(fields[1])]);
                new DataInputStream(socket.getInputStream()).readByte();
                IO.println((System.nanoTime() - startNanos) / 1e6);
            } catch (SocketTimeoutException _) {
                sockets.remove(fields[0]).close();
                IO.println(TIMED_OUT);
            }
        }
    }

    private static void acceptConnection(ServerSocket listener) {
        try (Socket socket = listener.accept()) {
            Thread.ofVirtual().start(() -> acceptConnection(listener));
            DataInputStream input = new DataInputStream(socket.getInputStream());
            while (true) {
                input.skipNBytes(input.readInt());
                socket.getOutputStream().write(0);
            }
        } catch (IOException _) {
            // The peer closed the connection.
        }
    }

    private static InetSocketAddress parseAddress(String text) {
        String[] fields = text.split(":", -1);
        return new InetSocketAddress(fields[0], Integer.parseInt(fields[1]));
    }
}
