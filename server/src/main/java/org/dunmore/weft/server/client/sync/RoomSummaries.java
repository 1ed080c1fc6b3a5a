package org.dunmore.weft.server.client.sync;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.dunmore.weft.core.auth.Membership;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.state.RoomState;
import org.dunmore.weft.core.state.StateCategory;
import org.dunmore.weft.core.state.StateEvent;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.server.client.render.JsonOutput;
import org.dunmore.weft.server.client.render.Viewer;

/** The member counts and heroes of each room's current state, for clients that load members lazily. */
final class RoomSummaries {
    private static final int HERO_COUNT = 5;

    private final Int2ObjectMap<Summary> summariesByRoomNumber = new Int2ObjectOpenHashMap<>();

    /** {@code firstMembers} has one more user than there are heroes, because the viewer is not one. */
    record Summary(int frontier, int declineCount, int joinedCount, int invitedCount, List<String> firstMembers) {
        List<String> getHeroes(Viewer viewer) {
            return firstMembers.stream()
                    .filter(userId -> !userId.equals(viewer.userId()))
                    .limit(HERO_COUNT)
                    .toList();
        }

        void write(Viewer viewer, JsonOutput output) {
            output.beginObject("summary")
                    .writeNumber("m.joined_member_count", joinedCount)
                    .writeNumber("m.invited_member_count", invitedCount);
            output.beginArray("m.heroes");
            getHeroes(viewer).forEach(output::writeString);
            output.endArray().endObject();
        }
    }

    Summary getSummary(RoomView view) {
        Room room = view.getRoom();
        Summary summary = summariesByRoomNumber.get(room.getNumber());
        if (summary == null
                || summary.frontier != room.getCurrentFrontier()
                || summary.declineCount != view.getDeclineCount()) {
            summary = computeSummary(view);
            summariesByRoomNumber.put(room.getNumber(), summary);
        }
        return summary;
    }

    private static Summary computeSummary(RoomView view) {
        RoomState state = view.getRoom().getCurrentState();
        int declineCount = view.getDeclineCount();
        Predicate<StateEvent> isDeclined = event -> declineCount > 0 && view.findDeclinePosition(event) >= 0;
        List<StateEvent> invites = state.selectEvents(StateCategory.INVITE);
        int invitedCount = declineCount == 0
                ? invites.size()
                : (int) invites.stream().filter(isDeclined.negate()).count();
        int joinedCount = state.selectEvents(StateCategory.JOIN).size();
        Stream<StateEvent> heroes = joinedCount + invitedCount > 1
                ? state.selectEvents(StateCategory.JOIN, StateCategory.INVITE).stream()
                        .filter(isDeclined.negate())
                : state.selectEvents(StateCategory.REMOVAL, StateCategory.INVITE).stream()
                        .filter(isDeclined.or(event -> event.getMembership() != Membership.INVITE));
        return new Summary(
                view.getRoom().getCurrentFrontier(),
                declineCount,
                joinedCount,
                invitedCount,
                heroes.limit(HERO_COUNT + 1).map(StateEvent::getStateKey).toList());
    }
}
