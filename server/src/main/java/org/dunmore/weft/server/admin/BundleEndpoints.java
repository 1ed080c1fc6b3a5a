package org.dunmore.weft.server.admin;

import java.util.Base64;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.federation.bundle.BundleExport;
import org.dunmore.weft.federation.bundle.BundleImport;
import org.dunmore.weft.server.client.common.ClientErrors;
import org.dunmore.weft.server.client.common.JsonFields;
import org.dunmore.weft.server.client.common.LruMap;
import org.dunmore.weft.server.http.EvictedReads;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;

/** The admin API behind {@code weft bundle}. The command moves the bytes, because the server may not see the stick. */
final class BundleEndpoints {
    /** A further export or import ends the least recently used one. */
    private static final int MAX_TRANSFERS = 4;

    private static final long SLICE_NANOS = 5_000_000;

    /** Exceeds the wait after a start plus the delay of a confirmation, so that a transfer includes the due erasures. */
    private static final int ERASER_TIMEOUT_MILLIS = 10_000;

    private final AdminContext context;
    private final DiskPurger sliceRunner;
    private final Map<String, BundleExport> exports = new LruMap<>(MAX_TRANSFERS);
    private final Map<String, BundleImport> imports = new LruMap<>(MAX_TRANSFERS);

    BundleEndpoints(AdminContext context, DiskPurger sliceRunner) {
        this.context = context;
        this.sliceRunner = sliceRunner;
    }

    CompletableFuture<Response> startExport(Request request) {
        JsonFields body = JsonFields.parseBody(request);
        return sliceRunner.awaitEraser(ERASER_TIMEOUT_MILLIS).thenApply(_ -> createExport(body));
    }

    private Response createExport(JsonFields body) {
        String certificate = body.findString("certificate");
        try {
            return addTransfer(
                    exports,
                    context.node()
                            .getBundles()
                            .startExport(
                                    body.getString("server_name"),
                                    certificate == null
                                            ? null
                                            : Base64.getDecoder().decode(certificate),
                                    body.getBoolean("whole_history", false)));
        } catch (MalformedDataException | IllegalArgumentException e) {
            throw MatrixException.createInvalidParameterError("cannot write a bundle: " + e.getMessage());
        }
    }

    Response streamExport(Request request) {
        return Response.fromChunks(
                "application/octet-stream", EvictedReads.retryChunks(getTransfer(exports, request)::readChunk));
    }

    Response finishExport(Request request) {
        BundleExport.Summary summary = getTransfer(exports, request).getSummary();
        exports.remove(request.getPathParameter("id"));
        return Response.fromJson(ServerStatus.MAPPER.writeValueAsBytes(summary));
    }

    CompletableFuture<Response> startImport() {
        return sliceRunner
                .awaitEraser(ERASER_TIMEOUT_MILLIS)
                .thenApply(_ -> addTransfer(imports, context.node().getBundles().startImport()));
    }

    CompletableFuture<Response> importPart(Request request) {
        BundleImport bundle = getTransfer(imports, request);
        ClientErrors.requireStorage(context.server());
        bundle.addBytes(request.getBody());
        return sliceRunner
                .repeatSlice(() -> runSlices(bundle), 1)
                .thenApply(_ -> Response.fromJson(
                        Map.of("new_event_count", bundle.getNewEventCount(), "ended", bundle.hasEnded())));
    }

    Response finishImport(Request request) {
        BundleImport.Report report = getTransfer(imports, request).finishImport();
        imports.remove(request.getPathParameter("id"));
        return Response.fromJson(ServerStatus.MAPPER.writeValueAsBytes(report));
    }

    private static boolean runSlices(BundleImport bundle) {
        long startNanos = System.nanoTime();
        while (bundle.runSlice()) {
            if (System.nanoTime() - startNanos > SLICE_NANOS) {
                return true;
            }
        }
        return false;
    }

    private static <T> Response addTransfer(Map<String, T> transfers, T transfer) {
        String id = UUID.randomUUID().toString();
        transfers.put(id, transfer);
        return Response.fromJson(Map.of("id", id));
    }

    private static <T> T getTransfer(Map<String, T> transfers, Request request) {
        T transfer = transfers.get(request.getPathParameter("id"));
        if (transfer == null) {
            throw MatrixException.createNotFoundError("the bundle transfer has ended: the server restarted, or over "
                    + MAX_TRANSFERS + " ran at once; start it again");
        }
        return transfer;
    }
}
