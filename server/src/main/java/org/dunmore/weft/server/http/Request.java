package org.dunmore.weft.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.codec.Utf8;
import org.jspecify.annotations.Nullable;

/** A complete HTTP request. Accessors throw {@link MatrixException} for a missing or malformed value. */
public final class Request {
    /** Some proxies append the client's port to its address in {@code X-Forwarded-For}. */
    private static final Pattern ADDRESS_WITH_PORT = Pattern.compile("^(\\[[^\\]]*]|[^:]*):[0-9]{1,5}$");

    private static final String BEARER_PREFIX = "Bearer ";
    private static final Pattern INTEGER = Pattern.compile("[0-9]{1,18}");

    private final String method;
    private final String uri;
    private final ContentCoding coding;
    private byte[] body;
    private final InetAddress remoteAddress;
    private final HttpHeaders headers;
    private @Nullable QueryStringDecoder decodedUri;
    private Map<String, String> pathParameters = Map.of();
    private Runnable disconnectListener = () -> {};
    private Runnable changeListener = () -> {};
    private @Nullable String tokenHash;
    private @Nullable BodySink bodySink;
    private int retainedBytes;
    private boolean bodyEvictable;
    private @Nullable MatrixException evictionError;
    private Executor executor = Runnable::run;

    public Request(HttpRequest head, byte[] body, InetAddress remoteAddress) {
        method = head.method().name();
        uri = head.uri();
        headers = head.headers();

        coding = ContentCoding.selectCoding(head.headers().get(HttpHeaderNames.ACCEPT_ENCODING, ""));
        this.body = body;
        this.remoteAddress = remoteAddress;
    }

    public String getMethod() {
        return method;
    }

    /** Returns the path without the query, still percent-encoded. */
    public String getRawPath() {
        return decodeUri().rawPath();
    }

    /** Returns the decoded segment that matched <code>{name}</code> in the route's pattern. */
    public String getPathParameter(String name) {
        return requireNonNull(pathParameters.get(name), name);
    }

    public @Nullable String findPathParameter(String name) {
        return pathParameters.get(name);
    }

    /** Parses a path parameter with a function that throws {@link MalformedDataException}, such as {@code RoomId::parse}. */
    public <T> T parsePathParameter(String name, Function<String, T> parser) {
        try {
            return parser.apply(getPathParameter(name));
        } catch (MalformedDataException e) {
            throw MatrixException.createInvalidParameterError("path parameter " + name + ": " + e.getMessage());
        }
    }

    public List<String> getQueryParameters(String name) {
        return getRawQueryParameters(name).stream().map(Request::decodeUtf8).toList();
    }

    public @Nullable String findQueryParameter(String name) {
        List<String> values = getRawQueryParameters(name);
        return values.isEmpty() ? null : decodeUtf8(values.getFirst());
    }

    public String getQueryParameter(String name) {
        String value = findQueryParameter(name);
        if (value == null) {
            throw MatrixException.createMissingParameterError(name);
        }
        return value;
    }

    /** Returns a non-negative integer parameter, reduced to {@code maxValue} if it is greater. */
    public int getQueryInteger(String name, int defaultValue, int maxValue) {
        String value = findQueryParameter(name);
        if (value != null && !INTEGER.matcher(value).matches()) {
            throw MatrixException.createInvalidParameterError(
                    "query parameter " + name + " must be a non-negative integer");
        }
        return value == null ? defaultValue : (int) Math.min(Long.parseLong(value), maxValue);
    }

    /** Returns false for a missing parameter. */
    public boolean getQueryBoolean(String name) {
        String value = findQueryParameter(name);
        if (value != null && !value.equalsIgnoreCase("true") && !value.equalsIgnoreCase("false")) {
            throw MatrixException.createInvalidParameterError("query parameter " + name + " must be true or false");
        }
        return Boolean.parseBoolean(value);
    }

    public InetAddress getRemoteAddress() {
        return remoteAddress;
    }

    public @Nullable String findHeader(String name) {
        return headers.get(name);
    }

    /** Returns the token of the {@code Authorization} header or of the query parameter {@code access_token}. */
    public String getAccessToken() {
        String authorization = headers.get(HttpHeaderNames.AUTHORIZATION);
        String token =
                authorization != null && authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
                        ? authorization.substring(BEARER_PREFIX.length())
                        : findQueryParameter("access_token");
        if (token == null) {
            throw new MatrixException(401, "M_MISSING_TOKEN", "the request has no access token");
        }
        return token;
    }

    /** Returns the result of {@code hashFunction} for {@link #getAccessToken}. Only the first call computes it. */
    public String getTokenHash(UnaryOperator<String> hashFunction) {
        if (tokenHash == null) {
            tokenHash = hashFunction.apply(getAccessToken());
        }
        return tokenHash;
    }

    /** Returns the coding for a large response to this request. */
    public ContentCoding getResponseCoding() {
        return coding;
    }

    /** Throws {@link MatrixException} if the body has been evicted. */
    public byte[] getBody() {
        if (evictionError != null) {
            throw evictionError;
        }
        return body;
    }

    /** Lets other clients' requests evict the body while the handler waits. The handler must keep no part of it meanwhile. */
    public void permitBodyEviction() {
        bodyEvictable = true;
    }

    boolean isBodyEvictable() {
        return bodyEvictable;
    }

    void evictBody(MatrixException error) {
        body = new byte[0];
        evictionError = error;
    }

    /**
     * Returns a key for the client's IPv4 address or IPv6 prefix. Each of {@code trustedProxies} appends its peer to
     * {@code X-Forwarded-For}, so the client is the last address there that is not one of them.
     */
    public String getAddressId(Set<InetAddress> trustedProxies) {
        InetAddress address = remoteAddress;
        if (trustedProxies.contains(address)) {
            String[] hops = String.join(",", headers.getAll("x-forwarded-for")).split(",", -1);
            for (int i = hops.length - 1; i >= 0 && trustedProxies.contains(address); i--) {
                InetAddress hop = NetUtil.createInetAddressFromIpAddressString(
                        ADDRESS_WITH_PORT.matcher(hops[i].strip()).replaceFirst("$1"));
                if (hop == null) {
                    break;
                }
                address = hop;
            }
        }
        return ClientIds.fromAddress(address);
    }

    /** Returns an executor whose tasks run on the event loop in this client's share of time, even after a disconnect. */
    public Executor getExecutor() {
        return executor;
    }

    /** Sets the callback that runs if the connection closes before the response. */
    public void setDisconnectListener(Runnable listener) {
        disconnectListener = listener;
        changeListener.run();
    }

    /**
     * Counts {@code byteCount} bytes of heap, which the handler holds until it responds, as buffered input of the
     * client.
     */
    public void addRetainedBytes(int byteCount) {
        retainedBytes += byteCount;
        changeListener.run();
    }

    /** Returns the bytes that were added since the last call. */
    int takeRetainedBytes() {
        int byteCount = retainedBytes;
        retainedBytes = 0;
        return byteCount;
    }

    /** Sets the callback for later calls of {@link #setDisconnectListener} and {@link #addRetainedBytes}. */
    void setChangeListener(Runnable listener) {
        changeListener = listener;
    }

    Runnable getDisconnectListener() {
        return disconnectListener;
    }

    void setBody(byte[] newBody) {
        body = newBody;
    }

    @Nullable
    BodySink getBodySink() {
        return bodySink;
    }

    void setBodySink(@Nullable BodySink sink) {
        bodySink = sink;
    }

    public void setExecutor(Executor newExecutor) {
        executor = newExecutor;
    }

    void setPathParameters(Map<String, String> parameters) {
        pathParameters = parameters;
    }

    /**
     * Decodes a part of the URI in which each character is one byte. A replacement character for invalid bytes would
     * make different transaction IDs equal.
     */
    static String decodeUtf8(String bytes) {
        String text = Utf8.decode(bytes.getBytes(ISO_8859_1));
        if (text == null) {
            throw MatrixException.createInvalidParameterError("the path or the query is not valid UTF-8");
        }
        return text;
    }

    private List<String> getRawQueryParameters(String name) {
        try {
            return decodeUri().parameters().getOrDefault(name, List.of());
        } catch (IllegalArgumentException e) {
            throw MatrixException.createInvalidParameterError("the query has an invalid percent-encoding");
        }
    }

    private QueryStringDecoder decodeUri() {
        if (decodedUri == null) {
            decodedUri = QueryStringDecoder.builder()
                    .charset(ISO_8859_1)
                    .semicolonIsNormalChar(true)
                    .build(uri);
        }
        return decodedUri;
    }
}
