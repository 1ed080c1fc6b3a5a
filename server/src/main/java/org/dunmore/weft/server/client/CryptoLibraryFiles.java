package org.dunmore.weft.server.client;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.dunmore.weft.server.http.ContentCoding;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.dunmore.weft.server.http.Router;
import org.jspecify.annotations.Nullable;

/**
 * Serves matrix-sdk-crypto-wasm to the web client, from the gzip files that {@code scripts/build.sh} packs into a jar.
 * Their URLs hold the library's version, so a browser keeps them across releases of the server.
 */
final class CryptoLibraryFiles {
    private static final Pattern VERSION = Pattern.compile("[0-9]{1,4}(\\.[0-9]{1,4}){2}");
    private static final Map<String, String> MEDIA_TYPES_BY_NAME = Map.of(
            "matrix_sdk_crypto_wasm_bg.js", "text/javascript; charset=utf-8",
            "matrix_sdk_crypto_wasm_bg.wasm", "application/wasm");
    private static final int CHUNK_BYTES = 64 << 10;

    /** Takes 1.9 MB once a browser has asked for both files. */
    private static final Map<String, byte[]> GZIP_BYTES_BY_RESOURCE = new ConcurrentHashMap<>();

    private CryptoLibraryFiles() {}

    static void addRoutes(Router router) {
        router.addRoute("GET", "/_weft/crypto/{version}/{name}", CryptoLibraryFiles::getFile);
    }

    private static Response getFile(Request request) {
        String version = request.getPathParameter("version");
        String name = request.getPathParameter("name");
        String mediaType = MEDIA_TYPES_BY_NAME.get(name);
        byte[] gzipBytes = mediaType != null && VERSION.matcher(version).matches()
                ? GZIP_BYTES_BY_RESOURCE.computeIfAbsent(
                        "/crypto/" + version + "/" + name + ".gz", CryptoLibraryFiles::readResource)
                : null;
        if (mediaType == null || gzipBytes == null) {
            throw MatrixException.createNotFoundError("this release has no such file of the encryption library");
        }
        boolean acceptsGzip = ContentCoding.GZIP.isAcceptedByHeader(request.findHeader("accept-encoding"));
        InputStream input = acceptsGzip ? new ByteArrayInputStream(gzipBytes) : openDecompressor(gzipBytes);
        return Response.fromChunks(mediaType, () -> readChunk(input))
                .withCoding(acceptsGzip ? ContentCoding.GZIP : ContentCoding.IDENTITY)
                .withHeader("cache-control", WebClient.CACHE_POLICY)
                .withHeader("x-content-type-options", "nosniff");
    }

    private static byte @Nullable [] readResource(String name) {
        try (InputStream stream = CryptoLibraryFiles.class.getResourceAsStream(name)) {
            return stream == null ? null : stream.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static InputStream openDecompressor(byte[] gzipBytes) {
        try {
            return new GZIPInputStream(new ByteArrayInputStream(gzipBytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte @Nullable [] readChunk(InputStream input) {
        try {
            byte[] chunk = input.readNBytes(CHUNK_BYTES);
            return chunk.length == 0 ? null : chunk;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
