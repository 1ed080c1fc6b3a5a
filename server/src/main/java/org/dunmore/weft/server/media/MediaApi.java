package org.dunmore.weft.server.media;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.core.view.RoomView;
import org.dunmore.weft.federation.Node;
import org.dunmore.weft.federation.media.MediaManifest;
import org.dunmore.weft.federation.media.MediaReader;
import org.dunmore.weft.federation.media.MediaService;
import org.dunmore.weft.federation.media.MediaTooLargeException;
import org.dunmore.weft.federation.recovery.DamageReport;
import org.dunmore.weft.federation.recovery.RecoveryGate;
import org.dunmore.weft.federation.serverlog.ServerLogGate;
import org.dunmore.weft.federation.wire.MediaId;
import org.dunmore.weft.server.ServerContext;
import org.dunmore.weft.server.client.account.Session;
import org.dunmore.weft.server.client.account.SessionRouter;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.RemoteWaits;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.dunmore.weft.server.http.Router;
import org.dunmore.weft.server.transport.ProtocolDriver;

/** Matrix's authenticated media API (docs/reference/media.md). Create it on the event loop, before the node's first poll. */
public final class MediaApi implements AutoCloseable {
    private static final String PREFIX = "/_matrix/client/v1/media";
    private static final String LEGACY_PREFIX = "/_matrix/media/v3";
    private static final String FILE_PATH = "/{serverName}/{mediaId}";
    private static final int DEFAULT_TIMEOUT_MILLIS = 20_000;
    private static final int MAX_TIMEOUT_MILLIS = 120_000;
    private static final int ERASURE_PAGE_SIZE = 16;

    private final ServerContext context;
    private final List<MediaWorker> workers;
    private final MediaStore store;
    private final MediaService service;
    private final UploadLedger ledger;
    private final Uploads uploads;
    private final UploadArchiver archiver;
    private final Thumbnails thumbnails;
    private final Function<Session, MediaReader> readers;

    public MediaApi(
            ServerContext context,
            Node node,
            Function<Room, RoomView> views,
            Function<Session, MediaReader> readers,
            ProtocolDriver driver,
            Consumer<DamageReport> damageReporter) {
        this.context = context;
        this.readers = readers;
        Executor completionExecutor = completion -> context.eventLoop().execute(() -> {
            completion.run();
            driver.requestPoll();
        });
        MediaWorker fileWorker = new MediaWorker("weft-media", completionExecutor);
        MediaWorker uploadWorker = new MediaWorker("weft-upload", completionExecutor);
        MediaWorker thumbnailWorker = new MediaWorker("weft-thumbnail", completionExecutor);
        MediaWorker scrubWorker = new MediaWorker("weft-media-scrub", completionExecutor);
        workers = List.of(fileWorker, scrubWorker, uploadWorker, thumbnailWorker);
        MediaDirectory directory = new MediaDirectory(context.config().dataDirectory());
        ledger = new UploadLedger(context.store(), context.config().media());
        store = new MediaStore(directory, context.config().media(), ledger, fileWorker, damageReporter);
        service = node.startMedia(store, views, driver::measureRoundTripMillis);
        service.setUploaderCheck((uploader, userId) -> context.config().client().applicationServices().stream()
                .anyMatch(application -> Stream.of(uploader, userId)
                        .allMatch(accountId -> accountId.equals(application.getSenderId(context.serverName()))
                                || (application.ownsUser(accountId, context.serverName())
                                        && application.users().reservesId(accountId)))));
        uploads = new Uploads(context, directory, ledger, uploadWorker);
        service.setRecoveryCheck(id -> !uploads.isUploadedSinceStart(id) && mayLackCitations(), this::isCatchingUp);
        service.setLostRoomCheck(id -> !uploads.isUploadedSinceStart(id)
                && context.gateway().getRecovery().mayLackRooms());
        thumbnails = new Thumbnails(store, thumbnailWorker);
        UploadExpiry expiry = new UploadExpiry(
                context.eventLoop(),
                ledger,
                store,
                this::isCited,
                () -> mayLackCitations() || context.gateway().getRecovery().mayLackRooms());
        expiry.adoptUnlistedUploads(directory);
        expiry.scheduleSweep();
        new UploadScrubber(context.eventLoop(), ledger, directory, store, service, scrubWorker).scheduleFirstPass();
        archiver = new UploadArchiver(context, node.getServerLog().getUploadBudget(), ledger, store, service);
        archiver.startArchiving();
    }

    /** Returns the number of uploads that the server log does not hold in full. */
    public int getUnarchivedUploadCount() {
        return archiver.getUnarchivedCount();
    }

    /**
     * Starts to delete the uploads of {@code userId} from before {@code endMillis} that no event cites, such as an app's
     * encrypted attachments. Each call of the result examines one page, and returns whether more may follow.
     */
    public BooleanSupplier startErasingUploads(String userId, long endMillis, Consumer<MediaId> erasureListener) {
        if (mayLackCitations()) {
            throw new MatrixException(
                    503,
                    "ORG.DUNMORE.WEFT_CATCHING_UP",
                    "a message that this server has yet to recover may cite an upload; retry after the recovery");
        }
        List<UploadLedger.Entry> page = new ArrayList<>();
        return () -> {
            MediaId previousId = page.isEmpty() ? null : page.getLast().id();
            page.clear();
            page.addAll(ledger.listEntries(previousId, ERASURE_PAGE_SIZE));
            // An entry that was rebuilt from its file has the time 0.
            page.stream()
                    .filter(entry -> entry.userId().equals(userId)
                            && entry.uploadedMillis() > 0
                            && entry.uploadedMillis() < endMillis)
                    .map(UploadLedger.Entry::id)
                    .filter(service::isUncitedUpload)
                    .forEach(erasureListener.andThen(service::eraseUncitedUpload));
            return page.size() == ERASURE_PAGE_SIZE;
        };
    }

    public void addRoutes(SessionRouter routes) {
        Router router = routes.getRouter();
        router.addAlias(LEGACY_PREFIX, "r0");
        router.addStreamingRoute(LEGACY_PREFIX + "/upload", request -> {
            Session session = routes.authenticateRequest(request);
            routes.admitWrite(session);
            return uploads.openUpload(request, session, () -> routes.authenticateRequest(request));
        });
        for (String prefix : List.of(PREFIX, LEGACY_PREFIX)) {
            router.addRoute("GET", prefix + "/config", request -> {
                routes.authenticateRequest(request);
                return Response.fromJson(
                        Map.of("m.upload.size", context.config().media().maxFileBytes()));
            });
        }
        Router.AsyncHandler download = routes.wrapHandler(this::downloadFile);
        Map.of(
                        "/download" + FILE_PATH,
                        download,
                        "/download" + FILE_PATH + "/{fileName}",
                        download,
                        "/thumbnail" + FILE_PATH,
                        routes.wrapHandler(this::downloadThumbnail))
                .forEach((path, handler) -> router.addAsyncRoute("GET", PREFIX + path, handler)
                        .addRoute("GET", LEGACY_PREFIX + path, _ -> {
                            throw MatrixException.createNotFoundError(
                                    "files need a login; request them under " + PREFIX);
                        }));
    }

    /** Call it after the event loop has stopped. */
    @Override
    public void close() {
        workers.forEach(MediaWorker::close);
    }

    private boolean mayLackCitations() {
        RecoveryGate recovery = context.gateway().getRecovery();
        return recovery.getStatus().recovering()
                || recovery.mayLackEvents(null)
                || context.gateway().getServerLog().mayLackRows();
    }

    private boolean isCatchingUp() {
        ServerLogGate log = context.gateway().getServerLog();
        return !context.gateway().getRecovery().isServing(null) || !log.areRoomsReady() || log.hasUnreturnedRecords();
    }

    /**
     * An upload that no event has ever cited counts as cited, because ciphertext may name it. Without a known uploader, no
     * citation is verified until a peer supplies the manifest.
     */
    private boolean isCited(UploadLedger.Entry entry) {
        if (entry.isForward()) {
            return service.isForwarded(entry.id());
        }
        return entry.userId().equals(UploadLedger.UNKNOWN_UPLOADER)
                ? service.hasCitation(entry.id())
                : service.isCited(entry.id()) || service.isUncitedUpload(entry.id());
    }

    private CompletableFuture<Response> downloadFile(Request request, Session session) {
        MediaId id = parseMediaId(request);
        return openFile(request, session, id)
                .thenApply(manifest -> MediaResponses.createDownload(
                        request, store, id, manifest, () -> openFile(request, session, id)));
    }

    private CompletableFuture<Response> downloadThumbnail(Request request, Session session) {
        MediaId id = parseMediaId(request);
        String method = requireNonNullElse(request.findQueryParameter("method"), "scale");
        int width = request.getQueryInteger("width", 0, Integer.MAX_VALUE);
        int height = request.getQueryInteger("height", 0, Integer.MAX_VALUE);
        if (width == 0 || height == 0 || !(method.equals("scale") || method.equals("crop"))) {
            throw MatrixException.createInvalidParameterError(
                    "query parameters width and height must be positive, and method must be crop or scale");
        }
        ThumbnailSize size = ThumbnailSize.selectSize(width, height, method.equals("crop"));
        return openFile(request, session, id)
                .thenCompose(_ -> thumbnails.getThumbnail(id, size, session.userId()))
                .thenApply(MediaResponses::createThumbnail);
    }

    /** A request that may not wait for the file's server still gets a file that this server has. */
    private CompletableFuture<MediaManifest> openFile(Request request, Session session, MediaId id) {
        int timeoutMillis = request.getQueryInteger("timeout_ms", DEFAULT_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS);
        String originName = request.getPathParameter("serverName");
        RemoteWaits waits = context.remoteWaits();
        return waits.mayWait(session.userId(), originName)
                ? waits.startWait(session.userId(), originName, () -> findFile(originName, session, id, timeoutMillis))
                        .thenApply(manifest -> manifest.orElseThrow(MediaStore::createPendingError))
                : findFile(originName, session, id, 0)
                        .thenApply(manifest -> manifest.orElseThrow(() -> RemoteWaits.createLimitError(originName)));
    }

    private CompletableFuture<Optional<MediaManifest>> findFile(
            String originName, Session session, MediaId id, int timeoutMillis) {
        long deadlineMillis = context.time().getMonotonicMillis() + timeoutMillis;
        Supplier<CompletableFuture<Optional<MediaManifest>>> opener = () -> service.openFile(
                originName,
                id,
                readers.apply(session),
                Math.max(0, deadlineMillis - context.time().getMonotonicMillis()));
        CompletableFuture<Optional<MediaManifest>> result =
                archiver.awaitReturn(id, timeoutMillis).thenCompose(_ -> opener.get());
        if (archiver.isAwaitingChunks(id)) {
            // A member's cached copy can arrive long before the log has returned all uploads.
            var _ = opener.get().thenAccept(manifest -> manifest.ifPresent(_ -> result.complete(manifest)));
        }
        return result.exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                failure.getCause() instanceof MediaTooLargeException cause
                        ? MatrixException.createTooLargeError(String.valueOf(cause.getMessage()))
                        : failure));
    }

    private static MediaId parseMediaId(Request request) {
        try {
            return new MediaId(request.getPathParameter("mediaId"));
        } catch (MalformedDataException e) {
            throw MatrixException.createNotFoundError("no such file: " + e.getMessage());
        }
    }
}
