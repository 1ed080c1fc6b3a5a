package org.dunmore.weft.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.dunmore.weft.core.store.MemoryStore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Look-ups that time out in a split must not keep other names from resolving. No test queries DNS. */
class AddressResolverTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);
    private static final InetAddress FIRST_ADDRESS = InetAddress.ofLiteral("192.0.2.1");
    private static final InetAddress SECOND_ADDRESS = InetAddress.ofLiteral("192.0.2.2");

    private final Map<String, InetAddress> records = new ConcurrentHashMap<>();
    private final Set<String> blockedHosts = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Void> testEnd = new CompletableFuture<>();
    private final MemoryStore store = new MemoryStore();
    private AddressResolver resolver = createResolver();

    @AfterEach
    void releaseLookups() {
        testEnd.complete(null);
    }

    @Test
    void retriesOfBlockedNamesDoNotDelayAnotherName() {
        for (int index = 0; index < 1200; index++) {
            startBlockedLookup("remote" + index % 12);
        }
        records.put("local", FIRST_ADDRESS);

        assertResolved("local", FIRST_ADDRESS);
    }

    @Test
    void namesThatHaveFailedDoNotDelayANewName() {
        for (int index = 0; index < 200; index++) {
            assertThat(resolver.resolveAddress("remote" + index + ":8448")).failsWithin(TIMEOUT);
            startBlockedLookup("remote" + index);
        }
        records.put("local", FIRST_ADDRESS);

        assertResolved("local", FIRST_ADDRESS);
    }

    @Test
    void lastKnownAddressReplacesAFailedOrBlockedLookup() {
        records.put("local", FIRST_ADDRESS);
        assertResolved("local", FIRST_ADDRESS);

        records.clear();
        assertResolved("local", FIRST_ADDRESS);
        blockedHosts.add("local");
        assertResolved("local", FIRST_ADDRESS);
    }

    @Test
    void lastKnownAddressesSurviveARestartWithoutDns() {
        InetAddress ipv6Address = InetAddress.ofLiteral("2001:db8::1");
        records.put("first", FIRST_ADDRESS);
        records.put("second", ipv6Address);
        assertResolved("first", FIRST_ADDRESS);
        assertResolved("second", ipv6Address);

        records.clear();
        blockedHosts.add("second");
        resolver = createResolver();

        assertResolved("first", FIRST_ADDRESS);
        assertResolved("second", ipv6Address);
    }

    @Test
    void storeHoldsOnlyTheLatestHosts() {
        KnownAddresses addresses = new KnownAddresses(store, Runnable::run);
        for (int index = 0; index <= KnownAddresses.MAX_HOST_COUNT; index++) {
            addresses.putAddresses("host" + index, List.of(FIRST_ADDRESS));
        }

        KnownAddresses loaded = new KnownAddresses(store, Runnable::run);

        assertThat(loaded.findAddresses("host0")).isNull();
        assertThat(loaded.findAddresses("host1")).containsExactly(FIRST_ADDRESS);
    }

    @Test
    void changedRecordReplacesTheLastKnownAddress() {
        records.put("local", FIRST_ADDRESS);
        assertResolved("local", FIRST_ADDRESS);

        records.put("local", SECOND_ADDRESS);
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        // A look-up thread that is scheduled late yields the last known address meanwhile.
        while (resolver.resolveAddress("local:8448")
                .join()
                .getFirst()
                .getAddress()
                .equals(FIRST_ADDRESS)) {
            assertThat(System.nanoTime() - deadlineNanos).isNegative();
        }
        assertResolved("local", SECOND_ADDRESS);
    }

    @Test
    void failedNameResolvesWhileOtherFailedNamesBlock() {
        assertThat(resolver.resolveAddress("local:8448")).failsWithin(TIMEOUT);
        for (int index = 0; index < 96; index++) {
            assertThat(resolver.resolveAddress("remote" + index + ":8448")).failsWithin(TIMEOUT);
        }
        for (int index = 0; index < 96; index++) {
            startBlockedLookup("remote" + index);
        }
        records.put("local", FIRST_ADDRESS);

        assertResolved("local", FIRST_ADDRESS);
    }

    private AddressResolver createResolver() {
        return new AddressResolver(this::lookUpHost, new KnownAddresses(store, Runnable::run));
    }

    private void startBlockedLookup(String host) {
        blockedHosts.add(host);
        assertThat(resolver.resolveAddress(host + ":8448")).isNotDone();
    }

    private void assertResolved(String host, InetAddress expected) {
        assertThat(resolver.resolveAddress(host + ":8448"))
                .succeedsWithin(TIMEOUT)
                .isEqualTo(List.of(new InetSocketAddress(expected, 8448)));
    }

    private InetAddress[] lookUpHost(String host) throws UnknownHostException {
        if (blockedHosts.contains(host)) {
            testEnd.join();
        }
        InetAddress address = records.get(host);
        if (address == null) {
            throw new UnknownHostException(host);
        }
        return new InetAddress[] {address};
    }
}
