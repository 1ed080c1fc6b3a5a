package org.dunmore.weft.federation.recovery;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.federation.admission.TokenBucket;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.wire.Message.TransactionTags;

/** The latest transaction tags of other servers, which this server cannot read and returns on request. */
final class TagArchive {
    private static final int MAX_TAG_COUNT = TransactionTags.MAX_BYTES / TransactionTags.TAG_BYTES;
    private static final int PRUNE_INTERVAL_TAGS = 1024;

    private static final class Owner {
        final TokenBucket budget = new TokenBucket(2 * TransactionBackup.TAGS_PER_SECOND, MAX_TAG_COUNT);
        long tagCount;

        Owner(long tagCount) {
            this.tagCount = tagCount;
        }
    }

    private final KeyValueStore store;
    private final Map<Peer, Owner> owners = new HashMap<>();

    TagArchive(KeyValueStore store) {
        this.store = store;
    }

    /** Stores a batch under the number of the peer's tags so far, unless the peer exceeds its rate. */
    void storeTags(Peer peer, byte[] tags, long now) {
        Owner owner = owners.computeIfAbsent(peer, this::loadOwner);
        int count = tags.length / TransactionTags.TAG_BYTES;
        if (count == 0 || owner.budget.getAvailableMillis(now) > now) {
            return;
        }
        owner.budget.spendTokens(now, count);
        owner.tagCount += count;
        store.put(createKey(peer, owner.tagCount), tags);
        if (owner.tagCount > MAX_TAG_COUNT && owner.tagCount % PRUNE_INTERVAL_TAGS < count) {
            List<byte[]> oldKeys = new ArrayList<>();
            store.scan(
                    createKey(peer, 0), createKey(peer, owner.tagCount - MAX_TAG_COUNT), (key, _) -> oldKeys.add(key));
            oldKeys.forEach(store::delete);
        }
    }

    byte[] readLatestTags(Peer peer) {
        ByteBuffer tags = ByteBuffer.allocate(TransactionTags.MAX_BYTES);
        store.scanBackward(createKey(peer, 0), createKey(peer, Long.MAX_VALUE), (_, batch) -> {
            int length = Math.min(batch.length, tags.remaining());
            return tags.put(batch, batch.length - length, length).hasRemaining();
        });
        return Arrays.copyOf(tags.array(), tags.position());
    }

    private Owner loadOwner(Peer peer) {
        Long tagCount = store.findLast(
                createKey(peer, 0),
                createKey(peer, Long.MAX_VALUE),
                (key, _) -> ByteBuffer.wrap(key).getLong(key.length - Long.BYTES));
        return new Owner(tagCount == null ? 0 : tagCount);
    }

    private static byte[] createKey(Peer peer, long tagCount) {
        return Table.ARCHIVED_TAGS
                .startKey()
                .writeLong(peer.getNameHash())
                .writeLong(tagCount)
                .toByteArray();
    }
}
