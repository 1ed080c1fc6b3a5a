package org.dunmore.weft.federation.archive;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.dunmore.weft.core.graph.EvictedHistory;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.ArchiveMessage;

/**
 * Finds the {@linkplain EvictedHistory#listRuns runs} of one batch that another member holds in full, so that a sole archive
 * never has the only copy of a content. A member proves a run by the contents of its first and last event.
 */
final class SecondCopyCheck {
    private static final int MAX_ASKED_MEMBERS = 8;

    // The pause after a request keeps it within 40% of what the member's budget for this server permits.
    private static final int PAUSE_MILLIS_PER_EVENT = 5;
    private static final int WAN_BYTES_PER_PAUSE_MILLISECOND = 5;
    private static final int LAN_BYTES_PER_PAUSE_MILLISECOND = 200;

    private static final int MAX_RANDOM_PAUSE_MILLIS = 1000;

    private final Scheduler scheduler;
    private final Room room;
    private final List<List<Integer>> unprovenRuns;
    private final Iterator<ArchiveChannel> members;
    private final BitSet provenPositions = new BitSet();
    private final CompletableFuture<Optional<BitSet>> result = new CompletableFuture<>();
    private boolean hasAnswer;
    private boolean hasSilentMember;

    SecondCopyCheck(Scheduler scheduler, Room room, List<List<Integer>> runs, List<ArchiveChannel> members) {
        this.scheduler = scheduler;
        this.room = room;
        unprovenRuns = new ArrayList<>(runs);
        hasAnswer = runs.isEmpty();
        this.members = members.stream()
                .sorted(ArchiveChannel.MEMBER_ORDER)
                .limit(MAX_ASKED_MEMBERS)
                .toList()
                .iterator();
    }

    /** Completes with the positions of the proven runs, or without a value if no member has answered. */
    CompletableFuture<Optional<BitSet>> startCheck() {
        askNextMember();
        return result;
    }

    /** Returns whether a member that has not answered may hold a run that is unproven. */
    boolean isInconclusive() {
        return hasSilentMember && !unprovenRuns.isEmpty();
    }

    private void askNextMember() {
        if (unprovenRuns.isEmpty() || !members.hasNext()) {
            result.complete(hasAnswer ? Optional.of(provenPositions) : Optional.empty());
            return;
        }
        requestSamples(
                members.next(),
                unprovenRuns.stream()
                        .flatMap(run -> Stream.of(run.getFirst(), run.getLast()))
                        .distinct()
                        .toList(),
                new BitSet());
    }

    private void requestSamples(ArchiveChannel member, List<Integer> positions, BitSet heldPositions) {
        if (room.isDeleted()) {
            result.complete(Optional.empty());
            return;
        }
        if (positions.isEmpty()) {
            hasAnswer = true;
            unprovenRuns.removeIf(run -> {
                boolean isProven = heldPositions.get(run.getFirst()) && heldPositions.get(run.getLast());
                if (isProven) {
                    run.forEach(provenPositions::set);
                }
                return isProven;
            });
            askNextMember();
            return;
        }
        List<Integer> page = positions.subList(0, Math.min(positions.size(), ArchiveMessage.MAX_LIST_LENGTH));
        var _ = member.fetchContents(room, page, false).thenAccept(contents -> {
            contents.contentsByPosition().keySet().forEach(heldPositions::set);
            hasSilentMember |= contents.answerCount() == 0;
            scheduler.scheduleAction(
                    scheduler.getNow() + computePauseMillis(member, page, contents),
                    contents.answerCount() == 0
                            ? this::askNextMember
                            : () -> requestSamples(
                                    member,
                                    positions.subList(contents.answerCount(), positions.size()),
                                    heldPositions));
        });
    }

    /** A random pause separates two members that have refused each other, because both were evicting the same events. */
    private long computePauseMillis(ArchiveChannel member, List<Integer> page, ArchiveChannel.Contents contents) {
        int byteCount = contents.contentsByPosition().values().stream()
                .mapToInt(content -> content.length)
                .sum();
        return (long) PAUSE_MILLIS_PER_EVENT * page.size()
                + byteCount / (member.isOverWan() ? WAN_BYTES_PER_PAUSE_MILLISECOND : LAN_BYTES_PER_PAUSE_MILLISECOND)
                + (contents.answerCount() == 0 ? scheduler.drawRandom(MAX_RANDOM_PAUSE_MILLIS) : 0);
    }
}
