package org.dunmore.weft.server.client.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import org.dunmore.weft.server.client.fixture.TwoServerRoom;
import org.dunmore.weft.server.http.Request;
import org.dunmore.weft.server.http.Response;
import org.junit.jupiter.api.Test;

class AnsweredSyncTest extends TwoServerRoom {
    /** The request's disconnect listener keeps its poll reachable, as a queued task does. */
    @Test
    void answeredPollDoesNotRetainItsResponse() {
        HttpRequest head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/_matrix/client/v3/sync");
        head.headers().add("authorization", "Bearer " + alice.id());
        Request request = new Request(head, new byte[0], InetAddress.getLoopbackAddress());
        List<WeakReference<Response>> responses = new ArrayList<>();

        west.router.routeRequest(request, response -> responses.add(new WeakReference<>(response)));
        west.runTasks();
        try {
            System.gc();
        } finally {
            Reference.reachabilityFence(request);
        }

        assertThat(responses).singleElement().matches(response -> response.refersTo(null));
    }
}
