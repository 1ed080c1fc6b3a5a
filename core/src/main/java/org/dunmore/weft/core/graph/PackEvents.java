package org.dunmore.weft.core.graph;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.core.auth.StateKey;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.event.EventId;
import org.jspecify.annotations.Nullable;

/** The events of a pack that is being imported: their IDs, their authors, and where the room already holds them. */
final class PackEvents {
    // Costs in units of about a microsecond, for fair queueing.
    static final int SIGNATURE_COST = 45;
    private static final int EVENT_COST = 3;
    private static final int WEIGHT_PER_COST = 512;
    private static final int PARSED_BYTES_PER_COST = 64;
    private static final int STORED_LOOKUP_COST = 100;

    private static final int MAX_STORED_LOOKUPS_PER_CALL = 256;

    private static final int NEW = -1;
    private static final int STORED_AT_UNKNOWN_POSITION = -2;

    final Pack.Entry[] entries;
    final int externalCount;
    final int weight;

    // Indexed by reference.
    final EventId[] ids;
    final int[] positions;
    final boolean[] cited;

    // Indexed by entry. A chain's first event has the previous reference -1.
    final Author[] authors;
    final int[] previousReferences;

    final Map<ServerKey, PackOrigin> origins = new HashMap<>();
    final IntArrayList duplicatePositions = new IntArrayList();
    int newCount;
    long cost;

    private final Room room;
    private final EventCodec codec;
    private final Origin[] likelyOrigins;
    private final Map<String, Author> latestAuthors = new HashMap<>();
    private int resolvedCount;
    private int hashedCount;

    /** False while the sequences of each origin ascend, so that no two events can be equal. */
    private boolean mayRepeatEvents;

    /** What the checks of one pack know of an origin. */
    static final class PackOrigin {
        final ServerKey key;

        /** Null for an origin without new events, whose certificate no check needs. */
        @Nullable
        ServerCertificate certificate;

        private int maxStoredSequence;
        private int lastSequence;

        PackOrigin(ServerKey key) {
            this.key = key;
        }
    }

    /** A sender of one origin. */
    static final class Author {
        final PackOrigin origin;
        boolean senderChecked;

        @Nullable
        StateKey senderKey;

        /** The last frontier in whose state the sender was found to be permitted a plain message, or -1. */
        int permittingFrontier = -1;

        Author(PackOrigin origin) {
            this.origin = origin;
        }
    }

    PackEvents(Room room, EventCodec codec, Pack pack) {
        this.room = room;
        this.codec = codec;
        entries = pack.entries().toArray(new Pack.Entry[0]);
        externalCount = pack.externalIds().size();
        ids = pack.externalIds().toArray(new EventId[externalCount + entries.length]);
        positions = new int[ids.length];
        cited = new boolean[ids.length];
        authors = new Author[entries.length];
        previousReferences = new int[entries.length];
        likelyOrigins = new Origin[externalCount];
        int totalWeight = 0;
        for (int index = 0; index < entries.length; index++) {
            Pack.Entry entry = entries[index];
            totalWeight += entry.getWeight();
            int previous = entry.sequence() > 1 ? entry.references()[0] : -1;
            previousReferences[index] = previous;
            if (previous >= 0 && previous < externalCount) {
                likelyOrigins[previous] = room.getChains().findOrigin(entry.origin());
            }
        }
        weight = totalWeight;
        cost = (long) weight / WEIGHT_PER_COST + externalCount / 8;
    }

    /** See {@link PackImport#resolveReferences}. */
    PackImport.Resolution resolveReferences() {
        for (int lookupCount = 0; resolvedCount < externalCount; resolvedCount++) {
            int position = room.findRecentPosition(ids[resolvedCount]);
            if (position < 0) {
                if (lookupCount++ == MAX_STORED_LOOKUPS_PER_CALL) {
                    return PackImport.Resolution.INCOMPLETE;
                }
                cost += STORED_LOOKUP_COST;
                position = room.findPosition(ids[resolvedCount], likelyOrigins[resolvedCount]);
                if (position < 0) {
                    return PackImport.Resolution.MISSING_PARENTS;
                }
            }
            positions[resolvedCount] = position;
        }
        return PackImport.Resolution.COMPLETE;
    }

    /** See {@link PackImport#hashEvents}. */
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

    /** Finds the hashed events that the room holds. Goes backward, so that one look-up settles a chain's earlier events. */
    void findDuplicates() {
        for (PackOrigin origin : origins.values()) {
            Origin stored = room.getChains().findOrigin(origin.key);
            origin.maxStoredSequence = stored == null ? 0 : stored.maxSequence;
        }
        Set<EventId> newIds = new HashSet<>();
        for (int index = entries.length - 1; index >= 0; index--) {
            int reference = externalCount + index;
            PackOrigin origin = authors[index].origin;
            if (isNew(reference) && entries[index].sequence() <= origin.maxStoredSequence) {
                cost += STORED_LOOKUP_COST;
                positions[reference] =
                        room.findPosition(ids[reference], room.getChains().findOrigin(origin.key));
                if (!isNew(reference)) {
                    duplicatePositions.add(positions[reference]);
                }
            }
            if (isNew(reference)) {
                newCount++;
                if (mayRepeatEvents && !newIds.add(ids[reference])) {
                    throw new MalformedDataException("pack holds event " + ids[reference] + " twice");
                }
            } else if (previousReferences[index] >= 0 && isNew(previousReferences[index])) {
                positions[previousReferences[index]] = STORED_AT_UNKNOWN_POSITION;
            }
        }
    }

    /** Returns whether the event is in the pack, is not stored, and has not yet been given a position. */
    boolean isNew(int reference) {
        return positions[reference] == NEW;
    }

    int getPosition(int reference) {
        if (positions[reference] == STORED_AT_UNKNOWN_POSITION) {
            cost += STORED_LOOKUP_COST;
            positions[reference] = room.findPosition(ids[reference]);
        }
        return positions[reference];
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
        EventId createEventId = room.getId().createEventId();
        EventId id = codec.computeId(
                entry.format(),
                references.length == 0 ? EventId.ZERO : createEventId,
                entry.origin(),
                entry.sequence(),
                ids,
                references,
                entry.timestamp(),
                entry.packedBody());
        if (references.length == 0 && !id.equals(createEventId)) {
            throw new MalformedDataException("create event belongs to another room");
        }
        ids[externalCount + index] = id;
        positions[externalCount + index] = NEW;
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
