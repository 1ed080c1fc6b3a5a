package org.dunmore.weft.core.graph;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.dunmore.weft.core.auth.StateKey;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerCertificate;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.IdTable;
import org.dunmore.weft.core.state.MessageBasis;
import org.jspecify.annotations.Nullable;

/** The events of a pack that is being imported: their IDs, their authors, and where the room already holds them. */
final class PackEvents implements HashedPack.EntryFilter {
    static final int UNKNOWN_FRONTIER = -1;

    private static final int NEW = -1;
    private static final int STORED_AT_UNKNOWN_POSITION = -2;

    final HashedPack hashed;
    final Pack.Entry[] entries;
    final int externalCount;

    // Indexed by reference.
    final IdTable ids;
    final int[] positions;

    /** The frontier after each event. That of a stored entry is read when a new entry first cites it. */
    final int[] frontiersAfter;

    // Indexed by entry. A chain's first event has the previous reference -1.
    final Author[] authors;
    final int[] previousReferences;

    final Map<ServerKey, PackOrigin> origins;
    final IntArrayList duplicatePositions = new IntArrayList();
    int newCount;
    long cost;

    private final Room room;
    private final ReferenceResolver resolver;
    private final Set<EventId> newIds = new HashSet<>();
    private int searchedCount;

    /** What the checks of one pack know of an origin. */
    static final class PackOrigin {
        final ServerKey key;

        /** Null for an origin without new events, whose certificate no check needs. */
        @Nullable
        ServerCertificate certificate;

        private int maxStoredSequence;
        int lastSequence;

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

        /** The basis of that verdict, if it is known. */
        @Nullable
        MessageBasis permittingBasis;

        Author(PackOrigin origin) {
            this.origin = origin;
        }
    }

    PackEvents(Room room, HashedPack hashed) {
        this.room = room;
        this.hashed = hashed;
        entries = hashed.entries;
        externalCount = hashed.externalCount;
        ids = hashed.ids;
        authors = hashed.authors;
        previousReferences = hashed.previousReferences;
        origins = hashed.origins;
        positions = new int[ids.size()];
        frontiersAfter = new int[ids.size()];
        Arrays.fill(frontiersAfter, UNKNOWN_FRONTIER);
        Origin[] likelyOrigins = new Origin[externalCount];
        for (int index = 0; index < entries.length; index++) {
            positions[externalCount + index] = NEW;
            int previous = previousReferences[index];
            if (previous >= 0 && previous < externalCount) {
                likelyOrigins[previous] = room.getChains().findOrigin(entries[index].origin());
            }
        }
        resolver = new ReferenceResolver(room, hashed.pack.externalIds(), likelyOrigins, positions, frontiersAfter);
    }

    /** See {@link PackImport#resolveReferences}. */
    PackImport.Resolution resolveReferences() {
        PackImport.Resolution resolution = resolver.runSlice();
        cost += resolver.takeCost();
        return resolution;
    }

    /**
     * Finds the hashed events that the room holds, with up to {@code maxLookupCount} more look-ups, and returns whether it is
     * done. Goes backward, so that one look-up settles a chain's earlier events.
     */
    boolean findDuplicates(int maxLookupCount) {
        for (PackOrigin origin : origins.values()) {
            Origin stored = room.getChains().findOrigin(origin.key);
            origin.maxStoredSequence = stored == null ? 0 : stored.maxSequence;
        }
        for (int lookupCount = 0; searchedCount < entries.length; searchedCount++) {
            int index = entries.length - 1 - searchedCount;
            int reference = externalCount + index;
            PackOrigin origin = authors[index].origin;
            if (isNew(reference) && entries[index].sequence() <= origin.maxStoredSequence) {
                if (lookupCount++ == maxLookupCount) {
                    return false;
                }
                cost += IdIndex.LOOKUP_COST;
                positions[reference] =
                        room.findPosition(ids.getId(reference), room.getChains().findOrigin(origin.key));
                if (!isNew(reference)) {
                    duplicatePositions.add(positions[reference]);
                }
            }
            if (isNew(reference)) {
                newCount++;
                if (hashed.mayRepeatEvents && !newIds.add(ids.getId(reference))) {
                    throw new MalformedDataException("pack holds event " + ids.getId(reference) + " twice");
                }
            } else if (previousReferences[index] >= 0 && isNew(previousReferences[index])) {
                positions[previousReferences[index]] = STORED_AT_UNKNOWN_POSITION;
            }
        }
        newIds.clear();
        return true;
    }

    @Override
    public boolean isWorthVerifying(Pack.Entry entry) {
        Origin stored = room.getChains().findOrigin(entry.origin());
        return stored == null || entry.sequence() > stored.maxSequence;
    }

    /** Returns whether the event is in the pack, is not stored, and has not yet been given a position. */
    boolean isNew(int reference) {
        return positions[reference] == NEW;
    }

    int getPosition(int reference) {
        if (positions[reference] == STORED_AT_UNKNOWN_POSITION) {
            cost += IdIndex.LOOKUP_COST;
            positions[reference] = room.findPosition(ids.getId(reference));
        }
        return positions[reference];
    }
}
