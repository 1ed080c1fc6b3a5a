package org.dunmore.weft.federation.gateway;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.RoomServers;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.Contents;
import org.dunmore.weft.federation.RoomGateway.UndeliveredInvite;
import org.dunmore.weft.federation.gateway.Delivery.Priority;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Directory;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Invite;
import org.dunmore.weft.federation.wire.Message.InviteReceipt;
import org.dunmore.weft.federation.wire.Message.InviteRedaction;
import org.dunmore.weft.federation.wire.Message.InviteStatus;
import org.dunmore.weft.federation.wire.Message.InviteUpdate;
import org.jspecify.annotations.Nullable;

/**
 * Has the {@link Outbox} tell a remote user's server of invites, their withdrawals, and the removal of its last user,
 * because a room's links reach only servers that are joined. Entries are stored, so they outlast splits and restarts.
 * An invite is examined only when its user's membership changes.
 */
public final class MemberEventDelivery {
    /** Limits how often the current state of a room is resolved for this class. */
    private static final long EXAMINATION_DELAY_MILLIS = 500;

    private static final long ACCOUNT_RECHECK_INTERVAL_MILLIS = 10_000;
    private static final int MAX_ACCOUNT_RECHECK_COUNT = 4;

    /** The flags in the second byte of a stored entry. */
    private static final int NEEDS_UPDATE = 1;

    private static final int MAY_BE_WITHDRAWN = 2;

    /** What is known of an invite at its recipient. The ordinals are stored; an empty value is {@link #PENDING}. */
    private enum Progress {
        DELIVERED,
        PENDING,
        UNKNOWN_USER,
        DROPPED,
        /** The recipient's copy has content that has since been erased. */
        OUTDATED,
        /** The recipient has confirmed the withdrawal. The entry remains while state resolution can restore the invite. */
        WITHDRAWN
    }

    private final NodeContext context;
    private final Directory directory;
    private final Outbox outbox;
    private final InviteRenewal renewal;
    private final CanceledInvites canceledInvites;
    private final Map<RoomId, RoomEntries> entriesByRoom = new HashMap<>();

    /** The servers whose last answer to an invite was {@link InviteStatus#INBOX_FULL}. */
    private final Set<String> fullServerNames = new HashSet<>();

    public MemberEventDelivery(NodeContext context, Directory directory, Outbox outbox, InviteRenewal renewal) {
        this.renewal = renewal;
        this.context = context;
        this.directory = directory;
        this.outbox = outbox;
        canceledInvites = new CanceledInvites(
                context, (room, position) -> getEntries(room).storeEntry(position));
        Map<List<Integer>, byte[]> stored = new LinkedHashMap<>();
        context.store().scanPrefix(Table.OUTBOX.createKey(), (key, value) -> {
            ByteReader reader = new ByteReader(key, 1, key.length);
            stored.put(List.of(reader.readInt(), reader.readInt()), value);
            return true;
        });
        stored.forEach((key, value) -> {
            Room room = requireNonNull(context.rooms().findRoom(key.getFirst()));
            Entry entry = getEntries(room).addEntry(key.getLast());
            entry.progress = value.length == 0 ? Progress.PENDING : Progress.values()[value[0]];
            int flags = value.length > 1 ? value[1] : 0;
            entry.needsUpdate = (flags & NEEDS_UPDATE) != 0;
            entry.mayBeWithdrawn = (flags & MAY_BE_WITHDRAWN) != 0;
        });
        context.rooms().addTypeListener(EventTypes.MEMBER, this::handleMemberEvent);
        context.rooms().addAppendListener(this::handleAppended);
        context.rooms().addErasureListener(this::handleErased);
    }

    private void handleAppended(Room room) {
        RoomEntries entries = entriesByRoom.get(room.getId());
        if (entries != null) {
            entries.alarm.wakeAfter(EXAMINATION_DELAY_MILLIS);
        }
    }

    /** Replaces the copies of {@code formerBody}, whose content was erased, that invites have carried to other servers. */
    private void handleErased(Room room, int position, EventBody formerBody) {
        if (!formerBody.isState()) {
            return;
        }
        if (redactsOtherInvites(room, room.getEvent(position))) {
            addOtherInvites(room, formerBody);
        }
        RoomEntries entries = entriesByRoom.get(room.getId());
        if (entries == null) {
            return;
        }
        for (Entry entry : entries.entriesByPosition.values()) {
            if (entry.invite
                    && entry.progress != Progress.WITHDRAWN
                    && StrippedState.mayInclude(formerBody, entry.senderId, entry.userId)) {
                entry.needsUpdate = entry.isOwn() && entry.progress == Progress.PENDING;
                entry.storeProgress(entry.needsUpdate ? Progress.PENDING : Progress.OUTDATED);
                entry.cancelDelivery();
                entries.scheduleExamination(entry);
            }
        }
    }

    /** An inviter's server may have left or be dead, so one member acts for it: the origin of {@code erased}, or the first. */
    private boolean redactsOtherInvites(Room room, StoredEvent erased) {
        String originName = room.getOrigin(erased).getCertificate().name();
        RoomServers servers = room.getServers();
        return context.getServerName()
                .equals(
                        servers.isJoined(originName)
                                ? originName
                                : servers.getJoinedServers().stream()
                                        .findFirst()
                                        .orElse(""));
    }

    /** Adds entries for the invites between other servers that can have carried {@code formerBody}. */
    private void addOtherInvites(Room room, EventBody formerBody) {
        room.getCurrentState().forEach(event -> {
            if (event.getMembership() == Membership.INVITE
                    && !Identifiers.isUserOfServer(event.getSender(), context.getServerName())
                    && !Identifiers.isUserOfServer(event.getStateKey(), context.getServerName())
                    && !Identifiers.isUserOfServer(event.getStateKey(), Identifiers.getServerName(event.getSender()))
                    && StrippedState.mayInclude(formerBody, event.getSender(), event.getStateKey())) {
                getEntries(room).storeEntry(event.getPosition());
            }
        });
    }

    /** Implements {@link RoomGateway#listUndeliveredInvites}. */
    public List<UndeliveredInvite> listUndeliveredInvites(RoomId roomId) {
        RoomEntries entries = entriesByRoom.get(roomId);
        if (entries == null) {
            return List.of();
        }
        entries.recheckAccounts();
        List<UndeliveredInvite> invites = new ArrayList<>();
        for (Entry entry : entries.entriesByPosition.sequencedValues().reversed()) {
            UndeliveredInvite.Cause cause = entry.current ? entry.findCause() : null;
            if (cause != null) {
                invites.add(new UndeliveredInvite(entry.userId, cause, entry.timestamp));
            }
        }
        return invites;
    }

    /**
     * Returns the unconfirmed invites, updates and withdrawals for {@code serverName}. {@code receiptFinder} returns the
     * status with which that server has answered a message outside a connection, or null.
     */
    public List<Message> collectPendingInvites(
            String serverName, Function<Message, @Nullable InviteStatus> receiptFinder) {
        List<Message> messages = new ArrayList<>();
        for (Entry entry : entriesByRoom.values().stream()
                .flatMap(entries -> entries.entriesByPosition.values().stream())
                .toList()) {
            if (entry.serverName.equals(serverName) && entry.delivery instanceof InviteDelivery delivery) {
                Message message = delivery.createMessage();
                boolean needsUpdate = entry.needsUpdate && delivery.action == Action.INVITE;
                InviteStatus status = receiptFinder.apply(message);
                if (status == null
                        || !delivery.handleAnswer(new InviteReceipt(entry.owner.room.getId(), entry.eventId, status))) {
                    messages.add(message);
                }
                if (needsUpdate) {
                    messages.add(new InviteUpdate((Invite) message));
                }
            }
        }
        return messages;
    }

    private void handleMemberEvent(Room room, StoredEvent event) {
        String userId = event.getBody().stateKey();
        if (userId == null || Identifiers.isUserOfServer(userId, context.getServerName())) {
            return;
        }
        if (room.getOrigin(event).getCertificate().name().equals(context.getServerName())) {
            getEntries(room).storeEntry(event.getPosition());
            // The server that wrote an invite may have left the room, and then never learns of this event.
            streamEndedInvites(room, event, userId)
                    .forEach(invite -> getEntries(room).storeEntry(invite.getPosition()));
        } else if (!userId.equals(event.getSender())) {
            canceledInvites.addInvite(room, event, userId);
        }
        RoomEntries entries = entriesByRoom.get(room.getId());
        if (entries != null && entries.entriesByUser.containsKey(userId) && !userId.equals(event.getSender())) {
            // The origin of a kick or ban withdraws these, even if that event never enters the state here.
            streamEndedInvites(room, event, userId)
                    .map(invite -> entries.entriesByPosition.get(invite.getPosition()))
                    .filter(Objects::nonNull)
                    .forEach(entry -> {
                        entry.recordWithdrawal();
                        entries.scheduleExamination(entry);
                    });
        }
    }

    private static Stream<StateEvent> streamEndedInvites(Room room, StoredEvent event, String userId) {
        return isInvite(event)
                ? Stream.empty()
                : Stream.iterate(
                        room.getState(event.getFrontierBefore()).get(EventTypes.MEMBER, userId),
                        replaced -> replaced != null && replaced.getMembership() == Membership.INVITE,
                        StateEvent::getReplacedEvent);
    }

    private RoomEntries getEntries(Room room) {
        return entriesByRoom.computeIfAbsent(room.getId(), _ -> new RoomEntries(room));
    }

    private static boolean isInvite(StoredEvent event) {
        return Membership.parse(Contents.parseContent(event.getBody())
                        .path("membership")
                        .stringValue(""))
                == Membership.INVITE;
    }

    private final class RoomEntries {
        final Room room;
        final Alarm alarm = new Alarm(context.scheduler(), this::examineEntries);
        final SequencedMap<Integer, Entry> entriesByPosition = new LinkedHashMap<>();
        final Map<String, List<Entry>> entriesByUser = new HashMap<>();
        final Set<Entry> removals = new LinkedHashSet<>();
        final Set<Entry> renewingEntries = new HashSet<>();
        final SequencedSet<Entry> unexaminedEntries = new LinkedHashSet<>();

        /** The invites of users without an account, the least recently checked first. */
        final SequencedSet<Entry> unknownUserEntries = new LinkedHashSet<>();

        /** The canceled invites of other servers that are joined, and so withdraw them themselves. */
        final Set<Entry> delegatedEntries = new LinkedHashSet<>();

        @Nullable
        RoomState examinedState;

        long nextRecheckMillis;

        RoomEntries(Room room) {
            this.room = room;
        }

        void storeEntry(int position) {
            if (!entriesByPosition.containsKey(position)) {
                addEntry(position).storeProgress(Progress.PENDING);
            }
        }

        Entry addEntry(int position) {
            Entry entry = new Entry(this, room.getEvent(position));
            entriesByPosition.put(position, entry);
            entriesByUser.computeIfAbsent(entry.userId, _ -> new ArrayList<>(1)).add(entry);
            if (!entry.invite) {
                removals.add(entry);
            }
            scheduleExamination(entry);
            return entry;
        }

        void removeEntry(Entry entry) {
            entry.cancelDelivery();
            context.store().delete(entry.getKey());
            entriesByPosition.remove(entry.position);
            requireNonNull(entriesByUser.get(entry.userId)).remove(entry);
            entriesByUser.remove(entry.userId, List.of());
            Stream.of(removals, unexaminedEntries, unknownUserEntries, delegatedEntries)
                    .forEach(entries -> entries.remove(entry));
            if (entriesByPosition.isEmpty()) {
                entriesByRoom.remove(room.getId());
            }
        }

        void scheduleExamination(Entry entry) {
            unexaminedEntries.add(entry);
            alarm.wakeNow();
        }

        /** Asks whether invitees have registered. It runs only while a user reads the status, so it has no idle cost. */
        void recheckAccounts() {
            if (context.scheduler().getNow() >= nextRecheckMillis) {
                nextRecheckMillis = context.scheduler().getNow() + ACCOUNT_RECHECK_INTERVAL_MILLIS;
                for (int count = 0; count < MAX_ACCOUNT_RECHECK_COUNT && !unknownUserEntries.isEmpty(); count++) {
                    unknownUserEntries.removeFirst().startDelivery(Action.UPDATE, Priority.BACKGROUND);
                }
            }
        }

        private void examineEntries() {
            RoomState state = room.getCurrentState();
            Set<String> changedUserIds = new LinkedHashSet<>();
            state.forEachDifference(Objects.requireNonNullElse(examinedState, state), (oldEvent, newEvent) -> {
                StateEvent event = newEvent != null ? newEvent : requireNonNull(oldEvent);
                if (event.getType().equals(EventTypes.MEMBER)) {
                    changedUserIds.add(event.getStateKey());
                }
            });
            examinedState = state;
            changedUserIds.forEach(userId -> unexaminedEntries.addAll(entriesByUser.getOrDefault(userId, List.of())));
            Set<String> changedServerNames =
                    changedUserIds.stream().map(Identifiers::getServerName).collect(Collectors.toSet());
            removals.stream()
                    .filter(entry -> changedServerNames.contains(entry.serverName))
                    .forEach(unexaminedEntries::add);
            delegatedEntries.stream()
                    .filter(entry -> changedServerNames.contains(Identifiers.getServerName(entry.senderId)))
                    .forEach(unexaminedEntries::add);

            RoomServers servers = room.getServers();
            Map<String, List<Integer>> removalPositions = new HashMap<>();
            while (!unexaminedEntries.isEmpty()) {
                Entry entry = unexaminedEntries.removeFirst();
                if (entry.invite) {
                    examineInvite(entry, state);
                } else if (!servers.isJoined(entry.serverName)
                        && removalPositions
                                .computeIfAbsent(
                                        entry.serverName,
                                        name -> servers.streamRemovalPositions(name)
                                                .boxed()
                                                .toList())
                                .contains(entry.position)) {
                    entry.startDelivery(Action.OFFER, Priority.BACKGROUND);
                } else {
                    removeEntry(entry);
                }
            }
        }

        private void examineInvite(Entry entry, RoomState state) {
            StateEvent member = state.get(EventTypes.MEMBER, entry.userId);
            Membership membership = state.getMembership(entry.userId);
            Priority priority = room.getServers().isJoined(entry.serverName) ? Priority.NORMAL : Priority.URGENT;
            entry.current = member != null && member.getPosition() == entry.position && entry.isOwn();
            unknownUserEntries.remove(entry);
            delegatedEntries.remove(entry);
            boolean isReplaced = member != null && member.hasReplaced(entry.position);
            if (entry.current && entry.mayBeWithdrawn) {
                renewInvite(entry, requireNonNull(member));
            } else if (membership == Membership.JOIN && isReplaced) {
                removeEntry(entry);
            } else if (entry.progress == Progress.WITHDRAWN) {
                entry.cancelDelivery();
                if (!entry.isOwn() || (isReplaced && !isRemoval(requireNonNull(member)))) {
                    removeEntry(entry);
                }
            } else if (membership != Membership.INVITE
                    && !entry.isOwn()
                    && !entry.mayBeWithdrawn
                    && !isReplaced
                    && room.getServers().isJoined(Identifiers.getServerName(entry.senderId))) {
                // That server could not renew the invite after a withdrawal that it does not know of.
                entry.cancelDelivery();
                delegatedEntries.add(entry);
            } else if (membership != Membership.INVITE) {
                // A server that the directory lacks may have the invite too: from a bundle, or from before a restore.
                entry.recordWithdrawal();
                entry.startDelivery(Action.WITHDRAW, priority);
            } else if (entry.progress == Progress.OUTDATED) {
                entry.startDelivery(Action.UPDATE, Priority.NORMAL);
            } else if (entry.current && entry.progress == Progress.PENDING) {
                entry.startDelivery(Action.INVITE, priority);
            } else {
                // A replaced invite keeps its entry for a withdrawal, because the later invite may never be delivered.
                entry.cancelDelivery();
                if (entry.current && entry.progress == Progress.UNKNOWN_USER) {
                    unknownUserEntries.add(entry);
                }
            }
        }

        private void renewInvite(Entry entry, StateEvent invite) {
            entry.cancelDelivery();
            if (renewingEntries.add(entry)) {
                renewal.renewInvite(room, invite, () -> {
                    renewingEntries.remove(entry);
                    if (invite.equals(room.getCurrentState().get(EventTypes.MEMBER, entry.userId))
                            && entriesByPosition.containsKey(entry.position)) {
                        entry.storeProgress(Progress.DROPPED);
                    }
                });
            }
        }

        private static boolean isRemoval(StateEvent member) {
            return member.getMembership() != Membership.INVITE
                    && !member.getSender().equals(member.getStateKey());
        }
    }

    private enum Action {
        OFFER,
        INVITE,
        UPDATE,
        WITHDRAW
    }

    /** A member event about a remote user: one that this server wrote, or an invite that such an event ended or canceled, or that an erasure outdated. */
    private final class Entry {
        final RoomEntries owner;
        final int position;
        final EventId eventId;
        final long timestamp;
        final String senderId;
        final String userId;
        final String serverName;
        final boolean invite;
        Progress progress = Progress.PENDING;

        /** Whether this is an invite by a local user that was in the room's state at the last examination. */
        boolean current;

        /** Whether a copy with since erased content may have left while the invite was pending. */
        boolean needsUpdate;

        /** Whether this or another server may have sent a withdrawal, after which the recipient drops the invite. */
        boolean mayBeWithdrawn;

        private @Nullable Action action;
        private @Nullable Delivery delivery;

        Entry(RoomEntries owner, StoredEvent event) {
            this.owner = owner;
            position = event.getPosition();
            eventId = event.getId();
            timestamp = event.getTimestamp();
            senderId = event.getSender();
            userId = requireNonNull(event.getBody().stateKey());
            serverName = Identifiers.getServerName(userId);
            invite = isInvite(event);
        }

        byte[] getKey() {
            return Table.OUTBOX.createKey(owner.room.getNumber(), position);
        }

        @SuppressWarnings("EnumOrdinal")
        void storeProgress(Progress value) {
            progress = value;
            needsUpdate &= value == Progress.PENDING;
            byte ordinal = (byte) value.ordinal();
            byte flags = (byte) ((needsUpdate ? NEEDS_UPDATE : 0) | (mayBeWithdrawn ? MAY_BE_WITHDRAWN : 0));
            context.store().put(getKey(), flags == 0 ? new byte[] {ordinal} : new byte[] {ordinal, flags});
        }

        void recordWithdrawal() {
            if (!mayBeWithdrawn) {
                mayBeWithdrawn = true;
                storeProgress(progress);
            }
        }

        boolean isOwn() {
            return Identifiers.isUserOfServer(senderId, context.getServerName());
        }

        void startDelivery(Action newAction, Priority priority) {
            if (action != newAction) {
                cancelDelivery();
                action = newAction;
                delivery = newAction == Action.OFFER
                        ? new OfferDelivery(owner.room.getId(), eventId, serverName, _ -> owner.removeEntry(this))
                        : new InviteDelivery(this, newAction);
                outbox.addDelivery(delivery, priority);
            }
        }

        void cancelDelivery() {
            if (delivery != null) {
                outbox.cancelDelivery(delivery);
            }
            delivery = null;
            action = null;
        }

        /** Returns why the invite has not reached its user, or null if it has or the room's links carry it. */
        UndeliveredInvite.@Nullable Cause findCause() {
            if (progress == Progress.UNKNOWN_USER) {
                return UndeliveredInvite.Cause.UNKNOWN_USER;
            }
            Peer peer = directory.findPeer(serverName);
            if (peer != null && peer.lacksRoomVersion(owner.room)) {
                return UndeliveredInvite.Cause.OUTDATED_SERVER;
            }
            if (progress == Progress.DELIVERED
                    || progress == Progress.OUTDATED
                    || owner.room.getServers().isJoined(serverName)) {
                return null;
            }
            if (progress == Progress.DROPPED || progress == Progress.WITHDRAWN) {
                return UndeliveredInvite.Cause.DROPPED;
            }
            if (peer == null) {
                return UndeliveredInvite.Cause.UNKNOWN_SERVER;
            }
            if (!peer.isConnected() || peer.isOverdue()) {
                return UndeliveredInvite.Cause.UNREACHABLE;
            }
            return fullServerNames.contains(serverName)
                    ? UndeliveredInvite.Cause.INBOX_FULL
                    : UndeliveredInvite.Cause.SENDING;
        }
    }

    private final class InviteDelivery extends Delivery {
        private final Entry entry;
        private final Action action;

        InviteDelivery(Entry entry, Action action) {
            super(
                    action == Action.INVITE ? Delivery.Kind.INVITE : Delivery.Kind.INVITE_UPDATE,
                    entry.serverName,
                    entry.eventId);
            this.entry = entry;
            this.action = action;
        }

        @Override
        protected void sendMessage(Connection connection) {
            Message message = createMessage();
            if (message instanceof InviteRedaction && isUnsupported(connection, InviteRedaction.FEATURE)) {
                entry.cancelDelivery();
            } else {
                connection.sendMessage(message);
            }
        }

        Message createMessage() {
            Room room = entry.owner.room;
            Invite invite = new Invite(
                    room.getId(),
                    eventId,
                    action == Action.WITHDRAW
                            ? StrippedState.buildForWithdrawal(entry.userId)
                            : StrippedState.buildForInvite(context.store(), room, entry.position));
            if (action != Action.UPDATE) {
                return invite;
            }
            return entry.isOwn() ? new InviteUpdate(invite) : new InviteRedaction(invite);
        }

        @Override
        protected boolean handleAnswer(Message.Answer answer) {
            // A receipt for a canceled action can arrive after the next action's message has left.
            if (!(answer instanceof InviteReceipt receipt)
                    || (action == Action.WITHDRAW) != (receipt.status() == InviteStatus.WITHDRAWN)) {
                return false;
            }
            if (action == Action.INVITE) {
                fullServerNames.remove(serverName);
            }
            switch (receipt.status()) {
                case INBOX_FULL -> fullServerNames.add(serverName);
                case WITHDRAWN -> {
                    entry.storeProgress(Progress.WITHDRAWN);
                    entry.owner.scheduleExamination(entry);
                }
                case STORED -> recordProgress(Progress.DELIVERED);
                case UNKNOWN_USER -> recordProgress(Progress.UNKNOWN_USER);
                case DROPPED -> recordProgress(Progress.DROPPED);
            }
            return receipt.status() != InviteStatus.INBOX_FULL;
        }

        private void recordProgress(Progress progress) {
            entry.storeProgress(entry.needsUpdate ? Progress.OUTDATED : progress);
            entry.owner.scheduleExamination(entry);
        }
    }
}
