package org.dunmore.weft.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.net.URLDecoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.dunmore.weft.server.storage.CommitGate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps a method and a path to a handler, and a handler's exception to a response.
 *
 * <p>In a pattern, <code>{name}</code> matches one segment. A literal segment takes precedence over a parameter.
 */
public final class Router {
    private static final Logger LOG = LoggerFactory.getLogger(Router.class);

    private final PathNode root = new PathNode();
    private final Map<Pattern, Integer> bodyLimits = new LinkedHashMap<>();
    private final WaitingBodies waitingBodies = new WaitingBodies();
    private Function<Throwable, Throwable> exceptionMapper = exception -> exception;
    private Interceptor interceptor = (request, handler) -> handler.handleRequest(request);
    private Function<Request, String> clientIdentifier = request -> request.getAddressId(Set.of());

    private Supplier<Consumer<Throwable>> failureHandlerFactory = () -> _ -> {};

    public Router addRoute(String method, String pattern, Handler handler) {
        return addAsyncRoute(
                method, pattern, request -> CompletableFuture.completedFuture(handler.handleRequest(request)));
    }

    public Router addAsyncRoute(String method, String pattern, AsyncHandler handler) {
        Map<String, Integer> parameterIndexes = new HashMap<>();
        String[] segments = pattern.split("/", -1);
        for (int i = 0; i < segments.length; i++) {
            if (segments[i].startsWith("{")) {
                parameterIndexes.put(segments[i].substring(1, segments[i].length() - 1), i);
            }
        }
        if (openNode(segments).routes.put(method, new Route(method + " " + pattern, handler, parameterIndexes))
                != null) {
            throw new IllegalArgumentException("duplicate route " + method + " " + pattern);
        }
        // The record check reads these lines, and fails if it calls no such route.
        LOG.debug("added the route {} {}", method, pattern);
        return this;
    }

    /**
     * Adds a POST route without parameters whose body is not buffered. {@code sinkFactory} runs when the head has arrived,
     * and may throw {@link MatrixException}.
     */
    public void addStreamingRoute(String path, Function<Request, BodySink> sinkFactory) {
        addAsyncRoute(
                "POST", path, request -> requireNonNull(request.getBodySink()).finishBody());
        openNode(path.split("/", -1)).sinkFactory = sinkFactory;
    }

    /** Returns the sink for the body of {@code request}, or null unless it matches a streaming route. */
    @Nullable
    BodySink openBodySink(Request request) {
        PathNode node = request.getMethod().equals("POST")
                ? findNode(root, request.getRawPath().split("/", -1), 0)
                : null;
        return node == null || node.sinkFactory == null ? null : node.sinkFactory.apply(request);
    }

    /** Serves every route under {@code prefix} also with {@code aliasSegment} as the prefix's last segment. */
    public void addAlias(String prefix, String aliasSegment) {
        String[] segments = prefix.split("/", -1);
        openNode(Arrays.copyOf(segments, segments.length - 1)).children.put(aliasSegment, openNode(segments));
    }

    /** Sets the function that turns the handlers' other exceptions into a {@link MatrixException}, where one applies. */
    public void setExceptionMapper(Function<Throwable, Throwable> mapper) {
        exceptionMapper = mapper;
    }

    /**
     * Sets the function that returns the user ID of a request, or its {@link Request#getAddressId} if it has no valid
     * login. It is called before the body arrives.
     */
    public void setClientIdentifier(Function<Request, String> identifier) {
        clientIdentifier = identifier;
    }

    String identifyClient(Request request) {
        return clientIdentifier.apply(request);
    }

    /** Permits bodies of {@code maxBytes} in the requests whose path starts with a match of {@code pathPrefix}. */
    public void raiseBodyLimit(Pattern pathPrefix, int maxBytes) {
        bodyLimits.put(pathPrefix, maxBytes);
    }

    int getMaxBodyBytes(String uri, int defaultBytes) {
        for (Map.Entry<Pattern, Integer> limit : bodyLimits.entrySet()) {
            if (limit.getKey().matcher(uri).lookingAt()) {
                return limit.getValue();
            }
        }
        return defaultBytes;
    }

    public void setInterceptor(Interceptor value) {
        interceptor = value;
    }

    /** Keeps {@code commitGate} from committing the writes of a handler that throws an unexpected exception. */
    void setCommitGate(CommitGate commitGate) {
        failureHandlerFactory = commitGate::startTask;
    }

    /** Runs the matching handler, and passes exactly one response to {@code responder}. It does not retain the request. */
    public void routeRequest(Request request, Consumer<Response> responder) {
        Route route;
        try {
            route = findRoute(request);
        } catch (MatrixException e) {
            responder.accept(toResponse("routing", e, _ -> {}));
            return;
        }
        Consumer<Throwable> failureHandler = failureHandlerFactory.get();
        CompletableFuture<Response> future;
        try {
            future = runHandler(request, route);
        } catch (RuntimeException | LinkageError | StackOverflowError e) {
            future = CompletableFuture.failedFuture(e);
        }
        // A later failure belongs to another task. The writes in between may be those of other requests.
        Consumer<Throwable> currentTaskHandler = future.isDone() ? failureHandler : _ -> {};
        var _ = future.whenComplete((response, exception) ->
                responder.accept(exception == null ? response : toResponse(route.name, exception, currentTaskHandler)));
    }

    /** Counts a large body until the handler finishes, which may be after the client has disconnected. */
    private CompletableFuture<Response> runHandler(Request request, Route route) {
        if (request.getMethod().equals("GET") || request.getMethod().equals("HEAD")) {
            // No handler reads it, and a canceled long poll never finishes.
            request.setBody(new byte[0]);
            return EvictedReads.retryRead(() -> interceptor.interceptRequest(request, route.handler));
        }
        int byteCount = request.getBody().length;
        if (byteCount <= ClientShare.GUARANTEED_REQUEST_BYTES) {
            return interceptor.interceptRequest(request, route.handler);
        }
        String clientId = identifyClient(request);
        waitingBodies.requireCapacity(clientId, route.name, byteCount);
        CompletableFuture<Response> future = interceptor.interceptRequest(request, route.handler);
        WaitingBodies.Body body = new WaitingBodies.Body(request, clientId, route.name, byteCount);
        waitingBodies.addBody(body);
        var _ = future.whenComplete((_, _) -> waitingBodies.removeBody(body));
        return future;
    }

    private Route findRoute(Request request) {
        String[] segments = request.getRawPath().split("/", -1);
        PathNode node = findNode(root, segments, 0);
        if (node == null) {
            throw new MatrixException(404, "M_UNRECOGNIZED", "this server has no endpoint at the request's path");
        }
        Route route = node.routes.get(request.getMethod().equals("HEAD") ? "GET" : request.getMethod());
        if (route == null) {
            throw new MatrixException(405, "M_UNRECOGNIZED", "this endpoint accepts only " + node.routes.keySet());
        }
        Map<String, String> parameters = new HashMap<>();
        route.parameterIndexes.forEach((name, index) -> parameters.put(name, decodeSegment(segments[index])));
        request.setPathParameters(parameters.isEmpty() ? Map.of() : parameters);
        return route;
    }

    private static @Nullable PathNode findNode(@Nullable PathNode node, String[] segments, int index) {
        if (node == null) {
            return null;
        }
        if (index == segments.length) {
            return node.routes.isEmpty() ? null : node;
        }
        PathNode match = findNode(node.children.get(segments[index]), segments, index + 1);
        return match != null ? match : findNode(node.children.get(PathNode.PARAMETER), segments, index + 1);
    }

    private PathNode openNode(String[] segments) {
        PathNode node = root;
        for (String segment : segments) {
            String key = segment.startsWith("{") ? PathNode.PARAMETER : segment;
            node = node.children.computeIfAbsent(key, _ -> new PathNode());
        }
        return node;
    }

    private static String decodeSegment(String segment) {
        try {
            return Request.decodeUtf8(
                    segment.indexOf('%') < 0 ? segment : URLDecoder.decode(segment.replace("+", "%2B"), ISO_8859_1));
        } catch (IllegalArgumentException e) {
            throw MatrixException.createInvalidParameterError("the path has an invalid percent-encoding");
        }
    }

    private Response toResponse(String routeName, Throwable exception, Consumer<Throwable> failureHandler) {
        Throwable cause = exception instanceof CompletionException ? requireNonNull(exception.getCause()) : exception;
        if (exceptionMapper.apply(cause) instanceof MatrixException matrixException) {
            return matrixException.toResponse();
        }
        LOG.error("{} failed", routeName, cause);
        failureHandler.accept(cause);
        return new MatrixException(500, "M_UNKNOWN", "internal error; the server's log has the cause").toResponse();
    }

    /** Answers a request at once, on the event loop. */
    @FunctionalInterface
    public interface Handler {
        Response handleRequest(Request request);
    }

    /** Answers a request later. The future must complete on the event loop, unless the client has disconnected. */
    @FunctionalInterface
    public interface AsyncHandler {
        CompletableFuture<Response> handleRequest(Request request);
    }

    /** Decides when the matching handler runs, and may replace its result. */
    @FunctionalInterface
    public interface Interceptor {
        CompletableFuture<Response> interceptRequest(Request request, AsyncHandler handler);
    }

    private record Route(String name, AsyncHandler handler, Map<String, Integer> parameterIndexes) {}

    private static final class PathNode {
        /** The key of the child for a parameter. No segment can equal it. */
        static final String PARAMETER = "/";

        final Map<String, PathNode> children = new HashMap<>();
        final Map<String, Route> routes = new TreeMap<>();

        @Nullable
        Function<Request, BodySink> sinkFactory;
    }
}
