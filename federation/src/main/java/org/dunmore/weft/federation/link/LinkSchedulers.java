package org.dunmore.weft.federation.link;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.dunmore.weft.federation.runtime.Scheduler;

/** The schedulers of one server, for each direction of each link that carries bulk bytes. */
public final class LinkSchedulers {
    /** After this time without a grant, a link's window is no longer trusted. */
    private static final long IDLE_TIMEOUT_MILLIS = 20_000;

    private record Key(String linkName, boolean inbound) {}

    final Scheduler scheduler;
    private final Map<Key, LinkScheduler> schedulers = new HashMap<>();

    public LinkSchedulers(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Returns this server's share of the slower direction of a link, or infinity unless bulk bytes have lately filled it. */
    public double getBytesPerSecond(String linkName) {
        return Stream.of(true, false)
                .flatMap(inbound -> Stream.ofNullable(schedulers.get(new Key(linkName, inbound))))
                .filter(link -> !isIdle(link))
                .mapToDouble(LinkScheduler::getBytesPerSecond)
                .min()
                .orElse(Double.POSITIVE_INFINITY);
    }

    /** Returns whether this server has bytes that wait for its own grants on a link. */
    public boolean isSending(String linkName) {
        LinkScheduler link = schedulers.get(new Key(linkName, false));
        return link != null && link.isBusy();
    }

    /** Returns to or from how many sites transfers are running, and at least 1. They may all share one uplink. */
    int countBusySchedulers(boolean inbound) {
        return (int) Math.max(
                1,
                schedulers.entrySet().stream()
                        .filter(entry -> entry.getKey().inbound == inbound
                                && entry.getValue().isBusy())
                        .count());
    }

    /** {@code backlogBytes} sets the initial window if the link was idle. */
    LinkScheduler getScheduler(String linkName, boolean inbound, int backlogBytes) {
        Key key = new Key(linkName, inbound);
        LinkScheduler link = schedulers.get(key);
        if (link == null || isIdle(link)) {
            schedulers.values().removeIf(this::isIdle);
            LinkScheduler reverse = schedulers.get(new Key(linkName, !inbound));
            link = new LinkScheduler(
                    scheduler, backlogBytes, reverse == null ? new LinkDelays() : reverse.delays, inbound);
            schedulers.put(key, link);
        }
        return link;
    }

    private boolean isIdle(LinkScheduler link) {
        return scheduler.getNow() - link.getLastGrantMillis() > IDLE_TIMEOUT_MILLIS;
    }
}
