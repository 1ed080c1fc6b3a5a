package org.dunmore.weft.server.transport;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.server.config.HostAndPort;

/** Turns {@code host:port} into socket addresses. Host names are resolved on other threads, because DNS blocks. */
final class AddressResolver {
    private static final int MAX_THREADS = 4;
    private static final int MAX_QUEUED_LOOKUPS = 64;

    /** A host name with more IP addresses yields a new random sample at each look-up. */
    private static final int MAX_ADDRESS_COUNT = 8;

    private final Executor lookupThreads;

    AddressResolver() {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                MAX_THREADS,
                MAX_THREADS,
                30,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(MAX_QUEUED_LOOKUPS),
                Thread.ofPlatform().name("weft-dns").daemon().factory());
        pool.allowCoreThreadTimeOut(true);
        lookupThreads = pool;
    }

    /** Fails if {@code address} is malformed or unknown, or if too many look-ups are queued. */
    CompletableFuture<List<InetSocketAddress>> resolveAddress(String address) {
        try {
            InetSocketAddress unresolved = HostAndPort.parse(address);
            InetAddress literal = NetUtil.createInetAddressFromIpAddressString(unresolved.getHostString());
            return literal != null
                    ? CompletableFuture.completedFuture(List.of(new InetSocketAddress(literal, unresolved.getPort())))
                    : CompletableFuture.supplyAsync(() -> lookUpHost(unresolved), lookupThreads);
        } catch (IllegalArgumentException | RejectedExecutionException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private static List<InetSocketAddress> lookUpHost(InetSocketAddress unresolved) {
        try {
            List<InetAddress> addresses = Arrays.asList(InetAddress.getAllByName(unresolved.getHostString()));
            Collections.shuffle(addresses);
            return addresses.stream()
                    .limit(MAX_ADDRESS_COUNT)
                    .map(address -> new InetSocketAddress(address, unresolved.getPort()))
                    .toList();
        } catch (UnknownHostException e) {
            throw new java.io.UncheckedIOException(e);
        }
    }
}
