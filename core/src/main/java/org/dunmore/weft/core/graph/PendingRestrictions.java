package org.dunmore.weft.core.graph;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.dunmore.weft.core.auth.LevelDelta;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.auth.PowerLevels;
import org.dunmore.weft.core.auth.StateChange;
import org.dunmore.weft.core.codec.Json;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateGraph;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * What the accepted events of a room forbid while they wait behind a gap of lost events. Such an event removes rights at
 * once, and grants none before its import (docs/reference/disk-repair.md). This is a local policy, which changes no verdict.
 */
public final class PendingRestrictions {
    /** For a room without waiting events. */
    public static final PendingRestrictions NONE = new PendingRestrictions("");

    /** For a room whose waiting events have not been read since the start. It withholds the room from every server. */
    public static final PendingRestrictions UNREAD = new PendingRestrictions("");

    private static final String CAUSE =
            " by an event that this server cannot import until it has recovered lost events";

    private final String localServerName;
    private final Set<EventId> redactedIds = new HashSet<>();
    private final Set<String> sealKeys = new HashSet<>();
    private final Set<String> removedUserIds = new HashSet<>();
    private final Set<String> serversWithRemovals = new HashSet<>();
    private final Map<List<String>, LevelDelta.Entry> levelEntries = new HashMap<>();
    private boolean changesLevels;
    private boolean requiresInvite;
    private boolean requiresMembership;
    private boolean hasEvents;
    private boolean hasWaitingEvents;

    /** The servers with a joined or invited user who is not removed, in the state of {@link #indexedFrontier}. */
    private final Set<String> admittedServers = new HashSet<>();

    private int indexedFrontier = StateGraph.EMPTY_FRONTIER;

    public PendingRestrictions(String localServerName) {
        this.localServerName = localServerName;
    }

    /** Adds the next accepted event, in the order of the damaged log. {@code room} is null without its create event. */
    public void addEvent(EventBody body, @Nullable Room room) {
        hasWaitingEvents |= addRestrictions(body, room);
    }

    /** Adds an event that will not be imported. It forbids no event that would replace it, and does not affect {@link #isEmpty}. */
    public void addAbandonedEvent(EventBody body, Room room) {
        addRestrictions(body, room);
    }

    /** Returns whether {@code body} is a state event, a redaction or an erasure event. */
    private boolean addRestrictions(EventBody body, @Nullable Room room) {
        // Only a local event is known to follow every earlier event of the log, and so to prove that a removal has
        // ended.
        if (Identifiers.isUserOfServer(body.sender(), localServerName)) {
            removedUserIds.remove(body.sender());
        }
        EventId redactedId = findRedactedId(body);
        if (redactedId != null) {
            redactedIds.add(redactedId);
        }
        String stateKey = body.stateKey();
        if (stateKey != null && room != null) {
            addStateEvent(body, stateKey, room);
        }
        boolean isRelevant =
                stateKey != null || redactedId != null || body.type().equals(EventTypes.ERASURE);
        hasEvents |= isRelevant;
        return isRelevant;
    }

    /** Returns whether any waiting or abandoned event may restrict the room. */
    public boolean hasEvents() {
        return hasEvents;
    }

    public boolean redactsEvent(EventId eventId) {
        return redactedIds.contains(eventId);
    }

    /** Returns whether no state event, redaction or erasure waits, so that the room's state is as it was before the damage. */
    public boolean isEmpty() {
        return !hasWaitingEvents;
    }

    /** Returns whether a waiting redaction or seal may cover the event. Whether it does can depend on the lost events. */
    public boolean hidesEvent(EventId eventId, String sender) {
        return hasEvents
                && (redactedIds.contains(eventId)
                        || sealKeys.contains(StateChange.USER_SEAL_PREFIX + sender)
                        || sealKeys.contains(StateChange.SERVER_SEAL_PREFIX + Identifiers.getServerName(sender)));
    }

    public boolean hidesEvent(StoredEvent event) {
        return hasEvents && !event.isMerge() && hidesEvent(event.getId(), event.getSender());
    }

    public boolean removesUser(String userId) {
        return hasEvents && removedUserIds.contains(userId);
    }

    /** Returns whether a waiting event sets a history visibility other than {@code world_readable}. */
    public boolean requiresMembership() {
        return requiresMembership;
    }

    /** Returns whether the waiting events may have ended the right of {@code serverName} to the events of {@code room}. */
    public boolean excludesServer(Room room, String serverName) {
        if (!requiresInvite && !serversWithRemovals.contains(serverName)) {
            return equals(UNREAD);
        }
        if (indexedFrontier != room.getCurrentFrontier()) {
            indexedFrontier = room.getCurrentFrontier();
            admittedServers.clear();
            room.getCurrentState().forEach(event -> {
                if (isAdmitted(event.getMembership()) && !removesUser(event.getStateKey())) {
                    admittedServers.add(Identifiers.getServerName(event.getStateKey()));
                }
            });
        }
        return !admittedServers.contains(serverName);
    }

    /** Throws {@link UnauthorizedException} if the waiting events forbid the new event {@code body} in {@code room}. */
    public void requirePermitted(Room room, EventBody body) {
        if (!hasEvents) {
            return;
        }
        String target = Objects.requireNonNullElse(body.stateKey(), "");
        Membership membership = parseMembership(body);
        if (removesUser(body.sender())
                || (hasWaitingEvents
                        && removesUser(target)
                        && membership != Membership.NONE
                        && membership != Membership.BAN)) {
            throw new UnauthorizedException("the user was removed from the room" + CAUSE);
        }
        if (requiresInvite
                && membership == Membership.JOIN
                && !isAdmitted(room.getCurrentState().getMembership(target))) {
            throw new UnauthorizedException("the join rule was restricted" + CAUSE);
        }
        if (changesLevels && !hasRequiredLevel(room, body, membership, target)) {
            throw new UnauthorizedException("the power levels were changed" + CAUSE);
        }
    }

    private void addStateEvent(EventBody body, String stateKey, Room room) {
        JsonNode content = parseContent(body);
        Membership membership = parseMembership(body);
        if (membership == Membership.LEAVE || membership == Membership.BAN) {
            removedUserIds.add(stateKey);
            serversWithRemovals.add(Identifiers.getServerName(stateKey));
        } else if (body.type().equals(EventTypes.SEAL) && content.path("sealed").booleanValue(false)) {
            sealKeys.add(stateKey);
        } else if (body.type().equals(EventTypes.SEAL)) {
            sealKeys.remove(stateKey);
        } else if (stateKey.isEmpty()) {
            switch (body.type()) {
                case EventTypes.JOIN_RULES ->
                    requiresInvite |= !content.path("join_rule").stringValue("").equals("public");
                case EventTypes.HISTORY_VISIBILITY ->
                    requiresMembership |=
                            !content.path("history_visibility").stringValue("").equals("world_readable");
                case EventTypes.POWER_LEVELS -> {
                    changesLevels = true;
                    if (!room.getStateGraph().getRoomVersion().hasRegisters()) {
                        levelEntries.clear();
                    }
                    LevelDelta.parseEntries(body, PowerLevels.NONE)
                            .forEach(entry -> levelEntries.put(List.of(entry.section(), entry.name()), entry));
                }
                default -> {}
            }
        }
    }

    private boolean hasRequiredLevel(Room room, EventBody body, Membership membership, String target) {
        PowerLevels levels = computeLevels(room.getCurrentState());
        long level = levels.getUserLevel(body.sender());
        if (membership != Membership.NONE) {
            return target.equals(body.sender())
                    || (membership == Membership.INVITE
                            ? level >= levels.getInviteLevel()
                            : (level > levels.getUserLevel(target)
                                    && level
                                            >= (membership == Membership.BAN
                                                    ? levels.getBanLevel()
                                                    : levels.getKickLevel())));
        }
        return switch (body.type()) {
            // Its sender has not seen the waiting levels, and could undo them.
            case EventTypes.POWER_LEVELS -> !hasWaitingEvents && level >= levels.getRequiredLevel(body.type(), true);
            case EventTypes.SEAL -> level >= levels.getBanLevel();
            default ->
                level >= levels.getRequiredLevel(body.type(), body.isState())
                        && (level >= levels.getRedactLevel() || !redactsOtherUser(room, body));
        };
    }

    /** In a version without registers, {@code state} lists no entries, and the last waiting event has them all. */
    private PowerLevels computeLevels(RoomState state) {
        List<LevelDelta.Entry> entries = new ArrayList<>(levelEntries.values());
        state.listCurrentLevels().stream()
                .filter(entry -> !levelEntries.containsKey(List.of(entry.section(), entry.name())))
                .forEach(entries::add);
        return LevelDelta.createLevels(state.getPowerLevels(), entries);
    }

    private static boolean redactsOtherUser(Room room, EventBody body) {
        EventId redactedId = findRedactedId(body);
        int position = redactedId == null ? -1 : room.findPosition(redactedId);
        return position >= 0 && !room.getEvent(position).getSender().equals(body.sender());
    }

    /** Returns null unless {@code body} is a well-formed redaction. */
    public static @Nullable EventId findRedactedId(EventBody body) {
        if (body.isState() || !body.type().equals(EventTypes.REDACTION)) {
            return null;
        }
        try {
            return EventId.parse(parseContent(body).path("redacts").stringValue(""));
        } catch (MalformedDataException _) {
            return null;
        }
    }

    private static boolean isAdmitted(Membership membership) {
        return membership == Membership.JOIN || membership == Membership.INVITE;
    }

    /** Returns {@link Membership#NONE} unless {@code body} is a member event. */
    public static Membership parseMembership(EventBody body) {
        return body.isState() && body.type().equals(EventTypes.MEMBER)
                ? Membership.parse(parseContent(body).path("membership").stringValue(""))
                : Membership.NONE;
    }

    private static JsonNode parseContent(EventBody body) {
        return Objects.requireNonNullElseGet(Json.parseObject(body.content()), Json.MAPPER::createObjectNode);
    }
}
