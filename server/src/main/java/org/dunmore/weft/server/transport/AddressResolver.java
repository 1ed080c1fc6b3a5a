package org.dunmore.weft.server.transport;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.server.config.HostAndPort;

/**
 * Turns {@code host:port} into socket addresses. Host names are resolved on other threads, because DNS blocks. A split can
 * make most look-ups time out, so a name has one look-up at a time, names that have failed have threads of their own,
 * and the last known addresses replace a late or failed answer.
 */
final class AddressResolver {
    /** The limit of each pool. No look-up is queued, because it would wait for the timeouts of other names. */
    private static final int MAX_THREADS = 512;

    /** Leaves most of the shortest dial timeout to TCP. */
    private static final long FALLBACK_DELAY_MILLIS = 200;

    /** A host name with more IP addresses yields a new random sample at each look-up. */
    private static final int MAX_ADDRESS_COUNT = 8;

    /** A blocking look-up of a host name. */
    interface NameService {
        InetAddress[] lookUpHost(String host) throws UnknownHostException;
    }

    private final NameService nameService;
    private final Executor lookupThreads = createPool();
    private final Executor retryThreads = createPool();
    private final Map<String, CompletableFuture<List<InetAddress>>> pendingLookups = new HashMap<>();
    private final KnownAddresses knownAddresses;
    private final SequencedSet<String> failedHosts = new LinkedHashSet<>();

    AddressResolver(NameService nameService, KnownAddresses knownAddresses) {
        this.knownAddresses = knownAddresses;
        this.nameService = nameService;
    }

    /** Fails if {@code address} is malformed, or if its host has no known addresses and its look-up fails. */
    CompletableFuture<List<InetSocketAddress>> resolveAddress(String address) {
        try {
            InetSocketAddress unresolved = HostAndPort.parse(address);
            InetAddress literal = NetUtil.createInetAddressFromIpAddressString(unresolved.getHostString());
            return (literal != null
                            ? CompletableFuture.completedFuture(List.of(literal))
                            : resolveHost(unresolved.getHostString()))
                    .thenApply(addresses -> addresses.stream()
                            .map(ipAddress -> new InetSocketAddress(ipAddress, unresolved.getPort()))
                            .toList());
        } catch (IllegalArgumentException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private synchronized CompletableFuture<List<InetAddress>> resolveHost(String host) {
        CompletableFuture<List<InetAddress>> pending = pendingLookups.get(host);
        if (pending != null) {
            return pending;
        }
        CompletableFuture<List<InetAddress>> lookup = new CompletableFuture<>();
        pendingLookups.put(host, lookup);
        try {
            (failedHosts.contains(host) ? retryThreads : lookupThreads).execute(() -> runLookup(host, lookup));
        } catch (RejectedExecutionException e) {
            recordFailure(host, lookup, e);
        }
        List<InetAddress> known = knownAddresses.findAddresses(host);
        return known == null ? lookup : lookup.completeOnTimeout(known, FALLBACK_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void runLookup(String host, CompletableFuture<List<InetAddress>> lookup) {
        try {
            List<InetAddress> addresses = Arrays.asList(nameService.lookUpHost(host));
            Collections.shuffle(addresses);
            recordAddresses(
                    host, lookup, addresses.stream().limit(MAX_ADDRESS_COUNT).toList());
        } catch (UnknownHostException | RuntimeException e) {
            recordFailure(host, lookup, e);
        }
    }

    private synchronized void recordAddresses(
            String host, CompletableFuture<List<InetAddress>> lookup, List<InetAddress> addresses) {
        pendingLookups.remove(host);
        failedHosts.remove(host);
        knownAddresses.putAddresses(host, addresses);
        lookup.complete(addresses);
    }

    private synchronized void recordFailure(String host, CompletableFuture<List<InetAddress>> lookup, Exception cause) {
        pendingLookups.remove(host);
        failedHosts.addLast(host);
        if (failedHosts.size() > KnownAddresses.MAX_HOST_COUNT) {
            failedHosts.removeFirst();
        }
        List<InetAddress> known = knownAddresses.findAddresses(host);
        if (known == null) {
            lookup.completeExceptionally(cause);
        } else {
            lookup.complete(known);
        }
    }

    private static Executor createPool() {
        return new ThreadPoolExecutor(
                0,
                MAX_THREADS,
                30,
                TimeUnit.SECONDS,
                new SynchronousQueue<>(),
                Thread.ofPlatform().name("weft-dns").daemon().factory());
    }
}
