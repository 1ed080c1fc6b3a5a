package org.dunmore.weft.federation.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.RoomVersion;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;

/** The room versions that each peer lacked in its last {@code Hello}, so that a restart in a split does not forget them. */
final class StoredRoomVersions {
    private static final String SEPARATOR = " ";

    private StoredRoomVersions() {}

    static void loadMissingVersions(KeyValueStore store, Directory directory) {
        store.scanPrefix(Table.MISSING_ROOM_VERSIONS.createKey(), (key, value) -> {
            Peer peer = directory.findPeer(new ByteReader(key, 1, key.length).readTrustedString());
            if (peer != null) {
                peer.missingRoomVersions = Stream.of(new String(value, UTF_8).split(SEPARATOR))
                        .map(RoomVersion::findVersion)
                        .filter(Objects::nonNull)
                        .toList();
            }
            return true;
        });
    }

    static void storeMissingVersions(KeyValueStore store, String serverName, List<RoomVersion> versions) {
        byte[] key =
                Table.MISSING_ROOM_VERSIONS.startKey().writeString(serverName).toByteArray();
        byte[] stored = store.get(key);
        byte[] value = versions.stream()
                .map(RoomVersion::getIdentifier)
                .collect(Collectors.joining(SEPARATOR))
                .getBytes(UTF_8);
        if (versions.isEmpty() && stored != null) {
            store.delete(key);
        } else if (!versions.isEmpty() && !Arrays.equals(stored, value)) {
            store.put(key, value);
        }
    }
}
