package org.dunmore.weft.federation.peer;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Revocation;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.NodeSettings;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Descriptor;
import org.dunmore.weft.federation.wire.Message.DirectoryDigest;
import org.dunmore.weft.federation.wire.Message.DirectoryRecords;
import org.dunmore.weft.federation.wire.Message.DirectorySummary;
import org.dunmore.weft.federation.wire.Release;
import org.jspecify.annotations.Nullable;

/** The descriptors and revocations of the whole federation, reconciled by gossip. */
public final class Directory {
    private static final int DESCRIPTOR_RECORD = 1;
    private static final int REVOCATION_RECORD = 2;
    private static final int RECORD_COST = 300;

    /** A changed descriptor wakes every room of its server, and a server can change its own without end. */
    private static final int REPLACEMENT_COST = 5000;

    /** A server that changes its descriptor faster than this has the change passed on by digests alone. */
    private static final long MIN_FORWARD_INTERVAL_MILLIS = 30_000;

    /** How many likely neighbors a new server is told of first. */
    static final int NEIGHBOR_COUNT = 4;

    /** Receives changes. */
    interface Listener {
        void onDescriptorChanged(Peer peer);

        void onKeyRevoked(ServerKey key);

        void forwardRecord(byte[] record);

        /** Asks the peer for the digests of its buckets. Returns false if those are unavailable or not worth a round trip. */
        boolean tryRequestBuckets(Connection connection);
    }

    private record Entry(long hash, long updatedMillis, int version) {}

    private final NodeContext context;
    private final Listener listener;
    private final DirectoryFetcher fetcher;
    private final Map<String, Peer> peers = new HashMap<>();
    private final List<Peer> peerList = new ArrayList<>();
    private final Map<Long, Peer> peersByNameHash = new HashMap<>();
    private final PublishedSites sites = new PublishedSites();
    private final Map<String, Entry> descriptorEntries = new HashMap<>();
    private final Long2ObjectLinkedOpenHashMap<byte[]> records = new Long2ObjectLinkedOpenHashMap<>();
    private final Set<ServerKey> revokedKeys = new HashSet<>();
    private final List<Runnable> revocationListeners = new ArrayList<>();
    private final DirectoryBuckets buckets = new DirectoryBuckets();
    private long digest;
    private long recordBytes;
    private int version;
    private boolean atHub;
    private byte @Nullable [] newOwnRecord;
    private boolean hasDescriptorOfOtherDisk;

    Directory(NodeContext context, Listener listener) {
        this.context = context;
        this.listener = listener;
        fetcher = new DirectoryFetcher(context.scheduler(), this::createDigest, new FetchRequests());
        context.store().scanPrefix(Table.DESCRIPTORS.createKey(), (_, value) -> {
            ByteReader reader = new ByteReader(value);
            ServerCertificate certificate = ServerCertificate.readTrusted(reader);
            byte[] record = reader.readBytes(reader.getRemaining());
            indexDescriptor(Descriptor.readTrusted(new ByteReader(record, 1, record.length), certificate), record);
            return true;
        });
        context.store().scanPrefix(Table.REVOCATIONS.createKey(), (_, record) -> {
            indexRecord(record);
            revokedKeys.add(
                    Revocation.read(new ByteReader(record, 1, record.length)).key());
            return true;
        });
    }

    /** Returns the peer named {@code name}, which may be this server or have no descriptor. */
    public Peer getPeer(String name) {
        return peers.computeIfAbsent(name, _ -> {
            Peer peer = new Peer(name, context.settings().site());
            peerList.add(peer);
            peersByNameHash.put(peer.getNameHash(), peer);
            return peer;
        });
    }

    public @Nullable Peer findPeerByNameHash(long nameHash) {
        return peersByNameHash.get(nameHash);
    }

    public @Nullable Peer findPeer(String name) {
        return peers.get(name);
    }

    /** Returns a view of all peers. It grows only at its end. */
    public List<Peer> getPeers() {
        return Collections.unmodifiableList(peerList);
    }

    public PublishedSites getSites() {
        return sites;
    }

    /** Returns the certificate in the latest descriptor of the server {@code name}, or null. */
    public @Nullable ServerCertificate findCertificate(String name) {
        Peer peer = peers.get(name);
        return peer == null || peer.descriptor == null ? null : peer.descriptor.certificate();
    }

    /** Returns the number of descriptors and revocations. */
    public int countRecords() {
        return records.size();
    }

    byte @Nullable [] findDescriptorRecord(String name) {
        Entry entry = descriptorEntries.get(name);
        return entry == null ? null : records.get(entry.hash);
    }

    /** Returns every encoded descriptor and revocation. */
    public List<byte[]> listRecords() {
        return List.copyOf(records.values());
    }

    /** Returns the first encoded descriptor of the server {@code name} that this disk stored, or null unless it was replaced. */
    public byte @Nullable [] findFirstRecord(String name) {
        return context.store().get(createFirstRecordKey(name));
    }

    /** Returns whether a descriptor of this server that this disk did not publish has arrived since the start. */
    public boolean hasDescriptorOfOtherDisk() {
        return hasDescriptorOfOtherDisk;
    }

    /** Returns a number that changes with every descriptor. */
    public int getVersion() {
        return version;
    }

    /** Returns whether the descriptor of {@code peer} has changed since {@link #getVersion} returned {@code formerVersion}. */
    public boolean hasChangedSince(Peer peer, int formerVersion) {
        Entry entry = descriptorEntries.get(peer.getName());
        return entry != null && entry.version > formerVersion;
    }

    /** Returns false if {@code peer} has signed a status report, or its last handshake named this release. */
    public boolean mayRunEarlierRelease(Peer peer) {
        return !peer.reporting && !Release.CURRENT.equals(peer.release);
    }

    /** Throws {@link MalformedDataException} unless the root key signed {@code revocation}. */
    public void addRevocation(Revocation revocation) {
        ByteWriter record = new ByteWriter().writeByte(REVOCATION_RECORD);
        revocation.write(record);
        handleRecords(new DirectoryRecords(List.of(record.toByteArray())));
    }

    /** Returns whether {@code certificate} is neither revoked nor replaced by a later generation. */
    public boolean isCurrent(ServerCertificate certificate) {
        Descriptor descriptor = getPeer(certificate.name()).descriptor;
        return !revokedKeys.contains(certificate.key())
                && (descriptor == null || descriptor.certificate().generation() <= certificate.generation());
    }

    /** {@code listener} runs inside the protocol's task, so it should only schedule work. */
    public void addRevocationListener(Runnable listener) {
        revocationListeners.add(listener);
    }

    public boolean isRevoked(ServerKey key) {
        return revokedKeys.contains(key);
    }

    /** Returns the revocation or the later descriptor that invalidates {@code certificate}, which is not current. */
    byte[] getInvalidatingRecord(ServerCertificate certificate) {
        return requireNonNull(
                revokedKeys.contains(certificate.key())
                        ? context.store().get(Revocation.createStoreKey(certificate.key()))
                        : records.get(requireNonNull(descriptorEntries.get(certificate.name())).hash));
    }

    DirectoryDigest createDigest() {
        return new DirectoryDigest(digest, records.size());
    }

    DirectoryDigest createBucketDigest() {
        return new DirectoryDigest(digest, records.size(), buckets.listDigests());
    }

    /** Returns this server's encoded descriptor if it was signed since the start, so that peers may lack it. */
    byte @Nullable [] findNewOwnRecord() {
        return newOwnRecord;
    }

    long getDigest() {
        return digest;
    }

    /** Signs a new descriptor unless the known one matches this server's settings, as it may not after a restore. */
    void publishOwnDescriptor() {
        ServerCertificate certificate = context.identity().certificate();
        NodeSettings settings = context.settings();
        Descriptor known = getPeer(certificate.name()).descriptor;
        // A change of the published site rebuilds the trees, so the mark outlasts splits and restarts.
        atHub |= known != null
                && known.site().equals(Descriptor.UNLABELED_HUB)
                && known.addresses().equals(settings.addresses());
        String site = settings.site().isEmpty() && atHub ? Descriptor.UNLABELED_HUB : settings.site();
        if (known != null
                && (known.certificate().generation() > certificate.generation()
                        || (known.certificate().key().equals(certificate.key())
                                && known.addresses().equals(settings.addresses())
                                && known.site().equals(site)
                                && known.metered() == settings.metered()))) {
            return;
        }
        long nextVersion = known == null || known.certificate().generation() < certificate.generation()
                ? context.scheduler().getWallMillis()
                : Math.min(known.version(), Long.MAX_VALUE - 1) + 1;
        Descriptor descriptor =
                new Descriptor(certificate, nextVersion, settings.addresses(), site, settings.metered());
        ByteWriter record = new ByteWriter().writeByte(DESCRIPTOR_RECORD);
        descriptor.writeSigned(record, context.identity().signingKey());
        newOwnRecord = record.toByteArray();
        storeDescriptor(descriptor, newOwnRecord);
    }

    /** Publishes {@link Descriptor#UNLABELED_HUB}, unless this server has a site label. */
    void markAsHub() {
        atHub = true;
        publishOwnDescriptor();
    }

    long handleDigest(Connection connection, DirectoryDigest message) {
        updatePeerNew(connection, message.recordCount());
        if (message.digest() == digest) {
            cancelTransfer(connection);
        }
        return fetcher.handleDigest(connection, message);
    }

    /** Returns whether a peer has many records that this server lacks, and is sending them. */
    boolean isFetching() {
        return fetcher.isFetching();
    }

    /** Returns whether the directory has nothing but this server's descriptor, or {@link #awaitsRecords}. */
    boolean isIncomplete() {
        return records.size() <= 1 || awaitsRecords();
    }

    boolean awaitsRecordsOverWan() {
        return fetcher.awaitsRecordsOverWan();
    }

    /** Returns when the first descriptor of a server last arrived. */
    long getLastNewServerMillis() {
        return fetcher.getLastRecordMillis();
    }

    /** Like {@link #isFetching}, but also true for a time after the records have stopped. */
    public boolean awaitsRecords() {
        return fetcher.awaitsRecords();
    }

    /** {@code peerRecordCount} is 0 if the peer's release does not state it. */
    private void updatePeerNew(Connection connection, int peerRecordCount) {
        int missingCount = records.size() - peerRecordCount;
        connection.isPeerNew = peerRecordCount > 0
                && missingCount > DirectoryFetcher.MAX_SMALL_DIFFERENCE
                && (connection.isPeerNew || missingCount > peerRecordCount);
    }

    static void cancelTransfer(Connection connection) {
        connection.directoryTransferCanceler.run();
        connection.directoryTransferCanceler = () -> {};
    }

    private void chargeSentBytes(Connection connection, long byteCount) {
        long excessBytes = connection
                .getPeer()
                .directoryAllowance
                .deductBytes(byteCount, recordBytes, context.scheduler().getNow());
        connection.chargeOverhead(connection.getResponseCost(excessBytes), "the directory");
    }

    private LongStream streamHashes(long bucketMask) {
        return records.keySet().longStream().filter(hash -> DirectoryBuckets.containsHash(bucketMask, hash));
    }

    /** Returns whether this server has many more records than {@code summary} lists. */
    boolean hasManyMoreRecords(DirectorySummary summary) {
        return streamHashes(summary.bucketMask())
                        .limit(DirectorySummary.MAX_HASHES)
                        .count()
                > summary.hashes().size() + DirectoryFetcher.MAX_SMALL_DIFFERENCE;
    }

    private void sendSummary(Connection connection, boolean limited, long bucketMask) {
        List<Long> hashes = streamHashes(bucketMask)
                .limit(DirectorySummary.MAX_HASHES)
                .boxed()
                .toList();
        connection.hasSentSummary = true;
        connection.sendMessage(new DirectorySummary(hashes, limited, bucketMask));
        chargeSentBytes(connection, (long) Long.BYTES * hashes.size());
    }

    long handleSummary(Connection connection, DirectorySummary message) {
        if (connection.unansweredDigestCount == 0) {
            return message.hashes().size();
        }
        connection.unansweredDigestCount--;
        if (message.bucketMask() == DirectorySummary.ALL_BUCKETS) {
            updatePeerNew(connection, message.hashes().size());
        }
        Set<Long> heldHashes = new HashSet<>(message.hashes());
        if (connection.isPeerNew && connection.getPeer().isOverWan()) {
            sendNeighbors(connection, heldHashes);
        }
        List<byte[]> missing = streamHashes(message.bucketMask())
                .filter(hash -> !heldHashes.contains(hash))
                .mapToObj(records::get)
                .toList();
        cancelTransfer(connection);
        if (!missing.isEmpty()) {
            DirectoryTransfer transfer =
                    new DirectoryTransfer(connection, missing, byteCount -> chargeSentBytes(connection, byteCount));
            connection.directoryTransferCanceler = transfer::cancelTransfer;
            connection.scheduleOutbound(transfer);
        }
        return Math.max(message.hashes().size(), missing.size());
    }

    /** Returns the servers that are likeliest to share a site with {@code newPeer}, which is beyond a WAN. */
    private List<Peer> listLikelyNeighbors(Peer newPeer) {
        return peerList.stream()
                .filter(peer -> !peer.equals(newPeer) && !peer.getAddresses().isEmpty() && !peer.isMetered())
                .filter(peer -> peer.getSiteLabel().equals(newPeer.getSiteLabel()))
                .filter(peer -> !peer.getSiteLabel().isEmpty() || (peer.isShared() && peer.isOverWan()))
                .sorted(Comparator.comparingInt(
                                (Peer peer) -> Math.abs(peer.getDistanceClass() - newPeer.getDistanceClass()))
                        .thenComparing(peer -> !peer.sharesSiteWith(newPeer))
                        // Each new server gets other neighbors, or the same few would take all handshakes.
                        .thenComparingLong(peer -> HashCommon.murmurHash3(peer.getNameHash() - newPeer.getNameHash())))
                .limit(NEIGHBOR_COUNT)
                .toList();
    }

    /** Sends the descriptors for the peer's {@link NearSourceFinder} without a grant, and adds them to {@code heldHashes}. */
    private void sendNeighbors(Connection connection, Set<Long> heldHashes) {
        List<byte[]> neighborRecords = new ArrayList<>();
        for (Peer neighbor : listLikelyNeighbors(connection.getPeer())) {
            long hash = requireNonNull(descriptorEntries.get(neighbor.getName())).hash;
            if (heldHashes.add(hash)) {
                neighborRecords.add(records.get(hash));
            }
        }
        if (!neighborRecords.isEmpty()) {
            connection.sendMessage(new DirectoryRecords(neighborRecords));
        }
    }

    /** Like {@link #handleRecords(DirectoryRecords)}, for records from the peer of {@code connection}. */
    long handleRecords(Connection connection, DirectoryRecords message) {
        int formerCount = records.size();
        long cost = handleRecords(message);
        if (records.size() > formerCount && message.records().size() >= DirectoryTransfer.RECORDS_PER_MESSAGE) {
            fetcher.recordProgress(connection);
        }
        // Only the root key adds a record, so a peer cannot repeat this work.
        connection.grantAllowance((long) RECORD_COST * (records.size() - formerCount));
        return cost;
    }

    /** Stores the unknown records, and returns the cost. Throws {@link MalformedDataException}, before any write, for an invalid one. */
    public long handleRecords(DirectoryRecords message) {
        List<Runnable> updates = message.records().stream()
                .filter(record -> !records.containsKey(hashRecord(record)))
                .map(this::verifyRecord)
                .toList();
        long cost =
                (long) RECORD_COST * updates.size() + 2L * (message.records().size() - updates.size());
        for (Runnable update : updates) {
            int formerVersion = version;
            int formerCount = records.size();
            update.run();
            cost += version != formerVersion && records.size() == formerCount ? REPLACEMENT_COST : 0;
        }
        return cost;
    }

    static boolean isRevocation(byte[] record) {
        return record[0] == REVOCATION_RECORD;
    }

    /** Returns the action that stores {@code record}. */
    private Runnable verifyRecord(byte[] record) {
        ByteReader reader = new ByteReader(record);
        Runnable update = switch (reader.readByte()) {
            case DESCRIPTOR_RECORD -> {
                Descriptor descriptor = Descriptor.readVerified(reader, context.trustRoot());
                yield () -> addDescriptor(descriptor, record);
            }
            case REVOCATION_RECORD -> {
                Revocation revocation = Revocation.read(reader);
                MalformedDataException.requireRule(
                        context.trustRoot().isValid(revocation),
                        "revocation is not signed by the federation's root key");
                yield () -> addRevocation(revocation, record);
            }
            default -> throw new MalformedDataException("unknown directory record type " + record[0]);
        };
        reader.requireEnd();
        return update;
    }

    private void addDescriptor(Descriptor descriptor, byte[] record) {
        String name = descriptor.certificate().name();
        Descriptor known = getPeer(name).descriptor;
        if (known != null && name.equals(context.getServerName())) {
            byte[] firstRecord = findFirstRecord(name);
            Descriptor first = firstRecord == null
                    ? known
                    : Descriptor.readVerified(new ByteReader(firstRecord, 1, firstRecord.length), context.trustRoot());
            hasDescriptorOfOtherDisk |= first.supersedes(descriptor) || descriptor.supersedes(known);
        }
        // The hash breaks a tie, so that servers agree even if a peer signs two descriptors with one version.
        if (known == null
                || descriptor.supersedes(known)
                || (!known.supersedes(descriptor)
                        && hashRecord(record) > requireNonNull(descriptorEntries.get(name)).hash)) {
            storeDescriptor(descriptor, record);
            if (name.equals(context.getServerName())) {
                publishOwnDescriptor();
            }
        }
    }

    private void addRevocation(Revocation revocation, byte[] record) {
        if (revokedKeys.add(revocation.key())) {
            context.store().put(Revocation.createStoreKey(revocation.key()), record);
            indexRecord(record);
            listener.onKeyRevoked(revocation.key());
            revocationListeners.forEach(Runnable::run);
            listener.forwardRecord(record);
        }
    }

    private static byte[] createFirstRecordKey(String name) {
        return Table.FIRST_DESCRIPTORS.startKey().writeString(name).toByteArray();
    }

    private void storeDescriptor(Descriptor descriptor, byte[] record) {
        String name = descriptor.certificate().name();
        Entry current = descriptorEntries.get(name);
        if (current != null && findFirstRecord(name) == null) {
            context.store().put(createFirstRecordKey(name), records.get(current.hash));
        }
        ByteWriter value = new ByteWriter();
        descriptor.certificate().writeTrusted(value);
        context.store()
                .put(
                        Table.DESCRIPTORS.startKey().writeString(name).toByteArray(),
                        value.writeBytes(record).toByteArray());
        Entry replaced = indexDescriptor(descriptor, record);
        if (replaced == null) {
            fetcher.recordNewServer();
        }
        if (replaced == null || context.scheduler().getNow() - replaced.updatedMillis >= MIN_FORWARD_INTERVAL_MILLIS) {
            listener.forwardRecord(record);
        }
        listener.onDescriptorChanged(getPeer(name));
    }

    private @Nullable Entry indexDescriptor(Descriptor descriptor, byte[] record) {
        String name = descriptor.certificate().name();
        Entry replaced = descriptorEntries.put(
                name, new Entry(indexRecord(record), context.scheduler().getNow(), ++version));
        if (replaced != null) {
            recordBytes -= records.remove(replaced.hash).length;
            digest ^= replaced.hash;
            buckets.toggleHash(replaced.hash);
        }
        Peer peer = getPeer(name);
        sites.moveServer(peer.getPublishedSite(), descriptor.site());
        peer.setDescriptor(descriptor);
        return replaced;
    }

    private long indexRecord(byte[] record) {
        long hash = hashRecord(record);
        records.put(hash, record);
        recordBytes += record.length;
        digest ^= hash;
        buckets.toggleHash(hash);
        return hash;
    }

    private static long hashRecord(byte[] record) {
        return new ByteReader(Sha256.hash(record)).readLong();
    }

    private final class FetchRequests implements DirectoryFetcher.Requests {
        @Override
        public void sendSummary(Connection connection, boolean limited) {
            Directory.this.sendSummary(connection, limited, DirectorySummary.ALL_BUCKETS);
        }

        @Override
        public void requestDifference(Connection connection, DirectoryDigest peerDigest) {
            if (!peerDigest.bucketDigests().isEmpty() || !listener.tryRequestBuckets(connection)) {
                Directory.this.sendSummary(connection, true, buckets.findDifferences(peerDigest.bucketDigests()));
            }
        }
    }
}
