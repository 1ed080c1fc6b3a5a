package org.dunmore.weft.federation.salvage;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.dunmore.weft.core.crypto.ServerIdentity;
import org.dunmore.weft.core.crypto.ServerKey;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventCodec;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.graph.Pack;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.SalvagedEvent;
import org.jspecify.annotations.Nullable;

/**
 * One row of {@link SalvagedEvents}, compared with its room.
 *
 * @param absentEvents those that the room lacks
 * @param readyEvents those of them whose ancestors are all held or ready, and which a signature covers
 */
record SalvagedChunk(List<SalvagedEvent> absentEvents, List<SalvagedEvent> readyEvents) {
    static SalvagedChunk compareWithRoom(List<SalvagedEvent> events, @Nullable Room room, ServerKey ownKey) {
        Set<EventId> absentIds = new HashSet<>();
        Set<EventId> blockedIds = new HashSet<>();
        Map<EventId, Boolean> heldById = new HashMap<>();
        Predicate<EventId> isHeld = id -> room != null && heldById.computeIfAbsent(id, _ -> room.findPosition(id) >= 0);
        List<SalvagedEvent> absentEvents = new ArrayList<>();
        for (SalvagedEvent salvaged : events) {
            Event event = salvaged.event();
            List<EventId> citedIds = event.getCitedIds();
            if (citedIds.stream().anyMatch(absentIds::contains) || !isHeld.test(event.id())) {
                absentEvents.add(salvaged);
                absentIds.add(event.id());
                if (salvaged.lacksSender()
                        || salvaged.stub() != null
                        || !citedIds.stream().allMatch(id -> absentIds.contains(id) || isHeld.test(id))) {
                    blockedIds.add(event.id());
                }
            }
        }
        List<SalvagedEvent> readyEvents = absentEvents;
        do {
            readyEvents = removeBlocked(readyEvents, blockedIds);
        } while (blockUncovered(readyEvents, blockedIds, ownKey));
        return new SalvagedChunk(absentEvents, readyEvents);
    }

    /** Returns the ready events. As in a pack for a peer, a run of messages keeps only the last signature of each chain. */
    Pack createPack(ServerIdentity identity) {
        Map<EventId, byte[]> signatures = new HashMap<>();
        Map<ServerKey, byte[]> certificates = new LinkedHashMap<>();
        Set<EventId> extendedIds = new HashSet<>();
        for (SalvagedEvent salvaged : readyEvents.reversed()) {
            Event event = salvaged.event();
            if (event.body().isState()) {
                extendedIds.clear();
            }
            byte[] signature = salvaged.signature();
            if (!extendedIds.contains(event.id())
                    && (signature != null
                            || event.origin().equals(identity.certificate().key()))) {
                signatures.put(
                        event.id(),
                        signature != null
                                ? signature
                                : identity.signingKey().sign(EventCodec.getSignedBytes(event.id())));
            }
            extendedIds.add(event.previous());
            if (event.sequence() == 1) {
                certificates.put(event.origin(), salvaged.certificate());
            }
        }
        return Pack.fromEvents(
                readyEvents.stream().map(SalvagedEvent::event).toList(),
                signatures,
                List.copyOf(certificates.values()));
    }

    /** Also adds the descendants of blocked events to {@code blockedIds}. */
    private static List<SalvagedEvent> removeBlocked(List<SalvagedEvent> events, Set<EventId> blockedIds) {
        List<SalvagedEvent> remaining = new ArrayList<>();
        for (SalvagedEvent salvaged : events) {
            if (salvaged.event().getCitedIds().stream().anyMatch(blockedIds::contains)) {
                blockedIds.add(salvaged.event().id());
            } else if (!blockedIds.contains(salvaged.event().id())) {
                remaining.add(salvaged);
            }
        }
        return remaining;
    }

    /** Returns whether it has added an event to {@code blockedIds}. */
    private static boolean blockUncovered(List<SalvagedEvent> events, Set<EventId> blockedIds, ServerKey ownKey) {
        int formerCount = blockedIds.size();
        Set<EventId> coveredIds = new HashSet<>();
        for (SalvagedEvent salvaged : events.reversed()) {
            Event event = salvaged.event();
            if (salvaged.signature() != null
                    || coveredIds.contains(event.id())
                    || event.origin().equals(ownKey)) {
                coveredIds.add(event.previous());
            } else {
                blockedIds.add(event.id());
            }
        }
        return blockedIds.size() > formerCount;
    }
}
