package org.dunmore.weft.server.client;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.http.MatrixException;
import org.dunmore.weft.server.http.Request;
import org.jspecify.annotations.Nullable;

/** The URL under which a client reaches this server, possibly through reverse proxies. */
final class PublicUrl {
    private static final Pattern HOST_PATTERN = Pattern.compile("[A-Za-z0-9.:\\[\\]_-]{1,255}");

    private PublicUrl() {}

    static String getUrl(ServerConfig.Client config, Request request) {
        if (!config.publicUrl().isEmpty()) {
            return config.publicUrl();
        }
        String forwardedHost = config.trustedProxies().contains(request.getRemoteAddress())
                ? findForwardedValue(request, "host")
                : null;
        String host = forwardedHost != null ? forwardedHost : request.findHeader("host");
        if (host == null || !HOST_PATTERN.matcher(host).matches()) {
            throw MatrixException.createInvalidParameterError(
                    "the Host header, or the host that a proxy forwarded, is missing or malformed");
        }
        boolean isSecure = config.tls() != null || "https".equalsIgnoreCase(findForwardedValue(request, "proto"));
        return (isSecure ? "https://" : "http://") + host;
    }

    /** Each proxy appends what it received, so the first element describes the client's request. */
    private static @Nullable String findForwardedValue(Request request, String name) {
        String values = request.findHeader("x-forwarded-" + name);
        if (values != null) {
            return values.split(",", 2)[0].strip();
        }
        String elements = request.findHeader("forwarded");
        Matcher pair = Pattern.compile("(?i)^(?:[^,]*;)?\\s*" + name + "=\"?([^\";,\\s]*)")
                .matcher(elements == null ? "" : elements);
        return pair.find() ? pair.group(1) : null;
    }
}
