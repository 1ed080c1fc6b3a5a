package org.dunmore.weft.federation.media;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.federation.wire.MediaMessage;

/**
 * Tells the servers that have fetched an upload by its ID when that right ends. They may never receive the citation, and
 * would serve their copy in a later split.
 */
final class GrantRevocations {
    /** Its key has the file, then the name of a server that has fetched it. */
    private static final int GRANTEE_ROW = 0;

    /** Its key has a server's name, then a file whose revocation that server has not acknowledged. */
    private static final int REVOCATION_ROW = 1;

    private static final int MAX_UNACKNOWLEDGED_COUNT = 32;
    private static final long RETRY_MILLIS = 1000;

    private final MediaContext context;
    private final KeyValueStore store;
    private final Alarm alarm;

    /** The servers that may have a {@link #REVOCATION_ROW}. */
    private final Set<String> pendingNames = new TreeSet<>();

    private final Set<String> awaitedNames = new HashSet<>();

    GrantRevocations(MediaContext context) {
        this.context = context;
        store = context.node().store();
        alarm = new Alarm(context.node().scheduler(), this::sendRevocations);
        store.listKeys(startKey(REVOCATION_ROW).toByteArray()).forEach(this::handleStoredRow);
        // After a data loss, a grantee and the end of the right return from the server log in any order.
        context.node().store().addListener(Table.FILE_GRANTEES, this::handleStoredRow);
        context.node()
                .store()
                .addListener(
                        Table.CITED_UPLOADS,
                        key -> revokeEndedGrants(MediaId.read(new ByteReader(key, 1, key.length))));
    }

    private void handleStoredRow(byte[] key) {
        ByteReader suffix = new ByteReader(key, 2, key.length);
        if (key[1] == REVOCATION_ROW) {
            addPendingName(suffix.readTrustedString());
        } else {
            revokeEndedGrants(MediaId.read(suffix));
        }
    }

    private void revokeEndedGrants(MediaId id) {
        if (UncitedFiles.hasRightEndedForGood(store, id)) {
            revokeGrants(id);
        }
    }

    void recordGrantee(MediaId id, String serverName) {
        byte[] key = createGranteeKey(id, serverName);
        if (context.peers().isStorageAvailable() && store.get(key) == null) {
            store.put(key, new byte[0]);
        }
    }

    /** Returns the servers that have asked for the upload by its ID while that right held. */
    List<String> listGrantees(MediaId id) {
        byte[] prefix = startKey(GRANTEE_ROW).writeBytes(id.toBytes()).toByteArray();
        return store.listKeys(prefix).stream()
                .map(key -> readSuffix(key, prefix).readTrustedString())
                .toList();
    }

    /** Call it when the right to the upload by its ID has ended. */
    void revokeGrants(MediaId id) {
        for (String serverName : listGrantees(id)) {
            store.delete(createGranteeKey(id, serverName));
            store.put(
                    startKey(REVOCATION_ROW)
                            .writeString(serverName)
                            .writeBytes(id.toBytes())
                            .toByteArray(),
                    new byte[0]);
            addPendingName(serverName);
        }
    }

    private void addPendingName(String serverName) {
        pendingNames.add(serverName);
        alarm.wakeNow();
    }

    private void sendRevocations() {
        for (String serverName : List.copyOf(pendingNames)) {
            Peer peer = context.peers().getDirectory().findPeer(serverName);
            Connection connection = peer == null ? null : peer.getConnection();
            if (connection != null && connection.hasReceivedHello()) {
                sendBatch(serverName, context.transfers().getLink(connection));
            } else if (peer != null && !peer.isUnreachable()) {
                context.peers().getPlanner().requestConnection(peer, DialPriority.REQUIRED);
            }
        }
        if (!pendingNames.isEmpty()) {
            alarm.wakeAfter(RETRY_MILLIS);
        }
    }

    private void sendBatch(String serverName, MediaLink link) {
        link.expireRequests();
        if (!context.peers().isStorageAvailable() || !awaitedNames.add(serverName)) {
            return;
        }
        byte[] prefix = startKey(REVOCATION_ROW).writeString(serverName).toByteArray();
        List<byte[]> keys = new ArrayList<>();
        store.scanPrefix(prefix, (key, _) -> keys.add(key) && keys.size() < MAX_UNACKNOWLEDGED_COUNT);
        if (keys.isEmpty()) {
            pendingNames.remove(serverName);
        }
        var _ = CompletableFuture.allOf(keys.stream()
                        .map(key -> link.revokeGrant(MediaId.read(readSuffix(key, prefix)))
                                .thenAccept(reply -> {
                                    if (reply.status() == MediaMessage.Status.AVAILABLE
                                            && context.peers().isStorageAvailable()) {
                                        store.delete(key);
                                    }
                                }))
                        .toArray(CompletableFuture[]::new))
                .whenComplete((_, _) -> awaitedNames.remove(serverName));
    }

    private static byte[] createGranteeKey(MediaId id, String serverName) {
        return startKey(GRANTEE_ROW)
                .writeBytes(id.toBytes())
                .writeString(serverName)
                .toByteArray();
    }

    private static ByteWriter startKey(int rowType) {
        return Table.FILE_GRANTEES.startKey().writeByte(rowType);
    }

    private static ByteReader readSuffix(byte[] key, byte[] prefix) {
        return new ByteReader(key, prefix.length, key.length);
    }
}
