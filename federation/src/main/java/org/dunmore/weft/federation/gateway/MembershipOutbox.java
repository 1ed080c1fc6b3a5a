package org.dunmore.weft.federation.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomServers;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.federation.admission.Backoff;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Dialer;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.peer.PeerManager;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Invite;
import org.dunmore.weft.federation.wire.Message.Offer;
import org.dunmore.weft.federation.wire.Message.Receipt;
import org.jspecify.annotations.Nullable;

/**
 * Tells a user's server directly of the invites, kicks and bans that this server wrote about that user, because the
 * room's links reach only servers that are joined. Entries are stored, so they outlast splits and restarts.
 */
public final class MembershipOutbox {
    private static final long ACTIVE_INTERVAL_MILLIS = 500;
    private static final long DORMANT_INTERVAL_MILLIS = 10_000;

    // The stored value of an entry is empty until its invite is first sent.
    private static final byte[] SENT_VALUE = {1};
    private static final byte[] DELIVERED_VALUE = {0};

    private static final List<String> STRIPPED_TYPES = List.of(
            EventTypes.CREATE,
            EventTypes.JOIN_RULES,
            "m.room.name",
            "m.room.topic",
            "m.room.avatar",
            "m.room.canonical_alias",
            "m.room.encryption");

    /** A member event that this server wrote about a remote user. */
    private static final class Entry {
        final Room room;
        final int position;
        final EventId eventId;
        final String userId;
        final boolean invite;
        final Backoff backoff = new Backoff(1000, 30_000);

        /** Whether the user's server has stored the invite. The entry stays, to withdraw the invite if it is revoked. */
        boolean delivered;

        /** Whether the invite was ever sent. Its receipt may have been lost. */
        boolean sent;

        boolean withdrawing;

        Entry(Room room, int position) {
            this.room = room;
            this.position = position;
            StoredEvent event = room.getEvent(position);
            eventId = event.getId();
            userId = requireNonNull(event.getBody().stateKey());
            invite = room.getState(event.getFrontierAfter()).getMembership(userId) == Membership.INVITE;
        }

        String getServerName() {
            return Identifiers.getServerName(userId);
        }

        byte[] getKey() {
            return Table.OUTBOX.createKey(room.getNumber(), position);
        }
    }

    private final NodeContext context;
    private final PeerManager peers;
    private final Alarm alarm;
    private final Map<EventId, Entry> entries = new LinkedHashMap<>();

    public MembershipOutbox(NodeContext context, PeerManager peers) {
        this.context = context;
        this.peers = peers;
        alarm = new Alarm(context.scheduler(), this::sendDueEntries);
        Map<List<Integer>, byte[]> stored = new LinkedHashMap<>();
        context.store().scanPrefix(Table.OUTBOX.createKey(), (key, value) -> {
            ByteReader reader = new ByteReader(key, 1, key.length);
            stored.put(List.of(reader.readInt(), reader.readInt()), value);
            return true;
        });
        stored.forEach((key, value) -> {
            Entry entry = addEntry(new Entry(requireNonNull(context.rooms().findRoom(key.getFirst())), key.getLast()));
            entry.sent = value.length > 0;
            entry.delivered = Arrays.equals(value, DELIVERED_VALUE);
        });
        context.rooms().addTypeListener(EventTypes.MEMBER, this::handleMemberEvent);
    }

    public void handleConnected() {
        if (!entries.isEmpty()) {
            alarm.wakeNow();
        }
    }

    public void handleReceipt(Connection connection, Receipt receipt) {
        Entry entry = entries.get(receipt.eventId());
        if (entry == null || !entry.getServerName().equals(connection.getPeer().getName())) {
            return;
        }
        if (entry.withdrawing || (!entry.invite && receipt.settled())) {
            removeEntry(entry);
        } else if (receipt.settled() && !entry.delivered) {
            entry.delivered = true;
            entry.backoff.reset();
            context.store().put(entry.getKey(), DELIVERED_VALUE);
        }
    }

    private void handleMemberEvent(Room room, StoredEvent event) {
        String userId = event.getBody().stateKey();
        if (userId == null
                || !room.getOrigin(event).getCertificate().name().equals(context.getServerName())
                || Identifiers.getServerName(userId).equals(context.getServerName())) {
            return;
        }
        Entry entry = new Entry(room, event.getPosition());
        context.store().put(entry.getKey(), new byte[0]);
        context.scheduler().runAfterSync(() -> addEntry(entry));
    }

    private Entry addEntry(Entry entry) {
        entries.put(entry.eventId, entry);
        alarm.wakeNow();
        return entry;
    }

    private void removeEntry(Entry entry) {
        entries.remove(entry.eventId);
        context.store().delete(entry.getKey());
    }

    private void sendDueEntries() {
        long now = context.scheduler().getNow();
        for (Entry entry : List.copyOf(entries.values())) {
            StateEvent current = entry.room.getCurrentState().get(EventTypes.MEMBER, entry.userId);
            Message message = entry.invite ? selectInviteMessage(entry, current) : selectRemovalMessage(entry);
            if (message == null) {
                alarm.wakeAfter(DORMANT_INTERVAL_MILLIS);
                continue;
            }
            Peer peer = peers.getDirectory().getPeer(entry.getServerName());
            peers.getDialer().renewDemand(peer, entry.invite ? Dialer.Demand.CONNECT : Dialer.Demand.LAZY_CONNECT);
            Connection connection = peer.getConnection();
            if (connection != null && now >= entry.backoff.getEndMillis()) {
                entry.backoff.recordFailure(now);
                connection.sendMessage(message);
                if (entry.invite && !entry.sent) {
                    entry.sent = true;
                    context.store().put(entry.getKey(), SENT_VALUE);
                }
            }
            alarm.wakeAfter(ACTIVE_INTERVAL_MILLIS);
        }
    }

    private @Nullable Message selectInviteMessage(Entry entry, @Nullable StateEvent current) {
        if (current != null && current.getPosition() == entry.position) {
            boolean needed = !entry.delivered && !entry.room.getServers().isJoined(entry.getServerName());
            return needed ? new Invite(entry.room.getId(), entry.eventId, buildStrippedState(entry)) : null;
        }
        boolean withdrawn = current == null
                || current.getMembership() == Membership.LEAVE
                || current.getMembership() == Membership.BAN;
        if (entry.sent && current != null && current.getMembership() == Membership.INVITE) {
            // The later invite may never be delivered, and the user's server takes a withdrawal only from this one.
            return null;
        }
        if (!entry.sent || !withdrawn) {
            removeEntry(entry);
            return null;
        }
        EventBody withdrawal =
                new EventBody("", EventTypes.MEMBER, entry.userId, "{\"membership\":\"leave\"}".getBytes(UTF_8));
        entry.withdrawing = true;
        return new Invite(entry.room.getId(), entry.eventId, List.of(withdrawal));
    }

    private @Nullable Message selectRemovalMessage(Entry entry) {
        RoomServers servers = entry.room.getServers();
        if (!servers.isJoined(entry.getServerName())
                && servers.findRemovalPosition(entry.getServerName()) == entry.position) {
            return new Offer(entry.room.getId(), entry.eventId);
        }
        removeEntry(entry);
        return null;
    }

    private List<EventBody> buildStrippedState(Entry entry) {
        RoomState state = entry.room.getCurrentState();
        EventBody invite = Contents.redactIfTargeted(context.store(), entry.room, entry.position);
        List<EventBody> stripped = Stream.concat(
                        STRIPPED_TYPES.stream().map(type -> state.get(type, "")),
                        Stream.ofNullable(state.get(EventTypes.MEMBER, invite.sender())))
                .filter(Objects::nonNull)
                .map(event -> Contents.redactIfTargeted(context.store(), entry.room, event.getPosition()))
                .filter(body -> body.content().length <= Invite.MAX_CONTENT_BYTES)
                .collect(Collectors.toCollection(ArrayList::new));
        stripped.add(
                invite.content().length <= Invite.MAX_CONTENT_BYTES
                        ? invite
                        : new EventBody(
                                invite.sender(),
                                invite.type(),
                                entry.userId,
                                "{\"membership\":\"invite\"}".getBytes(UTF_8)));
        return stripped;
    }
}
