package org.dunmore.weft.server.client.keys;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.serverlog.ReplicatedStore;
import org.dunmore.weft.core.serverlog.SerialNumbers;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Devices;

/** The to-device messages for all devices of a user that arrived while the server log was incomplete, or a rollback was possible. Each device gets them when it returns, and the completion deletes them. */
final class DeferredWildcards {
    private static final int MESSAGES_PER_SLICE = 256;
    private static final long RETRY_MILLIS = 1000;

    private final ServerContext context;
    private final ReplicatedStore store;
    private final Devices devices;
    private final DeviceInboxes inboxes;
    private boolean isSliceScheduled;

    DeferredWildcards(ServerContext context, Devices devices, DeviceInboxes inboxes) {
        this.context = context;
        this.devices = devices;
        this.inboxes = inboxes;
        store = context.gateway().getReplicatedStore();
        devices.addReturnListener(this::deliverMessages);
        context.gateway().getServerLog().addCompletionListener(() -> scheduleSlice(0));
    }

    /** Keeps {@code event} for the devices of {@code userId} other than {@code servedDeviceIds}. */
    void addMessage(String userId, List<String> servedDeviceIds, String source, byte[] event) {
        long number = SerialNumbers.createNumber(store, context.time().getWallMillis());
        storeMessage(startKey(userId).writeLong(number).toByteArray(), servedDeviceIds, source, event);
        scheduleSlice(RETRY_MILLIS);
    }

    private void storeMessage(byte[] key, List<String> servedDeviceIds, String source, byte[] event) {
        store.put(
                key,
                new ByteWriter()
                        .writeString(source)
                        .writeSizedBytes(event)
                        .writeList(servedDeviceIds, (deviceId, out) -> out.writeString(deviceId))
                        .toByteArray());
    }

    private static ByteWriter startKey(String userId) {
        return Table.DEFERRED_WILDCARDS.startKey().writeString(userId);
    }

    private void scheduleSlice(long delayMillis) {
        if (!isSliceScheduled) {
            isSliceScheduled = true;
            var _ = context.eventLoop().schedule(this::deleteSlice, delayMillis, TimeUnit.MILLISECONDS);
        }
    }

    private void deleteSlice() {
        isSliceScheduled = false;
        List<byte[]> keys = store.streamKeys(Table.DEFERRED_WILDCARDS.createKey())
                .limit(MESSAGES_PER_SLICE)
                .toList();
        if (keys.isEmpty() || context.gateway().getServerLog().mayLackRows()) {
            return;
        }
        // No listener reports the end of either condition.
        if (context.commitGate().isStorageAvailable()
                && !context.gateway().getServerLog().mayBeRolledBack()) {
            keys.forEach(store::delete);
            scheduleSlice(0);
        } else {
            scheduleSlice(RETRY_MILLIS);
        }
    }

    /** It runs in the task that merges the device's row, so that no later message overtakes these. */
    private void deliverMessages(String userId) {
        List<String> deviceIds = devices.listDeviceIds(userId);
        store.streamKeys(startKey(userId).toByteArray()).forEach(key -> deliverMessage(key, userId, deviceIds));
    }

    private void deliverMessage(byte[] key, String userId, List<String> deviceIds) {
        byte[] value = requireNonNull(store.get(key));
        ByteReader in = new ByteReader(value);
        String source = in.readTrustedString();
        byte[] event = in.readSizedBytes(value.length, "event length");
        List<String> servedDeviceIds = in.readList(value.length, "device count", ByteReader::readTrustedString);
        List<String> returnedIds = deviceIds.stream()
                .filter(deviceId -> !servedDeviceIds.contains(deviceId))
                .toList();
        returnedIds.forEach(deviceId -> inboxes.addMessage(new DeviceAddress(userId, deviceId), source, event));
        if (!returnedIds.isEmpty()) {
            storeMessage(
                    key,
                    Stream.concat(servedDeviceIds.stream(), returnedIds.stream())
                            .toList(),
                    source,
                    event);
        }
    }
}
