package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetAddress;
import java.util.List;
import java.util.Set;
import org.dunmore.weft.server.config.ServerConfig;
import org.dunmore.weft.server.http.Request;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PublicUrlTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | '' | x-forwarded-host: chat.test, edge & x-forwarded-proto: https | https://chat.test
            true  | '' | x-forwarded-proto: HTTPS, http | https://backend:8008
            true  | '' | forwarded: for=192.0.2.1;Host="chat.test:8443";proto=https, host=edge | https://chat.test:8443
            true  | '' | forwarded: for=192.0.2.1, host=edge;proto=https | http://backend:8008
            false | '' | x-forwarded-host: other.test | http://backend:8008
            true  | https://set.test/chat | x-forwarded-host: chat.test | https://set.test/chat
            """)
    void urlIsThatOfTheClientsRequest(boolean isTrusted, String setting, String headers, String expected) {
        InetAddress proxy = InetAddress.getLoopbackAddress();
        var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/");
        head.headers().add("host", "backend:8008");
        for (String header : headers.split(" & ", -1)) {
            String[] parts = header.split(": ", 2);
            head.headers().add(parts[0], parts[1]);
        }
        var config = new ServerConfig.Client(
                null,
                null,
                false,
                isTrusted ? Set.of(proxy) : Set.of(),
                setting,
                null,
                0,
                List.of(),
                List.of(),
                null,
                null);

        assertThat(PublicUrl.getUrl(config, new Request(head, new byte[0], proxy)))
                .isEqualTo(expected);
    }
}
