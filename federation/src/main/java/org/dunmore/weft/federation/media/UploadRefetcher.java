package org.dunmore.weft.federation.media;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.federation.wire.MediaMessage;

/** Fetches a missing or damaged upload from the servers that have fetched it by its ID. No citation leads to them. */
final class UploadRefetcher {
    /** Successive requests take turns among further servers. */
    private static final int MAX_SOURCES_PER_REQUEST = 8;

    private final GrantRevocations revocations;
    private final DirectFetcher fetcher;
    private int requestCount;

    UploadRefetcher(MediaContext context, GrantRevocations revocations) {
        this.revocations = revocations;
        fetcher = new DirectFetcher(
                context,
                MediaFetcher.MAX_FETCH_COUNT,
                MediaFetcher.USER_DEMAND_MILLIS,
                target -> {
                    MediaId id = target.reference().mediaId();
                    // The upload may have been deleted during the fetch.
                    if (context.files().findUploader(id) == null) {
                        var _ = context.files().deleteFile(id);
                    }
                },
                _ -> {});
    }

    /** Returns a fetch for each server that is asked, which completes as {@link MediaFetcher#fetchFile} does. */
    List<CompletableFuture<Boolean>> startFetches(MediaId id, String requesterName, long timeoutMillis) {
        List<String> names = revocations.listGrantees(id);
        int startIndex = requestCount++ * MAX_SOURCES_PER_REQUEST;
        return IntStream.range(0, Math.min(names.size(), MAX_SOURCES_PER_REQUEST))
                .mapToObj(index -> names.get(Math.floorMod(startIndex + index, names.size())))
                .filter(name -> !name.equals(requesterName))
                .map(name -> fetcher.fetchFile(
                        new DirectFetcher.Target(MediaMessage.Reference.createLostUpload(id), name, Long.MAX_VALUE),
                        requesterName,
                        timeoutMillis))
                .toList();
    }
}
