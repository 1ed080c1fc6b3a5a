package org.dunmore.weft.server.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.regex.Pattern;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Response;
import org.dunmore.weft.server.http.Router;

/** Serves the built-in web client. The build copies its files from {@code web/src/main} into the jar. */
final class WebClient {
    private static final Pattern FILE_NAME = Pattern.compile("[a-z-]+\\.(js|css)");
    private static final String CONTENT_SECURITY_POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; "
            + "connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
            + "require-trusted-types-for 'script'; trusted-types 'none'";

    private WebClient() {}

    static void addRoutes(Router router) {
        router.addRoute("GET", "/", _ -> readFile("index.html", "text/html"));
        router.addRoute("GET", "/_weft/web/{name}", request -> {
            String name = request.getPathParameter("name");
            if (!FILE_NAME.matcher(name).matches()) {
                throw createNotFoundError();
            }
            return readFile(name, name.endsWith(".js") ? "text/javascript" : "text/css");
        });
    }

    private static Response readFile(String name, String mediaType) {
        try (InputStream stream = WebClient.class.getResourceAsStream("/web/" + name)) {
            if (stream == null) {
                throw createNotFoundError();
            }
            return Response.fromBytes(mediaType + "; charset=utf-8", stream.readAllBytes())
                    .withHeader("content-security-policy", CONTENT_SECURITY_POLICY)
                    .withHeader("x-content-type-options", "nosniff")
                    .withHeader("referrer-policy", "no-referrer");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static MatrixException createNotFoundError() {
        return MatrixException.createNotFoundError("the web client has no such file");
    }
}
