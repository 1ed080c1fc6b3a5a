package org.dunmore.weft.server.transport;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.Executor;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.jspecify.annotations.Nullable;

/**
 * The IP addresses that DNS last gave for each host name. They are stored, so that neighbors find each other after a power cut
 * while the resolver is beyond a failed uplink. The caller synchronizes.
 */
final class KnownAddresses {
    static final int MAX_HOST_COUNT = 4096;

    private final KeyValueStore store;
    private final Executor storeExecutor;
    private final SequencedMap<String, List<InetAddress>> addressesByHost = new LinkedHashMap<>();

    /** Call it on the thread of {@code store}, on which {@code storeExecutor} runs a task, or drops it if the disk is full. */
    KnownAddresses(KeyValueStore store, Executor storeExecutor) {
        this.store = store;
        this.storeExecutor = storeExecutor;
        store.scanPrefix(Table.HOST_ADDRESSES.createKey(), (key, value) -> {
            addressesByHost.put(
                    new ByteReader(key, 1, key.length).readTrustedString(),
                    new ByteReader(value)
                            .readList(
                                    value.length,
                                    "address count",
                                    reader -> InetAddress.ofLiteral(reader.readTrustedString())));
            return true;
        });
    }

    @Nullable
    List<InetAddress> findAddresses(String host) {
        return addressesByHost.get(host);
    }

    void putAddresses(String host, List<InetAddress> addresses) {
        List<InetAddress> formerAddresses = addressesByHost.putLast(host, addresses);
        if (formerAddresses == null || !Set.copyOf(formerAddresses).equals(Set.copyOf(addresses))) {
            byte[] value = new ByteWriter()
                    .writeList(addresses, (address, writer) -> writer.writeString(NetUtil.toAddressString(address)))
                    .toByteArray();
            storeExecutor.execute(() -> store.put(createKey(host), value));
        }
        if (addressesByHost.size() > MAX_HOST_COUNT) {
            String oldestHost = addressesByHost.pollFirstEntry().getKey();
            storeExecutor.execute(() -> store.delete(createKey(oldestHost)));
        }
    }

    private static byte[] createKey(String host) {
        return Table.HOST_ADDRESSES.startKey().writeString(host).toByteArray();
    }
}
