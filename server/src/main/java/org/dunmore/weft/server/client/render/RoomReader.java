package org.dunmore.weft.server.client.render;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.event.EventId;
import org.dunmore.weft.core.event.EventTypes;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.ReadAccess;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.core.view.ShownEvent;
import org.dunmore.weft.core.view.ViewDependencies;
import org.dunmore.weft.server.client.levels.LevelDocument;
import org.dunmore.weft.server.client.levels.MergedLevels;
import org.jspecify.annotations.Nullable;

/** One device's view of one room. Its {@code access} is valid within one task of the event loop. */
public record RoomReader(TimelineServices services, Viewer viewer, RoomView view, ReadAccess access) {
    public Room getRoom() {
        return view.getRoom();
    }

    public RoomState getReadableState() {
        return getRoom().getState(access.getStateFrontier());
    }

    /** Returns the state after a visible event, as far as the viewer may read it. */
    public RoomState getStateAfter(int position) {
        // The viewer's own member event is visible even if the state around it is not, as for a ban after a leave.
        StateEvent member = access.getMemberEvent();
        return !access.isJoined() && member != null && member.getPosition() == position
                ? getReadableState()
                : getRoom().getState(getRoom().getEvent(position).getFrontierAfter());
    }

    public boolean isForgotten() {
        return !access.isJoined() && services.userData().isForgotten(viewer.userId(), getRoom());
    }

    /** Returns the event at {@code position}, or null if this viewer's timelines do not show it. */
    public @Nullable RenderedEvent readEvent(int position) {
        return readEvent(services.renderCache(), position);
    }

    public @Nullable RenderedEvent readEvent(RenderCache cache, int position) {
        RenderedEvent event = access.canSee(position) ? cache.getEvent(view, position) : null;
        return event == null ? null : maskUnreadableRedaction(event);
    }

    /** Returns the bytes that were read to get {@code event}, which is the result for {@code position} or null if it is hidden. */
    public int countReadBytes(int position, @Nullable RenderedEvent event) {
        if (event != null) {
            return event.json().length;
        }
        StoredEvent stored = getRoom().getEvent(position);
        return stored.isAccepted() && !stored.isMerge() && access.canSee(position) ? stored.getTextLength() : 0;
    }

    /** Returns the position of {@code event}, or that of its decline, which replaces it for clients. */
    public int getShownPosition(StateEvent event) {
        int position = view.findDeclinePosition(event);
        return position >= 0 && (access.isInRange(getRoom().getEvent(position)) || access.canSee(position))
                ? position
                : event.getPosition();
    }

    /** Returns {@code invite} as a part of the state after {@code position}, where only an earlier decline replaces it. */
    public RenderedEvent readInviteAt(StateEvent invite, int position) {
        return view.getShownPosition(invite, position) == invite.getPosition()
                ? readStateEvent(invite.getPosition())
                : readStateEvent(invite);
    }

    public RenderedEvent readStateEvent(StateEvent event) {
        return readStateEvent(getShownPosition(event));
    }

    /** Returns an event of a state that this viewer may read, even if timelines do not show it. */
    public RenderedEvent readStateEvent(int position) {
        RenderedEvent event = services.renderCache().getEvent(view, position);
        if (event == null) {
            ViewDependencies dependencies = view.createDependencies();
            event = EventRenderer.renderEvent(view, view.showAcceptedEvent(position, dependencies), dependencies);
        }
        event = maskUnreadableRedaction(event);
        // The replaced event belongs to a state that the viewer may read only if this event is visible.
        return access.canSee(position) ? event : event.removePreviousContent();
    }

    /** Returns what clients get for {@code event} as a part of {@code state}: merged power levels have a synthetic event. */
    public RenderedEvent readStateEvent(RoomState state, StateEvent event) {
        Room room = getRoom();
        return MergedLevels.needsMergedEvent(room, state, event)
                ? EventRenderer.renderMergedLevels(
                        room,
                        services.mergedLevels().createEvent(room, state, event, EventRenderer::computeSyntheticId),
                        room.getEvent(event.getPosition()))
                : readStateEvent(event);
    }

    /** Records that a response moves this device's power levels from {@code previousFrontier} to the readable state. */
    public void recordLevelsDelivery(int previousFrontier) {
        services.deliveredLevels()
                .recordDelivery(
                        viewer.userId(), viewer.tokenHash(), getRoom(), previousFrontier, access.getStateFrontier());
    }

    /** Returns the synthetic power levels event {@code eventId} with the position of the last stored one, or null. */
    public @Nullable RenderedEvent readMergedLevels(EventId eventId) {
        Room room = getRoom();
        StateEvent current = access.canReadRoom() && LevelDocument.storesDeltas(room)
                ? getReadableState().get(EventTypes.POWER_LEVELS, "")
                : null;
        if (current == null) {
            return null;
        }
        MergedLevels.MergedEvent merged = MergedLevels.needsMergedEvent(room, getReadableState(), current)
                ? services.mergedLevels()
                        .createEvent(room, getReadableState(), current, EventRenderer::computeSyntheticId)
                : null;
        boolean isCurrent = merged != null && merged.id().equals(eventId);
        merged = isCurrent ? merged : services.mergedLevels().findEvent(room, eventId);
        int position = merged == null ? -1 : room.findPosition(merged.lastEventId());
        return merged == null || position < 0 || !(isCurrent || (access.isJoined() && access.canSee(position)))
                ? null
                : EventRenderer.renderMergedLevels(room, merged, room.getEvent(position))
                        .replacePosition(position);
    }

    /** Returns whether clients get {@code event} as state. They would apply a redaction without checking it. */
    public static boolean isServedState(StateEvent event) {
        return !event.getType().equals(EventTypes.REDACTION);
    }

    /** Writes {@code event} as /sync has it. */
    public void writeSyncEvent(RenderedEvent event, JsonOutput output) {
        writeProperties(event, output.beginValue().writeByte('{'));
    }

    /** Writes {@code event} with its {@code room_id}. */
    public void writeRoomEvent(RenderedEvent event, JsonOutput output) {
        writeProperties(
                event,
                output.beginValue().writeBytes(("{\"room_id\":\"" + getRoom().getId() + "\",").getBytes(UTF_8)));
    }

    /** Like {@link #writeRoomEvent}, but a stored event of any type gets {@code unsigned.membership}. */
    public void writeRequestedEvent(RenderedEvent event, JsonOutput output) {
        writeRoomEvent(event.type().equals(EventTypes.ENCRYPTED) ? event : addMembership(event), output);
    }

    public void writeRoomEvents(String name, List<RenderedEvent> events, JsonOutput output) {
        output.beginArray(name);
        events.forEach(event -> writeRoomEvent(event, output));
        output.endArray();
    }

    /** Renders {@code event} like an erased one, with a synthetic redaction, if the viewer may not read the real one. */
    private RenderedEvent maskUnreadableRedaction(RenderedEvent event) {
        if (event.redactionPosition() == RenderedEvent.NO_REDACTION || access.canSee(event.redactionPosition())) {
            return event;
        }
        ViewDependencies dependencies = view.createDependencies();
        ShownEvent shown = view.showAcceptedEvent(event.position(), dependencies);
        return EventRenderer.renderEvent(
                view,
                new ShownEvent(shown.event(), shown.body(), shown.event(), shown.concurrentWithBan()),
                dependencies);
    }

    /** Adds the viewer's membership in the state after {@code event}. */
    private RenderedEvent addMembership(RenderedEvent event) {
        if (event.isSynthetic()) {
            return event;
        }
        Room room = getRoom();
        StateEvent member = room.getStateGraph()
                .getStateEvent(room.getEvent(event.position()).getFrontierAfter(), EventTypes.MEMBER, viewer.userId());
        Membership membership = member == null
                        || member.getMembership() == Membership.NONE
                        || view.getShownPosition(member, event.position()) != member.getPosition()
                ? Membership.LEAVE
                : member.getMembership();
        return event.addUnsignedProperty(("\"membership\":\"" + membership.getJsonValue() + "\"").getBytes(UTF_8));
    }

    private void writeProperties(RenderedEvent event, ByteWriter bytes) {
        // Clients explain a missing room key by the membership. The specification lets other events omit it.
        byte[] json = (event.type().equals(EventTypes.ENCRYPTED) ? addMembership(event) : event).json();
        String transactionId =
                event.position() != RenderedEvent.SYNTHETIC && event.sender().equals(viewer.userId())
                        ? services.userData().findTransactionId(viewer, getRoom(), event.position())
                        : null;
        if (transactionId == null) {
            bytes.writeBytes(json, 1, json.length - 1);
            return;
        }
        JsonOutput suffix = new JsonOutput(64)
                .writeString("transaction_id", transactionId)
                .endObject()
                .endObject();
        bytes.writeBytes(json, 1, json.length - 3)
                .writeByte(',')
                .writeBytes(suffix.getBytes().toByteArray());
    }
}
