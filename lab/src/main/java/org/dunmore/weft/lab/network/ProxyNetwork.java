package org.dunmore.weft.lab.network;

import java.io.IOException;
import java.io.InputStream;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;

/**
 * Servers on the loopback addresses {@code 127.78.SLOT.x}, each behind a TCP proxy in this process, which stalls
 * silently in a cut. It needs no privileges, but hides retransmission back-off and slow start.
 */
public final class ProxyNetwork implements Network {
    public static final int MAX_SERVERS = 250;

    private static final int MAX_SLOT = 254;
    private static final int FEDERATION_PORT = 18448;
    private static final int PROXY_PORT = 18449;
    private static final int CLIENT_PORT = 18008;
    private static final int ADMIN_PORT = 18009;
    private static final int BUFFER_BYTES = 16 * 1024;

    /** Interrupting a virtual thread closes the socket that it blocks on. */
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    private final int serverCount;
    private final ServerSocket firstListener;
    private final Map<Integer, Long> serverBytes = new HashMap<>();
    private int slot;
    private List<Flow> dropped = List.of();
    private List<Flow> counted = List.of();
    private long countedBytes;

    public ProxyNetwork(int serverCount) throws IOException {
        this.serverCount = serverCount;
        firstListener = allocateSlot();
    }

    @Override
    public void configureNetwork() throws IOException {
        for (int index = 0; index < serverCount; index++) {
            int destination = index;
            ServerSocket listener = index == 0 ? firstListener : openListener(index);
            threads.execute(() -> acceptConnections(listener, destination));
        }
    }

    private ServerSocket allocateSlot() throws IOException {
        for (slot = 1; ; slot++) {
            try {
                return openListener(0);
            } catch (BindException e) {
                if (slot == MAX_SLOT) {
                    throw e;
                }
            }
        }
    }

    private ServerSocket openListener(int serverIndex) throws IOException {
        return new ServerSocket(PROXY_PORT, 0, InetAddress.ofLiteral(getHost(serverIndex)));
    }

    private String getHost(int serverIndex) {
        return "127.78." + slot + "." + (serverIndex + 1);
    }

    private void acceptConnections(ServerSocket listener, int destination) {
        try (listener) {
            while (true) {
                Socket dialer = listener.accept();
                threads.execute(() -> relayConnection(dialer, destination));
            }
        } catch (IOException _) {
            // destroy() closed the listener.
        }
    }

    private void relayConnection(Socket dialer, int destination) {
        // A server binds its outbound sockets to its listen address.
        InetAddress sourceAddress = dialer.getInetAddress();
        int source = Byte.toUnsignedInt(sourceAddress.getAddress()[3]) - 1;
        try (dialer) {
            awaitForwarding(source, destination, 0);
            try (Socket acceptor =
                    new Socket(InetAddress.ofLiteral(getHost(destination)), FEDERATION_PORT, sourceAddress, 0)) {
                threads.execute(() -> copyStream(acceptor, dialer, destination, source));
                copyStream(dialer, acceptor, source, destination);
            }
        } catch (IOException | InterruptedException _) {
            // The destination is down, which the dialer sees as a closed connection.
        }
    }

    private void copyStream(Socket from, Socket to, int source, int destination) {
        try (to) {
            to.setTcpNoDelay(true);
            InputStream input = from.getInputStream();
            byte[] buffer = new byte[BUFFER_BYTES];
            for (int byteCount; (byteCount = input.read(buffer)) >= 0; ) {
                awaitForwarding(source, destination, byteCount);
                to.getOutputStream().write(buffer, 0, byteCount);
            }
            awaitForwarding(source, destination, 0);
        } catch (IOException | InterruptedException _) {
            // Closing `to` passes the failure on, and ends the opposite stream.
        }
    }

    private synchronized void awaitForwarding(int source, int destination, int byteCount) throws InterruptedException {
        Predicate<Flow> matches = flow -> flow.contains(source, destination);
        while (dropped.stream().anyMatch(matches)) {
            wait();
        }
        serverBytes.merge(source, (long) byteCount, Long::sum);
        serverBytes.merge(destination, (long) byteCount, Long::sum);
        if (counted.stream().anyMatch(matches)) {
            countedBytes += byteCount;
        }
    }

    @Override
    public ServerAddresses getAddresses(int serverIndex) {
        String host = getHost(serverIndex) + ":";
        return new ServerAddresses(host + FEDERATION_PORT, host + PROXY_PORT, host + CLIENT_PORT, host + ADMIN_PORT);
    }

    @Override
    public List<String> getCommandPrefix(int serverIndex) {
        return List.of();
    }

    @Override
    public synchronized void setRules(List<Flow> dropped, List<Flow> counted) {
        this.dropped = List.copyOf(dropped);
        this.counted = List.copyOf(counted);
        countedBytes = 0;
        notifyAll();
    }

    @Override
    public synchronized long readCountedBytes() {
        return countedBytes;
    }

    @Override
    public synchronized Map<Integer, Long> readServerBytes() {
        return Map.copyOf(serverBytes);
    }

    @Override
    public String describeMethod() {
        return "a TCP proxy that stalls";
    }

    @Override
    public void destroyNetwork() {
        threads.shutdownNow();
    }
}
