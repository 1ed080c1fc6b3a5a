package org.dunmore.weft.core.graph;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.Ed25519;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.IdTable;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.PackEvents.Author;
import org.dunmore.weft.core.graph.PackEvents.PackOrigin;

/** What an import derives from a pack and its room's ID alone: IDs, authors and the validity of signatures. */
public final class HashedPack {
    // Costs in units of about a microsecond, for fair queueing.
    static final int SIGNATURE_COST = 45;
    private static final int EVENT_COST = 3;
    private static final int WEIGHT_PER_COST = 512;
    private static final int PARSED_BYTES_PER_COST = 64;

    /** Bounds the time of {@link #hashAndVerify}, which cannot skip the signatures of events that the room holds. */
    static final int MAX_EARLY_SIGNATURES = 512;

    final Pack pack;
    final Pack.Entry[] entries;
    final int externalCount;
    final int weight;

    // Indexed by reference.
    final IdTable ids;
    final boolean[] cited;

    // Indexed by entry. A chain's first event has the previous reference -1.
    final Author[] authors;
    final int[] previousReferences;
    final boolean[] flat;

    final Map<ServerKey, PackOrigin> origins = new HashMap<>();

    /** False while the sequences of each origin ascend, so that no two events can be equal. */
    boolean mayRepeatEvents;

    private final EventId createEventId;
    private final EventCodec codec;
    private final Map<String, Author> latestAuthors = new HashMap<>();
    private int hashedCount;

    /** Every signature of the entries below this index is valid. */
    private int verifiedCount;

    private long cost;

    /** Selects the signed entries to verify before the duplicates are known. */
    interface EntryFilter {
        boolean isWorthVerifying(Pack.Entry entry);
    }

    /** Creates an instance that shares no mutable state, and has no IDs before {@link #hashAndVerify}. */
    public HashedPack(RoomId roomId, Pack pack) {
        this(roomId, pack, new EventCodec());
    }

    HashedPack(RoomId roomId, Pack pack, EventCodec codec) {
        this.pack = pack;
        this.codec = codec;
        createEventId = roomId.createEventId();
        entries = pack.entries().toArray(new Pack.Entry[0]);
        externalCount = pack.externalIds().size();
        ids = new IdTable(pack.externalIds(), externalCount + entries.length);
        cited = new boolean[ids.size()];
        authors = new Author[entries.length];
        flat = new boolean[entries.length];
        previousReferences = new int[entries.length];
        int totalWeight = 0;
        for (int index = 0; index < entries.length; index++) {
            Pack.Entry entry = entries[index];
            totalWeight += entry.getWeight();
            previousReferences[index] = entry.sequence() > 1 ? entry.references()[0] : -1;
        }
        weight = totalWeight;
        cost = (long) weight / WEIGHT_PER_COST
                + externalCount / 8
                + (pack.textBlock() == null ? 0 : pack.textBlock().decodingCost());
    }

    /**
     * Computes all IDs, and verifies signatures up to the first invalid one, which {@link PackImport} then judges. Uses no
     * room, so any thread may call it. Throws {@link MalformedDataException} for a malformed event.
     */
    public void hashAndVerify() {
        hashEvents(Integer.MAX_VALUE);
        verifySignatures(MAX_EARLY_SIGNATURES, _ -> true);
    }

    /** Returns the work since the last call, in units of about a microsecond. */
    public long takeCost() {
        long takenCost = cost;
        cost = 0;
        return takenCost;
    }

    /** See {@link PackImport#hashSlice}. Verifies signatures as long as their entries pass {@code filter}. */
    boolean runSlice(int costBudget, EntryFilter filter) {
        long endCost = cost + costBudget;
        return hashEvents(costBudget / EVENT_COST)
                && verifySignatures((int) Math.max(1, (endCost - cost) / SIGNATURE_COST), filter);
    }

    /** Computes the IDs of up to {@code maxCount} more events, and returns whether all are done. */
    boolean hashEvents(int maxCount) {
        int count = Math.min(maxCount, entries.length - hashedCount);
        cost += (long) EVENT_COST * count;
        codec.takeParsedByteCount();
        for (int endIndex = hashedCount + count; hashedCount < endIndex; hashedCount++) {
            hashEntry(hashedCount);
        }
        cost += codec.takeParsedByteCount() / PARSED_BYTES_PER_COST;
        return hashedCount == entries.length;
    }

    /** The entry at {@code index} must be hashed and have a signature. */
    boolean hasValidSignature(int index) {
        if (index < verifiedCount) {
            return true;
        }
        cost += SIGNATURE_COST;
        byte[] signedBytes = EventCodec.getSignedBytes(ids.getId(externalCount + index));
        return Ed25519.verifySignature(
                entries[index].origin(), signedBytes, requireNonNull(entries[index].signature()));
    }

    /**
     * Verifies up to {@code maxCount} more signatures of the hashed pack, and returns false if that limit ended it. It also
     * ends at an invalid signature, and at a signed entry that fails {@code filter}.
     */
    boolean verifySignatures(int maxCount, EntryFilter filter) {
        for (int signatureCount = 0; verifiedCount < entries.length; verifiedCount++) {
            if (entries[verifiedCount].signature() != null) {
                if (signatureCount++ == maxCount) {
                    return false;
                }
                if (!filter.isWorthVerifying(entries[verifiedCount]) || !hasValidSignature(verifiedCount)) {
                    break;
                }
            }
        }
        return true;
    }

    private void hashEntry(int index) {
        Pack.Entry entry = entries[index];
        int[] references = entry.references();
        boolean[] citedReferences = cited;
        for (int reference : references) {
            citedReferences[reference] = true;
        }
        Author author = internAuthor(entry.origin(), entry.packedBody().sender().userId());
        authors[index] = author;
        mayRepeatEvents |= entry.sequence() <= author.origin.lastSequence;
        author.origin.lastSequence = entry.sequence();
        codec.computeId(
                entry.format(),
                references.length == 0 ? EventId.ZERO : createEventId,
                entry.origin(),
                entry.sequence(),
                ids,
                externalCount + index,
                references,
                entry.timestamp(),
                entry.packedBody());
        if (references.length == 0 && !ids.getId(externalCount + index).equals(createEventId)) {
            throw new MalformedDataException("create event belongs to another room");
        }
        flat[index] = FlatContent.isFlat(entry.packedBody());
    }

    private Author internAuthor(ServerKey key, String sender) {
        Author author = latestAuthors.get(sender);
        if (author == null || !author.origin.key.equals(key)) {
            author = new Author(origins.computeIfAbsent(key, PackOrigin::new));
            latestAuthors.put(sender, author);
        }
        return author;
    }
}
