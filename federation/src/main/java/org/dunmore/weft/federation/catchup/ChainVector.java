package org.dunmore.weft.federation.catchup;

import it.unimi.dsi.fastutil.ints.Int2IntLinkedOpenHashMap;
import java.util.List;
import org.dunmore.weft.core.graph.Origin;
import org.dunmore.weft.core.graph.Room;
import org.dunmore.weft.federation.wire.Message.Announce;
import org.dunmore.weft.federation.wire.Message.ChainLength;

/**
 * A set of a room's events, as the length of each origin's chain. It means the same on every server, whatever the order
 * of its log, unless an origin has forked. An origin is named by the first four bytes of its key.
 */
public final class ChainVector {
    private final Int2IntLinkedOpenHashMap lengths = new Int2IntLinkedOpenHashMap(0);

    public static ChainVector fromList(List<ChainLength> chainLengths) {
        ChainVector vector = new ChainVector();
        vector.addChains(chainLengths);
        return vector;
    }

    public static ChainVector fromRoom(Room room) {
        return fromList(listChainLengths(room));
    }

    /** Returns the length of each origin's latest chain in {@code room}: about 6 bytes an origin on the wire. */
    public static List<ChainLength> listChainLengths(Room room) {
        return room.getChains().getOrigins().stream()
                .limit(Announce.MAX_CHAIN_LENGTHS)
                .map(origin -> new ChainLength(
                        getKeyPrefix(origin), origin.getLatestBranch().getHeadSequence()))
                .toList();
    }

    public static int getKeyPrefix(Origin origin) {
        return origin.getCertificate().key().getPrefix();
    }

    /** Adds the events of {@code chainLengths}. Origins beyond {@link Announce#MAX_CHAIN_LENGTHS} are ignored. */
    public void addChains(List<ChainLength> chainLengths) {
        for (ChainLength chain : chainLengths) {
            if (lengths.size() < Announce.MAX_CHAIN_LENGTHS || lengths.containsKey(chain.keyPrefix())) {
                lengths.mergeInt(chain.keyPrefix(), chain.length(), Math::max);
            }
        }
    }

    public int getLength(Origin origin) {
        return lengths.get(getKeyPrefix(origin));
    }

    /** Returns how many events of {@code chainLengths} this set lacks. */
    public long countMissing(List<ChainLength> chainLengths) {
        return chainLengths.stream()
                .mapToLong(chain -> Math.max(0, chain.length() - lengths.get(chain.keyPrefix())))
                .sum();
    }

    public List<ChainLength> toList() {
        return lengths.int2IntEntrySet().stream()
                .map(entry -> new ChainLength(entry.getIntKey(), entry.getIntValue()))
                .toList();
    }
}
