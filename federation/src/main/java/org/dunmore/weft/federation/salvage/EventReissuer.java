package org.dunmore.weft.federation.salvage;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.event.Replacement;
import org.dunmore.weft.core.event.RoomId;
import org.dunmore.weft.core.graph.PendingRestrictions;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.SalvagedEvent;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.graph.UnauthorizedException;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.store.KeyValueStore;
import org.dunmore.weft.core.store.Table;
import org.dunmore.weft.core.view.RetentionPolicies;
import org.dunmore.weft.federation.recovery.DamageReport;
import org.dunmore.weft.federation.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Sends the salvaged events of local users in one room again, as new events. They follow an event that no member has, so no
 * server can accept them as they are. It publishes no text that was redacted, sealed or expired, and deletes no other.
 */
public final class EventReissuer {
    private static final Pattern EVENT_ID = Pattern.compile("\\$[\\w-]{43}");

    /** The length of a row whose copy omits the text of its original because of a redaction that no server has confirmed. */
    private static final int UNCONFIRMED_REMNANT_BYTES = EventId.BYTES + 1;

    private final NodeContext context;
    private final Room room;
    private final CanceledEvents canceledEvents;
    private final PendingRestrictions restrictions;

    /** The local users whose joins precede all waiting events, until an event shows that the join is no longer their last change. */
    private final Set<String> joinedSenders;

    /** Retention has hidden the events up to this one. Null once it is passed, or if it does not wait. */
    private @Nullable EventId lastExpiredId;

    private int reissuedCount;
    private int abandonedCount;
    private int destroyedCount;

    /** {@code restrictingEvents} are all accepted state events and redactions that wait for the room. */
    EventReissuer(
            NodeContext context,
            Room room,
            List<SalvagedEvent> restrictingEvents,
            List<String> joinedSenders,
            @Nullable EventId lastExpiredId) {
        this.context = context;
        this.room = room;
        this.joinedSenders = new LinkedHashSet<>(joinedSenders);
        canceledEvents = new CanceledEvents(room, restrictingEvents, context.getServerName());
        restrictions = canceledEvents.getRestrictions();
        this.lastExpiredId = lastExpiredId;
    }

    /** Returns up to {@code maxCount} IDs of the room's events that were sent again, after {@code previousId} if there is one. */
    public static List<EventId> listFormerIds(
            KeyValueStore store, RoomId roomId, @Nullable EventId previousId, int maxCount) {
        int prefixLength = createKey(roomId, "").length;
        return store
                .listKeys(
                        createKey(roomId, previousId == null ? "" : previousId + " "), createKey(roomId, "~"), maxCount)
                .stream()
                .map(key -> EventId.parse(
                        new String(key, prefixLength, key.length - prefixLength, StandardCharsets.ISO_8859_1)))
                .toList();
    }

    /** Returns the room of a row of {@link Table#REISSUED_EVENTS}. */
    public static RoomId readRoomId(byte[] key) {
        return RoomId.read(new ByteReader(key, 1, key.length));
    }

    /**
     * Returns the copy of {@code formerId} that {@code room} holds, {@code formerId} itself if it was dropped as erased, or null.
     * The row can outlast a loss of the copy, and a later rebuild can have replaced the copy too.
     */
    public static @Nullable EventId findCopyId(KeyValueStore store, Room room, EventId formerId) {
        return findCopyId(store, room, formerId, Set.of());
    }

    /** The same, but the events {@code salvagedIds} count as held. */
    public static @Nullable EventId findCopyId(
            KeyValueStore store, Room room, EventId formerId, Set<EventId> salvagedIds) {
        EventId copyId = readCopyId(store, room.getId(), formerId);
        if (copyId == null
                || copyId.equals(formerId)
                || salvagedIds.contains(copyId)
                || room.findPosition(copyId) >= 0) {
            return copyId;
        }
        EventId laterId = findCopyId(store, room, copyId, salvagedIds);
        return laterId == null || salvagedIds.contains(laterId) || room.findPosition(laterId) >= 0 ? laterId : formerId;
    }

    /** Returns the ID under which {@code formerId} was sent again, whether or not the room holds that event. */
    public static @Nullable EventId readCopyId(KeyValueStore store, RoomId roomId, EventId formerId) {
        byte[] value = store.get(createKey(roomId, formerId.toString()));
        return value == null ? null : EventId.read(new ByteReader(value));
    }

    /** Returns whether the copy of {@code formerId} lacks its text only because of a redaction that may have been canceled. */
    public static boolean hasUnconfirmedRemnant(KeyValueStore store, RoomId roomId, EventId formerId) {
        byte[] value = store.get(createKey(roomId, formerId.toString()));
        return value != null && value.length == UNCONFIRMED_REMNANT_BYTES;
    }

    /** Writes the {@link Replacement}s of those {@code formerIds} for which {@link #findCopyId} has a result. */
    public static void stateReplacements(NodeContext context, Room room, List<EventId> formerIds) {
        List<Replacement> replacements = new ArrayList<>();
        for (EventId id : formerIds) {
            EventId copyId = findCopyId(context.store(), room, id);
            if (copyId != null) {
                replacements.add(new Replacement(
                        id,
                        copyId.equals(id)
                                ? id
                                : Objects.requireNonNull(readCopyId(context.store(), room.getId(), id))));
            }
        }
        if (context.rooms().canMerge(room)) {
            replacements.stream()
                    .gather(Gatherers.windowFixed(Replacement.MAX_PER_EVENT))
                    .forEach(window -> context.rooms().authorErasure(room, Replacement.createBody(window)));
        }
    }

    /** Stores the rows that a returned {@code erasureEvent} of this server's key states, and returns whether there are any. */
    public static boolean restoreRows(NodeContext context, Room room, StoredEvent erasureEvent) {
        if (!room.getOrigin(erasureEvent).equals(context.rooms().findOwnOrigin(room))) {
            return false;
        }
        List<Replacement> replacements = Replacement.parseBody(erasureEvent.getBody());
        replacements.stream()
                .filter(replacement -> findCopyId(context.store(), room, replacement.originalId()) == null)
                .forEach(replacement -> context.store()
                        .put(
                                createKey(room.getId(), replacement.originalId().toString()),
                                replacement.copyId().toBytes()));
        return !replacements.isEmpty();
    }

    /** Sends the stored {@code message} again, with the IDs of the copies. Returns false if its sender is no longer authorized. */
    public static boolean reissueMessage(NodeContext context, Room room, StoredEvent message) {
        StoredEvent copy = new EventReissuer(context, room, List.of(), List.of(), null).authorCopy(message.getBody());
        if (copy != null) {
            recordCopy(context, room, message.getId(), copy.getId());
        }
        return copy != null;
    }

    /** Links the stored event {@code sourceId}, or else its latest copy, to {@code copyId}, which this server has just written. */
    public static void recordCopy(NodeContext context, Room room, EventId sourceId, EventId copyId) {
        EventId earlierCopyId = findCopyId(context.store(), room, sourceId);
        if (earlierCopyId == null) {
            context.store().put(createKey(room.getId(), sourceId.toString()), copyId.toBytes());
            stateReplacements(context, room, List.of(sourceId));
        } else if (!earlierCopyId.equals(sourceId)) {
            recordCopy(context, room, earlierCopyId, copyId);
        }
    }

    /** Returns the event in the form in which it stays stored, or null if it was sent again or has no content to keep. */
    @Nullable
    SalvagedEvent reissueEvent(SalvagedEvent salvaged) {
        Event event = salvaged.event();
        boolean isExpired = lastExpiredId != null && !event.body().isState();
        if (event.id().equals(lastExpiredId)) {
            lastExpiredId = null;
        }
        if (event.body().type().equals(EventTypes.MEMBER)) {
            joinedSenders.remove(event.body().stateKey());
        }
        byte[] key = createKey(room.getId(), event.id().toString());
        if (salvaged.isAbandoned()) {
            return salvaged;
        }
        if (event.body().isMerge() || findCopyId(context.store(), room, event.id()) != null) {
            return null;
        }
        if (salvaged.stub() != null) {
            // Every archive has lost its content.
            destroyedCount++;
            return null;
        }
        boolean isLocal = Identifiers.isUserOfServer(event.body().sender(), context.getServerName());
        boolean isRedactedByAuthor =
                canceledEvents.isRedactedByAuthor(event.id(), event.body().sender());
        // No server has confirmed a waiting redaction, so its message is hidden below and keeps its content.
        EventBody body =
                isExpired || (event.body().isState() && (isRedactedByAuthor || restrictions.redactsEvent(event.id())))
                        ? event.body()
                                .eraseContent(
                                        event.body().erasure() == null
                                                ? null
                                                : event.body().erasure().proof())
                        : event.body();
        if (body.erasure() != null && body.content().length == 0) {
            if (isLocal && event.body().erasure() != null) {
                // Its erasure event is dropped too, so this row repeats the erasure if the event returns.
                context.store().put(key, event.id().toBytes());
            }
            return null;
        }
        boolean isHidden = body.erasure() == null
                && !body.isState()
                && (isRedactedByAuthor || restrictions.hidesEvent(event.id(), body.sender()));
        boolean isCanceled = canceledEvents.containsEvent(event.id());
        StoredEvent copy = null;
        // Servers would enforce the copy of a retention policy that they have ignored.
        boolean isIgnored =
                body.isState() && context.store().get(RetentionPolicies.createIgnoredKey(room, event.id())) != null;
        if (isLocal && !isHidden && !isCanceled && !isIgnored) {
            if (body.type().equals(EventTypes.JOIN_RULES)) {
                joinedSenders.forEach(this::repeatDestroyedJoin);
            }
            if (salvaged.isAccepted() && provesJoin(body)) {
                repeatDestroyedJoin(body.sender());
            }
            copy = mayReplaceState(salvaged) ? authorCopy(body) : null;
        }
        if (copy != null) {
            reissuedCount++;
            if (body.erasure() != null && event.body().erasure() == null && !isRedactedByAuthor) {
                // A waiting demotion may have canceled the redaction, so only its confirmation erases the original.
                context.store().put(key, Arrays.copyOf(copy.getId().toBytes(), UNCONFIRMED_REMNANT_BYTES));
                return salvaged.markAbandoned(AbandonedRestrictions.findLastReplacement(room, body), true);
            }
            context.store().put(key, copy.getId().toBytes());
            return null;
        }
        abandonedCount++;
        if (isLocal
                && body.isState()
                && body.erasure() != null
                && body.erasure().proof() != null) {
            // Its erasure event is dropped, and no copy shows that the text is erased.
            context.rooms().getErasureCodes().recordErasure(room.getId(), event.id());
        }
        SalvagedEvent abandoned = salvaged.replaceEvent(event.replaceBody(body))
                .markAbandoned(AbandonedRestrictions.findLastReplacement(room, body), isCanceled);
        StoredEvent leave = abandoned.isAccepted() && mayReplaceState(salvaged) ? authorLeave(body) : null;
        if (leave != null) {
            context.store().put(key, leave.getId().toBytes());
        }
        return abandoned;
    }

    /** Returns whether an accepted event with {@code body} shows that its sender was joined. */
    static boolean provesJoin(EventBody body) {
        return !(body.type().equals(EventTypes.MEMBER) && body.sender().equals(body.stateKey()));
    }

    /** Call it for an accepted event of {@code userId}, which proves a join. A leave in the room may be later than that. */
    private void repeatDestroyedJoin(String userId) {
        Membership membership = room.getCurrentState().getMembership(userId);
        boolean needsInvite = membership == Membership.NONE
                && !room.getCurrentState().getJoinRule().equals("public");
        if (needsInvite) {
            repeatDestroyedInvite(userId);
        }
        if (membership == Membership.NONE || membership == Membership.INVITE) {
            try {
                context.rooms().authorLostJoin(room, userId);
            } catch (UnauthorizedException _) {
                // No local user may invite, so the user's events are abandoned.
            }
        }
        if (needsInvite && room.getCurrentState().getMembership(userId) == Membership.INVITE) {
            // The account may not join, or may have another holder, who must not get the invite.
            authorMembership(userId, userId, "leave");
        }
    }

    /** No intact event names the inviter, so the local member with the highest level takes that place. */
    private void repeatDestroyedInvite(String userId) {
        RoomState state = room.getCurrentState();
        state
                .listEvents(event -> event.getMembership() == Membership.JOIN
                        && Identifiers.isUserOfServer(event.getStateKey(), context.getServerName()))
                .stream()
                .map(StateEvent::getStateKey)
                .max(Comparator.comparingLong(state.getPowerLevels()::getUserLevel))
                .ifPresent(inviter -> authorMembership(inviter, userId, "invite"));
    }

    /** If {@code body} kicks or bans a local user, ends that membership in the user's own name. */
    private @Nullable StoredEvent authorLeave(EventBody body) {
        Membership membership = PendingRestrictions.parseMembership(body);
        String userId = Objects.requireNonNullElse(body.stateKey(), "");
        return (membership == Membership.LEAVE || membership == Membership.BAN)
                        && Identifiers.isUserOfServer(userId, context.getServerName())
                ? authorMembership(userId, userId, "leave")
                : null;
    }

    private @Nullable StoredEvent authorMembership(String sender, String userId, String membership) {
        return authorCopy(new EventBody(
                sender,
                EventTypes.MEMBER,
                userId,
                ("{\"membership\":\"" + membership + "\"}").getBytes(StandardCharsets.UTF_8)));
    }

    void reportLoss() {
        new DamageReport(
                        context.scheduler().getWallMillis(),
                        DamageReport.Outcome.LOST,
                        room.getId().toString(),
                        "has lost events that no member holds. Of the later events, " + reissuedCount
                                + " were sent again with new IDs"
                                + (destroyedCount == 0 ? "" : ". No archive has the contents of " + destroyedCount)
                                + (abandonedCount == 0
                                        ? ""
                                        : ". " + abandonedCount
                                                + " are other servers', redacted, sealed, or no longer authorized. Read them with GET /_weft/admin/v1/rooms/"
                                                + room.getId() + "/salvaged"))
                .writeTo(context.store());
    }

    /** The copy must not undo a change that the original did not follow, except that a removal ends any membership. */
    private boolean mayReplaceState(SalvagedEvent salvaged) {
        EventBody body = salvaged.event().body();
        String stateKey = body.stateKey();
        StateEvent current = stateKey == null ? null : room.getCurrentState().get(body.type(), stateKey);
        if (current == null
                || current.getId()
                        .toString()
                        .equals(translateId(salvaged.replacedId().toString()))) {
            return true;
        }
        Membership membership = PendingRestrictions.parseMembership(body);
        boolean isOwnLeave = current.getMembership() == Membership.LEAVE
                && current.getSender().equals(stateKey);
        boolean isPresent = current.getMembership() != Membership.LEAVE && current.getMembership() != Membership.BAN;
        return salvaged.isAccepted()
                && (membership == Membership.BAN
                        ? isPresent || isOwnLeave
                        : membership == Membership.LEAVE && isPresent && !replacesBan(salvaged, current));
    }

    private boolean replacesBan(SalvagedEvent salvaged, StateEvent member) {
        return room.getStateGraph().listEventsOfKey(EventTypes.MEMBER, member.getStateKey()).stream()
                .anyMatch(event ->
                        event.getId().equals(salvaged.replacedId()) && event.getMembership() == Membership.BAN);
    }

    private @Nullable StoredEvent authorCopy(EventBody body) {
        // Replies, edits and redactions name their target. This charset keeps all other bytes.
        String content = EVENT_ID.matcher(new String(body.content(), StandardCharsets.ISO_8859_1))
                .replaceAll(match -> Matcher.quoteReplacement(translateId(match.group())));
        try {
            return context.rooms()
                    .authorEvent(
                            room,
                            new EventBody(
                                    body.sender(),
                                    body.type(),
                                    body.stateKey(),
                                    content.getBytes(StandardCharsets.ISO_8859_1)));
        } catch (UnauthorizedException | MalformedDataException _) {
            return null;
        }
    }

    private String translateId(String eventId) {
        byte[] value = context.store().get(createKey(room.getId(), eventId));
        if (value == null) {
            return eventId;
        }
        EventId newId = EventId.read(new ByteReader(value));
        EventId latestId = Objects.requireNonNullElse(findCopyId(context.store(), room, newId), newId);
        // A gap can destroy the repetition of a state event that the room still holds.
        return room.findPosition(latestId) < 0 && room.findPosition(EventId.parse(eventId)) >= 0
                ? eventId
                : latestId.toString();
    }

    private static byte[] createKey(RoomId roomId, String formerEventId) {
        ByteWriter key = Table.REISSUED_EVENTS.startKey();
        roomId.write(key);
        return key.writeBytes(formerEventId.getBytes(StandardCharsets.ISO_8859_1))
                .toByteArray();
    }
}
