package org.dunmore.weft.server.admin;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Response;
import org.jspecify.annotations.Nullable;

/** Creates the consistent copy from which {@code weft backup} reads. */
record CheckpointEndpoint(AdminContext context) {
    CompletableFuture<Response> createCheckpoint() {
        return context.committer()
                .awaitDurable()
                .thenApplyAsync(
                        _ -> {
                            context.database().repairAndVerifyFiles();
                            return context.database().createCheckpoint();
                        },
                        Thread.ofPlatform().name("weft-checkpoint")::start)
                .handleAsync(
                        CheckpointEndpoint::createResponse, context.server().eventLoop());
    }

    private static Response createResponse(Path directory, @Nullable Throwable failure) {
        if (failure != null) {
            throw new MatrixException(
                    500,
                    "M_UNKNOWN",
                    String.valueOf(requireNonNull(failure.getCause()).getMessage()));
        }
        return Response.fromJson(Map.of("name", String.valueOf(directory.getFileName())));
    }
}
