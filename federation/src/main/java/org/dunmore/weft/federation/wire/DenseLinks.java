package org.dunmore.weft.federation.wire;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import org.dunmore.weft.core.codec.ByteReader;
import org.dunmore.weft.core.codec.ByteWriter;
import org.dunmore.weft.core.codec.Compression;
import org.dunmore.weft.core.codec.MalformedDataException;
import org.dunmore.weft.core.event.Event;

/** Converts the {@code links} column of one pack to or from its arithmetic coding (docs/protocol.md), once. */
final class DenseLinks {
    /** The decisions that are decoded in about a microsecond. */
    private static final int DECISIONS_PER_COST = 16;

    private final int eventCount;
    private final ByteReader flags;
    private final ByteReader authors;
    private final ParentModel model;
    private final IntArrayList originIndexesByAuthor = new IntArrayList();
    private int originCount;

    /** Consumes the blocks of {@code input} that precede the {@code links} column. */
    DenseLinks(int eventCount, ByteReader input) {
        this.eventCount = eventCount;
        Compression.skipBlock(input);
        Compression.skipBlock(input);
        flags = Compression.openBlock(input, PackCodec.MAX_BYTES);
        authors = Compression.openBlock(input, PackCodec.MAX_BYTES - flags.getRemaining());
        Compression.skipBlock(input);
        model = new ParentModel(eventCount);
    }

    /** Returns a block with what the model does not predict, followed by the model's decisions. */
    byte[] encodeColumn(ByteReader links) {
        ByteWriter residual = new ByteWriter();
        BitCoder.Encoder encoder = new BitCoder.Encoder(ParentModel.CONTEXT_COUNT);
        BitSet uncoded = new BitSet();
        for (int index = 0; index < eventCount; index++) {
            int entryIndex = index;
            copyChainFields(links, residual);
            readDistances(links).intStream().forEach(uncoded::set);
            model.codeParents(index, readOriginIndex(), (context, candidateIndex) -> {
                boolean cited = uncoded.get(entryIndex - candidateIndex);
                uncoded.clear(entryIndex - candidateIndex);
                return encoder.encodeBit(context, cited);
            });
            writeDistances(IntArrayList.toList(uncoded.stream()), residual);
            uncoded.clear();
        }
        ByteWriter output = new ByteWriter();
        PackCodec.COMPRESSION.writeBlock(residual.getBuffer(), 0, residual.size(), output);
        return output.writeSizedBytes(encoder.finishStream()).toByteArray();
    }

    /** Reads the result of {@link #encodeColumn} and writes the column's block, or throws {@link MalformedDataException}. */
    void decodeColumn(ByteReader input, ByteWriter output) {
        ByteReader residual =
                Compression.openBlock(input, PackCodec.MAX_BYTES - flags.getRemaining() - authors.getRemaining());
        ByteReader decisions = input.readSection();
        BitCoder.Decoder decoder = new BitCoder.Decoder(ParentModel.CONTEXT_COUNT, decisions);
        ByteWriter links = new ByteWriter();
        for (int index = 0; index < eventCount; index++) {
            int entryIndex = index;
            copyChainFields(residual, links);
            IntArrayList distances = readDistances(residual);
            model.codeParents(index, readOriginIndex(), (context, candidateIndex) -> {
                if (!decoder.decodeBit(context)) {
                    return false;
                }
                if (distances.size() == Event.MAX_PARENTS) {
                    throw new MalformedDataException("parent count exceeds " + Event.MAX_PARENTS);
                }
                distances.add(entryIndex - candidateIndex);
                return true;
            });
            Arrays.sort(distances.elements(), 0, distances.size());
            writeDistances(distances, links);
        }
        residual.requireEnd();
        decisions.requireEnd();
        PackCodec.COMPRESSION.writeBlock(links.getBuffer(), 0, links.size(), output);
    }

    /** Returns about the microseconds that the conversion took. */
    int getCost() {
        return model.getDecisionCount() / DECISIONS_PER_COST;
    }

    private void copyChainFields(ByteReader input, ByteWriter output) {
        if ((flags.readVarint() & PackCodec.HAS_SEQUENCE) != 0) {
            int sequence = input.readVarint();
            output.writeVarint(sequence);
            if (sequence > 1) {
                output.writeVarint(input.readVarint());
            }
        }
    }

    private int readOriginIndex() {
        int authorNumber = authors.readVarint(originIndexesByAuthor.size(), "author number");
        if (authorNumber > 0) {
            return originIndexesByAuthor.getInt(authorNumber - 1);
        }
        int originNumber = authors.readVarint(originCount, "origin number");
        int originIndex = originNumber == 0 ? originCount++ : originNumber - 1;
        originIndexesByAuthor.add(originIndex);
        return originIndex;
    }

    private static IntArrayList readDistances(ByteReader input) {
        int parentCount = input.readVarint(Event.MAX_PARENTS, "parent count");
        IntArrayList distances = new IntArrayList(parentCount);
        int distance = 0;
        while (distances.size() < parentCount) {
            distance += 1 + input.readVarint(PackCodec.MAX_BYTES, "parent distance");
            distances.add(distance);
        }
        return distances;
    }

    private static void writeDistances(IntArrayList distances, ByteWriter output) {
        output.writeVarint(distances.size());
        int previousDistance = 0;
        for (int index = 0; index < distances.size(); index++) {
            int distance = distances.getInt(index);
            if (distance == previousDistance) {
                throw new MalformedDataException("parent distance " + distance + " occurs twice");
            }
            output.writeVarint(distance - previousDistance - 1);
            previousDistance = distance;
        }
    }
}
