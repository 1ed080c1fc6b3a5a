package org.dunmore.weft.lab.scenario;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.dunmore.weft.lab.load.Accounts;
import org.dunmore.weft.lab.load.Tasks;

/** Compares the tips and state of rooms through the admin API. Every host must make the same calls. */
final class DigestComparison {
    private static final int MAX_CONCURRENT_REQUESTS = 32;
    private static final int POLL_INTERVAL_MILLIS = 100;
    private static final long PROGRESS_INTERVAL_MICROS = 10_000_000;

    /** Servers that must be equal in a room. */
    record Group(int room, List<Integer> servers) {}

    /** {@code digests} is empty if the server did not answer. Servers that all lost a room with their disks are equal. */
    record Digest(int group, int server, String digests, long eventCount) {}

    /** @param roundCount 1 if the servers were equal at once */
    record Result(int roundCount, List<String> differences) {}

    private DigestComparison() {}

    static List<Group> listGroups(List<List<List<Integer>>> roomGroups) {
        List<Group> groups = new ArrayList<>();
        for (int room = 0; room < roomGroups.size(); room++) {
            for (List<Integer> servers : roomGroups.get(room)) {
                groups.add(new Group(room, servers));
            }
        }
        return groups;
    }

    /** Returns the rooms in which a server of any host no longer has its {@code formerDigests}, a result of {@link #readDigests}. */
    static Set<Integer> findChangedRooms(RunContext context, List<Group> groups, List<Digest> formerDigests)
            throws IOException {
        Set<Digest> former = Set.copyOf(formerDigests);
        List<Integer> rooms = readDigests(context, groups).stream()
                .filter(digest -> !former.contains(digest))
                .map(digest -> groups.get(digest.group).room)
                .distinct()
                .toList();
        return new TreeSet<>(context.hosts().gatherElements(rooms, Integer[].class));
    }

    /** Polls until each group has been equal once, or until {@code deadlineMicros}. */
    static Result awaitEqualDigests(RunContext context, List<Group> groups, long deadlineMicros) throws IOException {
        long nextProgressMicros = context.clock().getMicros() + PROGRESS_INTERVAL_MICROS;
        for (int roundCount = 1; ; roundCount++) {
            Map<Integer, List<Digest>> digests =
                    new TreeMap<>(context.hosts().gatherElements(readDigests(context, groups), Digest[].class).stream()
                            .collect(Collectors.groupingBy(Digest::group)));
            digests.values()
                    .removeIf(group -> group.stream()
                            .allMatch(digest ->
                                    !digest.digests.isEmpty() && digest.digests.equals(group.getFirst().digests)));
            if (digests.isEmpty() || context.hosts().awaitBarrier() > deadlineMicros) {
                return new Result(roundCount, describeDifferences(context, groups, digests));
            }
            if (context.clock().getMicros() > nextProgressMicros) {
                nextProgressMicros += PROGRESS_INTERVAL_MICROS;
                context.printProgress(digests.size() + " rooms are not equal yet; "
                        + describeDifferences(context, groups, digests).getLast());
            }
            groups = digests.keySet().stream().map(groups::get).toList();
            context.clock().sleepMillis(POLL_INTERVAL_MILLIS);
        }
    }

    private static List<String> describeDifferences(
            RunContext context, List<Group> groups, Map<Integer, List<Digest>> digestsByGroup) {
        List<String> differences = new ArrayList<>();
        digestsByGroup.forEach((group, digests) -> {
            int room = groups.get(group).room;
            differences.add("room %d (%s) differs: %s"
                    .formatted(room, context.accounts().getRoomId(room), describeDigests(digests)));
        });
        return differences;
    }

    private static String describeDigests(List<Digest> digests) {
        return digests.stream().collect(Collectors.groupingBy(Digest::digests)).values().stream()
                .map(equal -> "servers " + equal.stream().map(Digest::server).toList()
                        + (equal.getFirst().digests.isEmpty()
                                ? " did not answer"
                                : " have " + equal.getFirst().eventCount + " events, digests "
                                        + equal.getFirst().digests))
                .collect(Collectors.joining("; "));
    }

    static List<Digest> readDigests(RunContext context, List<Group> groups) {
        List<Digest> unknown = new ArrayList<>();
        for (int group = 0; group < groups.size(); group++) {
            for (int server : groups.get(group).servers) {
                if (context.accounts().isLocal(server)) {
                    unknown.add(new Digest(group, server, "", 0));
                }
            }
        }
        return Tasks.mapItems(unknown, MAX_CONCURRENT_REQUESTS, digest -> {
            try {
                Accounts accounts = context.accounts();
                return context.admin()
                        .findSummary(
                                accounts.getServer(digest.server), accounts.getRoomId(groups.get(digest.group).room))
                        .map(summary -> new Digest(
                                digest.group,
                                digest.server,
                                summary.required("events_digest").asString() + "/"
                                        + summary.required("state_digest").asString(),
                                summary.required("event_count").asLong()))
                        .orElse(new Digest(digest.group, digest.server, "absent", 0));
            } catch (IOException _) {
                return digest;
            }
        });
    }
}
