package org.dunmore.weft.server.admin;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.graph.Branch;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.graph.StoredEvent;

/** Draws a room's latest events as SVG: one column for each log position and one row for each origin. */
final class GraphSvgRenderer {
    private static final int MAX_EVENT_COUNT = 44;
    private static final int COLUMN_WIDTH = 20;

    /** Equals the line height of the labels in status.css. */
    private static final int ROW_HEIGHT = 34;

    private final Room room;
    private final int firstPosition;
    private final List<String> originNames;

    GraphSvgRenderer(Room room) {
        this.room = room;
        firstPosition = Math.max(0, room.getLength() - MAX_EVENT_COUNT);
        originNames =
                streamEvents().map(this::getOriginName).distinct().sorted().toList();
    }

    Html renderSvg() {
        int width = getX(room.getLength());
        return Html.format(
                "<div class=graph><ul>{}</ul><div class=scroll>"
                        + "<svg role=img aria-label=\"Event graph\" width={} height={}>{}{}{}</svg></div></div>",
                Html.join(originNames.stream().map(name -> Html.format("<li>{}</li>", name))),
                width,
                ROW_HEIGHT * originNames.size(),
                Html.join(originNames.stream().map(name -> renderLane(name, width))),
                Html.join(streamEvents()
                        .flatMap(event -> IntStream.of(event.getParentPositions())
                                .mapToObj(parent -> renderEdge(event, parent)))),
                Html.join(streamEvents().map(this::renderEvent)));
    }

    private Html renderLane(String name, int width) {
        int y = getY(name);
        return Html.format("<line class=lane x1=0 x2={} y1={} y2={} />", width, y, y);
    }

    private Html renderEdge(StoredEvent event, int parentPosition) {
        int x = getX(event.getPosition());
        int y = getY(getOriginName(event));
        if (parentPosition < firstPosition) {
            return Html.format("<path class=older d=\"M{} {} l-16 -10\" />", x, y);
        }
        int parentX = getX(parentPosition);
        int parentY = getY(getOriginName(room.getEvent(parentPosition)));
        int middleX = (x + parentX) / 2;
        return Html.format(
                "<path d=\"M{} {} C{} {} {} {} {} {}\" />", x, y, middleX, y, middleX, parentY, parentX, parentY);
    }

    private Html renderEvent(StoredEvent event) {
        String kind =
                !event.isAccepted() ? "rejected" : event.isMerge() ? "merge" : event.isState() ? "state" : "message";
        int x = getX(event.getPosition());
        int y = getY(getOriginName(event));
        Branch branch = room.getChains().getBranch(event.getBranchIndex());
        boolean isTip = branch.isTip() && branch.getHeadPosition() == event.getPosition();
        return Html.format(
                "{}<circle class={} cx={} cy={} r=5><title>{} {}\n{}\n{}</title></circle>",
                isTip ? Html.format("<circle class=tip cx={} cy={} r=9 />", x, y) : Html.EMPTY,
                kind,
                x,
                y,
                event.getType(),
                event.getSender(),
                Html.formatTime(event.getTimestamp()),
                event.getId());
    }

    private Stream<StoredEvent> streamEvents() {
        return IntStream.range(firstPosition, room.getLength()).mapToObj(room::getEvent);
    }

    private String getOriginName(StoredEvent event) {
        return room.getOrigin(event).getCertificate().name();
    }

    private int getX(int position) {
        return COLUMN_WIDTH * (1 + position - firstPosition);
    }

    private int getY(String originName) {
        return ROW_HEIGHT * originNames.indexOf(originName) + ROW_HEIGHT / 2;
    }
}
