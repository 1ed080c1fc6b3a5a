package org.dunmore.weft.core.state;

/** A computation that can pause and keep its stack. It never runs at the same time as its caller. The host implements it. */
public interface Coroutine {
    /** Creates coroutines whose body starts at the first {@link #resumeBody}. */
    interface Factory {
        Coroutine createCoroutine(Runnable body);
    }

    /** Runs the body until it pauses or ends, and throws what it throws. Does nothing if it has ended. */
    void resumeBody();

    /** For the body: returns true at the next {@link #resumeBody}, or false if the body must end without further effects. */
    boolean pauseBody();
}
