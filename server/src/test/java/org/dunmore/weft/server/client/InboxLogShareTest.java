package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.dunmore.weft.federation.mailbox.MailboxGateway.Availability;
import org.dunmore.weft.server.client.ApiFixture.User;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class InboxLogShareTest {
    /** The size of the server log at which the replicated uploads are deleted. */
    private static final long UPLOAD_EVICTION_BYTES = 160L << 20;

    @Test
    void toDeviceMessagesOfOneStrangerDisplaceNoUpload() {
        ApiFixture server = new ApiFixture("a.test");
        ApiFixture remoteServer = new ApiFixture("b.test");
        FakeMailbox remoteMailbox = remoteServer.gateway.mailbox;
        remoteMailbox.peers.put("a.test", server.gateway.mailbox);
        remoteMailbox.availabilities.put("a.test", Availability.REACHABLE);
        User stranger = remoteServer.registerUser("stranger");
        server.getAnonymousUser()
                .post("/register", "{'username':'amal','password':'password','auth':{'type':'m.login.dummy'}}")
                .assertOk();
        IntStream.range(1, 12).forEach(_ -> server.logIn("amal", "password").assertOk());
        String body = "{'messages':{'@amal:a.test':{'*':{'text':'%s'}}}}".formatted("x".repeat(60_000));

        for (int index = 0; index < 250; index++) {
            stranger.put("/sendToDevice/m.test/" + index, body).assertOk();
            remoteMailbox.deliverPayloads();
        }

        long logBytes = ApiFixture.submitToLoop(() -> CompletableFuture.completedFuture(
                        server.gateway.replicatedStore.getIndex().getByteCount()))
                .join();
        assertThat(logBytes < UPLOAD_EVICTION_BYTES)
                .as("the log's %d bytes leave space for uploads", logBytes)
                .isTrue();
    }
}
