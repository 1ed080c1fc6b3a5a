package org.dunmore.weft.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ThreadCoroutineTest {
    private final List<String> steps = new ArrayList<>();
    private final IllegalStateException failure = new IllegalStateException("failure of the body");
    private final ThreadCoroutine coroutine = new ThreadCoroutine(this::runBody);

    @Test
    void bodyAlternatesWithItsCallerWhoGetsItsException() {
        steps.add("created");
        coroutine.resumeBody();
        steps.add("paused");
        assertThatThrownBy(coroutine::resumeBody).isSameAs(failure);
        coroutine.resumeBody();

        assertThat(steps).containsExactly("created", "started", "paused", "resumed true");
    }

    private void runBody() {
        steps.add("started");
        steps.add("resumed " + coroutine.pauseBody());
        throw failure;
    }
}
