package org.dunmore.weft.server.admin;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.catchup.SourceStatus;
import org.dunmore.weft.federation.mailbox.MailboxStatus;
import org.dunmore.weft.federation.wire.Release;
import org.dunmore.weft.server.admin.ServerStatus.PeerRow;
import org.dunmore.weft.server.admin.ServerStatus.RoomRow;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;

/** The operator's pages. They have no scripts and reload themselves. */
final class StatusPage {
    private static final int REFRESH_SECONDS = 5;
    private static final int MAX_ROOM_ROWS = 200;

    private StatusPage() {}

    static Response renderOverview(ServerStatus status) {
        Stream<RoomRow> rooms = status.rooms().stream()
                .sorted(Comparator.comparingInt(RoomRow::pendingEventCount)
                        .thenComparingInt(RoomRow::unreachableServerCount)
                        .thenComparingInt(RoomRow::eventCount)
                        .reversed())
                .limit(MAX_ROOM_ROWS);
        Stream<PeerRow> peers = status.peers().stream()
                .sorted(Comparator.comparing((PeerRow peer) -> peer.unreachableSince() == null)
                        .thenComparing(peer -> !peer.connected()));
        Html throttles = status.throttles().isEmpty()
                ? Html.format("<p>None.</p>")
                : renderTable(
                        List.of("Server", "Room", "Evidence"),
                        status.throttles().stream()
                                .map(row -> List.of(
                                        row.serverName(),
                                        Objects.requireNonNullElse(row.roomId(), "all"),
                                        row.evidence())));
        return renderPage(
                status.serverName(),
                Html.format(
                        """
                {}<p>Weft {}. Clock: {}. Key generation {}. {} MiB of disk free{}.</p>
                <h2>Rooms ({}{})</h2>{}
                <h2>Throttled servers</h2>{}{}
                <h2>Other servers ({}, {} connected)</h2>
                <p>A server connects to a few neighbors only, and reaches the rest through them.
                <a href="/federation">The whole federation</a> has each server's backlog, disk and damage.</p>{}
                """,
                        new StatusSummary(status).renderList(),
                        Release.CURRENT,
                        Html.formatTime(status.time()),
                        status.generation(),
                        status.diskFreeBytes() >> 20,
                        status.formatDiskDaysLeft(),
                        status.rooms().size(),
                        status.rooms().size() > MAX_ROOM_ROWS
                                ? "; the " + MAX_ROOM_ROWS + " with the most lag and events"
                                : "",
                        renderTable(
                                List.of("Room", "Events", "Tips", "Servers", "Lag"),
                                rooms.map(StatusPage::getRoomCells)),
                        throttles,
                        renderMailbox(status.mailbox()),
                        status.peers().size(),
                        status.peers().stream().filter(PeerRow::connected).count(),
                        renderTable(
                                List.of("Server", "Link", "Round trip", "Site", "Release", "Addresses"),
                                peers.map(peer -> getPeerCells(peer, status.time())))));
    }

    private static Html renderMailbox(@Nullable MailboxStatus mailbox) {
        if (mailbox == null) {
            return Html.EMPTY;
        }
        Html homes = mailbox.homes().isEmpty()
                ? Html.EMPTY
                : Html.format(" Connected homes: {}.", String.join(", ", mailbox.homes()));
        Html held = mailbox.held().isEmpty()
                ? Html.EMPTY
                : renderTable(
                        List.of("Held for", "Queues", "KiB"),
                        mailbox.held().entrySet().stream()
                                .map(entry -> List.of(
                                        entry.getKey(),
                                        entry.getValue().queueCount(),
                                        entry.getValue().byteCount() >> 10)));
        return Html.format(
                "<h2>Batches for camps</h2><p>This server's own await {}. It holds those of others for {}.{}</p>{}",
                Html.formatCount(mailbox.pendingDestinations().size(), "server"),
                Html.formatCount(mailbox.held().size(), "server"),
                homes,
                held);
    }

    static Response renderFederation(FederationOverview overview) {
        Html table = renderTable(
                OverviewTable.HEADINGS,
                overview.servers().stream()
                        .map(row -> OverviewTable.listCells(row, overview.time()).stream()
                                .map(cell -> Html.format(
                                        cell.isProblem() ? "<span class=bad>{}</span>" : "<bdi>{}</bdi>", cell.text()))
                                .toList()));
        return renderPage("Federation", Html.format("""
                <p><a href="/">This server</a> · {}</p>{}
                <p>Each server reports its own figures, to within a fifth. Those of an unreachable server are its last.</p>
                """, OverviewTable.formatSummary(overview), table));
    }

    static Response renderRoom(Room room) {
        return renderPage(
                ServerStatus.getRoomName(room),
                Html.format("""
                <p><a href="/">Overview</a> · {} · {} events</p>
                <h2>Latest events, in order of arrival</h2>{}
                <p>Each row is a server. A line leads left to an event that this one depends on; it is dotted if that event
                is older than the picture. Blue: message. Orange: state. White: merge. Red: rejected. Green ring: tip.</p>
                """, room.getId(), room.getLength(), new GraphSvgRenderer(room).renderSvg()));
    }

    static Response loadStyleSheet() {
        try (InputStream stream = StatusPage.class.getResourceAsStream("status.css")) {
            return Response.fromBytes("text/css", stream.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<?> getRoomCells(RoomRow room) {
        Html unreachable = room.unreachableServerCount() == 0
                ? Html.EMPTY
                : Html.format(", <span class=bad>{} unreachable</span>", room.unreachableServerCount());
        Html lag = room.pendingEventCount() == 0
                ? Html.format(
                        room.unreachableServerCount() > 0
                                ? "<span class=warning>unknown</span>"
                                : "<span class=good>none known</span>")
                : Html.format(
                        "<progress value={} max={}></progress> {} to fetch{}",
                        room.eventCount(),
                        (long) room.eventCount() + room.pendingEventCount(),
                        Html.formatCount(room.pendingEventCount(), "event"),
                        Html.join(room.sources().stream().map(StatusPage::describeSource)));
        return List.of(
                Html.format("<a href=\"/rooms/{}\"><bdi>{}</bdi></a>", room.roomId(), room.name()),
                room.eventCount(),
                room.tipCount(),
                Html.format("{}{}", room.serverCount(), unreachable),
                lag);
    }

    private static List<?> getPeerCells(PeerRow peer, long nowMillis) {
        return List.of(
                peer.name(),
                describeLink(peer, nowMillis),
                peer.roundTripMs() == null ? "" : peer.roundTripMs() + " ms",
                peer.site() + (peer.metered() ? " (metered)" : ""),
                Objects.requireNonNullElse(peer.release(), ""),
                peer.addresses().isEmpty() ? "none (dials out)" : String.join(", ", peer.addresses()));
    }

    private static Html describeSource(SourceStatus source) {
        String reason = switch (source.reason()) {
            case TREE -> "a neighbor in the room's tree";
            case JOIN -> "a local user is joining";
            case OFFER -> "it offered an event";
            case STALLED_SOURCE -> "no other source is delivering";
            case SLOW_SOURCE -> "the previous source was too slow";
            case UNUSED_LINK -> "its link carries part of the gap";
        };
        return Html.format(
                "<br>from {} at {} kbit/s: {}",
                source.serverName(),
                source.bytesPerSecond() * Byte.SIZE / 1000,
                reason);
    }

    private static Html describeLink(PeerRow peer, long nowMillis) {
        if (peer.connected() && peer.relay() != null) {
            return Html.format("<span class=good>connected through {}</span>", peer.relay());
        }
        if (peer.reachable()) {
            return Html.format("<span class=good>{}</span>", peer.connected() ? "connected" : "reached through others");
        }
        Long unreachableSince = peer.unreachableSince();
        return unreachableSince == null
                ? Html.format("unknown: no connection, shared room or current report")
                : Html.format("<span class=bad>unreachable {}</span>", Html.formatPeriod(unreachableSince, nowMillis));
    }

    private static Html renderTable(List<String> headings, Stream<List<?>> rows) {
        return Html.format(
                "<div class=scroll><table><tr class=headings>{}</tr>{}</table></div>",
                Html.join(headings.stream().map(heading -> Html.format("<th>{}</th>", heading))),
                Html.join(rows.map(cells -> renderRow(headings, cells))));
    }

    /** On a narrow screen, the style sheet shows each cell with its heading instead of in a column. */
    private static Html renderRow(List<String> headings, List<?> cells) {
        return Html.format(
                "<tr>{}</tr>\n",
                Html.join(IntStream.range(0, cells.size())
                        .mapToObj(index -> Html.format(
                                "<td data-heading=\"{}\">{}</td>", headings.get(index), cells.get(index)))));
    }

    private static Response renderPage(String title, Html body) {
        Html page = Html.format("""
                <!doctype html><html lang=en><meta charset=utf-8><meta http-equiv=refresh content={}>
                <meta name=viewport content="width=device-width"><link rel=stylesheet href=/status.css>
                <title>{} - Weft status</title><h1><bdi>{}</bdi></h1>
                {}</html>
                """, REFRESH_SECONDS, title, title, body);
        return Response.fromBytes("text/html; charset=utf-8", page.toBytes())
                .withHeader("content-security-policy", "default-src 'none'; style-src 'self'; frame-ancestors 'none'");
    }
}
