package org.dunmore.weft.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.dunmore.weft.server.cli.LocalFederation.waitUntil;

import java.io.File;
import java.net.Socket;
import java.net.URI;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class UploadLoginTest extends FederationFixture {
    @Test
    void uploadThatEndsAfterASuspensionIsDiscarded() throws Exception {
        URI uri = URI.create(alice.baseUrl());
        try (Socket socket = new Socket(uri.getHost(), uri.getPort())) {
            String head = "POST /_matrix/media/v3/upload HTTP/1.1\r\nHost: north\r\nConnection: close\r\n"
                    + "Authorization: Bearer " + alice.token() + "\r\nContent-Length: 1000001\r\n\r\n";
            socket.getOutputStream().write(head.getBytes(UTF_8));
            socket.getOutputStream().write(new byte[1_000_000]);
            waitUntil(() -> countUploadFiles() == 1);

            runOn("north", "user", "suspend", "alice");
            socket.getOutputStream().write(0);

            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 401");
        }
        waitUntil(() -> countUploadFiles() == 0);
    }

    private int countUploadFiles() {
        File uploads = directory.resolve("north/data/media/uploads").toFile();
        return Objects.requireNonNullElse(uploads.list(), new String[0]).length;
    }
}
