package org.dunmore.weft.federation.pull;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.federation.wire.Message.PullStep;
import org.jspecify.annotations.Nullable;

/** State that {@link Pulls} transfers. A method that reads a payload may throw {@code MalformedDataException}. */
public interface PullTopic {
    /** Returns the sources to ask after a start, daily and in bundles. */
    Collection<PullTarget> listTargets();

    /** Returns the requests for a bundle to {@code serverName}. Those of other servers are ignored. */
    default Collection<PullTarget> listBundleTargets(String serverName) {
        return listTargets();
    }

    /** Returns the cost of handling a message, beyond that of any message of its size. */
    default long estimateCost(PullStep step, int payloadBytes) {
        return 0;
    }

    /** Returns null if this server has nothing to ask of {@code source}. */
    byte @Nullable [] createRequest(PullTarget source);

    /** Returns null if this server cannot answer yet, so that {@code requester} repeats the request. */
    byte @Nullable [] answerRequest(PullTarget requester, ByteReader request);

    /** Returns whether to ask {@code source} again at once. An answer in a bundle can be late or repeated. */
    boolean applyAnswer(PullTarget source, ByteReader answer);

    /** Returns all pages of the answer, because {@code requester} cannot ask for the next one. */
    default List<byte[]> answerBundleRequest(PullTarget requester, ByteReader request) {
        return Stream.ofNullable(answerRequest(requester, request)).toList();
    }

    /** Returns whether to pull from {@code source} after its notice. */
    default boolean handleNotice(PullTarget source, ByteReader notice) {
        return true;
    }
}
