package org.dunmore.weft.server.client.keys;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.serverlog.SerialNumbers;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Devices;

/** The to-device messages for all devices of a user that arrived while the server log was incomplete. The devices that return get them at its completion. */
final class DeferredWildcards {
    private static final int MESSAGES_PER_SLICE = 8;
    private static final long FULL_DISK_RETRY_MILLIS = 1000;

    private final ServerContext context;
    private final ReplicatedStore store;
    private final Devices devices;
    private final DeviceInboxes inboxes;

    DeferredWildcards(ServerContext context, Devices devices, DeviceInboxes inboxes) {
        this.context = context;
        this.devices = devices;
        this.inboxes = inboxes;
        store = context.gateway().getReplicatedStore();
        context.gateway().getServerLog().addCompletionListener(() -> scheduleSlice(0));
    }

    /** Keeps {@code event} for the devices of {@code userId} other than {@code servedDeviceIds}. */
    void addMessage(String userId, List<String> servedDeviceIds, String source, byte[] event) {
        ByteWriter value = new ByteWriter()
                .writeString(userId)
                .writeString(source)
                .writeSizedBytes(event)
                .writeVarint(servedDeviceIds.size());
        servedDeviceIds.forEach(value::writeString);
        store.put(
                Table.DEFERRED_WILDCARDS
                        .startKey()
                        .writeLong(
                                SerialNumbers.createNumber(store, context.time().getWallMillis()))
                        .toByteArray(),
                value.toByteArray());
    }

    private void scheduleSlice(long delayMillis) {
        var _ = context.eventLoop().schedule(this::deliverSlice, delayMillis, TimeUnit.MILLISECONDS);
    }

    private void deliverSlice() {
        List<byte[]> keys = store.streamKeys(Table.DEFERRED_WILDCARDS.createKey())
                .limit(MESSAGES_PER_SLICE)
                .toList();
        if (keys.isEmpty() || context.gateway().getServerLog().mayLackRows()) {
            return;
        }
        if (context.commitGate().isStorageAvailable()) {
            keys.forEach(this::deliverMessage);
            scheduleSlice(0);
        } else {
            scheduleSlice(FULL_DISK_RETRY_MILLIS);
        }
    }

    private void deliverMessage(byte[] key) {
        byte[] value = requireNonNull(store.get(key));
        ByteReader in = new ByteReader(value);
        String userId = in.readTrustedString();
        String source = in.readTrustedString();
        byte[] event = in.readSizedBytes(value.length, "event length");
        List<String> servedDeviceIds = in.readList(value.length, "device count", ByteReader::readTrustedString);
        devices.listDeviceIds(userId).stream()
                .filter(deviceId -> !servedDeviceIds.contains(deviceId))
                .forEach(deviceId -> inboxes.addMessage(new DeviceAddress(userId, deviceId), source, event));
        store.delete(key);
    }
}
