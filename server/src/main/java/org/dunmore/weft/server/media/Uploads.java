package org.dunmore.weft.server.media;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.federation.media.MediaManifest;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.LruMap;
import org.dunmore.weft.server.http.BodySink;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.dunmore.weft.server.storage.DataDirectories;
import org.jspecify.annotations.Nullable;

/** Streams uploads to the disk. One is confirmed when its file and its ledger entry are durable. */
final class Uploads {
    private static final int MAX_CONCURRENT_UPLOADS_PER_USER = 16;
    private static final int MAX_RECENT_UPLOADS = 4096;
    private static final long BUSY_RETRY_MILLIS = 1000;

    private final ServerContext context;
    private final MediaDirectory directory;
    private final UploadLedger ledger;
    private final MediaWorker worker;
    private final Map<String, Integer> uploadCountsByUser = new HashMap<>();
    private final Set<MediaId> recentUploadIds = Collections.newSetFromMap(new LruMap<>(MAX_RECENT_UPLOADS));
    private long lastUploadNumber;

    Uploads(ServerContext context, MediaDirectory directory, UploadLedger ledger, MediaWorker worker) {
        this.context = context;
        this.directory = directory;
        this.ledger = ledger;
        this.worker = worker;
        if (Files.exists(requireNonNull(directory.getUploads().getParent()))) {
            var _ = worker.submitAction(directory::deleteIncomingFiles);
        }
    }

    /** Returns true only if no event from before this start can cite the file. */
    boolean isUploadedSinceStart(MediaId id) {
        return recentUploadIds.contains(id);
    }

    /** Throws {@link MatrixException} if the head of {@code request} already exceeds a limit. {@code loginCheck} runs after the last byte. */
    BodySink openUpload(Request request, Session session, Runnable loginCheck) {
        String userId = session.userId();
        if (uploadCountsByUser.getOrDefault(userId, 0) >= MAX_CONCURRENT_UPLOADS_PER_USER) {
            throw MatrixException.createLimitExceededError(
                    "the user has " + MAX_CONCURRENT_UPLOADS_PER_USER + " unfinished uploads", BUSY_RETRY_MILLIS);
        }
        Upload upload = new Upload(
                userId,
                loginCheck,
                JsonFields.requireMaxBytes(
                        "Content-Type",
                        requireNonNullElse(request.findHeader("content-type"), ""),
                        MediaManifest.MAX_TEXT_BYTES),
                JsonFields.requireMaxBytes(
                        "filename",
                        requireNonNullElse(request.findQueryParameter("filename"), ""),
                        MediaManifest.MAX_TEXT_BYTES));
        upload.reserveLength(Long.parseLong(requireNonNullElse(request.findHeader("content-length"), "0")));
        uploadCountsByUser.merge(userId, 1, Integer::sum);
        return upload;
    }

    private final class Upload implements BodySink {
        private final String userId;
        private final Runnable loginCheck;
        private final String contentType;
        private final String fileName;
        private final Path path = directory.getIncomingFile(++lastUploadNumber);
        private int receivedLength;
        private long reservedBytes;
        private boolean ended;

        /** Belongs to the worker's thread. */
        private boolean lacksSpace;

        /** Belongs to the worker's thread. The final sync would not report an error that a write has reported. */
        private @Nullable IOException writeFailure;

        Upload(String userId, Runnable loginCheck, String contentType, String fileName) {
            this.userId = userId;
            this.loginCheck = loginCheck;
            this.contentType = contentType;
            this.fileName = fileName;
        }

        @Override
        public CompletableFuture<?> writeBytes(byte[] bytes) {
            reserveLength((long) receivedLength + bytes.length);
            receivedLength += bytes.length;
            return worker.submitAction(() -> {
                lacksSpace |= !directory.hasFreeSpace(directory.getUploads(), bytes.length);
                if (!lacksSpace && writeFailure == null) {
                    try (MediaFile file = openFile()) {
                        file.appendBytes(bytes);
                    } catch (IOException e) {
                        writeFailure = e;
                    }
                }
            });
        }

        @Override
        public CompletableFuture<Response> finishBody() {
            try {
                loginCheck.run();
            } catch (MatrixException e) {
                abortBody();
                throw e;
            }
            ended = true;
            return worker.submitTask(this::completeFile)
                    .whenComplete((_, _) -> releaseResources())
                    .thenApply(id -> {
                        recentUploadIds.add(id);
                        ledger.addEntry(new UploadLedger.Entry(
                                id, userId, reservedBytes, context.time().getWallMillis(), 0));
                        String uri = "mxc://" + context.serverName() + "/" + id;
                        return Response.fromJson(Map.of("content_uri", uri));
                    });
        }

        @Override
        public void abortBody() {
            if (!ended) {
                ended = true;
                releaseResources();
            }
        }

        void reserveLength(long length) {
            long maxBytes = context.config().media().maxFileBytes();
            long chargedBytes = MediaDirectory.getChargedBytes(length);
            if (chargedBytes > maxBytes) {
                throw MatrixException.createTooLargeError("the file exceeds media.max_file_mib = " + (maxBytes >> 20));
            }
            if (chargedBytes > reservedBytes) {
                ledger.reserveBytes(userId, chargedBytes - reservedBytes);
                reservedBytes = chargedBytes;
            }
        }

        private void releaseResources() {
            ledger.releaseBytes(userId, reservedBytes);
            uploadCountsByUser.computeIfPresent(userId, (_, count) -> count == 1 ? null : count - 1);
            var _ = worker.submitAction(() -> Files.deleteIfExists(path));
        }

        private MediaFile openFile() throws IOException {
            DataDirectories.createPrivateDirectory(directory.getUploads());
            return MediaFile.openForWriting(path);
        }

        private MediaId completeFile() throws IOException {
            if (lacksSpace) {
                throw MediaStore.createDiskFullError();
            }
            if (writeFailure != null) {
                throw writeFailure;
            }
            try (MediaFile file = openFile()) {
                if (file.getLength() != receivedLength) {
                    throw new IOException(
                            path + " has " + file.getLength() + " of " + receivedLength + " received bytes");
                }
                ByteWriter blockHashes = new ByteWriter();
                for (int offset = 0; offset < receivedLength; offset += MediaManifest.BLOCK_BYTES) {
                    blockHashes.writeBytes(Sha256.hash(
                            file.readBytes(offset, Math.min(MediaManifest.BLOCK_BYTES, receivedLength - offset))));
                }
                byte[] salt = new byte[MediaManifest.SALT_BYTES];
                new SecureRandom().nextBytes(salt);
                MediaManifest manifest =
                        new MediaManifest(salt, contentType, fileName, receivedLength, blockHashes.toByteArray());
                MediaId id = manifest.computeId();
                file.completeFile(manifest, userId, directory.getUploads().resolve(id.text()));
                return id;
            }
        }
    }
}
