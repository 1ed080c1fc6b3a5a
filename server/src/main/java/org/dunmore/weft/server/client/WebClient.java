package org.dunmore.weft.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.HexFormat;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.dunmore.weft.core.crypto.Sha256;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.dunmore.weft.server.http.Router;

/**
 * Serves the built-in web client. The build copies its files from {@code web/src/main} into the jar. Their URLs hold a
 * hash of all files, so browsers cache them without revalidation and can open the page without a connection.
 */
final class WebClient {
    private static final String PATH_PREFIX = "/_weft/web/";
    private static final String PREACT_DIRECTORY = "/META-INF/resources/webjars/preact/10.26.4/";
    private static final Pattern MODULE_IMPORT = Pattern.compile(" from \"(\\.[^\"]+)\";");
    private static final String CONTENT_SECURITY_POLICY = "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; "
            + "style-src 'self'; connect-src 'self'; img-src data: blob:; media-src blob:; "
            + "base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
            + "require-trusted-types-for 'script'; trusted-types notification-worker";

    /** Also applies to the page, which compares its version with the server's at each start. */
    static final String CACHE_POLICY = "private, max-age=31536000, immutable";

    private final Map<String, String> textsByPath = new TreeMap<>();
    private final String version;
    private final String page;

    private WebClient() {
        addModule("main.js");
        // Preloading requests all modules at once, instead of in one round trip for each level of imports.
        String template = readResource("/web/index.html")
                .replace(
                        "<!-- module preloads -->",
                        textsByPath.keySet().stream()
                                .map(path -> "<link rel=\"modulepreload\" href=\"" + PATH_PREFIX + path + "\">")
                                .collect(Collectors.joining()));
        textsByPath.put("style.css", readResource("/web/style.css"));
        textsByPath.put("notification-worker.js", readResource("/web/notification-worker.js"));
        textsByPath.put("preact.js", readResource(PREACT_DIRECTORY + "dist/preact.umd.js"));
        textsByPath.put("preact-hooks.js", readResource(PREACT_DIRECTORY + "hooks/dist/hooks.umd.js"));
        version = HexFormat.of()
                .formatHex(Sha256.hash((CONTENT_SECURITY_POLICY + template + textsByPath).getBytes(UTF_8)), 0, 6);
        page = template.replace(PATH_PREFIX, PATH_PREFIX + version + "/");
    }

    static void addRoutes(Router router) {
        CryptoLibraryFiles.addRoutes(router);
        router.addRoute(
                "GET",
                "/",
                _ -> createResponse(Holder.INSTANCE.page, "text/html", CACHE_POLICY)
                        .withHeader("content-security-policy", CONTENT_SECURITY_POLICY)
                        .withHeader("referrer-policy", "no-referrer"));
        router.addRoute("GET", PATH_PREFIX + "{version}/{name}", request -> Holder.INSTANCE.getFile(request, ""));
        router.addRoute(
                "GET",
                PATH_PREFIX + "{version}/{directory}/{name}",
                request -> Holder.INSTANCE.getFile(request, request.getPathParameter("directory") + "/"));
    }

    /** A cached page of another version gets the present file, so that it can start and replace itself. */
    private Response getFile(Request request, String directory) {
        String path = directory + request.getPathParameter("name");
        String text = textsByPath.get(path);
        if (text == null) {
            throw MatrixException.createNotFoundError("the web client has no such file");
        }
        return createResponse(
                text,
                path.endsWith(".js") ? "text/javascript" : "text/css",
                request.getPathParameter("version").equals(version) ? CACHE_POLICY : "no-store");
    }

    /** Adds the module at {@code path} and, recursively, those that it imports. */
    private void addModule(String path) {
        if (!textsByPath.containsKey(path)) {
            String source = readResource("/web/" + path);
            textsByPath.put(path, source);
            MODULE_IMPORT
                    .matcher(source)
                    .results()
                    .forEach(match ->
                            addModule(URI.create(path).resolve(match.group(1)).getPath()));
        }
    }

    private static Response createResponse(String text, String mediaType, String cachePolicy) {
        return Response.fromBytes(mediaType + "; charset=utf-8", text.getBytes(UTF_8))
                .withHeader("cache-control", cachePolicy)
                .withHeader("x-content-type-options", "nosniff");
    }

    private static String readResource(String name) {
        try (InputStream stream = requireNonNull(WebClient.class.getResourceAsStream(name), name)) {
            return new String(stream.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Defers reading the files until the first request. */
    private static final class Holder {
        static final WebClient INSTANCE = new WebClient();
    }
}
