package org.dunmore.weft.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.dunmore.weft.core.store.Table;
import org.junit.jupiter.api.Test;

/** No task deletes a large part of an inbox of to-device messages. */
class FullInboxTest {
    private static final int INBOX_CAPACITY = 16_384;
    private static final int MAX_DELETIONS_PER_TASK = 100;

    private final ApiFixture server = new ApiFixture("a.test");
    private final TestDevice sender = new TestDevice(server.registerUser("amal"));
    private final TestDevice recipient = new TestDevice(server.toUser(server.getAnonymousUser()
            .post("/register", "{'username':'bo','password':'password','auth':{'type':'m.login.dummy'}}")));

    @Test
    void logoutHidesTheMessagesAtOnceAndDeletesThemLater() {
        sendMessages(2000);

        assertThat(countRowsAfter(() -> recipient.user.startRequest("POST", "/logout", "{}")))
                .isGreaterThan(2000 - MAX_DELETIONS_PER_TASK);
        ApiFixture.runOnLoop(server::restartServer);
        ApiFixture.runOnLoop(() -> server.storageAvailable = true);
        recipient.user = server.toUser(server.getAnonymousUser()
                .post(
                        "/login",
                        "{'type':'m.login.password','user':'bo','password':'password','device_id':'%s'}"
                                .formatted(recipient.id)));
        TestDevice successor = new TestDevice(recipient.user);
        sender.sendMessage(successor, "new");
        successor.syncToken = "";
        assertThat(successor.readMessages()).containsExactly("new");

        restartWithFreeDisk();
        assertThat(awaitRowCount(1)).isOne();
    }

    @Test
    void overflowIsEvictedInLaterTasks() {
        sendMessages(INBOX_CAPACITY);

        assertThat(countRowsAfter(() -> sender.user.startRequest(
                        "PUT", "/sendToDevice/m.test/last", "{'messages':{'@bo:a.test':{'*':{}}}}")))
                .isGreaterThan(INBOX_CAPACITY - MAX_DELETIONS_PER_TASK);

        restartWithFreeDisk();
        sender.sendMessage(recipient, "restarted");
        assertThat(awaitRowCount(INBOX_CAPACITY * 7 / 8 + 1)).isEqualTo(INBOX_CAPACITY * 7 / 8 + 1);
    }

    private void sendMessages(int count) {
        IntStream.range(0, count).forEach(index -> sender.sendMessage(recipient, "m" + index));
    }

    /** Counts directly after the task of {@code request}, and then fills the disk, which pauses the deletion. */
    private int countRowsAfter(Supplier<CompletableFuture<ApiFixture.Reply>> request) {
        return ApiFixture.submitToLoop(() -> {
                    var _ = request.get();
                    return ApiFixture.submitToLoop(() -> {
                        server.storageAvailable = false;
                        return CompletableFuture.completedFuture(countRows());
                    });
                })
                .join();
    }

    private int countRows() {
        AtomicInteger rowCount = new AtomicInteger();
        ApiFixture.runOnLoop(() -> rowCount.set(
                server.store.listKeys(Table.DEVICE_INBOXES.createKey()).size()));
        return rowCount.get();
    }

    private void restartWithFreeDisk() {
        ApiFixture.runOnLoop(() -> {
            server.storageAvailable = true;
            server.restartServer();
        });
    }

    /** Each iteration lets at least one slice run. */
    private int awaitRowCount(int expectedCount) {
        for (int count = 0; count < 200 && countRows() > expectedCount; count++) {
            ApiFixture.awaitScheduledTasks(2);
        }
        return countRows();
    }
}
