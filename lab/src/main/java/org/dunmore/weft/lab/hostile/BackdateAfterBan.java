package org.dunmore.weft.lab.hostile;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.event.Event;
import org.dunmore.weft.core.event.EventBody;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.event.Identifiers;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.federation.wire.Message;
import org.dunmore.weft.federation.wire.Message.Announce;
import org.dunmore.weft.federation.wire.Message.PackChunk;
import org.dunmore.weft.federation.wire.Message.Receipt;
import org.jspecify.annotations.Nullable;

/**
 * Waits until a local user is banned, kicked or demoted, and then writes as that user on a branch that never cites the change:
 * messages, redactions of other servers' events, and topics, all with timestamps from before it. It never confirms that it
 * received the ban.
 */
final class BackdateAfterBan implements Attack {
    static final String MARKER = "backdated";
    private static final int TICKS_PER_EVENT = 5;
    private static final int MAX_EVENT_COUNT = 4096;

    private record Progress(int streamId, int sentCount) {}

    private final AttackContext context;
    private final List<Event> events = new ArrayList<>();
    private final Map<PeerConnection, Progress> progresses = new HashMap<>();

    private @Nullable Event branchEnd;
    private List<EventId> nextParents = List.of();
    private String userId = "";
    private int changePosition;
    private int tickCount;

    BackdateAfterBan(AttackContext context) {
        this.context = context;
    }

    @Override
    public void startTick() {
        if (++tickCount % TICKS_PER_EVENT != 0) {
            return;
        }
        if (branchEnd == null) {
            findModeratedUser();
        } else if (events.size() < MAX_EVENT_COUNT) {
            branchEnd = context.createSuccessor(branchEnd, nextParents, createNextBody(branchEnd.sequence()));
            nextParents = List.of();
            events.add(branchEnd);
        }
    }

    @Override
    public void attackPeer(PeerConnection peer) {
        int streamId = peer.getStreamId(context.room);
        Progress progress = progresses.get(peer);
        int sentCount = progress != null && progress.streamId == streamId ? progress.sentCount : 0;
        if (sentCount < events.size() && peer.isStreamOpen(streamId) && !peer.isChunking()) {
            peer.sendPack(context.room, context.encodeChain(events.subList(sentCount, events.size())), 0);
            progresses.put(peer, new Progress(streamId, events.size()));
        }
    }

    /** The node's merge events would fork the branch each time, so its streams end when the branch starts. */
    @Override
    public boolean permitsOutbound(PeerConnection peer, Message message) {
        return !(message instanceof Receipt
                || (branchEnd != null
                        && (message instanceof PackChunk
                                || message instanceof Message.DirectPack
                                || message instanceof Announce)));
    }

    private void findModeratedUser() {
        RoomState state = context.room.getCurrentState();
        StateEvent levels = state.get(EventTypes.POWER_LEVELS, "");
        state.forEach(member -> {
            String target = member.getStateKey();
            if (!member.getType().equals(EventTypes.MEMBER)
                    || !Identifiers.isUserOfServer(
                            target, context.identity.certificate().name())) {
                return;
            }
            if (member.getMembership() != Membership.JOIN
                    && !member.getSender().equals(target)
                    && member.getMembership() != Membership.INVITE) {
                startBranch(target, member);
            } else if (levels != null
                    && context.room
                                    .getState(levels.getFrontierBefore())
                                    .getPowerLevels()
                                    .getUserLevel(target)
                            > state.getPowerLevels().getUserLevel(target)) {
                startBranch(target, levels);
            }
        });
    }

    /** Starts a branch that cites what {@code change} cites, after this server's last event that precedes it. */
    private void startBranch(String target, StateEvent change) {
        Room room = context.room;
        StoredEvent own = room.getEvent(context.getOwnOrigin().getLatestBranch().getHeadPosition());
        while (own.getSequence() > 1 && room.getStateGraph().includesEvent(own.getFrontierAfter(), change)) {
            own = room.getEvent(own.getParentPositions()[0]);
        }
        userId = target;
        changePosition = change.getPosition();
        branchEnd = room.rebuildEvent(own);
        nextParents = room.rebuildEvent(room.getEvent(changePosition)).getCitedIds().stream()
                .limit(Event.MAX_PARENTS)
                .toList();
    }

    private EventBody createNextBody(int sequence) {
        return switch (sequence % 4) {
            case 0 -> {
                EventId target = context.room
                        .getEvent(context.random.nextInt(changePosition))
                        .getId();
                yield AttackContext.createBody(userId, EventTypes.REDACTION, null, "{\"redacts\":\"" + target + "\"}");
            }
            case 1 -> AttackContext.createBody(userId, "m.room.topic", "", "{\"topic\":\"" + MARKER + "\"}");
            default -> AttackContext.createMessage(userId, MARKER + " " + sequence);
        };
    }
}
