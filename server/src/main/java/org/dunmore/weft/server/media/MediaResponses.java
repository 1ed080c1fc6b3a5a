package org.dunmore.weft.server.media;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.net.URLEncoder;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.federation.media.MediaManifest;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;

/** Builds the responses that carry users' files, so that no browser runs one as a page of this origin. */
final class MediaResponses {
    private static final int CHUNK_BYTES = 64 << 10;
    private static final Pattern RANGE_PATTERN = Pattern.compile("bytes=([0-9]{1,18})?-([0-9]{1,18})?");

    /** Types that a browser shows without running code. */
    private static final Pattern INLINE_TYPE = Pattern.compile(
            "image/(jpeg|png|apng|gif|webp|avif)|video/(mp4|webm|ogg|quicktime)"
                    + "|audio/(mp4|webm|aac|mpeg|ogg|wave|wav|x-wav|x-pn-wav|flac|x-flac)|text/(plain|csv)|application/json");

    /** A browser can run these, as a document or as a resource of one. */
    private static final Pattern ACTIVE_TYPE = Pattern.compile("html|[/+]xml$|xsl|script|css|wasm|^multipart/");

    /** Excludes commas, because a browser takes the last type of a list. */
    private static final Pattern CONTENT_TYPE = Pattern.compile("([\\w.+-]+/[\\w.+-]+)(?: *;[\\w.+=;\" -]*)?");

    private MediaResponses() {}

    /** Returns the file, or the one range of it that {@code request} selects. {@code refetch} replaces a damaged file. */
    static Response createDownload(
            Request request,
            MediaStore store,
            MediaId id,
            MediaManifest manifest,
            Supplier<CompletableFuture<?>> refetch) {
        int length = manifest.length();
        long startOffset = 0;
        long endOffset = length;
        Matcher range = RANGE_PATTERN.matcher(requireNonNullElse(request.findHeader("range"), ""));
        boolean isPartial = range.matches() && (range.group(1) != null || range.group(2) != null);
        if (isPartial && range.group(1) == null) {
            startOffset = Math.max(0, length - Long.parseLong(range.group(2)));
        } else if (isPartial) {
            startOffset = Long.parseLong(range.group(1));
            endOffset = range.group(2) == null ? length : Math.min(length, Long.parseLong(range.group(2)) + 1);
        }
        if (isPartial && startOffset >= endOffset) {
            return new MatrixException(416, "M_UNKNOWN", "the range is outside the file's " + length + " bytes")
                    .toResponse()
                    .withHeader("content-range", "bytes */" + length);
        }
        Response response = addSafetyHeaders(
                        Response.fromChunks(
                                sanitizeContentType(manifest.contentType()),
                                new FileChunks(store, id, manifest, refetch, (int) startOffset, (int) endOffset)),
                        requireNonNullElse(request.findPathParameter("fileName"), manifest.fileName()))
                .withHeader("accept-ranges", "bytes")
                .withHeader("content-length", Long.toString(endOffset - startOffset));
        return isPartial
                ? response.withStatus(206)
                        .withHeader("content-range", "bytes " + startOffset + "-" + (endOffset - 1) + "/" + length)
                : response;
    }

    static Response createThumbnail(byte[] image) {
        String contentType = ThumbnailRenderer.getContentType(image);
        return addSafetyHeaders(Response.fromBytes(contentType, image), contentType.replace("image/", "thumbnail."));
    }

    private static String sanitizeContentType(String contentType) {
        String essence = getEssence(contentType);
        if (!CONTENT_TYPE.matcher(essence).matches()
                || ACTIVE_TYPE.matcher(essence).find()) {
            return "application/octet-stream";
        }
        return CONTENT_TYPE.matcher(contentType).matches() ? contentType : essence;
    }

    /** Returns the type and subtype in lower case, without parameters. */
    private static String getEssence(String contentType) {
        return contentType.split(";", 2)[0].strip().toLowerCase(Locale.ROOT);
    }

    private static Response addSafetyHeaders(Response response, String fileName) {
        String disposition =
                INLINE_TYPE.matcher(getEssence(response.contentType())).matches() ? "inline" : "attachment";
        if (fileName.matches("[\\w. ()-]+")) {
            disposition += "; filename=\"" + fileName + "\"";
        } else if (!fileName.isEmpty()) {
            disposition += "; filename*=utf-8''"
                    + URLEncoder.encode(fileName, UTF_8).replace("+", "%20").replace("*", "%2A");
        }
        return response.withHeader("content-disposition", disposition)
                .withHeader("content-security-policy", "sandbox; default-src 'none'; media-src 'self'")
                .withHeader("x-content-type-options", "nosniff")
                .withHeader("cross-origin-resource-policy", "cross-origin");
    }

    private static final class FileChunks implements Response.ChunkSource {
        private final MediaStore store;
        private final MediaId id;
        private final MediaManifest manifest;
        private final Supplier<CompletableFuture<?>> refetch;
        private final int endOffset;
        private int offset;
        private boolean released;
        private byte @Nullable [] chunk;

        FileChunks(
                MediaStore store,
                MediaId id,
                MediaManifest manifest,
                Supplier<CompletableFuture<?>> refetch,
                int offset,
                int endOffset) {
            this.refetch = refetch;
            this.manifest = manifest;
            this.store = store;
            this.id = id;
            this.offset = offset;
            this.endOffset = endOffset;
        }

        @Override
        public CompletableFuture<Void> prepareChunk() {
            return offset == endOffset
                    ? completedFuture(null)
                    : readNextChunk()
                            .exceptionallyCompose(this::retryAfterDamage)
                            .thenAccept(bytes -> {
                                chunk = bytes;
                                offset += bytes.length;
                            });
        }

        private CompletableFuture<byte[]> readNextChunk() {
            return store.readChunk(this, id, manifest, offset, Math.min(CHUNK_BYTES, endOffset - offset));
        }

        /** The response continues, because the bytes that it has sent were verified against the same manifest. */
        private CompletableFuture<byte[]> retryAfterDamage(Throwable failure) {
            if (!(failure instanceof MalformedDataException)) {
                return CompletableFuture.failedFuture(failure);
            }
            store.closeDownload(this);
            return refetch.get().thenCompose(_ -> released ? CompletableFuture.failedFuture(failure) : readNextChunk());
        }

        @Override
        public byte @Nullable [] readChunk() {
            byte[] result = chunk;
            chunk = null;
            return result;
        }

        @Override
        public void releaseResources() {
            released = true;
            store.closeDownload(this);
        }
    }
}
