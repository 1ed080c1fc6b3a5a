package org.dunmore.weft.federation.media;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongSupplier;
import java.util.function.LongToIntFunction;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.federation.peer.Connection;
import org.dunmore.weft.federation.peer.Peer;
import org.dunmore.weft.federation.runtime.Alarm;
import org.dunmore.weft.federation.runtime.Scheduler;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.federation.wire.MediaMessage;

/** Copies files from peers in ranges: the shortest remainder first, and over shared links behind any heal. */
final class TransferScheduler {
    /** The limit on the bytes that were requested from all peers and are not yet stored. */
    private static final int MAX_RESERVED_BYTES = 4 << 20;

    /** During a heal one request in this interval crosses a shared link, so that no peer can stop files entirely. */
    private static final long HEAL_REQUEST_INTERVAL_MILLIS = 4000;

    /** A heal counts as running for this long after members became reachable, or part of a large gap arrived. */
    private static final long HEAL_PAUSE_MILLIS = 5000;

    /** After this many replies that took over a tenth of the timeout, another source is tried. */
    private static final int MAX_SLOW_REPLY_COUNT = 32;

    private final Scheduler scheduler;
    private final MediaFiles files;
    private final LongSupplier lastBulkMillis;
    private final LongToIntFunction packetRoundTrips;
    private final Map<Connection, MediaLink> links = new LinkedHashMap<>();
    private final Map<MediaId, Transfer> transfers = new LinkedHashMap<>();
    private final Alarm requestAlarm;
    private long reconnectionMillis = Scheduler.DISTANT_PAST;
    private long lastSharedRequestMillis = Scheduler.DISTANT_PAST;
    private long storedRangeCount;

    TransferScheduler(
            Scheduler scheduler, MediaFiles files, LongSupplier lastBulkMillis, LongToIntFunction packetRoundTrips) {
        this.packetRoundTrips = packetRoundTrips;
        this.scheduler = scheduler;
        this.files = files;
        this.lastBulkMillis = lastBulkMillis;
        requestAlarm = new Alarm(scheduler, this::requestRanges);
    }

    MediaLink getLink(Connection connection) {
        return links.computeIfAbsent(connection, _ -> new MediaLink(scheduler, connection, packetRoundTrips));
    }

    /** Returns how many ranges of all files this server has stored. */
    long getStoredRangeCount() {
        return storedRangeCount;
    }

    void recordReconnection() {
        reconnectionMillis = scheduler.getNow();
    }

    /** Returns whether a request may be sent to {@code peer} now. */
    boolean tryAcquireLink(Peer peer) {
        return MediaSources.isNear(peer) || tryAcquireSharedLink();
    }

    private boolean tryAcquireSharedLink() {
        if (isHealing() && scheduler.getNow() - lastSharedRequestMillis < HEAL_REQUEST_INTERVAL_MILLIS) {
            return false;
        }
        lastSharedRequestMillis = scheduler.getNow();
        return true;
    }

    boolean isTransferring(MediaId id) {
        return transfers.containsKey(id);
    }

    /**
     * Completes with whether the source supplied the whole file, and fails if this server cannot store it. Requires that
     * the file is not being transferred.
     */
    CompletableFuture<Boolean> transferFile(MediaLink link, MediaMessage.Reference reference, MediaManifest manifest) {
        MediaId id = reference.mediaId();
        Transfer transfer = new Transfer(link, reference, manifest);
        transfers.put(id, transfer);
        var _ = files.openPartialFile(id, manifest).whenComplete((storedLength, failure) -> {
            if (failure == null) {
                transfer.requestedLength = storedLength;
                transfer.recordStored(storedLength);
            } else {
                transfer.failTransfer(failure);
            }
        });
        return transfer.result;
    }

    void cancelTransfer(MediaMessage.Reference reference) {
        Transfer transfer = transfers.get(reference.mediaId());
        if (transfer != null && transfer.reference.equals(reference)) {
            transfer.finishTransfer(false);
        }
    }

    /** Ends the requests that timed out or lost their connection, and resumes paused transfers. */
    void checkLinks() {
        List.copyOf(links.values()).forEach(MediaLink::expireRequests);
        links.keySet().removeIf(connection -> !connection.isOpen());
        requestAlarm.wakeNow();
    }

    private boolean isHealing() {
        return scheduler.getNow() - Math.max(reconnectionMillis, lastBulkMillis.getAsLong()) < HEAL_PAUSE_MILLIS;
    }

    private void requestRanges() {
        int freeBytes = MAX_RESERVED_BYTES
                - Stream.concat(
                                links.values().stream(),
                                transfers.values().stream().map(transfer -> transfer.link))
                        .distinct()
                        .mapToInt(MediaLink::getReservedBytes)
                        .sum();
        for (Transfer transfer : transfers.values().stream()
                .sorted(Comparator.comparingInt(Transfer::getUnrequestedBytes))
                .toList()) {
            MediaLink link = transfer.link;
            // An idle link may exceed the limit by one range, so that slow peers cannot take all of it.
            while (transfer.getUnrequestedBytes() > 0 && (freeBytes > 0 || link.getReservedBytes() == 0)) {
                int rangeBytes = link.getNextRangeBytes();
                if (rangeBytes == 0 || (link.isShared() && !tryAcquireSharedLink())) {
                    break;
                }
                transfer.requestRange(link.isShared() && isHealing() ? TransferWindow.MIN_BYTES : rangeBytes);
                freeBytes -= rangeBytes;
            }
        }
    }

    /** The copy of one file from one peer. */
    private final class Transfer {
        final MediaLink link;
        final MediaMessage.Reference reference;
        final MediaManifest manifest;
        final CompletableFuture<Boolean> result = new CompletableFuture<>();

        /** The file's length until the partial file is open. */
        int requestedLength;

        private int slowReplyCount;

        Transfer(MediaLink link, MediaMessage.Reference reference, MediaManifest manifest) {
            this.link = link;
            this.reference = reference;
            this.manifest = manifest;
            requestedLength = manifest.length();
        }

        int getUnrequestedBytes() {
            return result.isDone() ? 0 : manifest.length() - requestedLength;
        }

        void requestRange(int maxLength) {
            int offset = requestedLength;
            int length = Math.min(maxLength, manifest.getBlockEnd(offset) - offset);
            long slowMillis = scheduler.getNow() + link.getTimeoutMillis() / 10;
            requestedLength += length;
            var _ = link.requestRange(reference, offset, length)
                    .thenCompose(reply -> result.isDone() || reply.bytes().length != length
                            ? completedFuture(false)
                            : files.appendRange(reference.mediaId(), manifest, offset, reply.bytes())
                                    .thenApply(_ -> true))
                    .whenComplete((stored, failure) -> {
                        link.releaseBytes(length);
                        if (failure != null) {
                            failTransfer(failure);
                            return;
                        }
                        slowReplyCount += scheduler.getNow() > slowMillis ? 1 : 0;
                        if (stored) {
                            storedRangeCount++;
                            recordStored(offset + length);
                        }
                        if (!stored || slowReplyCount >= MAX_SLOW_REPLY_COUNT) {
                            finishTransfer(false);
                        }
                    });
        }

        void recordStored(int storedLength) {
            requestAlarm.wakeNow();
            if (storedLength == manifest.length()) {
                finishTransfer(true);
            }
        }

        /** {@code failure} is that of a {@link MediaFiles} operation. Only malformed data is the source's fault. */
        void failTransfer(Throwable failure) {
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            if (cause instanceof MalformedDataException) {
                finishTransfer(false);
            } else if (transfers.remove(reference.mediaId(), this)) {
                files.closePartialFile(reference.mediaId());
                result.completeExceptionally(failure);
            }
        }

        void finishTransfer(boolean complete) {
            if (transfers.remove(reference.mediaId(), this)) {
                files.closePartialFile(reference.mediaId());
                result.complete(complete);
            }
        }
    }
}
