package org.dunmore.weft.server.transport;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.server.config.HostAndPort;

/** Turns {@code host:port} into a socket address. Host names are resolved on other threads, because DNS blocks. */
final class AddressResolver {
    private static final int MAX_THREADS = 4;
    private static final int MAX_QUEUED_LOOKUPS = 64;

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
    CompletableFuture<InetSocketAddress> resolveAddress(String address) {
        try {
            InetSocketAddress unresolved = HostAndPort.parse(address);
            InetAddress literal = NetUtil.createInetAddressFromIpAddressString(unresolved.getHostString());
            return literal != null
                    ? CompletableFuture.completedFuture(new InetSocketAddress(literal, unresolved.getPort()))
                    : CompletableFuture.supplyAsync(() -> lookUpHost(unresolved), lookupThreads);
        } catch (IllegalArgumentException | RejectedExecutionException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private static InetSocketAddress lookUpHost(InetSocketAddress unresolved) {
        try {
            return new InetSocketAddress(InetAddress.getByName(unresolved.getHostString()), unresolved.getPort());
        } catch (UnknownHostException e) {
            throw new java.io.UncheckedIOException(e);
        }
    }
}
