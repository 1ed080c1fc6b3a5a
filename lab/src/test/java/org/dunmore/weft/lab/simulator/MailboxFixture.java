package org.dunmore.weft.lab.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.mailbox.Mailbox;
import org.dunmore.weft.federation.mailbox.MailboxHandler;

/** Servers with one user each, who all share an encrypted room. Their messages are numbers, and are stored on their disks. */
final class MailboxFixture {
    private static final int KEYS_ROW = 0;
    private static final int SENT_ROW = 1;
    private static final int RECEIVED_ROW = 2;
    private static final int PATCH_ROW = 3;

    final Simulation simulation;
    final Fixture fixture;
    Set<String> inviteRoomServers = Set.of();
    Set<String> roomServers = Set.of();
    boolean publishesUsers = true;

    /** Whether the only encrypted room of an origin and a destination is their direct chat. */
    boolean hasOnlyDirectChats;

    private int lastNumber;

    MailboxFixture(Simulation simulation) {
        this(simulation, simulation.getServers().size());
    }

    /** Only the first {@code memberCount} servers join the room of {@link #fixture}. */
    MailboxFixture(Simulation simulation, int memberCount) {
        this.simulation = simulation;
        simulation.enableServerLogs();
        simulation.setMailboxHandlerFactory(
                node -> new Handler(node.getReplicatedStore(), node.getRooms().getServerName()));
        fixture = Fixture.createFixture(simulation, memberCount);
    }

    static String getUserId(String serverName) {
        return "@user:" + serverName;
    }

    Mailbox getMailbox(int index) {
        return simulation.getServer(index).getNode().getMailbox();
    }

    KeyValueStore getStore(int index) {
        return simulation.getServer(index).getNode().getReplicatedStore();
    }

    void publishKeys(int index, String keys) {
        publishKeys(index, getUserId(getName(index)), keys.getBytes(UTF_8));
    }

    void publishKeys(int index, String userId, byte[] keys) {
        simulation.getServer(index).getProcess().runTask(() -> {
            getStore(index).put(createKey(KEYS_ROW, userId), keys);
            getStore(index).put(createKey(PATCH_ROW, userId), keys);
            // A log without rows has no replicas.
            getStore(index).put(Table.DEVICE_KEYS.createKey(0), new byte[1]);
            getMailbox(index).invalidateRecord(userId);
        });
    }

    /** Returns whether server {@code index} serves the keys that are on the disk of server {@code ownerIndex}. */
    boolean hasCurrentKeys(int index, int ownerIndex) {
        String userId = getUserId(getName(ownerIndex));
        byte[] patch = getMailbox(index).findPatchBody(userId);
        return Arrays.equals(
                patch != null ? patch : getMailbox(index).findRecordBody(userId),
                getStore(ownerIndex).get(createKey(KEYS_ROW, userId)));
    }

    /** Sends messages of the size of a room key. */
    void sendMessages(int origin, int destination, int count) {
        simulation.getServer(origin).getProcess().runTask(() -> {
            for (int index = 0; index < count; index++) {
                byte[] payload = createRandomBytes(1400);
                ByteWriter.putInt(payload, 0, ++lastNumber);
                getMailbox(origin).sendPayload(getUserId(getName(origin)), getName(destination), payload);
                appendNumber(getStore(origin), createKey(SENT_ROW, getName(destination)), lastNumber);
            }
        });
    }

    byte[] createRandomBytes(int length) {
        byte[] bytes = new byte[length];
        simulation.getRandom().nextBytes(bytes);
        return bytes;
    }

    List<Integer> listSent(int origin, int destination) {
        return readNumbers(getStore(origin), createKey(SENT_ROW, getName(destination)));
    }

    List<Integer> listReceived(int origin, int destination) {
        return readNumbers(getStore(destination), createKey(RECEIVED_ROW, getName(origin)));
    }

    /** Waits until each message has arrived once and in order, and returns the elapsed milliseconds. */
    long awaitDelivery(int origin, int destination) {
        return simulation.runUntil(
                () -> listReceived(origin, destination).equals(listSent(origin, destination)),
                Simulation.CONVERGENCE_MILLIS,
                () -> "sent " + listSent(origin, destination) + ", received " + listReceived(origin, destination));
    }

    /** Returns the number of batches that all servers hold for others. */
    int countQueuedBatches() {
        return simulation.getServers().stream()
                .flatMap(server -> Stream.of(Table.MAILBOX_POSITIONS, Table.MAILBOX_FORWARDED)
                        .map(table -> getStore(server.getIndex()).listKeys(table.createKey())))
                .mapToInt(List::size)
                .sum();
    }

    String getName(int index) {
        return simulation.getServer(index).getName();
    }

    private static byte[] createKey(int rowType, String name) {
        return Table.TO_DEVICE_TRANSACTIONS
                .startKey()
                .writeInt(rowType)
                .writeString(name)
                .toByteArray();
    }

    private static void appendNumber(KeyValueStore store, byte[] key, int number) {
        store.put(
                key,
                new ByteWriter()
                        .writeBytes(readRow(store, key))
                        .writeInt(number)
                        .toByteArray());
    }

    private static List<Integer> readNumbers(KeyValueStore store, byte[] key) {
        byte[] row = readRow(store, key);
        return IntStream.range(0, row.length / Integer.BYTES)
                .mapToObj(index -> ByteReader.getInt(row, index * Integer.BYTES))
                .toList();
    }

    private static byte[] readRow(KeyValueStore store, byte[] key) {
        return Objects.requireNonNullElse(store.get(key), new byte[0]);
    }

    private final class Handler implements MailboxHandler {
        private final KeyValueStore store;
        private final String serverName;

        Handler(KeyValueStore store, String serverName) {
            this.store = store;
            this.serverName = serverName;
        }

        @Override
        public Collection<String> listLocalUsers() {
            return List.of(getUserId(serverName));
        }

        @Override
        public byte[] createRecordBody(String userId) {
            return readRow(store, createKey(KEYS_ROW, userId));
        }

        @Override
        public byte[] createPatchBody(String userId) {
            return readRow(store, createKey(PATCH_ROW, userId));
        }

        @Override
        public void clearPatch(String userId) {
            store.delete(createKey(PATCH_ROW, userId));
        }

        @Override
        public void handleRecordChange(String userId) {}

        @Override
        public void deliverPayload(String origin, byte[] payload) {
            appendNumber(store, createKey(RECEIVED_ROW, origin), ByteReader.getInt(payload, 0));
        }

        @Override
        public Set<String> listRoomServers(String userId) {
            return roomServers;
        }

        @Override
        public boolean publishesUsers() {
            return publishesUsers;
        }

        @Override
        public Set<String> listInviteRoomServers(String userId) {
            return inviteRoomServers;
        }

        @Override
        public Set<String> listSharedRoomServers(String origin, String destination) {
            if (hasOnlyDirectChats && !origin.equals(destination)) {
                return new TreeSet<>(List.of(origin, destination));
            }
            return simulation.getServers().stream()
                    .map(SimulatedServer::getName)
                    .collect(Collectors.toCollection(TreeSet::new));
        }
    }
}
