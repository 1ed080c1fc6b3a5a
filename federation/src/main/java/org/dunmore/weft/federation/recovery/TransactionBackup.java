package org.dunmore.weft.federation.recovery;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.link.BackgroundQueue;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message.TagAction;
import org.dunmore.weft.federation.wire.Message.TransactionTags;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the link from a client's transaction to its event across a loss of the disk, as a tag that nearby members hold
 * (journal/transactions-after-restore.md). In a room without a connected member, the replicas of the server log hold it, as they do the event.
 *
 * <p>A tag is two words. The second is the event's sequence and 32 bits of its ID, masked by the transaction's keyed hash.
 * The first is another part of that hash, masked by the keyed hash of the second. So a holder can neither read nor alter it.
 */
public final class TransactionBackup {
    static final int TAGS_PER_SECOND = 200;

    private static final int BURST_TAG_COUNT = 4096;

    /** How many of the newest tags leave at once when a member connects or the rate permits. */
    private static final int MAX_WAITING_TAGS = 256;

    /** Half of what a holder keeps, so that these older tags displace none of the newest there. */
    private static final int MAX_BACKLOG_TAGS = 4096;

    /** The backlog takes at most 4 kbit/s, since other servers of the site may be sending gaps. */
    private static final int BACKLOG_TAGS_PER_FRAME = 32;

    private static final int NEAR_HOLDER_COUNT = 2;
    private static final long RETRY_MILLIS = 1000;

    /** Tags have no receipt. One counts as delivered if its holder is heard this long after it was sent. */
    private static final long DELIVERY_MILLIS = 10_000;

    private static final long PRUNE_INTERVAL_MILLIS = 60_000;

    private record Tag(Room room, long maskedKey, long maskedEvent) {}

    private record SentTag(Tag tag, long sentMillis) {}

    private final NodeContext context;
    private final TagArchive archive;
    private final Alarm retryAlarm;
    private final Alarm backlogAlarm;
    private final Alarm pruneAlarm;
    private final byte[] secret;
    private final TokenBucket budget = new TokenBucket(TAGS_PER_SECOND, BURST_TAG_COUNT);
    private final ArrayDeque<Tag> waitingTags = new ArrayDeque<>();

    /** The tags that newer ones have displaced from {@link #waitingTags}. */
    private final ArrayDeque<Tag> backlogTags = new ArrayDeque<>();

    private final List<Connection> connections = new ArrayList<>();

    /** The tags of each connection that may not have arrived, at most {@link #MAX_BACKLOG_TAGS}. */
    private final Map<Connection, ArrayDeque<SentTag>> sentTags = new LinkedHashMap<>();

    /** The row of each tag that is not known to be delivered, so that it outlasts a restart. */
    private final Map<Tag, Long> rowNumbers = new HashMap<>();

    /** The rows of delivered and dropped tags. Most are deleted with the next send, and so need no write of their own. */
    private final List<Long> obsoleteRowNumbers = new ArrayList<>();

    private Set<Peer> replicas = Set.of();
    private long nextRowNumber;
    private boolean sendScheduled;
    private boolean hasRecoveredTags;
    private boolean hasStoredSecret;

    TransactionBackup(NodeContext context) {
        this.context = context;
        archive = new TagArchive(context.store());
        retryAlarm = new Alarm(context.scheduler(), this::sendWaitingTags);
        backlogAlarm = new Alarm(context.scheduler(), this::queueBacklogFrame);
        pruneAlarm = new Alarm(context.scheduler(), this::pruneRows);
        context.rooms().addTypeListener(EventTypes.MEMBER, (room, _) -> retryTags(room));
        // Ed25519 is deterministic, so the secret survives with the key file.
        secret = Sha256.hash(context.identity().signingKey().sign("weft transaction tag secret".getBytes(UTF_8)));
        context.store().scanPrefix(Table.RECOVERED_TAGS.createKey(), (_, _) -> {
            hasRecoveredTags = true;
            return false;
        });
        context.store().addListener(Table.TAG_SECRETS, this::unmaskWithReturnedSecret);
        loadUnsentTags();
    }

    /** Returns the secrets of this server's current and previous keys. */
    private List<byte[]> listSecrets() {
        List<byte[]> secrets = new ArrayList<>(List.of(secret));
        context.store()
                .scanPrefix(
                        Table.TAG_SECRETS.createKey(),
                        (_, value) -> Arrays.equals(value, secret) || secrets.add(value));
        return secrets;
    }

    /** Holders can return their tags before the recovery key has opened the log with the secret at {@code secretKey}. */
    private void unmaskWithReturnedSecret(byte[] secretKey) {
        byte[] returned = context.store().get(secretKey);
        if (returned == null || Arrays.equals(returned, secret)) {
            return;
        }
        context.store().streamKeys(Table.RECOVERED_TAGS.createKey()).forEach(key -> {
            byte[] value = requireNonNull(context.store().get(key));
            if (value.length == Long.BYTES) {
                long maskedEvent = ByteReader.getLong(value, 0);
                storeRecoveredTag(returned, ByteReader.getLong(key, 1) ^ getKeyMask(secret, maskedEvent), maskedEvent);
            }
        });
    }

    /** A further byte in the value marks a row that another secret than the current one has unmasked. */
    private void storeRecoveredTag(byte[] tagSecret, long maskedKey, long maskedEvent) {
        context.store()
                .put(
                        createKey(maskedKey ^ getKeyMask(tagSecret, maskedEvent)),
                        Arrays.copyOf(toBytes(maskedEvent), Long.BYTES + (Arrays.equals(tagSecret, secret) ? 0 : 1)));
    }

    void setReplicas(Set<Peer> peers) {
        if (!peers.equals(replicas)) {
            replicas = peers;
            retryAlarm.wakeNow();
            scheduleBacklog();
        }
    }

    /** The tag leaves after the same sync as its event, so that both share a packet. */
    void recordTransaction(Room room, byte[] transaction, StoredEvent event) {
        if (!hasStoredSecret) {
            hasStoredSecret = true;
            byte[] secretKey =
                    Table.TAG_SECRETS.createKey(context.identity().certificate().generation());
            if (context.store().get(secretKey) == null) {
                context.store().put(secretKey, secret);
            }
        }
        ByteBuffer hash = hashWithSecret(secret, transaction);
        long maskedEvent = abbreviateEvent(event) ^ hash.getLong(Long.BYTES);
        waitingTags.add(new Tag(room, hash.getLong(0) ^ getKeyMask(secret, maskedEvent), maskedEvent));
        // In the event's batch, so that no crash separates them.
        storeUnsentTag(waitingTags.getLast());
        moveExcessToBacklog(waitingTags, BURST_TAG_COUNT);
        deleteObsoleteRows();
        if (!sendScheduled) {
            sendScheduled = true;
            context.scheduler().runAfterSync(() -> {
                sendScheduled = false;
                sendWaitingTags();
            });
        }
    }

    @Nullable
    StoredEvent findRecoveredEvent(Room room, byte[] transaction) {
        return !hasRecoveredTags
                ? null
                : listSecrets().stream()
                        .map(candidate -> findTaggedEvent(room, hashWithSecret(candidate, transaction)))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
    }

    private @Nullable StoredEvent findTaggedEvent(Room room, ByteBuffer hash) {
        byte[] maskedEvent = context.store().get(createKey(hash.getLong(0)));
        if (maskedEvent == null) {
            return null;
        }
        long abbreviation = new ByteReader(maskedEvent).readLong() ^ hash.getLong(Long.BYTES);
        int sequence = (int) (abbreviation >>> Integer.SIZE);
        List<Branch> ownBranches = room.getChains().getOrigins().stream()
                .filter(origin -> origin.getCertificate().name().equals(context.getServerName()))
                .flatMap(origin -> origin.getBranches().stream())
                .toList();
        for (Branch branch : ownBranches) {
            for (int position = room.getChains().findSamplePosition(branch, sequence);
                    position <= branch.getHeadPosition();
                    position++) {
                StoredEvent event = room.getEvent(position);
                if (event.getBranchIndex() == branch.getIndex() && event.getSequence() >= sequence) {
                    if (abbreviateEvent(event) == abbreviation) {
                        return event;
                    }
                    break;
                }
            }
        }
        return null;
    }

    void handleConnected(Connection connection) {
        connections.removeIf(other -> !other.isOpen());
        connections.add(connection);
        sendWaitingTags();
        scheduleBacklog();
    }

    /** Returns the cost. The caller must drop a {@code RETURN} that it did not request. */
    long handleTags(Connection connection, TransactionTags message) {
        byte[] tags = message.tags();
        if (tags.length % TransactionTags.TAG_BYTES != 0) {
            throw new MalformedDataException(
                    "length of tags is " + tags.length + ", not a multiple of " + TransactionTags.TAG_BYTES);
        }
        switch (message.action()) {
            case STORE ->
                archive.storeTags(
                        connection.getPeer(), tags, context.scheduler().getNow());
            case REQUEST -> {
                tags = archive.readLatestTags(connection.getPeer());
                connection.sendMessage(new TransactionTags(TagAction.RETURN, tags));
            }
            case RETURN -> storeRecoveredTags(ByteBuffer.wrap(tags));
        }
        return tags.length / TransactionTags.TAG_BYTES;
    }

    private void storeRecoveredTags(ByteBuffer tags) {
        hasRecoveredTags |= tags.hasRemaining();
        List<byte[]> secrets = listSecrets();
        while (tags.hasRemaining()) {
            long maskedKey = tags.getLong();
            long maskedEvent = tags.getLong();
            secrets.forEach(candidate -> storeRecoveredTag(candidate, maskedKey, maskedEvent));
        }
    }

    private void sendWaitingTags() {
        long now = context.scheduler().getNow();
        requeueUndeliveredTags();
        if (budget.getAvailableMillis(now) > now) {
            retryAlarm.wakeAfter(RETRY_MILLIS);
        } else {
            Map<Room, List<Connection>> holders = new HashMap<>();
            List<Tag> tags = new ArrayList<>();
            waitingTags.removeIf(tag ->
                    !holders.computeIfAbsent(tag.room, this::selectHolders).isEmpty() && tags.add(tag));
            sendTags(tags, holders);
        }
        moveExcessToBacklog(waitingTags, MAX_WAITING_TAGS);
    }

    /** Queues a frame for the holder of the newest tag, since clients retry those. Pauses while no tag has a holder. */
    private void queueBacklogFrame() {
        backlogTags.reversed().stream()
                .map(Tag::room)
                .distinct()
                .flatMap(room -> selectHolders(room).stream())
                .findFirst()
                .ifPresent(holder -> {
                    BackgroundQueue queue = holder.getBackgroundQueue();
                    if (!queue.hasWork()
                            && !holder.isOverdue()
                            && !budget.isHalfEmpty(context.scheduler().getNow())) {
                        queue.addSender(
                                BACKLOG_TAGS_PER_FRAME * TransactionTags.TAG_BYTES, () -> sendBacklogTags(holder));
                    }
                    scheduleBacklog();
                });
    }

    private void sendBacklogTags(Connection holder) {
        Map<Room, List<Connection>> holders = new HashMap<>();
        List<Tag> tags = new ArrayList<>();
        Iterator<Tag> iterator = backlogTags.descendingIterator();
        while (iterator.hasNext() && tags.size() < BACKLOG_TAGS_PER_FRAME) {
            Tag tag = iterator.next();
            if (holders.computeIfAbsent(tag.room, this::selectHolders).contains(holder)) {
                tags.add(tag);
                iterator.remove();
            }
        }
        sendTags(tags, holders);
    }

    private void sendTags(List<Tag> tags, Map<Room, List<Connection>> holders) {
        long now = context.scheduler().getNow();
        Map<Connection, ByteWriter> batches = new LinkedHashMap<>();
        for (Tag tag : tags) {
            for (Connection target : requireNonNull(holders.get(tag.room))) {
                batches.computeIfAbsent(target, _ -> new ByteWriter(TransactionTags.TAG_BYTES))
                        .writeLong(tag.maskedKey)
                        .writeLong(tag.maskedEvent);
                ArrayDeque<SentTag> sent = sentTags.computeIfAbsent(target, _ -> new ArrayDeque<>());
                releaseSentTags(target, sent);
                pruneAlarm.wakeAfter(PRUNE_INTERVAL_MILLIS);
                sent.add(new SentTag(tag, now + target.getBatchIntervalMillis()));
            }
        }
        budget.spendTokens(now, tags.size());
        batches.forEach(
                (target, batch) -> target.sendMessage(new TransactionTags(TagAction.STORE, batch.toByteArray())));
    }

    /** Removes the delivered tags from {@code sent}, and the oldest if it is full. */
    private void releaseSentTags(Connection connection, ArrayDeque<SentTag> sent) {
        while (sent.size() >= MAX_BACKLOG_TAGS || (!sent.isEmpty() && isDelivered(sent.getFirst(), connection))) {
            releaseRow(sent.remove().tag);
        }
    }

    /** Deletes the rows of the last tags before an idle period, which each start would otherwise send again. */
    private void pruneRows() {
        sentTags.forEach((connection, sent) -> {
            releaseSentTags(connection, sent);
            if (connection.isOpen() && !sent.isEmpty()) {
                pruneAlarm.wakeAfter(PRUNE_INTERVAL_MILLIS);
            }
        });
        deleteObsoleteRows();
    }

    private void deleteObsoleteRows() {
        obsoleteRowNumbers.forEach(rowNumber -> context.store().delete(createRowKey(rowNumber)));
        obsoleteRowNumbers.clear();
    }

    private static boolean isDelivered(SentTag sent, Connection connection) {
        return connection.wasHeardSince(sent.sentMillis + DELIVERY_MILLIS);
    }

    private void retryTags(Room room) {
        if (waitingTags.stream().anyMatch(tag -> tag.room.equals(room))) {
            retryAlarm.wakeNow();
        }
        scheduleBacklog();
    }

    private void moveExcessToBacklog(ArrayDeque<Tag> tags, int maxCount) {
        while (tags.size() > maxCount) {
            if (backlogTags.size() == MAX_BACKLOG_TAGS) {
                releaseRow(backlogTags.remove());
            }
            backlogTags.add(tags.remove());
            scheduleBacklog();
        }
    }

    /** Copies the tags that no peer may hold. Those without a room count as recovered at the next start. */
    public static void salvageTags(KeyValueStore source, KeyValueStore target) {
        source.copyPrefix(Table.RECOVERED_TAGS.createKey(), target);
        Long lastNumber =
                target.findLast(createRowKey(0), createRowKey(Long.MAX_VALUE), (key, _) -> ByteReader.getLong(key, 1));
        long[] rowNumber = {lastNumber == null ? 0 : lastNumber + 1};
        source.scanPrefix(Table.UNSENT_TAGS.createKey(), (_, value) -> {
            byte[] withoutRoom = value.clone();
            ByteWriter.putInt(withoutRoom, 0, -1);
            target.put(createRowKey(rowNumber[0]++), withoutRoom);
            return true;
        });
    }

    private void loadUnsentTags() {
        List<byte[]> orphanKeys = new ArrayList<>();
        ByteWriter orphanTags = new ByteWriter();
        context.store().scanPrefix(Table.UNSENT_TAGS.createKey(), (key, value) -> {
            long rowNumber = new ByteReader(key, 1, key.length).readLong();
            nextRowNumber = rowNumber + 1;
            ByteReader in = new ByteReader(value);
            Room room = context.rooms().findRoom(in.readInt());
            if (room == null) {
                orphanTags.writeBytes(in.readBytes(TransactionTags.TAG_BYTES));
                return orphanKeys.add(key);
            }
            waitingTags.add(new Tag(room, in.readLong(), in.readLong()));
            rowNumbers.put(waitingTags.getLast(), rowNumber);
            return true;
        });
        storeRecoveredTags(ByteBuffer.wrap(orphanTags.toByteArray()));
        orphanKeys.forEach(context.store()::delete);
        moveExcessToBacklog(waitingTags, MAX_WAITING_TAGS);
    }

    private void storeUnsentTag(Tag tag) {
        if (rowNumbers.putIfAbsent(tag, nextRowNumber) == null) {
            context.store()
                    .put(
                            createRowKey(nextRowNumber++),
                            new ByteWriter()
                                    .writeInt(tag.room.getNumber())
                                    .writeLong(tag.maskedKey)
                                    .writeLong(tag.maskedEvent)
                                    .toByteArray());
        }
    }

    private void releaseRow(Tag tag) {
        Long rowNumber = rowNumbers.remove(tag);
        if (rowNumber != null) {
            obsoleteRowNumbers.add(rowNumber);
        }
    }

    private static byte[] createRowKey(long rowNumber) {
        return Table.UNSENT_TAGS.startKey().writeLong(rowNumber).toByteArray();
    }

    private void scheduleBacklog() {
        if (!backlogTags.isEmpty()) {
            backlogAlarm.wakeAfter(RETRY_MILLIS);
        }
    }

    /** A connection takes messages for some seconds after a cut. */
    private void requeueUndeliveredTags() {
        sentTags.entrySet().removeIf(entry -> {
            Connection connection = entry.getKey();
            if (connection.isOpen()) {
                return false;
            }
            for (SentTag sent : entry.getValue().reversed()) {
                if (isDelivered(sent, connection)) {
                    releaseRow(sent.tag);
                } else {
                    waitingTags.addFirst(sent.tag);
                }
            }
            moveExcessToBacklog(waitingTags, MAX_WAITING_TAGS);
            return true;
        });
    }

    private List<Connection> selectHolders(Room room) {
        List<Connection> members = selectConnections(peer -> room.getServers().isJoined(peer.getName()));
        return members.isEmpty() ? selectConnections(replicas::contains) : members;
    }

    /**
     * A single near holder gets a far one beside it, because it can stall while the event leaves the site. Among equally near
     * peers the busiest connections come first, since they most likely carry the event too.
     */
    private List<Connection> selectConnections(Predicate<Peer> isHolder) {
        List<Connection> members = new ArrayList<>(NEAR_HOLDER_COUNT + 1);
        for (Connection connection : connections) {
            int index = members.size();
            while (index > 0 && isBetterHolder(connection, members.get(index - 1))) {
                index--;
            }
            if (index < NEAR_HOLDER_COUNT && connection.isOpen() && isHolder.test(connection.getPeer())) {
                members.add(index, connection);
                if (members.size() > NEAR_HOLDER_COUNT) {
                    members.removeLast();
                }
            }
        }
        return !members.isEmpty() && members.getFirst().getPeer().isShared() ? members.subList(0, 1) : members;
    }

    private static boolean isBetterHolder(Connection candidate, Connection other) {
        return candidate.getPeer().isShared() == other.getPeer().isShared()
                ? candidate.getWriteRate() > other.getWriteRate()
                : other.getPeer().isShared();
    }

    private static long getKeyMask(byte[] secret, long maskedEvent) {
        return hashWithSecret(secret, toBytes(maskedEvent)).getLong();
    }

    private static ByteBuffer hashWithSecret(byte[] secret, byte[] bytes) {
        return ByteBuffer.wrap(Sha256.hash(new ByteWriter(secret.length + bytes.length)
                .writeBytes(secret)
                .writeBytes(bytes)
                .toByteArray()));
    }

    private static long abbreviateEvent(StoredEvent event) {
        return ((long) event.getSequence() << Integer.SIZE) | (event.getId().getLeadingWord() >>> Integer.SIZE);
    }

    private static byte[] toBytes(long word) {
        return new ByteWriter(Long.BYTES).writeLong(word).toByteArray();
    }

    private static byte[] createKey(long key) {
        return Table.RECOVERED_TAGS.startKey().writeLong(key).toByteArray();
    }
}
