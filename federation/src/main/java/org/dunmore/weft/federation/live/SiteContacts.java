package org.dunmore.weft.federation.live;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.catchup.GapSize;
import org.dunmore.weft.federation.peer.DialPriority;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Scheduler;

/**
 * Gives the top members of a site lazy links to those of every other site while a room may have a large gap. The
 * fetch scheduler can then choose among all links, whatever the tree's ranks, and go around a hostile end of one.
 */
final class SiteContacts {
    /** With more sites than this, they are single camps whose paths share one uplink. */
    static final int MAX_SITE_COUNT = 11;
    /** How long a link stays lazy after the last sign of a gap. */
    private static final long LEASE_MILLIS = 15_000;

    /** The 20 contacts of a site with four others cost a twentieth of such a gap. */
    private static final int MIN_GAP_BYTES_FOR_ALL_CONTACTS = 1_000_000;

    private static final class Contact {
        int lengthWhenConnected;
        long leaseEndMillis = Scheduler.DISTANT_PAST;
    }

    private final DialRequests dials;
    private Map<Peer, Contact> contacts = Map.of();

    SiteContacts(DialRequests dials) {
        this.dials = dials;
    }

    List<Peer> listLinkedPeers(long now) {
        return contacts.entrySet().stream()
                .filter(entry -> now < entry.getValue().leaseEndMillis)
                .map(Map.Entry::getKey)
                .toList();
    }

    /**
     * Dials the contacts that have missed an urgent message or a large part of this server's log, or that may hold the {@code pendingBytes} which it expects.
     * Returns whether any is linked.
     */
    boolean updateContacts(List<List<Peer>> sites, int siteRank, Room room, long pendingBytes, long now) {
        Map<Peer, Contact> formerContacts = contacts;
        contacts = sites.isEmpty() ? Map.of() : new HashMap<>();
        if (sites.size() > MAX_SITE_COUNT) {
            return false;
        }
        boolean anyLinked = false;
        for (List<Peer> site : sites) {

            // The first member of a site takes the first two of each other site, and the next ones take their equals.
            int endIndex = Math.min(site.size(), Math.max(2, siteRank + 1));
            for (Peer peer : site.subList(Math.min(siteRank, endIndex), endIndex)) {
                Contact contact = formerContacts.get(peer);
                if (contact == null || peer.isConnected()) {
                    contact = contact == null ? new Contact() : contact;
                    contact.lengthWhenConnected = room.getLength();
                }
                contacts.put(peer, contact);
                // One contact makes a link usable. The others go around its hostile ends, which one site can do for
                // all.
                boolean isPrimary = site.equals(sites.getFirst()) || peer.equals(site.getFirst());
                int minBytes = isPrimary ? GapSize.LARGE_BYTES : MIN_GAP_BYTES_FOR_ALL_CONTACTS;
                if (pendingBytes >= minBytes
                        || GapSize.hasMinBytes(room, contact.lengthWhenConnected, minBytes)
                        || room.getUrgentPosition() >= contact.lengthWhenConnected) {
                    contact.leaseEndMillis = now + LEASE_MILLIS;
                    dials.requestConnection(peer, DialPriority.GAP);
                }
                anyLinked |= now < contact.leaseEndMillis;
            }
        }
        return anyLinked;
    }
}
