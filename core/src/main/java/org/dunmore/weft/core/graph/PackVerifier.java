package org.dunmore.weft.core.graph;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.PackedBody;

/** The structural checks on the new events of a hashed pack. A failed check throws {@link MalformedDataException}. */
final class PackVerifier {
    private final Room room;
    private final PackEvents events;
    private final PackCertificates certificates;

    PackVerifier(Room room, PackEvents events, PackCertificates certificates) {
        this.room = room;
        this.events = events;
        this.certificates = certificates;
    }

    /** Also sets the certificate of each origin that has new events. */
    void checkNewEvents() {
        checkTipCount();
        checkOrigins();
        checkSignatures();
    }

    /** See {@link PackImport#countForks}. */
    int countForks(String serverName) {
        int forkCount = 0;
        for (PackEvents.PackOrigin origin : events.origins.values()) {
            if (origin.certificate != null && origin.certificate.name().equals(serverName)) {
                forkCount += countForks(origin);
            }
        }
        return forkCount;
    }

    private int countForks(PackEvents.PackOrigin origin) {
        BitSet extendedReferences = new BitSet();
        IntSet extendedPositions = new IntOpenHashSet();
        boolean started = room.getChains().findOrigin(origin.key) != null;
        int forkCount = 0;
        for (int index = 0; index < events.entries.length; index++) {
            if (!events.authors[index].origin.equals(origin) || !events.isNew(events.externalCount + index)) {
                continue;
            }
            int previousReference = events.previousReferences[index];
            boolean fork;
            if (previousReference < 0) {
                fork = started;
                started = true;
            } else if (events.isNew(previousReference)) {
                fork = extendedReferences.get(previousReference);
                extendedReferences.set(previousReference);
            } else {
                StoredEvent previous = room.getEvent(events.getPosition(previousReference));
                fork = !extendedPositions.add(previous.getPosition())
                        || room.getChains().getBranch(previous.getBranchIndex()).getHeadPosition()
                                != previous.getPosition();
            }
            forkCount += fork ? 1 : 0;
        }
        return forkCount;
    }

    private void checkTipCount() {
        Set<ServerKey> tipOrigins = new HashSet<>();
        int extraTipCount = 0;
        for (int index = 0; index < events.entries.length; index++) {
            int reference = events.externalCount + index;
            if (!events.hashed.cited[reference]
                    && events.isNew(reference)
                    && !tipOrigins.add(events.entries[index].origin())) {
                extraTipCount++;
            }
        }
        if (extraTipCount > Pack.MAX_FORK_TIPS) {
            throw new MalformedDataException("pack has " + extraTipCount + " fork tips, above " + Pack.MAX_FORK_TIPS);
        }
    }

    private void checkOrigins() {
        for (int index = 0; index < events.entries.length; index++) {
            if (events.isNew(events.externalCount + index)) {
                if (events.previousReferences[index] >= 0) {
                    checkPrevious(index, events.previousReferences[index]);
                }
                if (!events.authors[index].senderChecked) {
                    checkSender(index);
                }
            }
        }
    }

    private void checkSender(int index) {
        PackEvents.Author author = events.authors[index];
        if (author.origin.certificate == null) {
            author.origin.certificate = certificates.getCertificate(author.origin.key);
        }
        String serverName = author.origin.certificate.name();
        PackedBody body = events.entries[index].packedBody();
        if (!body.isMerge() && !Identifiers.isUserOfServer(body.sender().userId(), serverName)) {
            throw new MalformedDataException("sender of " + getId(index) + " is not a user of " + serverName);
        }
        author.senderChecked = true;
    }

    private void checkPrevious(int index, int reference) {
        ServerKey previousOrigin;
        int previousSequence;
        if (reference >= events.externalCount) {
            Pack.Entry previous = events.entries[reference - events.externalCount];
            previousOrigin = previous.origin();
            previousSequence = previous.sequence();
        } else {
            StoredEvent previous = room.getEvent(events.positions[reference]);
            previousOrigin = room.getOrigin(previous).getCertificate().key();
            previousSequence = previous.getSequence();
        }
        Pack.Entry entry = events.entries[index];
        if (!previousOrigin.equals(entry.origin()) || previousSequence != entry.sequence() - 1) {
            throw new MalformedDataException("previous of " + getId(index) + " has another origin or a wrong sequence");
        }
    }

    private void checkSignatures() {
        boolean[] covered = new boolean[events.ids.size()];
        IntArrayList signedIndexes = new IntArrayList();
        for (int index = events.entries.length - 1; index >= 0; index--) {
            if (!events.isNew(events.externalCount + index)) {
                continue;
            }
            if (events.entries[index].signature() != null) {
                signedIndexes.add(index);
            } else if (!covered[events.externalCount + index]) {
                throw new MalformedDataException("no signature of its origin covers " + getId(index));
            }
            if (events.previousReferences[index] >= 0) {
                covered[events.previousReferences[index]] = true;
            }
        }
        for (int index : signedIndexes.toIntArray()) {
            if (!events.hashed.hasValidSignature(index)) {
                throw new MalformedDataException("invalid signature on " + getId(index));
            }
        }
    }

    private EventId getId(int index) {
        return events.ids.getId(events.externalCount + index);
    }
}
